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
  if (backlog.order.size() <= backlog.peak_count) return;
  ++backlog.peak_count;
  ++total_peak_count_;
}

std::optional<VolumeId> ReturnQueue::pop(MonotonicTime now) {
  while (!turns_.empty() && turns_.begin()->first <= now) {
    const auto [turn_time, disk] = turns_.extract(turns_.begin()).value();
    Backlog& backlog = backlogs_.at(disk);
    if (backlog.order.empty()) {
      total_peak_count_ -= backlog.peak_count;
      backlogs_.erase(disk);
      continue;
    }
    turns_.emplace((turn_time < now - kMaxLateness ? now : turn_time) + get_interval(backlog),
                   disk);
    const VolumeId volume = backlog.order.extract(backlog.order.begin()).value().second;
    backlog.urgencies.erase(volume);
    return volume;
  }
  return std::nullopt;
}

Duration ReturnQueue::get_interval(const Backlog& backlog) const {
  const LoadLevel level = get_load_level_(backlog.order.begin()->second);
  Pace pace = kPaces[to_integer(level)];
  if (level == LoadLevel::kLight && total_peak_count_ > kMaxLightCount)
    pace.max_interval = kPaces[to_integer(LoadLevel::kBusy)].max_interval;
  return std::min(pace.max_interval, pace.max_duration / static_cast<int64_t>(backlog.peak_count));
}

Duration ReturnQueue::estimate_remaining_time() const {
  Duration time{};
  for (const auto& [disk, backlog] : backlogs_) {
    if (backlog.order.empty()) continue;
    time = std::max(time, get_interval(backlog) * std::ssize(backlog.order));
  }
  return time;
}

}  // namespace buddy
