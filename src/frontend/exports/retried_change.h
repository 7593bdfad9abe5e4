#pragma once

#include "client/client.h"
#include "common/lifetime.h"
#include "common/log.h"

namespace buddy {

// Repeats a release or the report of an exit until it succeeds or has become pointless. Destroying
// it cancels the callback, and is allowed inside it.
class RetriedChange {
 public:
  using Callback = Client::Callback<proto::AttachmentResult>;

  // The first attempt starts inside this call, so that later changes follow it.
  RetriedChange(Runtime& runtime, std::function<void(Callback)> attempt,
                std::function<void()> on_finished)
      : runtime_(runtime),
        attempt_(std::move(attempt)),
        on_finished_(std::move(on_finished)),
        timer_(runtime.create_timer([this] { start_attempt(); })) {
    start_attempt();
  }

 private:
  static constexpr Duration kRetryDelay = 1s;

  void start_attempt() {
    attempt_(lifetime_.guard([this](const Result<proto::AttachmentResult>& result) {
      if (result && result->is_provisional()) return timer_->start(kRetryDelay);
      // A key without self-attach loses its right to a volume with its last attachment there.
      if (result || result.error().code == ErrorCode::kNotFound ||
          result.error().code == ErrorCode::kUnauthenticated) {
        return std::exchange(on_finished_, nullptr)();
      }
      log_event(LogLevel::kWarning, "attachment_change_repeated", "error={:?}",
                result.error().message);
      timer_->start(add_jitter(runtime_, kRetryDelay));
    }));
  }

  Runtime& runtime_;
  const std::function<void(Callback)> attempt_;
  std::function<void()> on_finished_;
  const std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace buddy
