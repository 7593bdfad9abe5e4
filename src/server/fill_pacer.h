#pragma once

#include <cstdint>

#include "common/units.h"

namespace buddy {

// Paces one source-target flow to its leased rate. Bytes are paid for before they are sent, so any
// interval carries at most the rate times its length, plus one burst.
class FillPacer {
 public:
  static constexpr Duration kBurstDuration = 100ms;

  // Replaces the lease. Nothing may be sent from `expiry` on.
  void set_lease(uint64_t bytes_per_second, MonotonicTime expiry, MonotonicTime now);

  // Uses only `share` of the lease, at most 1.
  void set_share(double share, MonotonicTime now);

  MonotonicTime get_expiry() const { return expiry_; }
  // The lease times the share; 0 without a lease.
  uint64_t get_rate(MonotonicTime now) const;
  // The block data to put in one frame: a few milliseconds' worth, and at most half a burst.
  uint64_t get_chunk_bytes(MonotonicTime now) const;

  // Pays for `size_bytes` and returns zero, or returns how long to wait before trying again.
  // Requires a positive rate.
  Duration try_consume(uint64_t size_bytes, MonotonicTime now);

 private:
  void accrue_tokens(MonotonicTime now);

  uint64_t leased_bytes_per_second_ = 0;
  MonotonicTime expiry_{};
  double share_ = 1;
  double token_bytes_ = 0;
  // A frame larger than a burst may be saved up for.
  uint64_t awaited_bytes_ = 0;
  MonotonicTime accrual_time_{};
};

}  // namespace buddy
