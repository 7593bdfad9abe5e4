#include "control/recovery/link_usage.h"

#include <algorithm>
#include <utility>

#include "rpc/fill_cost.h"

namespace buddy {
namespace {

// Sources report once a second, so a shorter window would be noisy.
constexpr Duration kRateWindow = 5s;

}  // namespace

LinkPath LinkUsage::get_path(FlowId flow) {
  // The flow of an import, as an earlier leader has recorded it.
  if (flow.source == flow.target) return get_import_path(flow.source, flow.source);
  const NetworkLocation source = get_location(flow.source);
  // The importers' cells charge the zone links.
  if (flow.target == kExportTarget) return {source.server_link, source.rack_link};
  return BudgetLinks::get_path(source, get_location(flow.target));
}

LinkPath LinkUsage::get_import_path(DiskId primary, DiskId buddy) {
  get_location(state_.disks_by_index.back()->id);  // Adds the links of every zone.
  const NetworkLocation location = get_location(primary);
  LinkPath path = BudgetLinks::get_path(location, get_location(buddy));
  for (const uint32_t link : {location.server_link, location.rack_link, location.zone_link})
    path.push_back(BudgetLinks::get_reverse_link(link));
  for (const NetworkLocation& source : locations_) {
    if (std::ranges::count(path, source.zone_link) == 0) path.push_back(source.zone_link);
  }
  // As in every path, the zone links come last.
  std::ranges::sort(path, {},
                    [this](uint32_t link) { return std::pair(links_.get_scope(link), link); });
  path.erase(std::unique(path.begin(), path.end()), path.end());
  return path;
}

NetworkLocation LinkUsage::get_location(DiskId disk) {
  const uint32_t index = state_.disks.find(disk)->index;
  while (locations_.size() <= index) {
    const ServerRecord& server = *state_.disks_by_index[locations_.size()]->server;
    locations_.push_back(links_.add_server(server.name, server.rack, server.zone));
  }
  return locations_[index];
}

void LinkUsage::record_bytes(FlowId flow, uint64_t bytes) {
  const LinkPath path = get_path(flow);
  window_bytes_.resize(links_.get_link_count());
  for (const uint32_t link : path) window_bytes_[link] += bytes;
}

void LinkUsage::update_rates(MonotonicTime now) {
  if (now < window_start_time_ + kRateWindow) return;
  const double seconds = to_seconds(now - std::exchange(window_start_time_, now));
  rates_ = std::exchange(window_bytes_, {});
  for (uint64_t& rate : rates_) rate = static_cast<uint64_t>(static_cast<double>(rate) / seconds);
}

}  // namespace buddy
