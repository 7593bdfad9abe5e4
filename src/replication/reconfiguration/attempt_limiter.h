#pragma once

#include <functional>

#include <boost/intrusive/list.hpp>

namespace buddy {

// Bounds the reconfigurations that one event loop has in progress. Each has a fixed timeout, so an
// unbounded number would all time out in the queues, and their retries would keep those full.
class AttemptLimiter {
 public:
  static constexpr size_t kDefaultMaxCount = 4'096;

  // One volume's share of the limit. It must not outlive its limiter.
  class Permit : public boost::intrusive::list_base_hook<> {
   public:
    // `on_granted` runs when try_acquire() would succeed after a failure. It must not call a
    // permit.
    Permit(AttemptLimiter& limiter, std::function<void()> on_granted)
        : limiter_(limiter), on_granted_(std::move(on_granted)) {}
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit();

    // Admits one attempt, or queues the permit. A further attempt waits behind all queued permits.
    bool try_acquire();
    // Ends an admission. A queued permit stays queued.
    void release();
    // Moves a queued permit to the front.
    void prioritize();

   private:
    enum class State { kIdle, kQueued, kGranted, kAcquired };

    AttemptLimiter& limiter_;
    std::function<void()> on_granted_;
    State state_ = State::kIdle;
  };

  explicit AttemptLimiter(size_t max_count = kDefaultMaxCount) : available_count_(max_count) {}

 private:
  size_t available_count_;  // 0 unless queue_ is empty.
  boost::intrusive::list<Permit> queue_;
};

}  // namespace buddy
