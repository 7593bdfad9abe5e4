#include "server/fill_pacer.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

constexpr MonotonicTime kStart{1h};

// Sends chunks as fast as the pacer allows, and returns the bytes sent before `end`.
uint64_t send_until(FillPacer& pacer, MonotonicTime now, MonotonicTime end) {
  uint64_t sent_bytes = 0;
  while (now < end && pacer.get_rate(now) > 0) {
    const uint64_t chunk_bytes = pacer.get_chunk_bytes(now);
    const Duration delay = pacer.try_consume(compute_frame_cost(chunk_bytes), now);
    if (delay == Duration::zero()) sent_bytes += chunk_bytes;
    now += delay;
  }
  return sent_bytes;
}

TEST(FillPacerTest, UsesTheLeaseWithoutExceedingIt) {
  for (const uint64_t rate : {8 * kKiB, kMiB, 100 * kMiB, 10 * kGiB}) {
    FillPacer pacer;
    pacer.set_lease(rate, kStart + 1h, kStart);
    const uint64_t sent_bytes = send_until(pacer, kStart, kStart + 10s);
    EXPECT_LE(sent_bytes, 10 * rate);
    EXPECT_GE(sent_bytes, 10 * rate * 94 / 100);
  }
}

TEST(FillPacerTest, FrameCostMatchesCapturedPackets) {
  const FillCost cost = compute_frame_cost(4208 - sizeof(FramePrefix));
  EXPECT_EQ(cost.forward_bytes, 1514U + 1514 + 1378 + 66);
  EXPECT_EQ(cost.reverse_bytes, 122U + 2 * 66);
}

TEST(FillPacerTest, FramesWithoutBlocksAreLimitedByTheirReplies) {
  for (const auto& [rate, max_reverse_rate] :
       {std::pair{16 * kKiB, 16 * kKiB / 10}, {100 * kMiB, 100 * kMiB / 38}}) {
    FillPacer pacer;
    pacer.set_lease(rate, kStart + 1h, kStart);
    const FillCost cost = compute_frame_cost(sizeof(FillData));
    uint64_t reverse_bytes = 0;
    for (MonotonicTime now = kStart; now < kStart + 10s;) {
      const Duration delay = pacer.try_consume(cost, now);
      if (delay == Duration::zero()) reverse_bytes += cost.reverse_bytes;
      now += delay;
    }
    EXPECT_LE(reverse_bytes, 10 * max_reverse_rate);
    EXPECT_GE(reverse_bytes, 9 * max_reverse_rate);
  }
}

TEST(FillPacerTest, IdleTimeSavesAtMostOneBurst) {
  FillPacer pacer;
  pacer.set_lease(10 * kMiB, kStart + 1h, kStart);
  EXPECT_LE(send_until(pacer, kStart + 1min, kStart + 1min + 1s), 11 * kMiB);
}

TEST(FillPacerTest, LowerLeaseDiscardsTheSavedBurst) {
  FillPacer pacer;
  pacer.set_lease(kGiB, kStart + 1h, kStart);
  pacer.set_lease(kMiB, kStart + 1h, kStart + 1s);
  EXPECT_LE(send_until(pacer, kStart + 1s, kStart + 2s), kMiB + kMiB / 10);
}

TEST(FillPacerTest, ChargesExcessTrafficDespiteEarlierOverpayments) {
  FillPacer pacer;
  pacer.set_lease(kMiB, kStart + 1h, kStart);
  pacer.charge_traffic({send_until(pacer, kStart, kStart + 1min)}, {}, kStart + 1min);
  pacer.charge_traffic({kMiB}, {}, kStart + 1min);
  EXPECT_EQ(send_until(pacer, kStart + 1min, kStart + 1min + 800ms), 0U);
  EXPECT_GT(send_until(pacer, kStart + 61s, kStart + 62s), kMiB * 9 / 10);
}

TEST(FillPacerTest, PrepaidTrafficIsNotChargedAgain) {
  FillPacer pacer;
  pacer.set_lease(kMiB, kStart + 1h, kStart);
  const uint64_t sent_bytes = send_until(pacer, kStart, kStart + 1s);
  pacer.charge_traffic({}, {sent_bytes}, kStart + 1s);
  pacer.charge_traffic({sent_bytes}, {}, kStart + 1s);
  EXPECT_GT(send_until(pacer, kStart + 1s, kStart + 2s), kMiB * 9 / 10);
}

TEST(FillPacerTest, LowerLeaseDoesNotProlongADeficit) {
  FillPacer pacer;
  pacer.set_lease(kGiB, kStart + 1h, kStart);
  pacer.charge_traffic({8 * kMiB}, {}, kStart);
  pacer.set_lease(16 * kKiB, kStart + 1h, kStart);
  EXPECT_GT(send_until(pacer, kStart, kStart + 1s), 0U);
}

TEST(FillPacerTest, StopsWhenTheLeaseExpires) {
  FillPacer pacer;
  pacer.set_lease(kMiB, kStart + 1s, kStart);
  EXPECT_LE(send_until(pacer, kStart, kStart + 10s), kMiB);
  EXPECT_EQ(pacer.get_rate(kStart + 1s), 0U);
}

}  // namespace
}  // namespace buddy
