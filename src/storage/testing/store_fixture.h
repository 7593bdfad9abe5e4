#pragma once

#include <set>

#include <gmock/gmock.h>

#include "common/check.h"
#include "simulator/simulated_world.h"
#include "storage/format.h"

namespace buddy::storage {

// The content that tests write to `block` at `version`.
inline void fill_block(std::byte* destination, uint64_t block, Sequence version) {
  // Every sector differs, so that a torn write changes the block.
  std::memset(destination, static_cast<int>(version), kBlockBytes);
  const std::array<uint64_t, 2> label = {block, version};
  for (size_t offset = 0; offset < kBlockBytes; offset += 512) {
    std::memcpy(destination + offset, label.data(), sizeof(label));
  }
}

inline Buffer make_data(uint64_t first_block, uint64_t block_count, Sequence version) {
  Buffer data = Buffer::allocate(block_count * kBlockBytes);
  for (uint64_t index = 0; index < block_count; ++index) {
    fill_block(data.data() + index * kBlockBytes, first_block + index, version);
  }
  return data;
}

inline LogEntry make_write(Sequence sequence, uint64_t first_block, uint64_t block_count) {
  return {sequence, EntryKind::kWrite, first_block, block_count,
          make_data(first_block, block_count, sequence)};
}

inline bool are_equal(ByteSpan left, ByteSpan right) {
  return left.size() == right.size() &&
         (left.empty() || std::memcmp(left.data(), right.data(), left.size()) == 0);
}

// One store on a simulated disk, with blocking versions of its calls.
class StoreFixture {
 public:
  static constexpr Duration kTimeout = 60s;

  explicit StoreFixture(uint64_t seed = 1) : world(seed) {}

  void start_opening() {
    store.reset();
    open_result_.reset();
    failure.reset();
    store = buddy::open_store(host, options, [this](Result<> result) { open_result_ = result; });
    store->set_handlers({[this] { ++progress_count_; }, [this](Error error) { failure = error; },
                         [this](VolumeId, const std::vector<DamagedBlock>& blocks) {
                           for (const DamagedBlock& damaged : blocks)
                             reported_blocks.insert(damaged.block);
                         }});
  }

  // Kills the process if the store is open.
  Result<> open_store() {
    start_opening();
    wait_until([this] { return open_result_.has_value(); });
    return open_result_.value();
  }

  void lose_power() {
    host.lose_power();
    store.reset();
    host.restore_power();
  }

  void wait_until(const std::function<bool()>& condition) {
    CHECK(world.run_until(condition, kTimeout));
  }

  void wait_until_durable() {
    wait_until([this] { return store->get_durable_position() == store->get_position(); });
  }

  // Asks again only after on_progress, as callers do. Returns false if the store is full.
  bool wait_until_writable(uint64_t data_bytes) {
    const Duration deadline = world.get_time() + kTimeout;
    while (!store->can_write(data_bytes)) {
      CHECK(world.get_time() < deadline);
      const uint64_t progress_count = progress_count_;
      wait_until([&] { return progress_count_ != progress_count || is_full(); });
      if (progress_count_ == progress_count) return false;
    }
    return true;
  }

  bool is_full() const { return store->get_space_usage().is_full; }

  // Appends and commits a write. Returns its sequence, or 0 if the store is full.
  Sequence write_blocks(VolumeId volume, uint64_t first_block, uint64_t block_count) {
    if (!wait_until_writable(block_count * kBlockBytes)) return 0;
    const Sequence sequence = store->find_copy(volume)->get_last_sequence() + 1;
    store->append_entry(volume, make_write(sequence, first_block, block_count));
    store->advance_watermark(volume, sequence);
    return sequence;
  }

  // Appends and commits an entry without data. Returns its sequence.
  Sequence commit_entry(VolumeId volume, EntryKind kind, uint64_t first_block = 0,
                        uint64_t block_count = 0) {
    CHECK(wait_until_writable(0));
    const Sequence sequence = store->find_copy(volume)->get_last_sequence() + 1;
    store->append_entry(volume, {sequence, kind, first_block, block_count});
    store->advance_watermark(volume, sequence);
    return sequence;
  }

  ReadResult read_blocks(VolumeId volume, uint64_t first_block, uint64_t block_count,
                         Sequence as_of = kMaxSequence) {
    return wait_for_result<ReadResult>([&](auto callback) {
      store->read_blocks(volume, first_block, block_count, callback, as_of);
    });
  }

  // Scans until request.end_block.
  std::vector<Extent> scan_blocks(VolumeId volume, ScanRequest request) {
    std::vector<Extent> extents;
    while (request.first_block < request.end_block) {
      const auto result = wait_for_result<ScanResult>(
          [&](auto callback) { store->scan_blocks(volume, request, callback); });
      CHECK_LT(request.first_block, result.next_block);
      CHECK_LE(result.next_block, request.end_block);
      for (const Extent& extent : result.extents) {
        CHECK_LE(request.first_block, extent.first_block);
        CHECK_LE(extent.first_block + extent.block_count, result.next_block);
      }
      extents.insert(extents.end(), result.extents.begin(), result.extents.end());
      request.first_block = result.next_block;
    }
    return extents;
  }

  std::vector<AllocationRun> get_allocation(VolumeId volume, uint64_t first_block,
                                            uint64_t block_count, Sequence as_of) {
    return wait_for_result<std::vector<AllocationRun>>([&](auto callback) {
      store->get_allocation(volume, first_block, block_count, callback, as_of);
    });
  }

  uint64_t get_metric(const std::string& name) const {
    MetricList metrics;
    store->collect_metrics(metrics);
    const auto metric = std::ranges::find(metrics, "buddy_store_" + name, &Metric::name);
    CHECK(metric != metrics.end());
    return static_cast<uint64_t>(metric->value);
  }

  // Releasing data in an idle store starts a checkpoint.
  void run_checkpoint() {
    constexpr VolumeId kTemporaryVolume{99};
    store->record_promise(kTemporaryVolume, Epoch{1}, {});
    write_blocks(kTemporaryVolume, 0, 1);
    store->release_copy(kTemporaryVolume, Epoch{2});
    const uint64_t checkpoint_count = get_metric("checkpoints_total");
    world.run_for(5s);
    CHECK_LT(checkpoint_count, get_metric("checkpoints_total"));
  }

  SimulatedDisk& get_disk() { return host.get_disk(); }
  FileContent& get_file() { return *get_disk().find_file(options.path); }

  // Damages every stored instance of a data block, and returns how many there are.
  size_t corrupt_data_block(uint64_t block, Sequence version) {
    const Buffer data = make_data(block, 1, version);
    const std::vector<uint64_t> offsets =
        get_file().find_blocks([&](ByteSpan stored) { return are_equal(stored, data.span()); });
    for (const uint64_t offset_bytes : offsets) get_file().corrupt_byte(offset_bytes + 100);
    return offsets.size();
  }

  SimulatedWorld world;
  SimulatedHost& host = world.add_host("server");
  StoreOptions options{.path = "store", .capacity_bytes = 32 * kMiB};
  std::optional<Error> failure;
  std::set<uint64_t> reported_blocks;  // By on_damage_found.
  std::unique_ptr<Store> store;

 private:
  template <typename Value>
  Value wait_for_result(auto start_query) {
    std::optional<Value> result;
    start_query([&result](Value value) { result = std::move(value); });
    CHECK(!result);
    wait_until([&] { return result.has_value(); });
    return std::move(result).value();
  }

  std::optional<Result<>> open_result_;
  uint64_t progress_count_ = 0;
};

// Starts each test with an open store that holds one empty copy.
class StoreTestBase : public testing::Test, public StoreFixture {
 protected:
  static constexpr VolumeId kVolume{1};

  StoreTestBase() { format_store(options.capacity_bytes); }

  void format_store(uint64_t capacity_bytes) {
    store.reset();
    get_disk().wipe();
    options.capacity_bytes = capacity_bytes;
    CHECK(open_store());
    store->record_promise(kVolume, Epoch{1}, {});
  }

  // Loses no mutation.
  void restart_after_power_loss() {
    wait_until_durable();
    lose_power();
    const Result<> opened = open_store();
    ASSERT_TRUE(opened) << opened.error().message;
  }

  void expect_blocks(VolumeId volume, uint64_t first_block, uint64_t block_count, Sequence version,
                     Sequence as_of = kMaxSequence) {
    const ReadResult result = read_blocks(volume, first_block, block_count, as_of);
    EXPECT_TRUE(result.damaged_blocks.empty());
    EXPECT_TRUE(are_equal(result.data.span(), make_data(first_block, block_count, version).span()));
  }

  void expect_open_failure(ErrorCode code, const std::string& message_part) {
    const Result<> opened = open_store();
    ASSERT_FALSE(opened);
    EXPECT_EQ(opened.error().code, code);
    EXPECT_THAT(opened.error().message, testing::HasSubstr(message_part));
  }
};

}  // namespace buddy::storage
