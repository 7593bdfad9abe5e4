#include "server/fill_pacer.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/seeded_bug.h"

namespace buddy {
namespace {

constexpr Duration kChunkDuration = 2ms;
constexpr uint64_t kEfficientChunkBytes = 64 * kKiB;
constexpr uint64_t kMaxChunkBytes = kMiB;

}  // namespace

void FillPacer::set_lease(uint64_t bytes_per_second, MonotonicTime expiry, MonotonicTime now) {
  accrue_tokens(now);
  for (TokenBucket* bucket : {&forward_, &reverse_}) {
    // A deficit keeps its duration. That of a high rate would otherwise stop a low one for minutes.
    if (bucket->token_bytes >= 0 || bytes_per_second >= leased_bytes_per_second_) continue;
    bucket->token_bytes *=
        static_cast<double>(bytes_per_second) / static_cast<double>(leased_bytes_per_second_);
  }
  leased_bytes_per_second_ = bytes_per_second;
  if (is_bug_seeded("pacer_sends_twice_the_rate")) leased_bytes_per_second_ *= 2;
  expiry_ = expiry;
}

uint64_t FillPacer::get_rate(MonotonicTime now) const {
  if (now >= expiry_) return 0;
  // The bound keeps an unlimited lease convertible to an integer.
  return std::min(leased_bytes_per_second_, kTiB);
}

uint64_t FillPacer::get_chunk_bytes(MonotonicTime now) const {
  const auto rate = static_cast<double>(get_rate(now));
  const auto preferred_bytes = std::clamp(static_cast<uint64_t>(rate * to_seconds(kChunkDuration)),
                                          kEfficientChunkBytes, kMaxChunkBytes);
  const auto limit_bytes = static_cast<uint64_t>(rate * to_seconds(kFlowBurstDuration) / 2);
  return std::max<uint64_t>(std::min(preferred_bytes, limit_bytes) / kBlockBytes, 1) * kBlockBytes;
}

Duration FillPacer::try_consume(FillCost cost, MonotonicTime now) {
  const auto rate = static_cast<double>(get_rate(now));
  CHECK(rate > 0);
  forward_.awaited_bytes = cost.forward_bytes;
  if (is_bug_seeded("fill_source_ignores_packet_headers"))
    forward_.awaited_bytes = cost.forward_bytes * 94 / 100;
  reverse_.awaited_bytes = cost.reverse_bytes;
  accrue_tokens(now);
  const double delay_seconds = std::max(forward_.get_missing_bytes() / (rate * kHeaderFactor),
                                        reverse_.get_missing_bytes() / compute_reverse_rate(rate));
  if (delay_seconds > 0) return from_seconds(delay_seconds) + 1us;
  for (TokenBucket* bucket : {&forward_, &reverse_}) {
    bucket->prepaid_bytes += bucket->awaited_bytes;
    bucket->token_bytes -= static_cast<double>(std::exchange(bucket->awaited_bytes, 0));
  }
  return Duration::zero();
}

void FillPacer::charge_traffic(FillCost measured, FillCost max_unsent, MonotonicTime now) {
  accrue_tokens(now);
  forward_.charge_traffic(measured.forward_bytes, max_unsent.forward_bytes);
  reverse_.charge_traffic(measured.reverse_bytes, max_unsent.reverse_bytes);
}

void FillPacer::TokenBucket::charge_traffic(uint64_t measured_bytes, uint64_t max_unsent_bytes) {
  const uint64_t paid_bytes = std::min(prepaid_bytes, measured_bytes);
  token_bytes -= static_cast<double>(measured_bytes - paid_bytes);
  prepaid_bytes = std::min(prepaid_bytes - paid_bytes, max_unsent_bytes);
}

void FillPacer::accrue_tokens(MonotonicTime now) {
  const auto rate = static_cast<double>(get_rate(now));
  const Duration elapsed = now - std::exchange(accrual_time_, now);
  forward_.accrue_tokens(rate * kHeaderFactor, elapsed);
  reverse_.accrue_tokens(compute_reverse_rate(rate), elapsed);
}

void FillPacer::TokenBucket::accrue_tokens(double rate, Duration elapsed) {
  const double limit_bytes =
      std::max(rate * to_seconds(kFlowBurstDuration),
               static_cast<double>(std::max(min_burst_bytes, awaited_bytes)));
  token_bytes = std::min(token_bytes + rate * to_seconds(elapsed), limit_bytes);
}

}  // namespace buddy
