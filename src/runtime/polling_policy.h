#pragma once

#include <algorithm>
#include <utility>

#include "common/units.h"

namespace buddy {

// Decides whether an event loop polls before it blocks. Polling takes a whole core and saves a
// wake-up, so it pays only for one chain of small requests, each of which follows the previous
// reply. Such a chain spends its time in short waits for the disk, or for the stream that it has
// just sent to. See journal/lone-writes.md.
class PollingPolicy {
 public:
  static constexpr Duration kPollingDuration = 500us;

  // `stream` is only compared.
  void record_send(const void* stream, uint64_t size_bytes) {
    awaited_stream_ = stream;
    current_.transferred_bytes += size_bytes;
  }

  void record_receive(const void* stream, uint64_t size_bytes) {
    current_.is_in_chain &= stream == awaited_stream_;
    current_.transferred_bytes += size_bytes;
  }

  // Call it before recording the completions that have ended the wait.
  void record_wait(Duration duration) {
    const Wait wait = std::exchange(current_, {duration, duration < kPollingDuration});
    const double weight = std::min(to_seconds(wait.duration) / to_seconds(kSmoothingTime), 1.0);
    chain_share_ += ((wait.is_in_chain ? 1 : 0) - chain_share_) * weight;
    const auto bytes = static_cast<int64_t>(std::min(wait.transferred_bytes, kMaxSampleBytes));
    mean_bytes_ += (bytes - mean_bytes_) / kSmoothingDivisor;
  }

  bool should_poll() const { return chain_share_ > kMinChainShare && mean_bytes_ < kMaxMeanBytes; }

 private:
  struct Wait {
    Duration duration{};
    bool is_in_chain = false;
    uint64_t transferred_bytes = 0;
  };

  // Longer than the burst with which a paced guest catches up after a slow request.
  static constexpr Duration kSmoothingTime = 20ms;
  static constexpr double kMinChainShare = 0.7;
  static constexpr int64_t kMaxMeanBytes = 6 * kKiB;
  static constexpr uint64_t kMaxSampleBytes = 256 * kKiB;
  static constexpr int64_t kSmoothingDivisor = 32;

  const void* awaited_stream_ = nullptr;
  Wait current_;
  double chain_share_ = 0;  // Of the recent waiting time.
  int64_t mean_bytes_ = 0;
};

}  // namespace buddy
