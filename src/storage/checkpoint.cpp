#include "storage/checkpoint.h"
#include "common/seeded_bug.h"

namespace buddy::storage {
namespace {

// The manifest is a linked list of pages, each of which starts with the pointer to the next.
constexpr size_t kManifestPageBytes = kBlockBytes - sizeof(BlockPointer);

// Appends the tails that lie in the cleaner's victims to the log again.
Task<> move_victim_tails(Engine& engine) {
  const auto is_in_victim = [&engine](const BlockPointer& block) {
    return engine.table.is_in_victim(block.location);
  };
  for (auto& [volume, copy] : engine.copies.get_copies()) {
    if (engine.pool.is_file_system_full()) break;
    if (std::ranges::none_of(copy.tail_blocks, is_in_victim)) continue;
    const uint64_t needed_blocks = copy.tail_blocks.size() + engine.cleaner.get_remaining_blocks();
    if (engine.pool.get_free_blocks() < needed_blocks + engine.geometry.get_reserved_blocks() / 2) {
      continue;
    }
    Changes changes;
    describe_tail(volume, copy.state.watermark, copy.state.attachment, copy.state.tail, changes);
    engine.commit_changes(changes, Commit::kBackground);
    co_await engine.log.wait_until_durable(engine.log.close_batch());
  }
}

Task<std::vector<CopyRoot>> rewrite_trees(Engine& engine) {
  std::vector<CopyRoot> roots;
  // Copies that are created meanwhile have no tree and no frozen delta.
  for (auto& [volume, copy] : engine.copies.get_copies()) {
    if (copy.frozen.empty() && copy.root.node.max_version == 0) continue;
    const Subtree root = co_await engine.index_writer.rewrite_tree(volume, copy.root, copy.frozen);
    roots.push_back({volume, root});
  }
  co_return roots;
}

Task<> write_table_pages(Engine& engine) {
  engine.table_pages.resize(engine.table.get_page_count());
  for (size_t index = 0; index < engine.table_pages.size(); ++index) {
    BlockPointer& pointer = engine.table_pages[index];
    if (!engine.table.is_page_dirty(index) && !engine.table.is_in_victim(pointer.location))
      continue;
    co_await engine.writer.wait_for_capacity();
    pointer = engine.writer.append_page(engine.table.encode_page(index));
    engine.cache.erase_page(pointer.location);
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
    co_await engine.writer.wait_for_capacity();
    pages.push_back(engine.writer.append_page(page));
    engine.cache.erase_page(pages.back().location);
  }
  co_return pages;
}

void count_manifest_references(Engine& engine, const Manifest& manifest,
                               std::vector<BlockPointer> pages) {
  pages.insert(pages.end(), manifest.table_pages.begin(), manifest.table_pages.end());
  engine.table.set_manifest_references(pages, manifest.tail_blocks);
}

void install_roots(Engine& engine, const std::vector<CopyRoot>& roots) {
  for (const auto& [volume, root] : roots) {
    Copy& copy = engine.copies.get_copies()[volume];
    copy.root = root;
    copy.frozen = {};
    copy.update_stored_bytes();
  }
}

void free_segments(Engine& engine, const LogCursor& log_start) {
  for (const auto& segments :
       {engine.log.truncate_before(log_start), engine.writer.take_filled_segments()}) {
    for (const SegmentIndex segment : segments) engine.table.seal_segment(segment);
  }
  for (const SegmentIndex segment : engine.table.take_unreferenced_segments()) {
    engine.pool.release_segment(segment);
  }
  engine.update_pool_limits();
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
  engine.copies.reset_counts();
  // Restoring a release has reset the copy's delta.
  for (auto& [volume, copy] : engine.copies.get_copies()) copy.active = {};
  install_roots(engine, manifest.roots);
  engine.index_writer.get_dropped_subtrees() = manifest.dropped_subtrees;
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
          engine.cache.load_page(pointers[index + loads.size()], IoPriority::kForeground));
    }
    Task<Buffer>& oldest = loads.front();
    const Buffer page = co_await oldest;
    loads.pop_front();
    engine.table.load_page(index, page);
    engine.cache.erase_page(pointers[index].location);
  }
}

}  // namespace

Task<> write_checkpoint(Engine& engine) {
  std::vector<Subtree>& dropped_subtrees = engine.index_writer.get_dropped_subtrees();
  if (dropped_subtrees.empty() && engine.cleaner.needs_pass(engine.log.get_position())) {
    co_await engine.cleaner.start_pass(engine.log.get_position());
    co_await move_victim_tails(engine);
  }

  engine.copies.erase_old_releases();
  Manifest manifest;
  engine.copies.freeze_state(manifest);
  const LogCursor log_start = engine.log.close_batch();
  // The checkpoint refers to data in the log.
  co_await engine.log.wait_until_durable(log_start);

  engine.cleaner.begin_slice();
  manifest.roots = co_await rewrite_trees(engine);
  co_await engine.index_writer.reclaim_dropped_subtrees(engine.geometry.get_max_reclaimed_pages());
  manifest.dropped_subtrees = dropped_subtrees;
  co_await write_table_pages(engine);
  manifest.table_pages = engine.table_pages;
  const std::vector<BlockPointer> manifest_pages = co_await write_manifest(engine, manifest);
  co_await engine.writer.flush();
  if (!is_bug_seeded("checkpoint_is_not_synced")) co_await engine.device.sync();

  engine.superblock.log_start = log_start;
  engine.superblock.manifest = manifest_pages.back();
  co_await engine.write_superblocks();

  install_roots(engine, manifest.roots);
  count_manifest_references(engine, manifest, manifest_pages);
  co_await engine.reader.wait_for_running_queries();
  free_segments(engine, log_start);
  engine.cleaner.end_slice();
}

Task<> load_checkpoint(Engine& engine) {
  if (engine.superblock.manifest.is_null()) co_return;
  std::vector<BlockPointer> pages;
  std::vector<std::byte> bytes;
  for (BlockPointer next = engine.superblock.manifest; !next.is_null();) {
    const Buffer page = co_await engine.cache.load_page(next, IoPriority::kForeground);
    engine.cache.erase_page(next.location);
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
}

}  // namespace buddy::storage
