// Runs seeded schedules of mutations, queries and faults against a reference model.
// BUDDY_STORAGE_SEEDS=first:count selects other seeds.

#include <set>

#include "storage/testing/reference_copy.h"
#include "storage/testing/store_fixture.h"

namespace buddy::storage {
namespace {

constexpr uint64_t kVolumeCount = 3;

// One call of the store, as its effect on the model.
struct Step {
  VolumeId volume{};
  std::function<void(ReferenceCopy&)> apply_mutation;  // Null for a watermark.
  Sequence watermark = 0;
};

using Model = std::map<VolumeId, ReferenceCopy>;

void expect_block_data(ByteSpan actual, uint64_t block, ReferenceCopy::Block expected) {
  const Buffer data = expected.kind == ExtentKind::kData ? make_data(block, 1, expected.version)
                                                         : Buffer::allocate_zeroed(kBlockBytes);
  EXPECT_TRUE(are_equal(actual, data.span()))
      << "block " << block << " version " << expected.version;
}

void expect_read_result(const ReadResult& result, uint64_t first_block,
                        const std::vector<ReferenceCopy::Block>& expected) {
  size_t damaged_count = 0;
  for (size_t index = 0; index < expected.size(); ++index) {
    if (expected[index].kind != ExtentKind::kDamaged) {
      expect_block_data(get_block(result.data, index).span(), first_block + index, expected[index]);
      continue;
    }
    ASSERT_LT(damaged_count, result.damaged_blocks.size());
    EXPECT_EQ(result.damaged_blocks[damaged_count].block, first_block + index);
    EXPECT_EQ(result.damaged_blocks[damaged_count++].version, expected[index].version);
  }
  EXPECT_EQ(result.damaged_blocks.size(), damaged_count);
}

void expect_equal_states(const CopyState& actual, const CopyState& expected) {
  const auto get_fields = [](const CopyState& state) {
    return std::tie(state.exists, state.promise, state.fill_fence, state.watermark, state.snapshots,
                    state.attachment, state.fill_progress.ranges, state.fill_progress.next_block);
  };
  EXPECT_EQ(get_fields(actual), get_fields(expected));
  ASSERT_EQ(actual.tail.size(), expected.tail.size());
  const auto get_entry_fields = [](const LogEntry& entry) {
    return std::tie(entry.sequence, entry.kind, entry.first_block, entry.block_count,
                    entry.attachment);
  };
  uint64_t tail_bytes = 0;
  for (size_t index = 0; index < actual.tail.size(); ++index) {
    EXPECT_EQ(get_entry_fields(actual.tail[index]), get_entry_fields(expected.tail[index]));
    EXPECT_TRUE(are_equal(actual.tail[index].data.span(), expected.tail[index].data.span()));
    tail_bytes += expected.tail[index].data.size();
  }
  EXPECT_EQ(actual.tail_bytes, tail_bytes);
}

class Schedule : public StoreFixture {
 public:
  struct Coverage {
    uint64_t checkpoint_count = 0;
    uint64_t moved_bytes = 0;
    uint64_t lost_mutation_count = 0;
  };

  Schedule(uint64_t seed, bool is_trim_heavy, Coverage& coverage)
      : StoreFixture(seed), is_trim_heavy_(is_trim_heavy), coverage_(coverage) {
    options.capacity_bytes = (16 * kMiB) << random_.generate_below(4);
    options.cache_bytes = (16 * kKiB) << random_.generate_below(12);
    options.max_index_page_records = 2 << random_.generate_below(9);
    // With smaller pages, a record takes as much space as a data block, and trims exceed the
    // capacity.
    if (is_trim_heavy) options.max_index_page_records = 16 << random_.generate_below(6);
    max_snapshot_count_ = random_.generate_below(4) * 3;
    region_blocks_ = 80 << random_.generate_below(3);
    conditions_.maximum_latency = 300us * (1 + 30 * random_.generate_below(2));
    get_disk().set_conditions(conditions_);
  }

  void run_steps(int step_count) {
    if (random_.generate_bool(0.3)) interrupt_recovery();
    ASSERT_TRUE(open_store());
    for (int index = 0; index < step_count && !testing::Test::HasFailure(); ++index) {
      run_step(VolumeId{1 + random_.generate_below(kVolumeCount)});
      ASSERT_FALSE(failure) << failure.value_or(Error{}).message;
    }
    restart_store();
    ASSERT_LE(get_file().get_allocated_bytes(), options.capacity_bytes);
    expect_release_frees_everything();
  }

 private:
  void run_step(VolumeId volume) {
    if (!model_[volume].state.exists) return create_copy(volume);
    const uint64_t choice = random_.generate_below(1000);
    if (choice < 450) return append_entry(volume);
    if (choice >= 980 && is_trim_heavy_) return trim_between_snapshots(volume);
    // The first volume keeps its tail for long, so that checkpoints and the cleaner meet it.
    if (choice < 650 && (volume != VolumeId{1} || choice < 455)) return advance_watermark(volume);
    if (choice < 700) return start_read(volume);
    if (choice < 715) return set_snapshots(volume);
    if (choice < 780) return write_extents(volume);
    if (choice < 795) return accept_prepare(volume);
    if (choice < 798) return release_copy(volume);
    if (choice < 805) return check_scan(volume, generate_scan(volume));
    if (choice < 812) return check_allocation(volume);
    if (choice < 820) return damage_and_repair_block(volume);
    if (choice < 835) return restart_store();
    if (choice < 838) return toggle_full_file_system();
    world.run_for(random_.generate_between(0s, choice < 845 ? Duration(4s) : Duration(2ms)));
  }

  // Most blocks lie near 0, the rest around high powers of two.
  uint64_t generate_block() {
    const uint64_t offset = random_.generate_below(region_blocks_);
    if (random_.generate_bool(0.9)) return offset;
    return (uint64_t{256} << 8 * random_.generate_below(4)) - 40 + offset % 80;
  }

  uint64_t generate_block_count(bool is_zero) {
    if (is_zero && random_.generate_bool(0.2)) return 1ULL << random_.generate_below(33);
    return 1 + random_.generate_below(random_.generate_bool(0.1) ? kMaxEntryBlocks : 4);
  }

  SequenceRanges generate_ranges() {
    SequenceRanges ranges;
    for (int index = 0; index < 3; ++index) {
      const Sequence after = random_.generate_below(200);
      ranges.add(SequenceRange{after, after + random_.generate_below(60)});
    }
    return ranges;
  }

  Sequence generate_as_of(VolumeId volume) {
    const std::vector<Sequence>& snapshots = model_[volume].state.snapshots;
    return snapshots.empty() || random_.generate_bool(0.4) ? kMaxSequence
                                                           : random_.select_element(snapshots);
  }

  ScanRequest generate_scan(VolumeId volume) {
    ScanRequest request{random_.generate_bool(0.3) ? SequenceRanges::make_complete()
                                                   : generate_ranges()};
    if (random_.generate_bool(0.5)) request.as_of = generate_as_of(volume);
    request.is_metadata_only = random_.generate_bool(0.3);
    return request;
  }

  LogEntry generate_entry(const ReferenceCopy& copy, Sequence sequence) {
    const uint64_t choice = random_.generate_below(30);
    if (choice == 3 && copy.state.snapshots.size() < max_snapshot_count_ &&
        sequence > std::max(copy.max_version, copy.state.get_last_sequence())) {
      return {sequence, EntryKind::kSnapshot};
    }
    if (choice == 0) {
      return {.sequence = sequence,
              .kind = EntryKind::kAttach,
              .attachment = {std::string(sequence % 5 * 16, static_cast<char>(sequence)),
                             sequence % 3, RollbackOutcome{sequence % 4}, sequence % 7}};
    }
    if (choice < 3)
      return {sequence, EntryKind::kZero, generate_block(), generate_block_count(true)};
    return make_write(sequence, generate_block(), generate_block_count(false));
  }

  void record_mutation(VolumeId volume, std::function<void(ReferenceCopy&)> apply_mutation) {
    apply_mutation(model_[volume]);
    steps_.push_back({volume, std::move(apply_mutation)});
    expect_equal_states(*store->find_copy(volume), model_[volume].state);
  }

  void create_copy(VolumeId volume) {
    const Epoch epoch{++last_epoch_};
    store->record_promise(volume, epoch, {});
    record_mutation(volume, [epoch](ReferenceCopy& copy) {
      copy.state.exists = true;
      copy.state.promise = epoch;
    });
  }

  void append_entry(VolumeId volume) {
    if (model_[volume].state.tail.size() > 40) return;
    const LogEntry entry =
        generate_entry(model_[volume], model_[volume].state.get_last_sequence() + 1);
    if (!wait_until_writable(entry.data.size())) return;
    store->append_entry(volume, entry);
    record_mutation(volume, [entry](ReferenceCopy& copy) { copy.state.tail.push_back(entry); });
  }

  void trim_between_snapshots(VolumeId volume) {
    const ReferenceCopy& copy = model_[volume];
    if (copy.state.snapshots.size() > 24 || copy.state.tail.size() > 40) return;
    for (uint64_t count = random_.generate_below(10); count > 0 && wait_until_writable(0);
         --count) {
      const Sequence sequence = copy.state.get_last_sequence() + 1;
      const LogEntry entry =
          count % 2 == 0 && sequence > copy.max_version
              ? LogEntry{sequence, EntryKind::kSnapshot}
              : LogEntry{sequence, EntryKind::kZero, random_.generate_below(40), region_blocks_};
      store->append_entry(volume, entry);
      record_mutation(volume,
                      [entry](ReferenceCopy& target) { target.state.tail.push_back(entry); });
    }
  }

  void advance_watermark(VolumeId volume) {
    const CopyState& state = model_[volume].state;
    const Sequence watermark = random_.generate_between(state.watermark, state.get_last_sequence());
    store->advance_watermark(volume, watermark);
    model_[volume].advance_watermark(watermark);
    steps_.push_back({volume, nullptr, watermark});
  }

  void set_snapshots(VolumeId volume) {
    std::vector<Sequence> snapshots = model_[volume].state.snapshots;
    std::erase_if(snapshots, [this](Sequence) { return random_.generate_bool(0.15); });
    const Sequence lowest =
        std::max(model_[volume].max_version, snapshots.empty() ? 1 : snapshots.back() + 1);
    if (snapshots.size() < max_snapshot_count_)
      snapshots.push_back(lowest + random_.generate_below(3));
    store->set_snapshots(volume, snapshots);
    record_mutation(volume, [snapshots](ReferenceCopy& copy) { copy.state.snapshots = snapshots; });
  }

  void write_extents(VolumeId volume) {
    // No version above a snapshot is stored before that snapshot is listed.
    const CopyState& state = model_[volume].state;
    const auto snapshot = std::ranges::find(state.tail, EntryKind::kSnapshot, &LogEntry::kind);
    const Sequence max_version = std::min(
        state.watermark + 5, snapshot == state.tail.end() ? kMaxSequence : snapshot->sequence);
    std::vector<Extent> extents(random_.generate_below(6));
    uint64_t data_bytes = 0;
    for (Extent& extent : extents) {
      const uint64_t choice = random_.generate_below(12);
      extent.kind = choice == 0   ? ExtentKind::kDamaged
                    : choice == 1 ? ExtentKind::kZero
                                  : ExtentKind::kData;
      extent.first_block = generate_block();
      extent.block_count = generate_block_count(extent.kind == ExtentKind::kZero);
      extent.version = 1 + random_.generate_below(max_version);
      if (extent.kind != ExtentKind::kData) continue;
      extent.data = make_data(extent.first_block, extent.block_count, extent.version);
      data_bytes += extent.data.size();
    }
    if (!wait_until_writable(data_bytes)) return;
    const Epoch number{random_.generate_below(last_epoch_ + 1)};
    const FillProgress progress{generate_ranges(), generate_block()};
    store->write_extents(volume, number, extents, progress);
    record_mutation(volume, [=](ReferenceCopy& copy) {
      for (const Extent& extent : extents) copy.put_extent(extent);
      copy.state.fill_fence = std::max(copy.state.fill_fence, number);
      copy.state.fill_progress = progress;
    });
  }

  void accept_prepare(VolumeId volume) {
    const Sequence last_sequence = model_[volume].state.get_last_sequence();
    PreparedLog log{
        Epoch{++last_epoch_},
        random_.generate_between(0, last_sequence),
        random_.generate_between(last_sequence * 3 / 4, last_sequence + 20),
        {std::string(last_epoch_ % 3 * 48, 'r'), last_epoch_ % 2, RollbackOutcome{}, last_epoch_}};
    uint64_t data_bytes = 0;
    for (uint64_t count = random_.generate_below(120); count > 0 && data_bytes < kMiB; --count) {
      log.tail.push_back(generate_entry(model_[volume], log.start_sequence + log.tail.size() + 1));
      data_bytes += log.tail.back().data.size();
    }
    if (!wait_until_writable(data_bytes)) return;
    store->accept_prepare(volume, log);
    record_mutation(volume, [log](ReferenceCopy& copy) {
      copy.advance_watermark(log.keep_through);
      copy.state.watermark = log.start_sequence;
      copy.state.attachment = log.attachment;
      copy.state.tail.assign(log.tail.begin(), log.tail.end());
      copy.state.promise = log.epoch;
    });
  }

  void release_copy(VolumeId volume) {
    const Epoch number{++last_epoch_};
    store->release_copy(volume, number);
    record_mutation(volume, [number](ReferenceCopy& copy) { copy = {{.promise = number}}; });
  }

  // The read overlaps later steps, including the checkpoints that free what it reads.
  void start_read(VolumeId volume) {
    const uint64_t first_block = generate_block();
    const Sequence as_of = generate_as_of(volume);
    std::vector<ReferenceCopy::Block> expected(generate_block_count(false));
    for (size_t index = 0; index < expected.size(); ++index) {
      expected[index] = model_[volume].get_block(first_block + index, as_of);
    }
    store->read_blocks(
        volume, first_block, expected.size(),
        [=](const ReadResult& result) { expect_read_result(result, first_block, expected); },
        as_of);
  }

  // The blocks at which the model's content may change.
  std::set<uint64_t> get_boundaries(VolumeId volume) {
    std::set<uint64_t> blocks = {0};
    for (const auto& [block, content] : model_[volume].blocks) blocks.insert({block, block + 1});
    for (const Extent& zeros : model_[volume].tombstones) {
      blocks.insert({zeros.first_block, zeros.first_block + zeros.block_count});
    }
    return blocks;
  }

  void check_scan(VolumeId volume, ScanRequest request) {
    request.max_data_bytes = kBlockBytes << random_.generate_below(9);
    const std::vector<Extent> extents = scan_blocks(volume, request);
    ASSERT_TRUE(std::ranges::is_sorted(extents, {}, [](const Extent& extent) {
      return std::pair(extent.first_block, extent.version);
    }));
    std::set<uint64_t> blocks = get_boundaries(volume);
    for (const Extent& extent : extents) {
      blocks.insert({extent.first_block, extent.first_block + extent.block_count});
    }
    std::map<uint64_t, std::vector<ReferenceCopy::Block>> found;
    for (const Extent& extent : extents) {
      for (auto block = blocks.find(extent.first_block);
           *block < extent.first_block + extent.block_count; ++block) {
        const ReferenceCopy::Block content =
            found[*block].emplace_back(ReferenceCopy::Block{extent.version, extent.kind});
        if (extent.kind != ExtentKind::kData || request.is_metadata_only) continue;
        expect_block_data(get_block(extent.data, *block - extent.first_block).span(), *block,
                          content);
      }
    }
    for (const uint64_t block : blocks) {
      std::vector<ReferenceCopy::Block> expected =
          request.as_of ? std::vector{model_[volume].get_block(block, *request.as_of)}
                        : model_[volume].list_kept_versions(block);
      std::erase_if(expected, [&](const auto& content) {
        return !request.versions.contains(content.version);
      });
      std::ranges::sort(found[block], {}, &ReferenceCopy::Block::version);
      ASSERT_EQ(found[block], expected) << "block " << block;
    }
  }

  void check_allocation(VolumeId volume) {
    const std::set<uint64_t> boundaries = get_boundaries(volume);
    const Sequence as_of = generate_as_of(volume);
    for (uint64_t block = generate_block(); block < kMaxVolumeBlocks;) {
      for (const AllocationRun& run :
           get_allocation(volume, block, kMaxVolumeBlocks - block, as_of)) {
        ASSERT_GT(run.block_count, 0U);
        const uint64_t end_block = block + run.block_count;
        while (block < end_block) {
          ASSERT_EQ(run.is_zero, model_[volume].get_block(block, as_of).kind == ExtentKind::kZero)
              << block;
          const auto next = boundaries.upper_bound(block);
          block = next == boundaries.end() ? end_block : std::min(*next, end_block);
        }
      }
    }
  }

  void damage_and_repair_block(VolumeId volume) {
    const uint64_t block = generate_block();
    const Sequence as_of = generate_as_of(volume);
    const ReferenceCopy::Block content = model_[volume].get_block(block, as_of);
    if (content.kind != ExtentKind::kData || conditions_.is_full) return;
    // The damage must hit only this committed block, after the log has confirmed it.
    for (const auto& [other_volume, copy] : model_) {
      const bool may_share_data = copy.state.get_last_sequence() >= content.version &&
                                  copy.state.watermark < content.version;
      if (may_share_data || (other_volume != volume &&
                             std::ranges::count(copy.list_kept_versions(block), content) > 0))
        return;
    }
    world.run_for(5s);
    ASSERT_GT(corrupt_data_block(block, content.version), 0U);
    if (random_.generate_bool(0.5)) {
      lose_power();
      ASSERT_TRUE(open_store());
    }
    expect_read_result(read_blocks(volume, block, 1, as_of), block,
                       {{content.version, ExtentKind::kDamaged}});
    store->repair_block(volume, {block, content.version}, make_data(block, 1, content.version));
    record_mutation(volume, [](ReferenceCopy&) {});
    wait_until_durable();
  }

  void toggle_full_file_system() {
    conditions_.is_full = !conditions_.is_full && (is_trim_heavy_ || random_.generate_bool(0.5));
    get_disk().set_conditions(conditions_);
  }

  void crash_process() {
    if (random_.generate_bool(0.7)) lose_power();
    store.reset();
  }

  void interrupt_recovery() {
    start_opening();
    world.run_for(random_.generate_between(0s, conditions_.maximum_latency * 12));
    crash_process();
  }

  void restart_store() {
    world.run_for(random_.generate_between(0s, conditions_.maximum_latency));
    const StorePosition durable_position = store->get_durable_position();
    const StorePosition position = store->get_position();
    const DiskId disk_id = store->get_disk_id();
    coverage_.checkpoint_count += get_metric("checkpoints_total");
    coverage_.moved_bytes += get_metric("cleaner_moved_bytes_total");
    crash_process();
    while (random_.generate_bool(0.3)) interrupt_recovery();
    const Result<> opened = open_store();
    ASSERT_TRUE(opened) << opened.error().message;
    EXPECT_EQ(store->get_disk_id(), disk_id);
    ASSERT_GE(store->get_position(), durable_position);
    ASSERT_LE(store->get_position(), position);
    ASSERT_EQ(store->get_durable_position(), store->get_position());
    coverage_.lost_mutation_count += position - store->get_position();
    roll_back_model();
    for (const auto& [volume, copy] : model_) {
      if (store->find_copy(volume) != nullptr) {
        expect_equal_states(*store->find_copy(volume), copy.state);
      }
      if (copy.state.exists) check_scan(volume, {SequenceRanges::make_complete()});
    }
  }

  // Rebuilds the model from the steps that the recovered position includes.
  void roll_back_model() {
    std::map<VolumeId, Sequence> optional_watermarks;
    for (const Step& step : std::exchange(steps_, {})) {
      if (!step.apply_mutation) {
        optional_watermarks[step.volume] = step.watermark;
        continue;
      }
      if (recovered_position_ == store->get_position()) break;
      ++recovered_position_;
      ReferenceCopy& copy = recovered_model_[step.volume];
      copy.advance_watermark(std::exchange(optional_watermarks[step.volume], 0));
      step.apply_mutation(copy);
    }
    for (auto& [volume, copy] : recovered_model_) {
      ASSERT_NE(store->find_copy(volume), nullptr);
      copy.advance_watermark(
          std::min(optional_watermarks[volume], store->find_copy(volume)->watermark));
    }
    model_ = recovered_model_;
  }

  // A reference count that is too high would leak its segment.
  void expect_release_frees_everything() {
    get_disk().set_conditions({});
    for (const VolumeId volume : store->list_copies()) release_copy(volume);
    world.run_for(10s);
    EXPECT_EQ(store->get_space_usage().used_bytes, 0U);
    const uint64_t write_count = get_disk().get_counters().write_count;
    world.run_for(10s);
    EXPECT_EQ(get_disk().get_counters().write_count, write_count);
    EXPECT_LE(get_metric("live_bytes"), 2 * kMetadataCopies * kBlockBytes);
  }

  // Adds overlapping trims between snapshots, and fills the file system more often.
  bool is_trim_heavy_;
  Coverage& coverage_;
  Random& random_ = world.get_random();
  DiskConditions conditions_;
  uint64_t region_blocks_ = 0;
  size_t max_snapshot_count_ = 0;
  uint64_t last_epoch_ = 0;
  Model model_;
  // The model as of the latest recovery, and the steps since then.
  Model recovered_model_;
  StorePosition recovered_position_ = 0;
  std::vector<Step> steps_;
};

void run_schedules(bool is_trim_heavy) {
  uint64_t first_seed = 1;
  uint64_t seed_count = 12;
  if (const char* seeds = std::getenv("BUDDY_STORAGE_SEEDS")) {
    char* separator = nullptr;
    first_seed = std::strtoull(seeds, &separator, 10);
    seed_count = *separator == ':' ? std::strtoull(separator + 1, nullptr, 10) : 1;
  }
  Schedule::Coverage coverage;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !testing::Test::HasFailure();
       ++seed) {
    SCOPED_TRACE(fmt::format("BUDDY_STORAGE_SEEDS={}", seed));
    Schedule(seed, is_trim_heavy, coverage).run_steps(1500);
  }
  if (seed_count == 1) return;
  EXPECT_GT(coverage.checkpoint_count, seed_count);
  EXPECT_GT(coverage.moved_bytes, 0U);
  EXPECT_GT(coverage.lost_mutation_count, seed_count);
}

TEST(StorePropertyTest, MatchesReferenceModel) {
  run_schedules(/*is_trim_heavy=*/false);
}

TEST(StorePropertyTest, MatchesReferenceModelWithRepeatedTrims) {
  run_schedules(/*is_trim_heavy=*/true);
}

}  // namespace
}  // namespace buddy::storage
