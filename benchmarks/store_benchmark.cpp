// Measures one store on a real disk, without the network or replication. Every read is verified.
//
//   store_benchmark --path /var/tmp/store --volume-size 2GiB --seconds 10
//   store_benchmark --path /var/tmp/store --volume-size 512KiB --seconds 30 --lone-writes 500
//   store_benchmark --path /var/tmp/store --volume-size 1TiB --seconds 30 --dense-index

#include <sys/resource.h>

#include <bit>
#include <filesystem>
#include <random>

#include <CLI/CLI.hpp>

#include "common/check.h"
#include "common/latency_histogram.h"
#include "runtime/io_uring_runtime.h"
#include "storage/store.h"

namespace buddy {
namespace {

constexpr VolumeId kMainVolume{1};
constexpr VolumeId kProbeVolume{2};
constexpr uint64_t kCopyCount = 150;
// About the size of a copy's view and attachment table in a server.
constexpr size_t kCopyRecordBytes = 300;

struct Workload {
  std::string name;
  bool is_read = false;
  bool is_random = false;
  uint64_t block_count = 1;
  uint64_t queue_depth = 1;
  // Starts requests at this interval, and counts their latency from the intended time.
  Duration interval{};
};

// Open-loop 4 KiB writes to random blocks of the volumes from kProbeVolume on.
struct Probe {
  Duration interval = 2ms;
  uint64_t volume_count = 1;
  uint64_t block_count = 1024;
};

struct CpuTime {
  double user_seconds = 0;
  double system_seconds = 0;
};

CpuTime get_cpu_time() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto convert_time = [](timeval time) { return time.tv_sec + time.tv_usec * 1e-6; };
  return {convert_time(usage.ru_utime), convert_time(usage.ru_stime)};
}

double get_milliseconds(const LatencyHistogram& histogram, double quantile) {
  return to_seconds(histogram.get_quantile(quantile)) * 1e3;
}

// The main workload is a closed loop. The probe runs beside it, and its latency counts from the
// intended time.
class Benchmark {
 public:
  Benchmark(EventLoop& loop, StoreOptions options, uint64_t volume_bytes,
            bool is_data_sparse = false, uint64_t copy_count = kCopyCount)
      : loop_(loop),
        options_(std::move(options)),
        volume_blocks_(volume_bytes / kBlockBytes),
        versions_(is_data_sparse ? 0 : volume_blocks_),
        rate_timer_(loop.create_timer([this] { start_requests(); })),
        probe_timer_(loop.create_timer([this] { write_probes(); })) {
    std::ranges::generate(pattern_.span(), [this] { return static_cast<std::byte>(random_()); });
    std::memcpy(pattern_.data() + kMiB, pattern_.data(), kMiB);
    open_store();
    for (uint64_t volume = 1; volume <= copy_count + 1; ++volume) {
      store_->set_copy_record(VolumeId{volume}, std::string(kCopyRecordBytes, 'r'));
      store_->record_promise(VolumeId{volume}, Epoch{1}, {});
    }
  }

  // Returns the time until the store can serve.
  Duration open_store() {
    store_.reset();
    const MonotonicTime start_time = loop_.get_time();
    store_ = buddy::open_store(loop_, options_, [this](const Result<>& result) {
      if (!result) fail_check(__FILE__, __LINE__, result.error().message);
      loop_.stop();
    });
    store_->set_handlers(
        {[this] { complete_writes(); },
         [](const Error& error) { fail_check(__FILE__, __LINE__, error.message); }});
    loop_.run();
    for (const VolumeId volume : store_->list_copies()) {
      store_->advance_watermark(volume, store_->find_copy(volume)->get_last_sequence());
    }
    return loop_.get_time() - start_time;
  }

  double get_metric(const std::string& name) const {
    MetricList metrics;
    store_->collect_metrics(metrics);
    return std::ranges::find(metrics, "buddy_store_" + name, &Metric::name)->value;
  }

  // Stops after `duration` or max_block_count blocks.
  void run_workload(const Workload& workload, Duration duration, uint64_t max_block_count) {
    workload_ = workload;
    latencies_ = probe_latencies_ = {};
    remaining_count_ = max_block_count / workload.block_count;
    const CpuTime start_cpu = get_cpu_time();
    const double start_written_bytes = get_metric("written_bytes_total");
    const double start_read_bytes = get_metric("read_bytes_total");
    const MonotonicTime start_time = next_request_time_ = next_probe_time_ = loop_.get_time();
    end_time_ = start_time + duration;
    if (workload.queue_depth > 1) probe_timer_->start(0s);
    start_requests();
    loop_.run();

    const double seconds = to_seconds(loop_.get_time() - start_time);
    const auto count = static_cast<double>(latencies_.get_count());
    const double bytes = count * static_cast<double>(workload.block_count * kBlockBytes);
    const CpuTime cpu = get_cpu_time();
    fmt::print(
        "{:<24} {:>7.0f}/s {:>5.0f} MiB/s  p50 {:.2f} p99 {:5.2f} ms  probe p99 {:5.2f} max "
        "{:6.1f} ms  "
        "CPU user {:5.1f} system {:5.1f} us  read {:.2f}x written {:.2f}x  file {:.0f} MiB\n",
        workload.name, count / seconds, bytes / kMiB / seconds, get_milliseconds(latencies_, 0.5),
        get_milliseconds(latencies_, 0.99), get_milliseconds(probe_latencies_, 0.99),
        get_milliseconds(probe_latencies_, 1),
        (cpu.user_seconds - start_cpu.user_seconds) / count * 1e6,
        (cpu.system_seconds - start_cpu.system_seconds) / count * 1e6,
        (get_metric("read_bytes_total") - start_read_bytes) / bytes,
        (get_metric("written_bytes_total") - start_written_bytes) / bytes,
        get_metric("file_bytes") / kMiB);
    std::fflush(stdout);
  }

  // Runs only the probe.
  void run_lone_writes(const Probe& probe, Duration duration) {
    probe_ = probe;
    workload_ = {.queue_depth = 0};
    probe_latencies_ = {};
    const CpuTime start_cpu = get_cpu_time();
    const auto get_counters = [this] {
      return std::array{get_metric("written_bytes_total"), get_metric("read_bytes_total"),
                        get_metric("flushes_total")};
    };
    const auto start_counters = get_counters();
    next_probe_time_ = loop_.get_time();
    end_time_ = next_probe_time_ + duration;
    probe_timer_->start(0s);
    loop_.run();

    const auto count = static_cast<double>(probe_latencies_.get_count());
    const auto counters = get_counters();
    const CpuTime cpu = get_cpu_time();
    fmt::print(
        "lone writes {:>5.0f}/s  p50 {:.2f} p99 {:5.2f} p99.9 {:5.2f} ms  each: CPU user {:4.1f} "
        "system {:4.1f} us  written {:.1f} read {:.1f} KiB  flushes {:.2f}  file {:.0f} MiB\n",
        count / to_seconds(duration), get_milliseconds(probe_latencies_, 0.5),
        get_milliseconds(probe_latencies_, 0.99), get_milliseconds(probe_latencies_, 0.999),
        (cpu.user_seconds - start_cpu.user_seconds) / count * 1e6,
        (cpu.system_seconds - start_cpu.system_seconds) / count * 1e6,
        (counters[0] - start_counters[0]) / count / kKiB,
        (counters[1] - start_counters[1]) / count / kKiB, (counters[2] - start_counters[2]) / count,
        get_metric("file_bytes") / kMiB);
    std::fflush(stdout);
  }

  // Gives every block of the main volume an index entry, as a damage marker, which needs no data.
  void fill_index() {
    first_sequence_ = Sequence{1} << 30;
    store_->accept_prepare(kMainVolume, {.epoch = Epoch{2}, .start_sequence = first_sequence_ - 1});
    uint64_t next_block = 0;
    std::unique_ptr<Timer> timer = loop_.create_timer([&] {
      if (next_block >= volume_blocks_) return loop_.stop();
      timer->start(100us);
      if (!store_->can_write(0) || store_->get_durable_position() < store_->get_position()) return;
      std::vector<Extent> extents;
      for (; extents.size() < 256 && next_block < volume_blocks_; next_block += 64) {
        extents.push_back(
            {ExtentKind::kDamaged, next_block, 64, 1 + random_() % (first_sequence_ - 1)});
      }
      store_->write_extents(kMainVolume, Epoch{2}, std::move(extents), {});
    });
    timer->start(0s);
    loop_.run();
  }

  // Lets background work run until it has not finished a checkpoint for two seconds.
  void wait_until_idle() {
    const std::unique_ptr<Timer> timer = loop_.create_timer([this] { loop_.stop(); });
    double count = 0;
    do {
      count = get_metric("checkpoints_total");
      timer->start(2s);
      loop_.run();
    } while (count != get_metric("checkpoints_total"));
  }

  // Writes up to 1 MiB at the start of each of the probe's volumes.
  void prefill_probe_volumes(const Probe& probe) {
    for (uint64_t index = 0; index < probe.volume_count; ++index) {
      const VolumeId volume{to_integer(kProbeVolume) + index};
      for (uint64_t block = 0; block < std::min<uint64_t>(probe.block_count, 256); block += 64) {
        append_write(volume, block, std::min<uint64_t>(probe.block_count - block, 64),
                     loop_.get_time());
      }
      loop_.run();
    }
  }

 private:
  struct PendingWrite {
    StorePosition position;
    VolumeId volume;
    Sequence sequence;
    MonotonicTime start_time;
  };

  // Each block's data is a slice of the random pattern, selected by its address and version.
  Buffer get_data(uint64_t block, Sequence version, uint64_t block_count) const {
    return pattern_.slice((block + version % 251) % 256 * kBlockBytes, block_count * kBlockBytes);
  }

  // A permutation of the volume's blocks, whose count is a power of two.
  uint64_t get_sparse_block(uint64_t index) const {
    for (int round = 0; round < 3; ++round) {
      index = index * 0x9e3779b97f4a7c15 % volume_blocks_;
      index ^= index >> 9;
    }
    return index;
  }

  void append_write(VolumeId volume, uint64_t block, uint64_t block_count, MonotonicTime time) {
    const Sequence sequence = store_->find_copy(volume)->get_last_sequence() + 1;
    store_->append_entry(volume, {sequence, EntryKind::kWrite, block, block_count,
                                  get_data(block, sequence, block_count)});
    if (volume == kMainVolume && !versions_.empty())
      std::fill_n(&versions_[block], block_count, sequence % 251);
    pending_writes_.push_back({store_->get_position(), volume, sequence, time});
  }

  void start_read(uint64_t block, Sequence sparse_version, MonotonicTime start_time) {
    store_->read_blocks(
        kMainVolume, block, workload_.block_count, [=, this](const ReadResult& result) {
          CHECK(result.damaged_blocks.empty());
          for (uint64_t index = 0; index < workload_.block_count; ++index) {
            const Buffer expected = get_data(
                block + index, versions_.empty() ? sparse_version : versions_[block + index], 1);
            CHECK(std::memcmp(result.data.data() + index * kBlockBytes, expected.data(),
                              kBlockBytes) == 0);
          }
          latencies_.record(loop_.get_time() - start_time);
          --running_count_;
          start_requests();
        });
  }

  void start_requests() {
    const MonotonicTime now = loop_.get_time();
    if (now >= end_time_) remaining_count_ = 0;
    const uint64_t block_count = workload_.block_count;
    for (; remaining_count_ > 0 && running_count_ < workload_.queue_depth; --remaining_count_) {
      if (next_request_time_ > now) {
        rate_timer_->start(next_request_time_ - now);
        break;
      }
      if (!workload_.is_read && !store_->can_write(block_count * kBlockBytes)) break;
      const MonotonicTime start_time = workload_.interval > 0s ? next_request_time_ : now;
      next_request_time_ += workload_.interval;
      uint64_t index = workload_.is_random ? random_() : next_index_++;
      uint64_t block = index % (volume_blocks_ / block_count) * block_count;
      if (versions_.empty()) {
        index = workload_.is_read ? index % sparse_write_count_ : sparse_write_count_++;
        block = get_sparse_block(index);
      }
      ++running_count_;
      if (workload_.is_read) {
        start_read(block, first_sequence_ + index, start_time);
      } else {
        append_write(kMainVolume, block, block_count, start_time);
      }
    }
    if (remaining_count_ > 0 || running_count_ > 0) return;
    if (workload_.queue_depth == 0 && now < end_time_) return;
    probe_timer_->stop();
    rate_timer_->stop();
    if (pending_writes_.empty()) loop_.stop();
  }

  void write_probes() {
    for (; next_probe_time_ <= loop_.get_time() && store_->can_write(kBlockBytes);
         next_probe_time_ += probe_.interval) {
      const VolumeId volume{to_integer(kProbeVolume) + random_() % probe_.volume_count};
      append_write(volume, random_() % probe_.block_count, 1, next_probe_time_);
    }
    probe_timer_->start(std::max<Duration>(next_probe_time_ - loop_.get_time(), 100us));
  }

  void complete_writes() {
    const MonotonicTime now = loop_.get_time();
    if (pending_writes_.empty() && remaining_count_ == 0) return;
    for (; !pending_writes_.empty() &&
           pending_writes_.front().position <= store_->get_durable_position();
         pending_writes_.pop_front()) {
      const PendingWrite& write = pending_writes_.front();
      store_->advance_watermark(write.volume, write.sequence);
      (write.volume == kMainVolume ? latencies_ : probe_latencies_).record(now - write.start_time);
      running_count_ -= write.volume == kMainVolume ? 1 : 0;
    }
    if (probe_timer_->is_started()) write_probes();
    start_requests();
  }

  EventLoop& loop_;
  StoreOptions options_;
  std::mt19937_64 random_{1};
  // Unaligned, like data from the network. The second half repeats the first.
  Buffer pattern_ = Buffer::allocate(2 * kMiB);
  uint64_t volume_blocks_;
  // Empty if the data is sparse. Write n then goes to get_sparse_block(n), at first_sequence_ + n.
  std::vector<uint8_t> versions_;
  uint64_t sparse_write_count_ = 0;
  Sequence first_sequence_ = 1;
  std::unique_ptr<Timer> rate_timer_;
  MonotonicTime next_request_time_;
  std::unique_ptr<Store> store_;
  Workload workload_;
  Probe probe_;
  MonotonicTime end_time_;
  uint64_t remaining_count_ = 0;
  uint64_t running_count_ = 0;
  uint64_t next_index_ = 0;
  std::deque<PendingWrite> pending_writes_;
  LatencyHistogram latencies_;
  std::unique_ptr<Timer> probe_timer_;
  MonotonicTime next_probe_time_;
  LatencyHistogram probe_latencies_;
};

void restart_store(Benchmark& benchmark) {
  const double log_bytes = benchmark.get_metric("log_bytes");
  fmt::print("restart with {:.0f} MiB of log: {:.3f} s\n", log_bytes / kMiB,
             to_seconds(benchmark.open_store()));
}

void run_workloads(EventLoop& loop, const StoreOptions& options, uint64_t volume_bytes,
                   Duration duration) {
  const uint64_t volume_blocks = volume_bytes / kBlockBytes;
  const Workload random_write{"4 KiB write, depth 128", false, true, 1, 128};
  Benchmark benchmark(loop, options, volume_bytes);
  benchmark.run_workload({"prefill", false, false, 64, 16}, 1h, volume_blocks);
  for (const Workload& workload : {Workload{"256 KiB read, depth 16", true, false, 64, 16},
                                   Workload{"4 KiB write, depth 1", false, true, 1, 1}}) {
    benchmark.run_workload(workload, duration, ~uint64_t{0});
  }
  // This many overwrites bring the cleaner to its steady state.
  benchmark.run_workload({"warm-up", false, true, 1, 128}, 1h,
                         volume_blocks / 2 + 4 * kGiB / kBlockBytes);
  benchmark.run_workload(random_write, duration, ~uint64_t{0});
  restart_store(benchmark);
  for (const Workload& workload : {Workload{"4 KiB read, depth 1", true, true, 1, 1},
                                   Workload{"4 KiB read, depth 128", true, true, 1, 128},
                                   Workload{"fragmented 256 KiB read", true, false, 64, 16},
                                   Workload{"256 KiB write, depth 16", false, false, 64, 16}}) {
    benchmark.run_workload(workload, duration, ~uint64_t{0});
  }
}

// The index is that of a full volume, but only the blocks that the workloads write have data.
void run_dense_index(EventLoop& loop, const StoreOptions& options, uint64_t volume_bytes,
                     Duration duration) {
  Benchmark benchmark(loop, options, volume_bytes, /*is_data_sparse=*/true);
  benchmark.fill_index();
  benchmark.wait_until_idle();
  fmt::print("index: {:.0f} MiB\n", benchmark.get_metric("live_bytes") / kMiB);
  // Up to a volume of 256 GiB, these writes merge the whole index about once.
  benchmark.run_workload({"4 KiB write, depth 128", false, true, 1, 128}, 1h,
                         std::min(volume_bytes / 28, 10 * kGiB) / kBlockBytes);
  benchmark.run_workload({"4 KiB write, 4,000/s", false, true, 1, 100'000, 250us}, duration,
                         ~uint64_t{0});
  restart_store(benchmark);
  benchmark.wait_until_idle();
  benchmark.run_workload({"4 KiB read, depth 128", true, true, 1, 128}, 5s, ~uint64_t{0});
}

// The first period lets the file grow to its steady size.
void run_lone_writes(EventLoop& loop, const StoreOptions& options, uint64_t volume_bytes,
                     uint64_t copy_count, double rate, Duration duration) {
  Benchmark benchmark(loop, options, kMiB, /*is_data_sparse=*/false, copy_count);
  const Probe probe{from_seconds(1 / rate), copy_count, volume_bytes / kBlockBytes};
  benchmark.prefill_probe_volumes(probe);
  for (int period = 0; period < 2; ++period) benchmark.run_lone_writes(probe, duration);
}

}  // namespace
}  // namespace buddy

int main(int argc, char** argv) {
  using namespace buddy;
  StoreOptions options{.capacity_bytes = 4 * kTiB, .max_tail_reserve_bytes = 64 * kMiB};
  uint64_t volume_bytes = 2 * kGiB;
  double seconds = 10;
  double lone_write_rate = 0;
  uint64_t copy_count = kCopyCount;
  CLI::App app("Measures the storage engine on a real disk.");
  app.add_option("--path", options.path, "A file to create and delete")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--volume-size", volume_bytes)
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::Range(kBlockBytes, kMaxVolumeBytes));
  app.add_option("--seconds", seconds, "The duration of each workload");
  app.add_option("--lone-writes", lone_write_rate,
                 "Only write 4 KiB this many times a second, over all copies")
      ->check(CLI::PositiveNumber);
  app.add_option("--copies", copy_count, "The number of copies for --lone-writes")
      ->check(CLI::PositiveNumber);
  bool is_index_dense = false;
  app.add_flag("--dense-index", is_index_dense,
               "Fill only the index of the volume, whose size is rounded down to a power of two. "
               "The file takes up to 14 GiB and 0.5% of that size");
  CLI11_PARSE(app, argc, argv);
  const auto loop = create_event_loop();
  if (!loop) fail_check(__FILE__, __LINE__, loop.error().message);
  if (is_index_dense) {
    run_dense_index(**loop, options, std::bit_floor(volume_bytes), from_seconds(seconds));
  } else if (lone_write_rate > 0) {
    run_lone_writes(**loop, options, volume_bytes, copy_count, lone_write_rate,
                    from_seconds(seconds));
  } else {
    run_workloads(**loop, options, divide_rounding_up(volume_bytes, kMiB) * kMiB,
                  from_seconds(seconds));
  }
  std::filesystem::remove(options.path);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("peak memory: {} MiB\n", usage.ru_maxrss / 1024);
}
