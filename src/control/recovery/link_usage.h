#pragma once

#include <vector>

#include "control/recovery/budget_allocator.h"
#include "control/state/cluster_state.h"

namespace buddy {

// Maps disks to budgeted links, and measures the re-copy rate on each link from fill progress.
class LinkUsage {
 public:
  explicit LinkUsage(const ClusterState& state) : state_(state) {}

  const BudgetLinks& get_links() const { return links_; }
  NetworkLocation get_location(DiskId disk);
  LinkPath get_path(FlowId flow);
  // From a server of another cell, in any zone, through `primary` to `buddy`.
  LinkPath get_import_path(DiskId primary, DiskId buddy);

  void record_bytes(FlowId flow, uint64_t bytes);
  // Ends the measurement window if that is due.
  void update_rates(MonotonicTime now);
  // Block data per second, over the last complete window.
  uint64_t get_rate(uint32_t link) const { return link < rates_.size() ? rates_[link] : 0; }

 private:
  const ClusterState& state_;
  BudgetLinks links_;
  std::vector<NetworkLocation> locations_;  // By Disk::index.
  std::vector<uint64_t> window_bytes_;
  std::vector<uint64_t> rates_;
  MonotonicTime window_start_time_;
};

}  // namespace buddy
