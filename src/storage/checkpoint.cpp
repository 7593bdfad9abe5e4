#include "storage/checkpoint.h"
#include "common/seeded_bug.h"
#include "storage/index_manifest.h"

namespace buddy::storage {
namespace {

// The manifest is a linked list of pages, each of which starts with the pointer to the next.
constexpr size_t kManifestPageBytes = kBlockBytes - sizeof(BlockPointer);

// Appends the tails that lie in the cleaner's victims to the log again.
Task<> move_victim_tails(Engine& engine) {
  const auto is_in_victim = [&engine](const BlockPointer& block) {
    return engine.table.is_in_victim(block.location);
  };
  const auto has_damaged_blocks = [](const LogEntry& entry) {
    return !entry.damaged_blocks.empty();
  };
  for (auto& [volume, copy] : engine.copies.get_copies()) {
    if (std::ranges::none_of(copy.tail_blocks, is_in_victim)) continue;
    // Its new copy would have a damage marker in place of a block that was only unreadable.
    if (std::ranges::any_of(copy.state.tail, has_damaged_blocks)) continue;
    const uint64_t needed_blocks = copy.tail_blocks.size() + engine.cleaner.get_remaining_blocks();
    if (engine.pool.get_free_blocks() < needed_blocks + engine.geometry.get_reserved_blocks() / 2) {
      continue;
    }
    const bool is_ready = co_await engine.pool.wait_until_ready(
        copy.tail_blocks.size() + engine.cleaner.get_reserved_ready_blocks());
    // The copy may have been released meanwhile.
    if (!is_ready || copy.tail_blocks.empty()) continue;
    Changes changes;
    describe_tail(volume, copy.state.watermark, copy.state.attachment, copy.state.tail, changes);
    engine.commit_changes(changes, Commit::kBackground);
    co_await engine.log.wait_until_durable(engine.log.close_batch());
  }
}

// Drops the runs of released copies, and returns those that this checkpoint reclaims.
std::vector<std::shared_ptr<SortedRun>> select_reclaimed_runs(Engine& engine) {
  std::vector<std::shared_ptr<SortedRun>>& dropped = engine.dropped_runs;
  for (const auto& [volume, copy] : engine.copies.get_copies()) {
    if (!copy.frozen.is_reset()) continue;
    for (const Shard& shard : *copy.shards)
      std::ranges::copy(shard.list_all_runs(), std::back_inserter(dropped));
  }
  std::vector<std::shared_ptr<SortedRun>> selected;
  for (uint64_t page_count = 0;
       page_count < engine.geometry.get_max_reclaimed_pages() && !dropped.empty();
       dropped.pop_back()) {
    page_count += selected.emplace_back(dropped.back())->get_page_count();
  }
  return selected;
}

// Returns the index that includes the frozen deltas.
Task<MergePlan> merge_index(Engine& engine, MergePolicy policy) {
  engine.cleaner.begin_slice(policy.budget_share);
  MergePlan plan = co_await plan_merges(engine.device, engine.geometry, engine.table, engine.copies,
                                        engine.cleaner, policy);
  const std::vector<std::shared_ptr<SortedRun>> reclaimed_runs = select_reclaimed_runs(engine);
  double work = sum_runs(reclaimed_runs, &RunSummary::page_count) + engine.table.get_page_count();
  for (const MergeJob& job : plan.jobs) work += job.work;
  engine.progress.start_work(work);
  co_await engine.merger.run_jobs(plan);
  for (const auto& run : reclaimed_runs) co_await engine.merger.reclaim_run(run);
  co_return plan;
}

Task<> write_table_pages(Engine& engine) {
  engine.table_pages.resize(engine.table.get_page_count());
  for (size_t index = 0; index < engine.table_pages.size(); ++index) {
    engine.progress.record_work(1);
    BlockPointer& pointer = engine.table_pages[index];
    if (!engine.table.is_page_dirty(index) && !engine.table.is_in_victim(pointer.location))
      continue;
    co_await engine.page_writer.wait_for_capacity();
    pointer = engine.page_writer.append_page(engine.table.encode_page(index));
    co_await engine.device.yield_periodically(SegmentTable::kPageSlots / 8);
  }
}

// Returns the manifest's pages. The last one is the head of the list.
Task<std::vector<BlockPointer>> write_manifest(Engine& engine, const Manifest& manifest) {
  const std::vector<std::byte> bytes = encode_manifest(manifest);
  std::vector<BlockPointer> pages;
  for (size_t index = divide_rounding_up(bytes.size(), kManifestPageBytes); index-- > 0;) {
    const Buffer page = Buffer::allocate_zeroed(kBlockBytes);
    if (!pages.empty()) set_slot(page, 0, pages.back());
    const size_t offset_bytes = index * kManifestPageBytes;
    std::memcpy(page.data() + sizeof(BlockPointer), bytes.data() + offset_bytes,
                std::min(kManifestPageBytes, bytes.size() - offset_bytes));
    co_await engine.page_writer.wait_for_capacity();
    pages.push_back(engine.page_writer.append_page(page));
  }
  co_return pages;
}

void count_manifest_references(Engine& engine, const Manifest& manifest,
                               std::vector<BlockPointer> pages) {
  pages.insert(pages.end(), manifest.table_pages.begin(), manifest.table_pages.end());
  engine.geometry.set_manifest_blocks(pages.size() * kMetadataCopies);
  engine.table.set_manifest_references(pages, manifest.tail_blocks);
}

void free_segments(Engine& engine, const LogCursor& log_start) {
  for (const auto& segments :
       {engine.log.truncate_before(log_start), engine.page_writer.take_filled_segments(),
        engine.data_writer.take_filled_segments()}) {
    for (const SegmentIndex segment : segments) engine.table.seal_segment(segment);
  }
  for (const SegmentIndex segment : engine.table.take_unreferenced_segments()) {
    engine.pool.release_segment(segment);
  }
  engine.update_space_limits();
}

Result<> apply_manifest(Engine& engine, const Manifest& manifest) {
  std::span<const BlockPointer> blocks = manifest.tail_blocks;
  for (const Operation& operation : manifest.operations) {
    const uint64_t block_count = operation.get_data_block_count();
    if (block_count > blocks.size() ||
        !engine.copies.apply_operation(operation, blocks.first(block_count), {})) {
      return make_error(ErrorCode::kDamaged, "invalid tail of volume {}", operation.volume);
    }
    blocks = blocks.subspan(block_count);
  }
  engine.copies.finish_restoring();
  Result<StoredIndex> index = restore_index(manifest);
  RETURN_IF_ERROR(index);
  engine.copies.install_indexes(std::move(index->copies));
  engine.dropped_runs = std::move(index->dropped_runs);
  engine.table_pages = manifest.table_pages;
  return {};
}

Task<> load_table_pages(Engine& engine) {
  constexpr size_t kMaxParallelPages = 64;
  const std::vector<BlockPointer>& pointers = engine.table_pages;
  std::deque<Task<Buffer>> loads;
  for (size_t index = 0; index < pointers.size(); ++index) {
    while (loads.size() < std::min(kMaxParallelPages, pointers.size() - index)) {
      loads.push_back(
          engine.cache.read_page(pointers[index + loads.size()], IoPriority::kForeground));
    }
    Task<Buffer>& oldest = loads.front();
    const Buffer page = co_await oldest;
    loads.pop_front();
    engine.table.load_page(index, page);
  }
}

}  // namespace

Task<bool> write_checkpoint(Engine& engine, MergePolicy policy) {
  engine.progress.start_work(1);
  // Reclaiming the dropped runs may empty segments without moving anything.
  if (policy.may_clean && (engine.dropped_runs.empty() || engine.cleaner.is_short_of_space()) &&
      engine.cleaner.needs_pass(engine.log.get_position())) {
    co_await engine.cleaner.start_pass(engine.log.get_position(), engine.log.get_appended_blocks(),
                                       engine.copies.count_index_pages());
    co_await move_victim_tails(engine);
  }

  engine.copies.erase_old_releases();
  Manifest manifest;
  engine.copies.freeze_state(manifest);
  // tail_blocks marks the lost blocks, and these operations would mark the unreadable ones too.
  std::erase_if(manifest.operations, [](const Operation& operation) {
    return operation.code == OperationCode::kDamageTailBlock;
  });
  const LogCursor log_start = engine.log.close_batch();
  // The checkpoint refers to data in the log.
  co_await engine.log.wait_until_durable(log_start);

  MergePlan plan = co_await merge_index(engine, policy);
  StoredIndex index{std::move(plan.indexes), engine.dropped_runs};
  describe_index(index, manifest);
  co_await write_table_pages(engine);
  manifest.table_pages = engine.table_pages;
  const std::vector<BlockPointer> manifest_pages = co_await write_manifest(engine, manifest);
  co_await engine.data_writer.flush();
  co_await engine.page_writer.flush();
  if (!is_bug_seeded("checkpoint_is_not_synced")) co_await engine.device.sync();

  engine.superblock.log_start = log_start;
  engine.superblock.manifest = manifest_pages.back();
  co_await engine.write_superblocks();

  engine.copies.install_indexes(std::move(index.copies));
  count_manifest_references(engine, manifest, manifest_pages);
  co_await engine.reader.wait_for_running_queries();
  co_await engine.merger.evict_released_runs();
  free_segments(engine, log_start);
  engine.cleaner.end_slice();
  co_return plan.has_deferred_merges;
}

Task<Manifest> load_checkpoint(Engine& engine) {
  if (engine.superblock.manifest.is_null()) co_return Manifest();
  std::vector<BlockPointer> pages;
  std::vector<std::byte> bytes;
  for (BlockPointer next = engine.superblock.manifest; !next.is_null();) {
    const Buffer page = co_await engine.cache.read_page(next, IoPriority::kForeground);
    bytes.insert(bytes.end(), page.data() + sizeof(BlockPointer), page.data() + kBlockBytes);
    pages.push_back(std::exchange(next, get_slot<BlockPointer>(page, 0)));
  }
  const Result<Manifest> manifest = decode_manifest(bytes);
  const Result<> applied =
      manifest.and_then([&](const Manifest& decoded) { return apply_manifest(engine, decoded); });
  if (!applied)
    co_await engine.device.fail(ErrorCode::kDamaged, "manifest: " + applied.error().message);
  co_await load_table_pages(engine);
  count_manifest_references(engine, *manifest, pages);
  co_return *manifest;
}

}  // namespace buddy::storage
