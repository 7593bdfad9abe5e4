#pragma once

// Tells which volumes must yield to a saturated event loop. The loop's queue is in its sockets,
// where nothing can overtake, so the excess must wait in the clients. They see the queue, but only
// the server sees who causes it. See journal/processor-shares.md.

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/identifiers.h"
#include "health/load_meter.h"
#include "rpc/server_advice.h"

namespace buddy {

class ProcessorShares {
 public:
  // For each read that this primary has answered, and each write that this member has stored.
  void record_request(VolumeId volume, uint64_t transfer_bytes) {
    if (is_busy_) costs_[volume] += kRequestCost + transfer_bytes;
  }
  // `level` includes `sample`, and the other processes on the loop's core.
  void update_shares(const LoadMeter::Sample& sample, LoadLevel level);
  ProcessorAdvice get_advice(VolumeId volume) const;
  bool is_saturated() const { return mean_cost_ != 0; }

 private:
  // The processor time of a request, as the bytes that take as long to copy and to verify.
  static constexpr uint64_t kRequestCost = 32 * kKiB;

  // Decaying sums, while the loop is busy.
  boost::unordered_flat_map<VolumeId, uint64_t> costs_;
  double mean_utilization_ = 0;
  bool is_busy_ = false;
  uint64_t mean_cost_ = 0;  // 0 unless the loop is saturated.
};

}  // namespace buddy
