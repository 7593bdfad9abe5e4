#include "storage/tree_migration.h"

#include "common/quantities.h"
#include "storage/checkpoint.h"

namespace buddy::storage {
namespace {

constexpr uint64_t kLeafSlots = kBlockBytes / sizeof(BlockEntry);
constexpr uint64_t kInteriorSlots = kBlockBytes / sizeof(NodePointer);

// The number of volume blocks under a node of `level`.
constexpr uint64_t get_span_blocks(uint64_t level) {
  return kLeafSlots << (7 * level);
}
static_assert(get_span_blocks(1) == kLeafSlots * kInteriorSlots);

// Reads a tree in order, and removes the references of its pages.
class TreeReader {
 public:
  // `consume` receives the records in ascending order.
  TreeReader(Engine& engine, std::function<void(const Record&)> consume)
      : engine_(engine), consume_(std::move(consume)) {}

  // The nodes are consecutive, and all of `level`.
  Task<> read_nodes(std::vector<NodePointer> nodes, uint64_t level, uint64_t first_block) {
    std::vector<Task<Buffer>> reads;
    for (const NodePointer& node : nodes) {
      if (node.page.is_null()) continue;
      reads.push_back(engine_.cache.read_page(node.page, IoPriority::kForeground));
    }
    auto next_read = reads.begin();
    for (const NodePointer& node : nodes) {
      const uint64_t end_block = first_block + get_span_blocks(level);
      if (node.page.is_null()) {
        add_record({first_block, end_block, BlockEntry::make_zero(node.max_version)});
      } else {
        Task<Buffer>& read = *next_read++;
        const Buffer page = co_await read;
        engine_.table.remove_references(node.page.location, kMetadataCopies);
        co_await read_slots(page, level, first_block);
      }
      first_block = end_block;
    }
  }

 private:
  Task<> read_slots(Buffer page, uint64_t level, uint64_t first_block) {
    if (level > 0) {
      std::vector<NodePointer> children(kInteriorSlots);
      std::memcpy(children.data(), page.data(), kBlockBytes);
      co_await read_nodes(std::move(children), level - 1, first_block);
      co_return;
    }
    co_await engine_.page_writer.wait_for_capacity();
    for (size_t slot = 0; slot < kLeafSlots; ++slot) {
      add_record({first_block + slot, first_block + slot + 1, get_slot<BlockEntry>(page, slot)});
    }
  }

  void add_record(Record record) {
    record.end_block = std::min(record.end_block, kMaxVolumeBlocks);
    if (record.entry.get_version() != 0 && record.first_block < record.end_block) consume_(record);
  }

  Engine& engine_;
  std::function<void(const Record&)> consume_;
};

Task<> read_tree(Engine& engine, Subtree root, std::function<void(const Record&)> consume) {
  TreeReader reader(engine, std::move(consume));
  std::vector<NodePointer> nodes(1, root.node);
  co_await reader.read_nodes(std::move(nodes), root.level, 0);
}

// Reads only the interior pages.
Task<uint64_t> count_tree_pages(Engine& engine, Subtree root) {
  if (root.node.page.is_null()) co_return 0;
  if (root.level == 0) co_return 1;
  const Buffer page = co_await engine.cache.read_page(root.node.page, IoPriority::kForeground);
  uint64_t page_count = 1;
  for (size_t slot = 0; slot < kInteriorSlots; ++slot) {
    const Subtree child{get_slot<NodePointer>(page, slot), root.level - 1};
    page_count += co_await count_tree_pages(engine, child);
  }
  co_return page_count;
}

// Runs pack their records, so they are smaller than the trees.
Task<> reserve_space(Engine& engine, const Manifest& manifest) {
  uint64_t page_count = engine.table.get_page_count();
  for (const TreeRoot& tree : manifest.tree_roots) {
    page_count += co_await count_tree_pages(engine, tree.root);
  }
  const uint64_t needed_blocks = page_count * kMetadataCopies +
                                 engine.geometry.get_pool_blocks(engine.table.get_live_blocks());
  const uint64_t missing_blocks = co_await engine.pool.reserve_blocks(needed_blocks);
  if (missing_blocks == 0) co_return;
  const uint64_t segment_blocks = engine.geometry.get_segment_blocks();
  co_await engine.device.fail(
      ErrorCode::kNoSpace,
      fmt::format("the conversion to format {} needs {} more free space on the file system. The "
                  "store is unchanged, and the previous release can still open it",
                  kFormatVersion,
                  format_size(divide_rounding_up(missing_blocks, segment_blocks) * segment_blocks *
                              kBlockBytes)));
}

}  // namespace

Task<> migrate_trees(Engine& engine, const Manifest& manifest) {
  co_await reserve_space(engine, manifest);
  const uint64_t shard_records = engine.geometry.get_shard_records(engine.table.get_live_blocks());
  std::map<VolumeId, Shards> indexes;
  for (const TreeRoot& tree : manifest.tree_roots) {
    ShardWriter writer(engine.run_output, 0, shard_records);
    const std::function append_record = [&writer](const Record& record) {
      writer.append_records({&record, 1});
    };
    co_await read_tree(engine, tree.root, append_record);
    indexes[tree.volume] = writer.finish_shards();
  }
  const std::function remove_reference = [&engine](const Record& record) {
    if (record.entry.has_data()) engine.table.remove_references(record.entry.get_location(), 1);
  };
  for (const Subtree& subtree : manifest.dropped_subtrees) {
    co_await read_tree(engine, subtree, remove_reference);
  }
  co_await engine.page_writer.flush();
  engine.copies.install_indexes(std::move(indexes));
  const MergePolicy policy{.may_clean = false};
  co_await write_checkpoint(engine, policy);
}

}  // namespace buddy::storage
