#include "server/fill_pacer.h"

#include <algorithm>

#include "common/check.h"

namespace buddy {
namespace {

constexpr Duration kChunkDuration = 2ms;
constexpr uint64_t kEfficientChunkBytes = 64 * kKiB;
constexpr uint64_t kMaxChunkBytes = kMiB;

}  // namespace

void FillPacer::set_lease(uint64_t bytes_per_second, MonotonicTime expiry, MonotonicTime now) {
  accrue_tokens(now);
  leased_bytes_per_second_ = bytes_per_second;
  expiry_ = expiry;
}

void FillPacer::set_share(double share, MonotonicTime now) {
  accrue_tokens(now);
  share_ = share;
}

uint64_t FillPacer::get_rate(MonotonicTime now) const {
  if (now >= expiry_) return 0;
  // The bound keeps an unlimited lease convertible to an integer.
  return static_cast<uint64_t>(static_cast<double>(std::min(leased_bytes_per_second_, kTiB)) *
                               share_);
}

uint64_t FillPacer::get_chunk_bytes(MonotonicTime now) const {
  const auto rate = static_cast<double>(get_rate(now));
  const auto preferred_bytes = std::clamp(static_cast<uint64_t>(rate * to_seconds(kChunkDuration)),
                                          kEfficientChunkBytes, kMaxChunkBytes);
  const auto limit_bytes = static_cast<uint64_t>(rate * to_seconds(kBurstDuration) / 2);
  return std::max<uint64_t>(std::min(preferred_bytes, limit_bytes) / kBlockBytes, 1) * kBlockBytes;
}

Duration FillPacer::try_consume(uint64_t size_bytes, MonotonicTime now) {
  const uint64_t rate = get_rate(now);
  CHECK(rate > 0);
  awaited_bytes_ = size_bytes;
  accrue_tokens(now);
  const double missing_bytes = static_cast<double>(size_bytes) - token_bytes_;
  if (missing_bytes > 0) return from_seconds(missing_bytes / static_cast<double>(rate)) + 1us;
  token_bytes_ = -missing_bytes;
  awaited_bytes_ = 0;
  return Duration::zero();
}

void FillPacer::accrue_tokens(MonotonicTime now) {
  const auto rate = static_cast<double>(get_rate(now));
  const double limit_bytes =
      std::max(rate * to_seconds(kBurstDuration), static_cast<double>(awaited_bytes_));
  token_bytes_ = std::min(token_bytes_ + rate * to_seconds(now - accrual_time_), limit_bytes);
  accrual_time_ = now;
}

}  // namespace buddy
