#include "control/recovery/budget_links.h"

namespace buddy {

LinkPath BudgetLinks::get_path(const NetworkLocation& source, const NetworkLocation& target) {
  LinkPath path = {source.server_link, get_reverse_link(target.server_link)};
  for (const auto link : {&NetworkLocation::rack_link, &NetworkLocation::zone_link}) {
    if (source.*link == target.*link) continue;
    path.push_back(source.*link);
    path.push_back(get_reverse_link(target.*link));
  }
  return path;
}

NetworkLocation BudgetLinks::add_server(const std::string& name, const std::string& rack,
                                        const std::string& zone) {
  return {.server_link = add_owner({LinkScope::kServer, name}),
          .rack_link = add_owner({LinkScope::kRack, zone + "/" + rack}),
          .zone_link = add_owner({LinkScope::kZone, zone})};
}

uint32_t BudgetLinks::add_owner(const Owner& owner) {
  const auto [entry, is_new] = outbound_links_.try_emplace(owner, get_link_count());
  if (is_new) owners_.push_back(owner);
  return entry->second;
}

}  // namespace buddy
