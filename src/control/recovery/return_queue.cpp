#include "control/recovery/return_queue.h"

#include <algorithm>
#include <utility>

namespace buddy {
namespace {

// A turn that is this late delays the next, so that no burst follows a pause.
constexpr Duration kMaxLateness = 100ms;

}  // namespace

void ReturnQueue::push(DiskId disk, VolumeId volume, uint64_t urgency) {
  const auto [entry, is_new] = backlogs_.try_emplace(disk);
  if (is_new) turns_.emplace(MonotonicTime::min(), disk);
  Backlog& backlog = entry->second;
  backlog.order.erase({std::exchange(backlog.urgencies[volume], urgency), volume});
  backlog.order.emplace(urgency, volume);
  backlog.interval = std::min(backlog.interval, kMaxDuration / std::ssize(backlog.order));
}

std::optional<VolumeId> ReturnQueue::pop(MonotonicTime now) {
  while (!turns_.empty() && turns_.begin()->first <= now) {
    const auto [turn_time, disk] = turns_.extract(turns_.begin()).value();
    Backlog& backlog = backlogs_.at(disk);
    if (backlog.order.empty()) {
      backlogs_.erase(disk);
      continue;
    }
    turns_.emplace((turn_time < now - kMaxLateness ? now : turn_time) + backlog.interval, disk);
    const VolumeId volume = backlog.order.extract(backlog.order.begin()).value().second;
    backlog.urgencies.erase(volume);
    return volume;
  }
  return std::nullopt;
}

Duration ReturnQueue::estimate_remaining_time() const {
  Duration time{};
  for (const auto& [disk, backlog] : backlogs_) {
    time = std::max(time, backlog.interval * std::ssize(backlog.order));
  }
  return time;
}

}  // namespace buddy
