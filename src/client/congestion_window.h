#pragma once

// Limits the bytes that one volume has in flight, so that its backlog waits in the client and not
// in queues that it shares with other volumes.
//
// A reply is late if a stage of its path took longer than that stage's base delay plus a tolerance.
// Timely replies grow the window, and only a long series of late ones shrinks it. So a standing
// queue reduces it, but jitter and pauses do not. See journal/overload.md.

#include <array>
#include <optional>

#include "client/path_delay.h"
#include "rpc/client_messages.h"

namespace buddy {

class CongestionWindow {
 public:
  // What a volume may always have in flight after a second in which it was not limited.
  static constexpr uint64_t kInitialBytes = 16 * kKiB;
  // Shared by a client's starting volumes, so that an occasional large request takes one round
  // trip, while many volumes that start together add only their initial windows.
  static constexpr uint64_t kClientBurstBytes = 256 * kKiB;
  // The least for a volume that shares neither its client nor a disk.
  static constexpr uint64_t kMinUncontendedBytes = 512 * kKiB;

  // Beside other volumes, a window is larger than this only while the mean latency stays low. That
  // bounds the queues in busy processors, which empty too often to count as standing.
  static constexpr uint64_t kMaxQueueingBytes = 768 * kKiB;

  // Of one successful attempt.
  struct Sample {
    uint64_t size_bytes = 0;
    MonotonicTime send_time{};
    MonotonicTime reply_time{};
    Duration server_time{};
    std::optional<Duration> buddy_round_trip;
    // With is_contended also if another volume is active in this client.
    DiskAdvice advice;
    uint64_t other_bytes = 0;
    // No other volume of this client has recently waited for its window.
    bool is_sole = false;

    Duration get_latency() const { return reply_time - send_time; }
  };

  // `other_bytes` is what the client's other volumes have in flight.
  uint64_t get_size_bytes(uint64_t other_bytes) const;
  // The length of the parts into which a long request is split.
  uint64_t get_part_bytes(uint64_t other_bytes) const;
  MonotonicTime get_next_send_time() const { return next_send_time_; }

  // Call it for each new request. An unused window falls back to its initial size.
  void validate_size(MonotonicTime now);
  // `bytes_in_flight` includes the attempt.
  void record_attempt(MonotonicTime now, uint64_t size_bytes, uint64_t bytes_in_flight);
  // A request waits for the window. Only then does it grow.
  void record_limit(MonotonicTime now) { limit_time_ = now; }

  void handle_sample(const Sample& sample);
  // The delays of the previous members say nothing about the new ones.
  void handle_path_change() { std::ranges::for_each(stages_, &PathDelay::reset_base); }
  // Attempts were lost, possibly in a queue that is too long for any reply to arrive.
  void handle_loss();

 private:
  // What last reduced the window.
  enum class Bottleneck { kNone, kNetwork, kServer };
  enum Stage { kClientNetwork, kBuddyNetwork, kServer, kStageCount };

  bool is_paced() const { return is_contended_ && bottleneck_ == Bottleneck::kNetwork; }
  // Whether the volume could have caused a queue since `time`.
  bool is_busy_since(MonotonicTime time) const;
  uint64_t get_min_bytes(Bottleneck bottleneck) const;
  Duration get_network_tolerance() const;
  bool is_mean_latency_high() const;
  // Returns by how much `delay` is late.
  Duration add_delay(Stage stage, const Sample& sample, Duration delay);
  void update_bases(const Sample& sample, uint64_t min_bytes);
  void increase_size(const Sample& sample);
  void decrease_size(const Sample& sample, Bottleneck bottleneck);

  uint64_t size_bytes_ = kInitialBytes;
  Bottleneck bottleneck_ = Bottleneck::kNone;
  bool is_contended_ = true;
  uint64_t max_part_bytes_ = kMaxRequestBytes;
  MonotonicTime limit_time_ = MonotonicTime::min();
  MonotonicTime decrease_time_ = MonotonicTime::min();
  double timely_round_count_ = 0;  // Since the last decrease.
  MonotonicTime next_send_time_{};

  std::array<PathDelay, kStageCount> stages_;
  MonotonicTime period_start_{};
  Duration mean_latency_{};
  Duration pacing_latency_{};  // Forgets a pause at once.
  uint64_t min_bytes_ = kBlockBytes;
  Duration mean_disk_time_{};

  // The consecutive late replies: their count, when the first arrived, and their lowest excess.
  uint32_t late_count_ = 0;
  MonotonicTime late_start_{};
  Duration late_excess_{};

  uint64_t bytes_in_flight_ = 0;  // After the latest attempt.
  uint64_t peak_bytes_ = 0;       // In flight since the last validation.
  MonotonicTime validation_time_{};
};

}  // namespace buddy
