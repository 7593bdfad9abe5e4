#pragma once

// Turns the load on disks, rack uplinks and zone links into throughput and latency.
//
// Below its capacity, a resource delays a request as an M/G/1 queue does. At its capacity, the
// fills that it limits share what the foreground leaves, and their full send windows are its queue.
// Latency feedback acts within milliseconds, so it is modelled by its steady state: fills leave
// part of the spare capacity unused, send smaller frames, and form no standing queue.

#include <array>
#include <deque>
#include <map>
#include <vector>

#include "control/recovery/budget_links.h"
#include "fleet/fleet_simulation.h"

namespace buddy::fleet {

// The foreground writes from one primary server to one buddy server.
struct PairLoad {
  uint32_t primary_index = 0;
  uint32_t buddy_index = 0;
  LinkPath path;
  std::array<double, 2> writes_per_second{};  // By VolumeGroup.
  // Mean delays. A heartbeat has only the network's.
  double network_delay_seconds = 0;
  double delay_seconds = 0;
};

class LoadModel {
 public:
  // A write takes this long plus an exponentially distributed delay.
  static constexpr double kBaseLatencySeconds = 0.001;

  explicit LoadModel(const FleetScenario& scenario) : scenario_(scenario) {}

  void set_feedback_enabled(bool is_enabled) { is_feedback_enabled_ = is_enabled; }

  // Servers get consecutive indexes.
  void add_server(const std::string& name, const std::string& rack, const std::string& zone);
  const BudgetLinks& get_links() const { return links_; }
  LinkPath get_path(uint32_t source_index, uint32_t target_index) const;

  // The result stays valid.
  PairLoad& get_pair(uint32_t primary_index, uint32_t buddy_index);
  std::deque<PairLoad>& get_pairs() { return pairs_; }

  // Call these once a second: `offer_fill` for every flow, and then `update`.
  void offer_fill(const LinkPath& path, double bytes_per_second);
  void update();

  // What the last update gave a flow that offered `bytes_per_second`.
  double get_fill_rate(const LinkPath& path, double bytes_per_second) const;
  // Between updates, a flow's rate rises only into unused capacity. Returns the new rate.
  double change_fill_rate(const LinkPath& path, double current_rate, double requested_rate);

 private:
  struct Resource {
    double capacity = 0;
    double foreground_rate = 0;
    double offered_rate = 0;
    // The share of the offered rate that fits.
    double fill_share = 1;
    double fill_rate = 0;
    double queued_bytes = 0;
    double delay_seconds = 0;
  };

  bool is_disk(uint32_t link) const { return links_.get_scope(link) == LinkScope::kServer; }
  // Both directions of a server's link stand for its one disk.
  uint32_t get_resource_index(uint32_t link) const { return is_disk(link) ? link & ~1U : link; }
  uint32_t find_bottleneck(const LinkPath& path) const;
  double get_fill_capacity(const Resource& resource) const;
  void compute_throughput();
  void compute_delays();

  const FleetScenario& scenario_;
  bool is_feedback_enabled_ = true;
  BudgetLinks links_;
  std::vector<NetworkLocation> locations_;
  std::vector<Resource> resources_;
  std::deque<PairLoad> pairs_;
  std::map<std::pair<uint32_t, uint32_t>, PairLoad*> pairs_by_servers_;
  std::vector<std::pair<LinkPath, double>> offered_fills_;
};

}  // namespace buddy::fleet
