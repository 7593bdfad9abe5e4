#include "control/recovery/return_queue.h"

#include <algorithm>
#include <utility>

namespace buddy {
namespace {

// A turn that is this late delays the next, so that no burst follows a pause.
constexpr Duration kMaxLateness = 200ms;
constexpr size_t kMaxSimultaneousCount = 2 * ReturnQueue::kMaxBatchCount;
constexpr int64_t kPhaseCount = 64;
constexpr Duration kMaxFirstTurnDelay = 1s;

}  // namespace

void ReturnQueue::Backlog::erase_volume(VolumeId volume) {
  const auto node = entries.extract(volume);
  if (!node) return;
  const auto [partner, urgency] = node.mapped();
  Order& order = orders.at(partner);
  order.erase({urgency, volume});
  if (order.empty()) orders.erase(partner);
}

void ReturnQueue::push(DiskId disk, DiskId partner, VolumeId volume, uint64_t urgency) {
  const auto [entry, is_new] = backlogs_.try_emplace(disk);
  if (is_new) turns_.emplace(MonotonicTime::min(), disk);
  Backlog& backlog = entry->second;
  backlog.erase_volume(volume);
  backlog.entries[volume] = {partner, urgency};
  backlog.orders[partner].emplace(urgency, volume);
  if (backlog.entries.size() <= backlog.peak_count) return;
  ++backlog.peak_count;
  ++total_peak_count_;
}

std::optional<VolumeId> ReturnQueue::pop(MonotonicTime now) {
  while (batch_.empty() && !turns_.empty() && turns_.begin()->first <= now) {
    const auto [turn_time, disk] = turns_.extract(turns_.begin()).value();
    Backlog& backlog = backlogs_.at(disk);
    if (backlog.entries.empty()) {
      total_peak_count_ -= backlog.peak_count;
      backlogs_.erase(disk);
      continue;
    }
    // The disks start together, and their turns would remain simultaneous.
    if (turn_time == MonotonicTime::min() && total_peak_count_ > kMaxSimultaneousCount) {
      const Order& order = backlog.orders.begin()->second;
      const Duration interval =
          get_interval(backlog, order, std::min(order.size(), kMaxBatchCount));
      const auto phase = static_cast<int64_t>(to_integer(disk) % kPhaseCount);
      turns_.emplace(now + std::min(interval, kMaxFirstTurnDelay) * phase / kPhaseCount, disk);
      continue;
    }
    turns_.emplace((turn_time < now - kMaxLateness ? now : turn_time) + take_batch(backlog), disk);
  }
  if (batch_.empty()) return std::nullopt;
  const VolumeId volume = batch_.front();
  batch_.pop_front();
  return volume;
}

Duration ReturnQueue::take_batch(Backlog& backlog) {
  const Order& order = std::ranges::max_element(backlog.orders, {}, [](const auto& entry) {
                         return *entry.second.begin();
                       })->second;
  for (const auto& [urgency, volume] : order) {
    if (batch_.size() == kMaxBatchCount) break;
    batch_.push_back(volume);
  }
  const Duration interval = get_interval(backlog, order, batch_.size());
  for (const VolumeId volume : batch_) backlog.erase_volume(volume);
  return interval;
}

Duration ReturnQueue::get_interval(const Backlog& backlog, const Order& order, size_t count) const {
  const LoadLevel level = get_load_level_(order.begin()->second);
  Pace pace = kPaces[to_integer(level)];
  const bool is_mass_return = total_peak_count_ > kMaxLightCount;
  if (level == LoadLevel::kLight && is_mass_return)
    pace.max_interval = kPaces[to_integer(LoadLevel::kBusy)].max_interval;
  const Duration interval =
      std::min(pace.max_interval, pace.max_duration / static_cast<int64_t>(backlog.peak_count)) *
      static_cast<int64_t>(count);
  const auto batch_count = static_cast<int64_t>(divide_rounding_up(count, kMaxBatchCount));
  return is_mass_return ? std::min(interval, pace.max_batch_interval * batch_count) : interval;
}

Duration ReturnQueue::estimate_remaining_time() const {
  Duration max_time{};
  for (const auto& [disk, backlog] : backlogs_) {
    Duration time{};
    for (const auto& [partner, order] : backlog.orders)
      time += get_interval(backlog, order, order.size());
    max_time = std::max(max_time, time);
  }
  return max_time;
}

}  // namespace buddy
