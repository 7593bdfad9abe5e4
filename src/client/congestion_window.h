#pragma once

#include <optional>

#include "client/path_delay.h"
#include "common/units.h"

namespace buddy {

// A limit on bytes in flight that reacts only to a standing queue. Timely replies grow it while it
// holds requests back. It shrinks when no reply was timely for a whole period, so jitter and pauses
// leave it unchanged, and only if the sender had a part in that queue throughout.
class CongestionWindow {
 public:
  struct Limits {
    // A queue is standing once every reply has been late for this long.
    Duration min_late_duration{};
    // Below this rate the window grows whatever the delay, which need not be a queue.
    uint64_t min_bytes_per_second = 0;
    // Up to this size it then doubles, which the stall bound needs. Without this limit, the windows
    // of many volumes would follow the latency of their own queue.
    uint64_t restart_bytes = 0;
    // An unused window decays to this size.
    uint64_t initial_bytes = 0;
    // By this much a client's windows together may be exceeded, unless they are congested. An
    // occasional burst so takes one round trip, and many starting volumes add little queue.
    uint64_t client_burst_bytes = 0;
    // Up to this size the window grows although it is not full. It then holds some seconds of a
    // steady load, so a pause does not fill it.
    uint64_t headroom_bytes = 0;
  };

  // Of one attempt that the primary has processed.
  struct Sample {
    uint64_t size_bytes = 0;
    MonotonicTime send_time{};
    MonotonicTime reply_time{};
    Duration queue_delay{};
    Duration max_timely_delay{};
    Duration path_delay{};         // PathDelay::get_delay().
    uint64_t bytes_in_flight = 0;  // With this attempt.
    uint64_t max_window_bytes = 0;
    // One request has taken so long to send that the stall bound needs a higher rate.
    bool is_request_overdue = false;

    Duration get_latency() const { return reply_time - send_time; }
    bool is_collapsed() const { return get_latency() > path_delay + PathDelay::kCollapseLatency; }
  };

  CongestionWindow(const Limits& limits, uint64_t& client_excess_bytes)
      : limits_(limits),
        client_excess_bytes_(client_excess_bytes),
        size_bytes_(limits.initial_bytes) {}

  uint64_t get_size_bytes() const { return size_bytes_; }
  // Whether it has shrunk recently.
  bool is_congested(MonotonicTime now) const { return now < congestion_end_time_; }
  // Whether it allows less than the minimum rate.
  bool is_starved(const Sample& sample) const;

  // Returns how many more bytes fit.
  uint64_t compute_free_bytes(uint64_t bytes_in_flight, MonotonicTime now);
  // `bytes_in_flight` is the value after the change.
  void add_attempt(uint64_t size_bytes, uint64_t bytes_in_flight, MonotonicTime now);
  void remove_attempt(uint64_t bytes_in_flight) {
    set_excess_bytes(bytes_in_flight, excess_bytes_);
  }
  void handle_sample(const Sample& sample);
  // Prevents bursts until the next sample.
  void handle_overdue_attempt() { is_unanswered_ = true; }
  // Attempts were lost, possibly in a queue that is too long for any reply to arrive.
  void handle_loss(MonotonicTime now);
  // Raises the size to the minimum rate of a new path with that `latency`.
  void handle_path_change(Duration latency, MonotonicTime now);
  // The delay to which the window has yielded was the path's own. It doubles again.
  void restart_growth(MonotonicTime now);

 private:
  // The replies since the last timely one.
  struct LatePeriod {
    MonotonicTime start_time{};
    uint32_t reply_count = 0;
    Duration min_queue_delay = Duration::max();
    uint64_t max_bytes_in_flight = 0;
  };

  uint64_t get_burst_bytes(MonotonicTime now) const;
  void set_excess_bytes(uint64_t bytes_in_flight, uint64_t max_bytes);
  void increase_size(const Sample& sample, bool is_doubling);
  void decrease_size(const Sample& sample, const LatePeriod& period);

  const Limits limits_;
  uint64_t& client_excess_bytes_;
  uint64_t excess_bytes_ = 0;  // This window's part of client_excess_bytes_.
  uint64_t size_bytes_;
  MonotonicTime limit_time_ = MonotonicTime::min();  // When it was last full.
  MonotonicTime expiry_time_{};
  MonotonicTime decrease_time_ = MonotonicTime::min();
  MonotonicTime congestion_end_time_ = MonotonicTime::min();
  MonotonicTime burst_resume_time_ = MonotonicTime::min();
  bool is_unanswered_ = false;  // An attempt was overdue or lost after the last sample.
  std::optional<LatePeriod> late_period_;
};

}  // namespace buddy
