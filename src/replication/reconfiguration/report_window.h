#pragma once

#include <memory>

#include "replication/reconfiguration/attempt_limiter.h"
#include "runtime/runtime.h"

namespace buddy {

// Limits the attempts that one impaired link causes for volumes that can wait. Those volumes would
// all get the same answer, so each refusal closes the window by one, and a closed window lets a
// single volume ask for all. Each new configuration opens it again.
class ReportWindow {
 public:
  // Above the number of volumes that two servers of a large fleet share.
  static constexpr size_t kInitialSize = 16;
  static constexpr size_t kMaxSize = 256;
  static constexpr size_t kMaxSaturatedSize = 4;

  explicit ReportWindow(Runtime& runtime);

  // Each attempt holds one of its permits.
  AttemptLimiter& get_limiter() { return limiter_; }

  // The controller has refused an admitted attempt, and expects no other answer for `retry_delay`.
  void record_refusal(Duration retry_delay);
  // The volume of an admitted attempt has a new epoch.
  void record_commit();
  // The link's health has changed, so the earlier answers no longer apply.
  void reset();
  // The event loop has no spare processor time.
  void set_saturated(bool is_saturated);

 private:
  void set_size(size_t size);

  AttemptLimiter limiter_{kInitialSize, kInitialSize};
  size_t size_ = kInitialSize;
  bool is_saturated_ = false;
  std::unique_ptr<Timer> reopen_timer_;
};

}  // namespace buddy
