#pragma once

#include <map>
#include <optional>
#include <set>

#include "common/identifiers.h"
#include "common/units.h"

namespace buddy {

// Paces the volumes that move back to a returned disk before their replay is admitted. Each move
// costs durable writes on both members, and shifts the volume's load onto the disk.
class ReturnQueue {
 public:
  static constexpr Duration kIntervalPerDisk = 20ms;

  // Replaces the volume's entry for that disk.
  void push(DiskId disk, VolumeId volume, uint64_t replay_bytes);
  // Returns the volume with the largest replay, which also grows fastest, of a disk whose turn it
  // is.
  std::optional<VolumeId> pop(MonotonicTime now);

 private:
  struct Backlog {
    std::map<VolumeId, uint64_t> replay_bytes;
    std::set<std::pair<uint64_t, VolumeId>, std::greater<>> order;
  };

  // A disk has a backlog, which may be empty, for as long as it has a turn.
  std::map<DiskId, Backlog> backlogs_;
  std::set<std::pair<MonotonicTime, DiskId>> turns_;
};

}  // namespace buddy
