#pragma once

#include <algorithm>
#include <utility>

#include "common/units.h"

namespace buddy {

// Decides whether an event loop polls before it blocks. Polling takes a whole core and saves a
// wake-up, so it pays only for chains of small requests, each of which follows a reply. Such a
// chain spends its time in short waits for the disk, or for a stream to which it has just sent.
// Independent requests arrive on streams that have been silent. See journal/lone-writes.md.
class PollingPolicy {
 public:
  // Longer than a gateway's wait for a write to disks that need a flush.
  static constexpr Duration kPollingDuration = 800us;

  struct StreamState {
    Duration reply_deadline{};  // As a value of total_wait_.
  };

  void record_send(StreamState& stream, uint64_t size_bytes) {
    stream.reply_deadline = total_wait_ + kPollingDuration;
    current_.transferred_bytes += size_bytes;
  }

  void record_receive(const StreamState& stream, uint64_t size_bytes) {
    current_.is_in_chain &= total_wait_ < stream.reply_deadline;
    current_.transferred_bytes += size_bytes;
  }

  // Call it before recording the receives that have ended the wait.
  void record_wait(Duration duration, bool is_timeout) {
    total_wait_ += duration;
    const bool is_in_chain = duration < kPollingDuration && !is_timeout;
    const Wait wait = std::exchange(current_, {std::min(duration, kMaxSampleWait), is_in_chain});
    const double weight = to_seconds(wait.duration) / to_seconds(kSmoothingTime);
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
  static constexpr Duration kMaxSampleWait = 1ms;
  static constexpr double kMinChainShare = 0.7;
  static constexpr int64_t kMaxMeanBytes = 12 * kKiB;
  static constexpr uint64_t kMaxSampleBytes = 256 * kKiB;
  static constexpr int64_t kSmoothingDivisor = 32;

  Duration total_wait_{};
  Wait current_;
  double chain_share_ = 0;  // Of the recent waiting time.
  int64_t mean_bytes_ = 0;
};

}  // namespace buddy
