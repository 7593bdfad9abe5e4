#include "server/disk_monitor.h"

namespace buddy {
namespace {

// One operation this old makes the disk hung. It leaves room for a failover within the stall bound.
constexpr Duration kHungIoAge = 1500ms;
// Operations this old in most observations over about four seconds make it slow.
constexpr Duration kSlowIoAge = 100ms;
constexpr double kSlowShareThreshold = 0.6;
constexpr double kSmoothingFactor = 0.05;
// A slow disk must behave for this long before it gets roles again.
constexpr Duration kRecoveryDuration = 10s;
// A disk that hangs for this long releases even the roles that no complete copy can take.
constexpr Duration kFailedIoAge = 10s;

}  // namespace

proto::ServerCondition DiskMonitor::observe(Duration oldest_io_age, bool is_full,
                                            MonotonicTime now) {
  slow_share_ += kSmoothingFactor * ((oldest_io_age > kSlowIoAge ? 1 : 0) - slow_share_);
  if (oldest_io_age > kHungIoAge || slow_share_ > kSlowShareThreshold) {
    slow_end_ = now + kRecoveryDuration;
  }
  if (has_failed_ || oldest_io_age > kFailedIoAge) return proto::CONDITION_FAILED_DISK;
  if (oldest_io_age > kHungIoAge) return proto::CONDITION_HUNG_DISK;
  if (is_full) return proto::CONDITION_FULL_DISK;
  return now < slow_end_ ? proto::CONDITION_SLOW_DISK : proto::CONDITION_HEALTHY;
}

}  // namespace buddy
