#include "storage/tail_loader.h"

#include "common/log.h"

namespace buddy::storage {
namespace {

constexpr Duration kRetryDelay = 1s;

struct UnreadableBlock {
  Sequence sequence = 0;
  uint64_t block = 0;
  BlockPointer pointer;
};

std::vector<UnreadableBlock> list_unreadable_blocks(const Copy& copy) {
  std::vector<UnreadableBlock> blocks;
  size_t first_index = 0;
  for (const LogEntry& entry : copy.state.tail) {
    if (entry.kind != EntryKind::kWrite) continue;
    for (const uint64_t block : entry.damaged_blocks) {
      const BlockPointer pointer = copy.tail_blocks[first_index + block - entry.first_block];
      if (pointer.location != kDamagedLocation) blocks.push_back({entry.sequence, block, pointer});
    }
    first_index += entry.block_count;
  }
  return blocks;
}

}  // namespace

Task<> load_tail_data(Device& device, VolumeId volume, Copy& copy) {
  if (copy.tail_blocks.empty()) co_return;
  std::vector<Location> locations;
  locations.reserve(copy.tail_blocks.size());
  for (const BlockPointer& block : copy.tail_blocks) {
    locations.push_back(block.location == kDamagedLocation ? 0 : block.location);
  }
  const Buffer data = Buffer::allocate_aligned(locations.size() * kBlockBytes);
  const std::set<Location> unreadable =
      co_await read_locations(device, locations, data, IoPriority::kBackground);
  size_t index = 0;
  for (LogEntry& entry : copy.state.tail) {
    if (entry.kind != EntryKind::kWrite) continue;
    entry.data = data.slice(index * kBlockBytes, entry.block_count * kBlockBytes);
    entry.damaged_blocks.clear();
    for (uint64_t block = entry.first_block; block < entry.first_block + entry.block_count;
         ++block, ++index) {
      const Buffer content = get_block(data, index);
      BlockPointer& pointer = copy.tail_blocks[index];
      if (locations[index] != 0 && compute_block_checksum(content.span()) == pointer.checksum)
        continue;
      log_event(LogLevel::kWarning, "store_tail_damaged", "volume={} sequence={} block={}", volume,
                entry.sequence, block);
      std::memset(content.data(), 0, kBlockBytes);
      // Applying the entry then indexes the block, which serves again if the error ends.
      if (!unreadable.contains(pointer.location)) pointer = {kDamagedLocation};
      entry.damaged_blocks.push_back(block);
    }
  }
}

Task<> TailReloader::reload_tail(VolumeId volume) {
  const Copy* copy = copies_.find_copy(volume);
  if (copy == nullptr) co_return;
  const std::vector<UnreadableBlock> blocks = list_unreadable_blocks(*copy);
  if (blocks.empty()) co_return;
  const MonotonicTime start_time = runtime_.get_time();
  MonotonicTime& retry_time = retry_times_.try_emplace(volume, start_time).first->second;
  if (start_time < retry_time) co_return;
  retry_time = MonotonicTime::max();
  const Epoch promise = copy->state.promise;
  const Buffer content = Buffer::allocate_aligned(kBlockBytes);
  for (const UnreadableBlock& unreadable : blocks) {
    co_await device_.read(unreadable.pointer.location, content, IoPriority::kBackground);
    // The entry may have been applied, dropped or released meanwhile.
    Copy* current = copies_.find_copy(volume);
    if (current == nullptr || current->state.promise != promise) break;
    if (compute_block_checksum(content.span()) != unreadable.pointer.checksum) continue;
    std::deque<LogEntry>& tail = current->state.tail;
    const auto entry = std::ranges::find(tail, unreadable.sequence, &LogEntry::sequence);
    if (entry == tail.end() || std::erase(entry->damaged_blocks, unreadable.block) == 0) break;
    copy_bytes(content.span(),
               get_block(entry->data, unreadable.block - entry->first_block).data());
    log_event(LogLevel::kInfo, "store_tail_reloaded", "volume={} sequence={} block={}", volume,
              unreadable.sequence, unreadable.block);
  }
  retry_time = runtime_.get_time() + kRetryDelay;
}

}  // namespace buddy::storage
