#pragma once

// Keeps a write that its client has given up from taking effect after another client's later read
// or write. models/read_barrier.pml checks the rule, which needs no clock.
//
// The primary numbers the requests that another generation could overwrite, and every reply carries
// the latest number, the read count. A write carries the number that its client has received, and
// is refused if a later request overlaps it. Only a client that still waits for the write sends it
// again. The numbers start at 0 in each epoch, because a request is valid in only one.
//
// A request that was submitted before the number n keeps out only the writes with a number below n.
// The clients of the others were still waiting then, so either order is right.
//
// A refusal holds the later overlapping requests until the write returns, so that a busy client
// cannot starve it.

#include <deque>
#include <map>
#include <vector>

#include "replication/block_range.h"
#include "runtime/runtime.h"

namespace buddy {

class ReadBarrier {
 public:
  // The longest time for which a refused write that does not return holds requests.
  static constexpr Duration kHoldTimeout = 1s;

  explicit ReadBarrier(Runtime& runtime) : runtime_(runtime) {}

  uint64_t get_read_count() const { return read_count_; }
  uint64_t get_hold_count() const { return hold_count_; }

  // Call it for every request, so that its reply has a number that no earlier reply had.
  void record_arrival() { ++read_count_; }

  // `hold_count` is that at the request's arrival. Later holds do not apply, so it cannot starve.
  bool must_hold_request(const ClientRequest& request, uint64_t hold_count);
  // Call it in the step that appends a write, or that searches for the log entries that a read must
  // include.
  void record_request(const ClientRequest& request,
                      const std::vector<uint64_t>& writable_generations);

  // Whether `write` may enter the log now. If not, it starts a hold.
  bool check_write(const ClientRequest& write);
  // Call it when `write` has entered the log.
  void end_hold(const ClientRequest& write);

 private:
  struct Hold {
    uint64_t number = 0;
    uint64_t generation = 0;
    ByteRange range;
    MonotonicTime deadline;
    // At least the submit_number of every overlapping request of another generation.
    uint64_t read_count = 0;
  };

  struct RecentRequest {
    uint64_t number = 0;
    uint64_t submit_number = 0;  // At most `number`.
    uint64_t generation = 0;
    ByteRange range;
  };

  bool is_outdated(const ClientRequest& write);

  std::vector<Hold>::iterator find_hold(const ClientRequest& write);

  Runtime& runtime_;
  uint64_t read_count_ = 0;
  uint64_t hold_count_ = 0;
  // By writable generation and bucket: the number of the last request of another generation.
  std::map<uint64_t, std::vector<uint64_t>> last_reads_;
  // The requests with the latest numbers, whose ranges are exact.
  std::deque<RecentRequest> recent_requests_;
  uint64_t last_evicted_number_ = 0;
  std::vector<Hold> holds_;
};

}  // namespace buddy
