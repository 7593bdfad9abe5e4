#pragma once

#include <functional>

#include <boost/intrusive/list.hpp>

#include "common/units.h"

namespace buddy {

// Bounds the reconfigurations that one event loop has in progress. A prepare has a fixed timeout,
// so too many would all time out in each other's queues, and their retries would keep those full.
//
// How many are too many depends on the processors and disks, so the limit is a congestion window:
// a late or failed prepare halves it, and each timely one raises it by one.
class AttemptLimiter {
 public:
  static constexpr size_t kDefaultMinCount = 256;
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
    ~Permit() { cancel(); }

    // Admits one attempt, or queues the permit. A further attempt waits behind all queued permits.
    bool try_acquire();
    // Ends an admission. A queued permit stays queued.
    void release();
    // Ends an admission, or leaves the queue.
    void cancel();
    bool is_queued() const { return state_ == State::kQueued; }
    bool is_acquired() const { return state_ == State::kAcquired; }
    // Moves a queued permit to the front.
    void prioritize();
    // The admitted attempt's prepare was answered after `latency`, or has failed.
    void record_prepare_latency(Duration latency);
    void record_prepare_failure();

   private:
    friend class AttemptLimiter;

    enum class State { kIdle, kQueued, kGranted, kAcquired };

    AttemptLimiter& limiter_;
    std::function<void()> on_granted_;
    State state_ = State::kIdle;
    uint32_t decrease_count_ = 0;  // The limiter's, at the admission.
  };

  explicit AttemptLimiter(size_t min_count = kDefaultMinCount, size_t max_count = kDefaultMaxCount)
      : min_count_(min_count), max_count_(max_count), limit_(max_count) {}

  size_t get_limit() const { return limit_; }
  void set_limit(size_t limit);
  size_t get_admitted_count() const { return admitted_count_; }

 private:
  void grant_queued_permits();

  const size_t min_count_;
  const size_t max_count_;
  size_t limit_;
  size_t admitted_count_ = 0;  // At least limit_, unless queue_ is empty.
  uint32_t decrease_count_ = 0;
  boost::intrusive::list<Permit> queue_;
};

}  // namespace buddy
