#include "storage/tree_migration.h"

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

}  // namespace

Task<> migrate_trees(Engine& engine, const Manifest& manifest) {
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
}

}  // namespace buddy::storage
