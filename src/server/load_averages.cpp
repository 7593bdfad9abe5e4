#include "server/load_averages.h"

#include <algorithm>
#include <cmath>

#include "rpc/load_unit.h"

namespace buddy {
namespace {

constexpr Duration kTimeConstant = 2min;
// Each decay visits every volume with recent writes.
constexpr Duration kDecayInterval = 10s;

}  // namespace

void LoadAverages::record_read(uint64_t size_bytes) {
  disk_sum_ += static_cast<double>(compute_request_cost(size_bytes));
}

void LoadAverages::record_write(VolumeId volume, uint64_t size_bytes) {
  const auto cost = static_cast<double>(compute_request_cost(size_bytes));
  disk_sum_ += cost;
  write_sums_[volume] += cost;
}

void LoadAverages::apply_decay(MonotonicTime now) {
  if (now < decay_time_ + kDecayInterval) return;
  const double seconds = to_seconds(now - decay_time_);
  const double factor = std::exp(-seconds / to_seconds(kTimeConstant));
  decay_time_ = now;
  decayed_seconds_ = (decayed_seconds_ + seconds) * factor;
  disk_sum_ *= factor;
  for (auto& [volume, sum] : write_sums_) sum *= factor;
  erase_if(write_sums_, [](const auto& entry) { return entry.second < kBlockBytes; });
}

uint64_t LoadAverages::get_write_load(VolumeId volume, MonotonicTime now) const {
  const auto entry = write_sums_.find(volume);
  return entry == write_sums_.end() ? 0 : compute_load(entry->second, now);
}

uint64_t LoadAverages::compute_load(double sum, MonotonicTime now) const {
  const double seconds = decayed_seconds_ + to_seconds(now - decay_time_);
  return static_cast<uint64_t>(sum / std::max(seconds, 1.0));
}

}  // namespace buddy
