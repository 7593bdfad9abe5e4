#pragma once

#include <array>

#include "common/identifiers.h"
#include "runtime/runtime.h"

namespace buddy {

// Measures the delay that all paths of a client share, such as the packet queue of its overloaded
// host. That delay is no evidence against any server, and pings, complaints and new connections
// would only lengthen it. See journal/decisions/slow-client.md.
//
// A shared queue keeps the order of its packets. So the delay is the round trip of the latest
// message that has been answered, as far as a second server confirms it. A slow server's answers
// are overtaken by the others', and a silent server sends none, so neither raises it.
class SharedDelay {
 public:
  explicit SharedDelay(Runtime& runtime) : runtime_(runtime) {}

  // An answer from `disk` has arrived, and the network took `round_trip`.
  void record_round_trip(DiskId disk, Duration round_trip);

  // Zero unless two servers have answered recently.
  Duration get_delay() const;
  // A shorter wait for any server is no fault.
  Duration get_min_timeout() const;
  // No server has answered within kMaxRoundTrip lately, so another pair would be no faster.
  bool is_client_slow() const;

  // While the delay is above kMaxRoundTrip, these return true once per tick. A ping on an idle path
  // then shows whether the delay is shared at all. At other times, no such ping is due, and every
  // reconnect is admitted.
  bool try_admit_ping();
  bool try_admit_reconnect();

 private:
  struct Sample {
    DiskId disk{};
    MonotonicTime send_time = MonotonicTime::min();
    Duration round_trip{};
  };

  bool try_start_interval(MonotonicTime& end_time);

  Runtime& runtime_;
  // The latest by send_time, and the latest of another disk.
  std::array<Sample, 2> samples_;
  MonotonicTime timely_answer_time_ = MonotonicTime::min();
  MonotonicTime next_ping_time_ = MonotonicTime::min();
  MonotonicTime next_reconnect_time_ = MonotonicTime::min();
};

}  // namespace buddy
