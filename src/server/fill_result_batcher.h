#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "rpc/control.pb.h"
#include "runtime/runtime.h"

namespace buddy {

// Sends a target's fill results at most once per kInterval. Results that arrive together also share
// the controller's log record, views and releases, which bound the rate of small replays.
class FillResultBatcher {
 public:
  static constexpr Duration kInterval = 200ms;

  FillResultBatcher(Runtime& runtime, std::function<proto::ServerMessage&()> get_batch)
      : runtime_(runtime),
        get_batch_(std::move(get_batch)),
        timer_(runtime.create_timer([this] { send_results(); })) {}

  void add_result(proto::FillResult result) {
    results_.push_back(std::move(result));
    timer_->start(std::max(next_send_time_ - runtime_.get_time(), Duration::zero()));
  }

 private:
  void send_results() {
    next_send_time_ = runtime_.get_time() + kInterval;
    for (proto::FillResult& result : std::exchange(results_, {})) {
      *get_batch_().add_fill_results() = std::move(result);
    }
  }

  Runtime& runtime_;
  std::function<proto::ServerMessage&()> get_batch_;
  std::vector<proto::FillResult> results_;
  MonotonicTime next_send_time_ = runtime_.get_time();
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
