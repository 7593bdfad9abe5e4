#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "common/identifiers.h"
#include "common/units.h"

namespace buddy {

// Spreads the reconfigurations that move volumes back after an outage evenly over time. Each costs
// both members durable writes and messages, and pauses its volume.
class ReturnQueue {
 public:
  // A disk has a turn every kMaxInterval, or as often as finishes its volumes in kMaxDuration.
  static constexpr Duration kMaxInterval = 400ms;
  static constexpr Duration kMaxDuration = 27s;
  static constexpr Duration kIdleInterval = 5ms;

  // A volume for which `are_disks_idle` holds delays no request, so the next follows it within
  // kIdleInterval.
  explicit ReturnQueue(std::function<bool(VolumeId)> are_disks_idle)
      : are_disks_idle_(std::move(are_disks_idle)) {}

  // Replaces the volume's entry for that disk.
  void push(DiskId disk, VolumeId volume, uint64_t urgency);
  // Returns the most urgent volume of a disk whose turn it is.
  std::optional<VolumeId> pop(MonotonicTime now);
  bool is_idle() const { return turns_.empty(); }
  Duration estimate_remaining_time() const;

 private:
  struct Backlog {
    std::map<VolumeId, uint64_t> urgencies;
    std::set<std::pair<uint64_t, VolumeId>, std::greater<>> order;
    Duration interval = kMaxInterval;
  };

  // After the first volume of `backlog`, which is not empty.
  Duration get_interval(const Backlog& backlog) const;

  std::function<bool(VolumeId)> are_disks_idle_;
  // A disk has a backlog, which may be empty, for as long as it has a turn.
  std::map<DiskId, Backlog> backlogs_;
  std::set<std::pair<MonotonicTime, DiskId>> turns_;
};

}  // namespace buddy
