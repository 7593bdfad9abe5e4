#pragma once

#include <cstdint>

#include "common/units.h"
#include "rpc/fill_cost.h"

namespace buddy {

// Paces one source-target flow to its leased rate. Link bytes are paid for before they are sent, so
// in each direction any interval carries at most what the rate allows, plus one burst. Bytes beyond
// that estimate, such as retransmissions, are charged once measured, and delay the next frame.
class FillPacer {
 public:
  // Replaces the lease. Nothing may be sent from `expiry` on.
  void set_lease(uint64_t bytes_per_second, MonotonicTime expiry, MonotonicTime now);

  MonotonicTime get_expiry() const { return expiry_; }
  // The leased rate; 0 without a lease.
  uint64_t get_rate(MonotonicTime now) const;
  // The block data to put in one frame: a few milliseconds' worth, and at most half a burst.
  uint64_t get_chunk_bytes(MonotonicTime now) const;

  // Pays for `cost` and returns zero, or returns how long to wait before trying again.
  // Requires a positive rate.
  Duration try_consume(FillCost cost, MonotonicTime now);
  // Charges the part of `measured`, the link bytes since the last call, that try_consume has not.
  // Of an overpayment, at most `max_unsent` counts towards later calls.
  void charge_traffic(FillCost measured, FillCost max_unsent, MonotonicTime now);

 private:
  struct TokenBucket {
    void accrue_tokens(double rate, Duration elapsed);
    void charge_traffic(uint64_t measured_bytes, uint64_t max_unsent_bytes);
    double get_missing_bytes() const { return static_cast<double>(awaited_bytes) - token_bytes; }

    uint64_t min_burst_bytes = 0;
    // A frame larger than a burst may be saved up for.
    uint64_t awaited_bytes = 0;
    // Negative while measured bytes are unpaid.
    double token_bytes = 0;
    // Paid for, but not yet measured.
    uint64_t prepaid_bytes = 0;
  };

  void accrue_tokens(MonotonicTime now);

  uint64_t leased_bytes_per_second_ = 0;
  MonotonicTime expiry_{};
  TokenBucket forward_{kMinFlowBurst.forward_bytes};
  TokenBucket reverse_{kMinFlowBurst.reverse_bytes};
  MonotonicTime accrual_time_{};
};

}  // namespace buddy
