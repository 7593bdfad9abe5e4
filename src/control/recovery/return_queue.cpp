#include "control/recovery/return_queue.h"

#include <utility>

namespace buddy {

void ReturnQueue::push(DiskId disk, VolumeId volume, uint64_t replay_bytes) {
  const auto [entry, is_new] = backlogs_.try_emplace(disk);
  if (is_new) turns_.emplace(MonotonicTime::min(), disk);
  Backlog& backlog = entry->second;
  backlog.order.erase({std::exchange(backlog.replay_bytes[volume], replay_bytes), volume});
  backlog.order.emplace(replay_bytes, volume);
}

std::optional<VolumeId> ReturnQueue::pop(MonotonicTime now) {
  while (!turns_.empty() && turns_.begin()->first <= now) {
    const DiskId disk = turns_.extract(turns_.begin()).value().second;
    Backlog& backlog = backlogs_.at(disk);
    if (backlog.order.empty()) {
      backlogs_.erase(disk);
      continue;
    }
    turns_.emplace(now + kIntervalPerDisk, disk);
    const VolumeId volume = backlog.order.extract(backlog.order.begin()).value().second;
    backlog.replay_bytes.erase(volume);
    return volume;
  }
  return std::nullopt;
}

}  // namespace buddy
