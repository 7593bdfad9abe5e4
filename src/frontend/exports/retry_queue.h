#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "runtime/runtime.h"

namespace buddy {

// Repeats steps that wait for a condition without an event of its own, such as a probe's answer.
class RetryQueue {
 public:
  explicit RetryQueue(Runtime& runtime)
      : timer_(runtime.create_timer([this] {
          for (const auto& step : std::exchange(steps_, {})) step();
        })) {}

  void push(std::function<void()> step) {
    steps_.push_back(std::move(step));
    if (!timer_->is_started()) timer_->start(100ms);
  }
  // The steps run after the caller has returned.
  void retry_now() { timer_->start(0s); }

 private:
  std::vector<std::function<void()>> steps_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
