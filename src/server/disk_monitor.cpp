#include "server/disk_monitor.h"

#include <algorithm>

namespace buddy {
namespace {

// One operation this old makes the disk hung. It leaves room for a failover within the stall bound.
constexpr Duration kHungIoAge = 1500ms;
// Operations this old in most observations over about four seconds make it slow.
constexpr Duration kSlowIoAge = 100ms;
// An observation above this counts twice, because a request can wait for several such operations.
constexpr Duration kVerySlowIoAge = 500ms;
constexpr double kSlowShareThreshold = 0.6;
constexpr double kSmoothingFactor = 0.05;
// Both states end after this long without such an operation. The disk is probed meanwhile, so this
// can be short; the controller's hold-down keeps roles from returning at once.
constexpr Duration kRecoveryDuration = 1s;
// A disk that hangs for this long releases even the roles that no complete copy can take.
constexpr Duration kFailedIoAge = 10s;

}  // namespace

proto::ServerCondition DiskMonitor::observe(const Sample& sample, MonotonicTime now) {
  const Duration oldest_io_age = sample.oldest_io_age;
  // A checkpoint can block writes for a long series of operations, none of which is slow.
  const Duration delay =
      std::max(sample.oldest_io_age, sample.is_full ? 0s : sample.write_refusal_age);
  const bool is_late = delay > kSlowIoAge;
  const int weight = (is_late ? 1 : 0) + (delay > kVerySlowIoAge ? 1 : 0);
  slow_share_ += kSmoothingFactor * (weight - slow_share_);
  if (is_late) last_late_time_ = now;
  is_lagging_ = now < last_late_time_ + kRecoveryDuration;
  is_slow_ =
      is_lagging_ && (is_slow_ || oldest_io_age > kHungIoAge || slow_share_ > kSlowShareThreshold);
  if (has_failed_ || oldest_io_age > kFailedIoAge) return proto::CONDITION_FAILED_DISK;
  if (oldest_io_age > kHungIoAge) return proto::CONDITION_HUNG_DISK;
  if (sample.is_full) return proto::CONDITION_FULL_DISK;
  return is_slow_ ? proto::CONDITION_SLOW_DISK : proto::CONDITION_HEALTHY;
}

}  // namespace buddy
