#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "control/recovery/max_min_fairness.h"

namespace buddy {

enum class LinkScope : uint8_t { kServer, kRack, kZone };

// The outbound links of a server, its rack and its zone. Each inbound link has the next index.
struct NetworkLocation {
  uint32_t server_link = 0;
  uint32_t rack_link = 0;
  uint32_t zone_link = 0;
};

// Numbers the budgeted links: one for each direction of every server, rack uplink and zone link.
class BudgetLinks {
 public:
  static uint32_t get_reverse_link(uint32_t link) { return link ^ 1U; }
  // Traffic inside a rack crosses no uplink, and traffic inside a zone no zone link.
  static LinkPath get_path(const NetworkLocation& source, const NetworkLocation& target);

  // Adds the links that are new. A rack's name need be unique only within its zone.
  NetworkLocation add_server(const std::string& name, const std::string& rack,
                             const std::string& zone);

  size_t get_link_count() const { return 2 * owners_.size(); }
  LinkScope get_scope(uint32_t link) const { return owners_[link / 2].first; }
  // The server's or the zone's name, or "zone/rack".
  const std::string& get_name(uint32_t link) const { return owners_[link / 2].second; }

 private:
  using Owner = std::pair<LinkScope, std::string>;

  uint32_t add_owner(const Owner& owner);

  std::vector<Owner> owners_;
  std::map<Owner, uint32_t> outbound_links_;
};

}  // namespace buddy
