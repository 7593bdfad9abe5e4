#include "server/disk_monitor.h"

#include <algorithm>
#include <utility>

#include "common/seeded_bug.h"

namespace buddy {
namespace {

// A disk that hangs for this long releases even the roles that no complete copy can take.
constexpr Duration kFailedIoAge = 2 * kStallBound;
// The age and `now` come from separate reads of the clock.
constexpr Duration kClockTolerance = 10ms;

}  // namespace

proto::ServerCondition DiskMonitor::observe(const Sample& sample, MonotonicTime now) {
  const Duration io_age = sample.oldest_io_age;
  // A running operation must not extend its own timeout.
  const Duration previous_io_age = std::exchange(previous_io_age_, io_age);
  estimator_.record_delay(io_age < previous_io_age ? previous_io_age : 0s, now);
  // A checkpoint can block writes for a long series of operations, none of which is slow.
  const bool ignores_refusals =
      sample.is_full || is_bug_seeded("store_that_admits_no_write_is_healthy");
  estimator_.record_latency(std::max(io_age, ignores_refusals ? 0s : sample.write_refusal_age),
                            now);

  // A disk that keeps finishing its oldest operation has a backlog, and is not hung.
  const MonotonicTime previous_time = std::exchange(observation_time_, now);
  if (io_age + kClockTolerance < previous_io_age + (now - previous_time) &&
      !is_bug_seeded("backlog_counts_as_hang"))
    progress_time_ = previous_time;

  const Health health = estimator_.get_health(std::min(io_age, now - progress_time_));
  if (has_failed_ || io_age > kFailedIoAge) return proto::CONDITION_FAILED_DISK;
  if (health == Health::kUnreachable && !is_bug_seeded("hung_disk_is_only_slow"))
    return proto::CONDITION_HUNG_DISK;
  if (sample.is_full) return proto::CONDITION_FULL_DISK;
  return health == Health::kHealthy ? proto::CONDITION_HEALTHY : proto::CONDITION_SLOW_DISK;
}

}  // namespace buddy
