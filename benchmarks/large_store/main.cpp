// Measures uniform 4 KiB writes to an aged store of 41 TB on a modelled device, while every shard's
// merge is due and the cleaner runs. Latency counts from the intended time, and no write is
// skipped.
//
//   large_store_benchmark --crash-after 450
//   large_store_benchmark --terabytes 4 --seconds 60

#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "aged_store_builder.h"
#include "common/latency_histogram.h"
#include "modelled_host.h"

namespace buddy::storage {
namespace {

constexpr uint64_t kVolumeCount = 150;
constexpr Duration kReportInterval = 10s;
constexpr uint64_t kWritesPerVerifiedWrite = 256;

void fail_benchmark(const Error& error) {
  fail_check(__FILE__, __LINE__, error.message);
}

class Benchmark {
 public:
  Benchmark(double stored_bytes, double writes_per_second)
      : options_{"store", static_cast<uint64_t>(stored_bytes / AgedStoreBuilder::kCapacityShare)},
        volume_blocks_(static_cast<uint64_t>(stored_bytes) / kVolumeCount / kBlockBytes /
                       AgedStoreBuilder::kRangeBlocks * AgedStoreBuilder::kRangeBlocks),
        write_interval_(from_seconds(1 / writes_per_second)) {
    Engine engine(host_, *host_.open_file(options_.path), {[] {}, fail_benchmark});
    AgedStoreBuilder builder(engine, host_.get_disk(), kVolumeCount, volume_blocks_);
    TaskScope tasks;
    tasks.adopt(builder.build_store(host_, options_));
    host_.run_until([&] { return builder.is_finished(); });
  }

  // Kills the store if it is open. The load starts when the store can serve.
  void open_store() {
    write_timer_->stop();
    store_.reset();
    pending_writes_.clear();
    const MonotonicTime start_time = host_.get_time();
    bool is_open = false;
    store_ = buddy::open_store(host_, options_, [&](const Result<>& result) {
      if (!result) fail_benchmark(result.error());
      is_open = true;
    });
    host_.run_until([&] { return is_open; });
    store_->set_handlers({[this] { advance_writes(); }, fail_benchmark});
    fmt::print("opened with {:.0f} MiB of log in {:.2f} s\n", get_metric("log_bytes") / kMiB,
               to_seconds(host_.get_time() - start_time));
    next_write_time_ = completion_time_ = host_.get_time();
    advance_writes();
  }

  // With ends_at_longest_log, continues until a checkpoint is about to truncate the log.
  // Returns the interval's duration.
  Duration measure_interval(bool ends_at_longest_log) {
    const MonotonicTime start_time = host_.get_time();
    const double start_written_bytes = get_metric("written_bytes_total");
    const double start_moved_bytes = get_metric("cleaner_moved_bytes_total");
    const double start_checkpoint_count = get_metric("checkpoints_total");
    latencies_ = {};
    longest_stall_ = {};
    double max_log_bytes = 0;
    while (host_.get_time() < start_time + kReportInterval) {
      max_log_bytes = std::max(max_log_bytes, sample_log_bytes());
    }
    // The threshold decays, because later checkpoints may be shorter.
    while (ends_at_longest_log && sample_log_bytes() < 0.98 * max_log_bytes)
      max_log_bytes -= 64 * kKiB;

    const MonotonicTime now = host_.get_time();
    const auto write_count = static_cast<double>(latencies_.get_count());
    const MonotonicTime oldest_time =
        pending_writes_.empty() ? next_write_time_ : pending_writes_.front().intended_time;
    fmt::print(
        "{:6.0f} writes/s  p99 {:7.1f} max {:7.1f} ms  stall {:6.1f} ms  written {:5.2f}x  "
        "cleaned {:.2f}x  checkpoints {}\n",
        write_count / to_seconds(now - start_time), to_seconds(latencies_.get_quantile(0.99)) * 1e3,
        to_seconds(std::max(latencies_.get_quantile(1), now - oldest_time)) * 1e3,
        to_seconds(std::max(longest_stall_, now - completion_time_)) * 1e3,
        (get_metric("written_bytes_total") - start_written_bytes) / kBlockBytes / write_count,
        (get_metric("cleaner_moved_bytes_total") - start_moved_bytes) / kBlockBytes / write_count,
        get_metric("checkpoints_total") - start_checkpoint_count);
    std::fflush(stdout);
    return now - start_time;
  }

  // Checks that the index has each sampled write's version, or a later one.
  void verify_writes() {
    next_write_time_ = MonotonicTime::max();
    for (const Write& write : sampled_writes_) {
      std::optional<ScanResult> result;
      store_->scan_blocks(write.volume,
                          {.versions = SequenceRanges::make_complete(),
                           .first_block = write.block,
                           .end_block = write.block + 1},
                          [&](ScanResult scanned) { result = std::move(scanned); });
      host_.run_until([&] { return result.has_value(); });
      const Extent& extent = result.value().extents.at(0);
      CHECK(extent.kind == ExtentKind::kData);
      CHECK_LE(write.sequence, extent.version);
    }
    fmt::print("verified {} acknowledged writes\n", sampled_writes_.size());
  }

 private:
  struct Write {
    VolumeId volume;
    uint64_t block;
    Sequence sequence;
    StorePosition position;
    MonotonicTime intended_time;
  };

  double get_metric(const std::string& name) const {
    MetricList metrics;
    store_->collect_metrics(metrics);
    const auto metric = std::ranges::find(metrics, "buddy_store_" + name, &Metric::name);
    CHECK(metric != metrics.end());
    return metric->value;
  }

  // Runs the load for one sampling interval first.
  double sample_log_bytes() {
    const MonotonicTime end_time = host_.get_time() + 10ms;
    host_.run_until([&] { return host_.get_time() >= end_time; });
    return get_metric("log_bytes");
  }

  void advance_writes() {
    const MonotonicTime now = host_.get_time();
    for (; !pending_writes_.empty() &&
           pending_writes_.front().position <= store_->get_durable_position();
         pending_writes_.pop_front()) {
      const Write& write = pending_writes_.front();
      store_->advance_watermark(write.volume, write.sequence);
      latencies_.record(now - write.intended_time);
      longest_stall_ = std::max(longest_stall_, now - std::exchange(completion_time_, now));
      if (write.sequence % kWritesPerVerifiedWrite == 0) sampled_writes_.push_back(write);
    }
    for (; next_write_time_ <= now; next_write_time_ += write_interval_) {
      if (!store_->can_write(kBlockBytes)) return;
      const VolumeId volume{1 + random_() % kVolumeCount};
      const uint64_t block = random_() % volume_blocks_;
      const Sequence sequence = store_->find_copy(volume)->get_last_sequence() + 1;
      store_->append_entry(volume, {sequence, EntryKind::kWrite, block, 1, zeros_});
      pending_writes_.push_back(
          {volume, block, sequence, store_->get_position(), next_write_time_});
    }
    write_timer_->start(next_write_time_ - now);
  }

  ModelledHost host_;
  StoreOptions options_;
  uint64_t volume_blocks_;
  Duration write_interval_;
  Buffer zeros_ = Buffer::allocate_zeroed(kBlockBytes);
  std::mt19937_64 random_{2};
  std::unique_ptr<Store> store_;
  std::unique_ptr<Timer> write_timer_ = host_.create_timer([this] { advance_writes(); });
  MonotonicTime next_write_time_;
  std::deque<Write> pending_writes_;
  std::vector<Write> sampled_writes_;
  LatencyHistogram latencies_;
  // Of the latest write. A stall is the time between two completions.
  MonotonicTime completion_time_;
  Duration longest_stall_{};
};

}  // namespace
}  // namespace buddy::storage

int main(int argc, char** argv) {
  using namespace buddy;
  using storage::kReportInterval;
  double terabytes = 41;
  double writes_per_second = 20'000;
  double seconds = 600;
  std::vector<double> crash_seconds;
  CLI::App app("Measures a large, aged store on a modelled device.");
  app.add_option("--terabytes", terabytes, "The stored data")->check(CLI::Range(0.1, 100.0));
  app.add_option("--rate", writes_per_second, "Writes per second")->check(CLI::Range(1.0, 1e6));
  app.add_option("--seconds", seconds, "The duration on the modelled clock");
  app.add_option("--crash-after", crash_seconds,
                 "Kill the store late in a checkpoint, after each of these times in seconds");
  CLI11_PARSE(app, argc, argv);

  storage::Benchmark benchmark(terabytes * 1e12, writes_per_second);
  benchmark.open_store();
  for (Duration time{}; time < from_seconds(seconds);) {
    const bool is_crash_due = std::erase_if(crash_seconds, [time](double crash_time) {
                                return from_seconds(crash_time) <= time + kReportInterval;
                              }) > 0;
    fmt::print("{:4.0f} s ", to_seconds(time));
    time += benchmark.measure_interval(is_crash_due);
    if (is_crash_due) benchmark.open_store();
  }
  benchmark.verify_writes();
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("peak memory, with the device's content: {} MiB\n", usage.ru_maxrss / 1024);
}
