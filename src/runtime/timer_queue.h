#pragma once

#include <functional>
#include <memory>
#include <optional>

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include "runtime/runtime.h"

namespace buddy {

// Unlike CLOCK_MONOTONIC, this clock also advances while the machine is suspended, as leases need.
MonotonicTime read_clock();

// An event loop's timers. Starting and stopping one allocates nothing.
class TimerQueue {
 public:
  std::unique_ptr<Timer> create_timer(std::function<void()> callback);

  // Runs the timers with a nonzero delay whose deadline is at or before `now`.
  void run_expired_timers(MonotonicTime now);
  // Runs the zero-delay timers that were started before this call.
  void run_immediate_timers();

  bool has_immediate_timers() const { return !immediate_.empty(); }
  std::optional<MonotonicTime> get_next_deadline() const;

 private:
  using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
  using WithoutSize = boost::intrusive::constant_time_size<false>;
  using ListHook = boost::intrusive::list_base_hook<AutoUnlink>;
  using SetHook = boost::intrusive::set_base_hook<AutoUnlink>;

  struct Entry final : Timer, ListHook, SetHook {
    Entry(TimerQueue& queue, std::function<void()> callback)
        : queue(queue), callback(std::move(callback)) {}
    ~Entry() override;

    void start(Duration delay) override;
    void stop() override;
    bool is_started() const override { return ListHook::is_linked() || SetHook::is_linked(); }
    bool operator<(const Entry& other) const { return deadline < other.deadline; }

    TimerQueue& queue;
    std::function<void()> callback;
    MonotonicTime deadline;
  };
  using EntryList = boost::intrusive::list<Entry, WithoutSize>;

  void run_timer(Entry& entry);

  EntryList immediate_;
  boost::intrusive::multiset<Entry, WithoutSize> delayed_;
  Entry* running_ = nullptr;  // Null once the running timer has been destroyed.
};

}  // namespace buddy
