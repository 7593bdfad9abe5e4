#include "storage/index_writer.h"

#include <deque>

namespace buddy::storage {
namespace {

constexpr size_t kMaxParallelPages = 16;

// Returns the page of a subtree whose blocks are all zero at `version`.
Buffer make_uniform_page(uint64_t level, Sequence version) {
  Buffer page = Buffer::allocate(kBlockBytes);
  if (level == 0) {
    for (size_t slot = 0; slot < kLeafSlots; ++slot) {
      set_slot(page, slot, BlockEntry::make_zero(version));
    }
  } else {
    for (size_t slot = 0; slot < kInteriorSlots; ++slot) {
      set_slot(page, slot, NodePointer{.max_version = version});
    }
  }
  return page;
}

NodePointer summarize_page(const Buffer& page, uint64_t level) {
  NodePointer node;
  if (level == 0) {
    for (size_t slot = 0; slot < kLeafSlots; ++slot) {
      const auto entry = get_slot<BlockEntry>(page, slot);
      node.max_version = std::max(node.max_version, entry.get_version());
      node.data_block_count += entry.has_data() ? 1 : 0;
    }
  } else {
    for (size_t slot = 0; slot < kInteriorSlots; ++slot) {
      const auto child = get_slot<NodePointer>(page, slot);
      node.max_version = std::max(node.max_version, child.max_version);
      node.data_block_count += child.data_block_count;
    }
  }
  return node;
}

}  // namespace

Task<Subtree> IndexWriter::rewrite_tree(VolumeId volume, Subtree root, const Delta& delta) {
  volume_ = volume;
  delta_ = &delta;
  if (delta.is_reset()) drop_subtree(std::exchange(root, {}));
  root = co_await grow_tree(root, delta.get_end_block());
  root.node = co_await rewrite_subtree(root, 0);
  co_return root;
}

Task<Subtree> IndexWriter::grow_tree(Subtree root, uint64_t end_block) {
  while (get_span_blocks(root.level) < end_block) {
    ++root.level;
    if (root.node.page.is_null() && root.node.max_version == 0) continue;
    const Buffer page = make_uniform_page(root.level, 0);
    set_slot(page, 0, root.node);
    root.node = co_await write_node(page, root.level);
    // The merge loads this page, which the cache may have evicted by then.
    co_await writer_.flush();
  }
  co_return root;
}

Task<NodePointer> IndexWriter::rewrite_subtree(Subtree subtree, uint64_t first_block) {
  NodePointer& node = subtree.node;
  const uint64_t end_block = first_block + get_span_blocks(subtree.level);
  const Sequence zero_version = delta_->find_covering_zeros(first_block, end_block);
  if (zero_version > node.max_version) {
    drop_subtree(subtree);
    node = {.max_version = zero_version};
  }
  const bool has_page = !node.page.is_null();
  const bool is_cleaned = has_page && cleaner_.includes_subtree(volume_, end_block);
  // A covering tombstone has no further effect on a subtree without a page.
  const uint64_t next_change = zero_version != 0 && !has_page
                                   ? delta_->find_next_entry(first_block)
                                   : delta_->find_next_change(first_block);
  if (next_change >= end_block && !is_cleaned) co_return node;
  if (is_cleaned && subtree.level == 0) cleaner_.record_leaf(volume_, end_block);

  co_await device_.yield_periodically();
  Buffer page;
  if (has_page) {
    page = co_await cache_.load_page(node.page, IoPriority::kBackground);
    page = Buffer::copy_from(page.span());
  } else {
    page = make_uniform_page(subtree.level, node.max_version);
  }
  bool is_changed = is_cleaned && table_.is_in_victim(node.page.location);
  if (subtree.level > 0) {
    is_changed |= co_await rewrite_children(page, subtree.level, first_block);
  } else {
    is_changed |= merge_leaf(page, first_block);
    if (is_cleaned) is_changed |= co_await move_victim_blocks(page);
  }
  if (!is_changed) co_return node;
  if (has_page) release_page(node.page);
  co_return co_await write_node(page, subtree.level);
}

Task<bool> IndexWriter::rewrite_children(Buffer page, uint64_t level, uint64_t first_block) {
  // Only leaves run in parallel, so that they start in ascending order, as the cleaner requires.
  const size_t max_running_count = level == 1 ? kMaxParallelPages : 1;
  const uint64_t child_blocks = get_span_blocks(level - 1);
  std::deque<std::pair<size_t, Task<NodePointer>>> running;
  uint64_t next_change = delta_->find_next_change(first_block);
  bool is_changed = false;
  for (size_t slot = 0; slot < kInteriorSlots || !running.empty();) {
    if (slot == kInteriorSlots || running.size() == max_running_count) {
      Task<NodePointer>& oldest = running.front().second;
      const NodePointer node = co_await oldest;
      const auto old_node = get_slot<NodePointer>(page, running.front().first);
      is_changed |=
          node.page.location != old_node.page.location || node.max_version != old_node.max_version;
      set_slot(page, running.front().first, node);
      running.pop_front();
      continue;
    }
    const Subtree child{get_slot<NodePointer>(page, slot), level - 1};
    const uint64_t end_block = first_block + (slot + 1) * child_blocks;
    if (next_change < end_block ||
        (!child.node.page.is_null() && cleaner_.includes_subtree(volume_, end_block))) {
      running.emplace_back(slot, rewrite_subtree(child, end_block - child_blocks));
    }
    if (next_change < end_block) next_change = delta_->find_next_change(end_block);
    ++slot;
  }
  co_return is_changed;
}

bool IndexWriter::merge_leaf(const Buffer& page, uint64_t first_block) {
  Lookup lookup{first_block, first_block + kLeafSlots, 1, kLeafSlots};
  bool is_changed = false;
  for (const Run& run : delta_->find_runs(lookup)) {
    ++work_count_;
    for (size_t slot = run.first_block - first_block; slot < run.end_block - first_block; ++slot) {
      const auto stored = get_slot<BlockEntry>(page, slot);
      if (!run.entry.supersedes(stored)) continue;
      if (run.entry.has_data()) table_.add_references(run.entry.get_location(), 1);
      if (stored.has_data()) table_.remove_references(stored.get_location(), 1);
      set_slot(page, slot, run.entry);
      is_changed = true;
    }
  }
  return is_changed;
}

Task<bool> IndexWriter::move_victim_blocks(Buffer page) {
  std::vector<size_t> slots;
  std::vector<Location> locations;
  for (size_t slot = 0; slot < kLeafSlots; ++slot) {
    const auto entry = get_slot<BlockEntry>(page, slot);
    if (!entry.has_data() || !table_.is_in_victim(entry.get_location())) continue;
    slots.push_back(slot);
    locations.push_back(entry.get_location());
  }
  ++work_count_;
  if (slots.empty()) co_return false;
  cleaner_.record_moved_blocks(slots.size());
  const Buffer data = Buffer::allocate_aligned(slots.size() * kBlockBytes);
  co_await read_locations(device_, locations, data, IoPriority::kBackground);
  co_await writer_.wait_for_capacity();
  work_count_ += slots.size();
  for (size_t index = 0; index < slots.size(); ++index) {
    // Keeping the old checksum keeps damaged data detectable.
    const auto entry = get_slot<BlockEntry>(page, slots[index]);
    const BlockPointer moved{writer_.append_block(get_block(data, index)), entry.get_checksum()};
    table_.add_references(moved.location, 1);
    table_.remove_references(entry.get_location(), 1);
    set_slot(page, slots[index], BlockEntry(entry.get_version(), moved));
  }
  co_return true;
}

Task<NodePointer> IndexWriter::write_node(Buffer page, uint64_t level) {
  co_await writer_.wait_for_capacity();
  NodePointer node = summarize_page(page, level);
  node.page = writer_.append_page(page);
  table_.add_references(node.page.location, kMetadataCopies);
  co_return node;
}

void IndexWriter::release_page(BlockPointer page) {
  table_.remove_references(page.location, kMetadataCopies);
  cache_.erase_page(page.location);
}

void IndexWriter::drop_subtree(const Subtree& subtree) {
  if (!subtree.node.page.is_null()) dropped_subtrees_.push_back(subtree);
}

Task<> IndexWriter::reclaim_dropped_subtrees(uint64_t max_page_count) {
  for (uint64_t page_count = 0; page_count < max_page_count && !dropped_subtrees_.empty();) {
    std::vector<Task<>> tasks;
    for (; tasks.size() < kMaxParallelPages && !dropped_subtrees_.empty(); ++page_count) {
      const Subtree subtree = dropped_subtrees_.back();
      dropped_subtrees_.pop_back();
      tasks.push_back(reclaim_page(subtree));
    }
    for (Task<>& task : tasks) co_await task;
  }
}

Task<> IndexWriter::reclaim_page(Subtree subtree) {
  co_await device_.yield_periodically();
  const Buffer page = co_await cache_.load_page(subtree.node.page, IoPriority::kBackground);
  if (subtree.level == 0) {
    for (size_t slot = 0; slot < kLeafSlots; ++slot) {
      const auto entry = get_slot<BlockEntry>(page, slot);
      if (entry.has_data()) table_.remove_references(entry.get_location(), 1);
    }
  } else {
    for (size_t slot = 0; slot < kInteriorSlots; ++slot) {
      drop_subtree({get_slot<NodePointer>(page, slot), subtree.level - 1});
    }
  }
  release_page(subtree.node.page);
  ++work_count_;
}

}  // namespace buddy::storage
