#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "client/rate_limiter.h"
#include "common/identifiers.h"
#include "runtime/runtime.h"

namespace buddy {

// Makes the sessions of one volume share its limits, also across clients and threads. Its snapshots
// are read through sessions of their own.
class SharedRateLimits {
 public:
  struct Limiters {
    Duration get_delay(MonotonicTime now) const {
      return std::max(operations.get_delay(now), bytes.get_delay(now));
    }

    std::mutex mutex;
    RateLimiter operations;
    RateLimiter bytes;
    // Until when each session counts as busy.
    std::map<const void*, MonotonicTime> busy_times;
  };

  // A volume's debt outlives its sessions.
  std::shared_ptr<Limiters> get_limiters(VolumeId volume, MonotonicTime now);

 private:
  std::mutex mutex_;
  std::map<VolumeId, std::shared_ptr<Limiters>> limiters_;
};

// Enforces a volume's limits for one session. After each request, the session waits for the shared
// debt as of that request, but no longer than an equal share among the busy sessions requires.
// Thus no session can starve another, and an unused share goes to the others.
class VolumeThrottle {
 public:
  // `shared` is optional, and outlives this object.
  VolumeThrottle(SharedRateLimits* shared, VolumeId volume) : shared_(shared), volume_(volume) {}

  // 0 is unlimited.
  void set_rates(MonotonicTime now, uint64_t operations_per_second, uint64_t bytes_per_second);
  uint64_t get_operations_per_second() const { return operations_per_second_; }
  uint64_t get_bytes_per_second() const { return bytes_per_second_; }

  // A request is ready. Returns how long it must wait before its `consume`.
  Duration begin_wait(MonotonicTime now);
  // The total length of the waits, up to the present.
  Duration get_throttled_time(Runtime& runtime) const;
  void consume(MonotonicTime now, uint64_t operation_count, uint64_t size_bytes);

 private:
  SharedRateLimits* const shared_;
  const VolumeId volume_;
  uint64_t operations_per_second_ = 0;
  uint64_t bytes_per_second_ = 0;
  std::shared_ptr<SharedRateLimits::Limiters> limiters_;  // Null while the volume is unlimited.
  MonotonicTime send_time_ = MonotonicTime::min();
  Duration throttled_time_{};  // Up to wait_end_time_.
  MonotonicTime wait_end_time_;
};

}  // namespace buddy
