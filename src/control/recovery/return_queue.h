#pragma once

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

  // A disk has a backlog, which may be empty, for as long as it has a turn.
  std::map<DiskId, Backlog> backlogs_;
  std::set<std::pair<MonotonicTime, DiskId>> turns_;
};

}  // namespace buddy
