#include "bench/bench_worker.h"

#include <list>
#include <map>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bench/history/history_checker.h"
#include "simulator/simulated_world.h"

namespace buddy {
namespace {

constexpr uint64_t kVolumeBytes = 256 * kKiB;

enum class Defect {
  kNone,
  kLostWrite,
  kTornWrite,
  kStaleRead,
  kMisplacedWrite,
  kFlippedBit,
  kZeroedRead,
  kFailedAppliedWrite,
  kFailedDroppedWrite,
};

struct FaultPlan {
  // Applies to every tenth request of the load.
  Defect defect = Defect::kNone;
  MonotonicTime load_start = MonotonicTime::max();
  // Requests that are submitted in this period complete at its end.
  MonotonicTime stall_start;
  MonotonicTime stall_end;
  Duration latency = 1ms;
};

// A volume in memory that serves the requests for each block one after another.
class FakeVolume : public AttachedVolume {
 public:
  FakeVolume(Runtime& runtime, const FaultPlan& faults, VolumeId id)
      : runtime_(runtime), faults_(faults), id_(id) {}

  VolumeInfo get_info() const override { return {.id = id_, .size_bytes = kVolumeBytes}; }

  void read(uint64_t offset, uint64_t length, Callback<Buffer> callback) override {
    const Defect defect = select_defect();
    const auto& source = defect == Defect::kStaleRead ? previous_content_ : content_;
    const Buffer data = Buffer::copy_from(ByteSpan(source).subspan(offset, length));
    if (defect == Defect::kFlippedBit) data.data()[length - 1] ^= std::byte{1};
    if (defect == Defect::kZeroedRead) std::memset(data.data(), 0, length);
    schedule_completion(offset, length, [callback, data] { callback(data); });
  }

  void write(uint64_t offset, Buffer data, Callback<void> callback) override {
    const Defect defect = select_defect();
    const uint64_t requested_offset = offset;
    const uint64_t requested_length = data.size();
    if (defect == Defect::kMisplacedWrite) offset = (offset + kBlockBytes) % (kVolumeBytes / 2);
    if (defect == Defect::kTornWrite) data = data.slice(0, data.size() - kBenchSectorBytes);
    if (defect != Defect::kLostWrite && defect != Defect::kFailedDroppedWrite) {
      std::memcpy(&previous_content_[offset], &content_[offset], data.size());
      std::memcpy(&content_[offset], data.data(), data.size());
    }
    Result<> outcome;
    if (defect == Defect::kFailedAppliedWrite || defect == Defect::kFailedDroppedWrite) {
      outcome = make_error(ErrorCode::kTimeout, "injected timeout");
    }
    schedule_completion(requested_offset, requested_length,
                        [callback, outcome] { callback(outcome); });
  }

  void write_zeroes(uint64_t, uint64_t, Callback<void>) override { FAIL(); }
  void get_block_status(uint64_t offset, uint64_t length,
                        Callback<std::vector<BlockStatus>> callback) override {
    schedule_completion(offset, length, [=] { callback(std::vector{BlockStatus{length, true}}); });
  }
  void provision_zeroes(uint64_t, uint64_t, Callback<void>) override { FAIL(); }
  void detach(Callback<void> callback) override {
    schedule_completion(0, kVolumeBytes, [callback] { callback({}); });
  }

 private:
  Defect select_defect() {
    const bool is_selected =
        runtime_.get_time() >= faults_.load_start && ++request_count_ % 10 == 0;
    return is_selected ? faults_.defect : Defect::kNone;
  }

  void schedule_completion(uint64_t offset, uint64_t length, std::function<void()> callback) {
    const MonotonicTime now = runtime_.get_time();
    const bool is_stalled = now >= faults_.stall_start && now < faults_.stall_end;
    const auto blocks = std::span(idle_times_)
                            .first(divide_rounding_up(offset + length, kBlockBytes))
                            .subspan(offset / kBlockBytes);
    const MonotonicTime start =
        std::max(std::ranges::max(blocks), is_stalled ? faults_.stall_end - faults_.latency : now);
    std::ranges::fill(blocks, start + faults_.latency);
    timers_.push_back(runtime_.create_timer(std::move(callback)));
    timers_.back()->start(start + faults_.latency - now);
  }

  Runtime& runtime_;
  const FaultPlan& faults_;
  VolumeId id_;
  uint64_t request_count_ = 0;
  std::array<MonotonicTime, kVolumeBytes / kBlockBytes> idle_times_{};
  std::vector<std::byte> content_{kVolumeBytes};
  std::vector<std::byte> previous_content_{kVolumeBytes};
  std::list<std::unique_ptr<Timer>> timers_;
};

class BenchWorkerTest : public testing::Test {
 protected:
  // Runs one volume at the given rate. The stall's times are offsets from the start of the load.
  void run_worker(double rate, Duration stall_start = 0s, Duration stall_end = 0s) {
    SimulatedWorld world;
    Runtime& runtime = world.add_host("bench");
    std::unique_ptr<Timer> attach_timer;
    const auto attach_volume = [&](const std::string&, BenchWorker::AttachCallback callback) {
      attach_timer = runtime.create_timer([&, callback = std::move(callback)] {
        callback(std::make_shared<FakeVolume>(runtime, faults_, VolumeId{1}));
      });
      attach_timer->start(1ms);
    };
    BenchContext context{.runtime = runtime, .result = result_, .is_prefilled = true};
    context.record_history = [&](const HistoryRecord& record) { history_.push_back(record); };
    BenchWorker worker(context, attach_volume, options_, {"volume"}, {{.mean_per_second = rate}});
    bool is_finished = false;
    worker.prepare_volumes([&](const Result<>& outcome) {
      ASSERT_TRUE(outcome);
      faults_.load_start = runtime.get_time();
      faults_.stall_start = faults_.load_start + stall_start;
      faults_.stall_end = faults_.load_start + stall_end;
      worker.run_load(faults_.load_start, [&] { is_finished = true; });
    });
    ASSERT_TRUE(world.run_until([&] { return is_finished; }, 1h));
  }

  Duration get_longest_stall() const { return result_.volumes.at(0).longest_stall; }

  BenchOptions options_{.should_prefill = true, .duration = 5s};
  FaultPlan faults_;
  BenchResult result_;
  std::vector<HistoryRecord> history_;
};

TEST_F(BenchWorkerTest, AcceptsCorrectVolume) {
  options_.traffic.has_mixed_sizes = true;
  options_.traffic.unaligned_fraction = 0.3;
  run_worker(200);
  EXPECT_TRUE(result_.is_correct()) << format_bench_summary(result_);
  EXPECT_NEAR(result_.write_latencies.get_count(), 750, 100);
  EXPECT_NEAR(result_.read_latencies.get_count(), 250, 60);
  EXPECT_EQ(result_.verified_bytes, kVolumeBytes);
  EXPECT_EQ(check_history(history_).violation_count, 0);
}

class BenchDefectTest : public BenchWorkerTest, public testing::WithParamInterface<Defect> {};

TEST_P(BenchDefectTest, VerifierAndHistoryCheckerReportDefect) {
  faults_.defect = GetParam();
  run_worker(400);
  EXPECT_GT(result_.wrong_reads.count, 0);
  EXPECT_FALSE(result_.is_correct());
  // The history checker cannot tell zeroes from a prefill that it has no record of, but it knows
  // that the load had overwritten those sectors.
  EXPECT_GT(check_history(history_).violation_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Defects, BenchDefectTest,
                         testing::Values(Defect::kLostWrite, Defect::kTornWrite, Defect::kStaleRead,
                                         Defect::kMisplacedWrite, Defect::kFlippedBit,
                                         Defect::kZeroedRead));

TEST_F(BenchWorkerTest, FinalVerificationFindsLostWriteThatNoReadSaw) {
  faults_.defect = Defect::kLostWrite;
  options_.traffic.write_fraction = 1;
  run_worker(100);
  EXPECT_EQ(result_.wrong_reads.count, 0);
  EXPECT_GT(result_.lost_writes.count, 0);
}

class BenchFailedWriteTest : public BenchDefectTest {};

TEST_P(BenchFailedWriteTest, FailedWriteMayOrMayNotTakeEffect) {
  faults_.defect = GetParam();
  run_worker(400);
  EXPECT_GT(result_.client_errors.count, 0);
  EXPECT_EQ(result_.wrong_reads.count + result_.lost_writes.count, 0);
  EXPECT_EQ(check_history(history_).violation_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Outcomes, BenchFailedWriteTest,
                         testing::Values(Defect::kFailedAppliedWrite, Defect::kFailedDroppedWrite));

TEST_F(BenchWorkerTest, CapsBacklogAndMeasuresStallFromIntendedTime) {
  run_worker(1000, 1s, 3s);
  EXPECT_NEAR(to_seconds(get_longest_stall()), 2, 0.05);
  EXPECT_NEAR(result_.skipped_count, 2000 - kMaxVolumeBacklog, 200);
  EXPECT_TRUE(result_.volumes[0].is_affected);
  EXPECT_EQ(result_.timeline[0].stalled_volume_count, 0);
  EXPECT_EQ(result_.timeline[2].stalled_volume_count, 1);
  EXPECT_EQ(result_.timeline[4].stalled_volume_count, 0);
}

TEST_F(BenchWorkerTest, ReportsRequestWaitAndFullBacklogSeparately) {
  faults_.latency = 100ms;
  options_.traffic.pattern = AccessPattern::kSequential;
  run_worker(2000);
  const VolumeResult& volume = result_.volumes.at(0);
  EXPECT_GE(volume.longest_wait, faults_.latency);
  EXPECT_LT(volume.longest_wait, 1s);
  EXPECT_GT(volume.longest_full_backlog, options_.duration - 1s);
  EXPECT_EQ(volume.longest_stall, volume.longest_full_backlog);
  EXPECT_TRUE(format_bench_json(result_).find(
                  fmt::format(R"("full_backlog_ms":{{"{}":)", volume.name)) != std::string::npos);
}

TEST_F(BenchWorkerTest, HotBlockDoesNotStallSmallVolume) {
  faults_.latency = 6ms;
  run_worker(kMaxVolumeRequestsPerSecond);
  EXPECT_EQ(result_.skipped_count, 0);
  EXPECT_LT(get_longest_stall(), 100ms);
}

TEST_F(BenchWorkerTest, AimedProbeMeasuresIdleVolumeFromFaultTime) {
  options_.probes.fault_times = {1s};
  run_worker(0, 1s, 2200ms);
  EXPECT_EQ(get_longest_stall(), 1200ms);
  EXPECT_EQ(result_.volumes[0].stall_start, 1s);
  EXPECT_EQ(result_.write_latencies.get_count(), 0);
}

TEST_F(BenchWorkerTest, IdleProbesBoundTheErrorOfAStall) {
  options_.probes.interval = 100ms;
  run_worker(0, 1s, 2s);
  EXPECT_NEAR(to_seconds(get_longest_stall()), 0.95, 0.051);
}

TEST_F(BenchWorkerTest, CountsUnfinishedRequestsInLatencies) {
  run_worker(10, 4s, 10min);
  EXPECT_GT(result_.unfinished_count, 0);
  EXPECT_FALSE(result_.is_correct());
  EXPECT_GE(get_longest_stall(), options_.completion_timeout);
  EXPECT_GE(result_.write_latencies.get_quantile(1), options_.completion_timeout);
}

TEST_F(BenchWorkerTest, ClosedLoopKeepsQueueDepthAndCountsDistinctBlocks) {
  options_.queue_depth = 4;
  options_.duration = 1s;
  options_.traffic = {.write_fraction = 1, .pattern = AccessPattern::kSequential};
  options_.changes_end = 500ms;
  run_worker(0);
  EXPECT_NEAR(result_.write_latencies.get_count(), 4000, 8);
  EXPECT_EQ(result_.volumes[0].changed_bytes, kVolumeBytes);
}

}  // namespace
}  // namespace buddy
