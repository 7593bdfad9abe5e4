#include "storage/victim_reader.h"

#include "common/check.h"

namespace buddy::storage {
namespace {

constexpr uint64_t kMaxChunkBlocks = 128 * kKiB / kBlockBytes;
// Transferring this many blocks costs a device about as much as another read.
constexpr uint64_t kMaxBlocksPerLiveBlock = 8;

bool has_adjacent_location(std::span<const Location> locations, size_t index) {
  return (index > 0 && locations[index - 1] + 1 == locations[index]) ||
         (index + 1 < locations.size() && locations[index] + 1 == locations[index + 1]);
}

}  // namespace

uint64_t VictimReader::get_chunk_blocks() const {
  return std::min(kMaxChunkBlocks, geometry_.get_segment_blocks());
}

VictimReader::Chunk* VictimReader::find_or_read_chunk(std::span<const Location> locations,
                                                      size_t index) {
  const Location location = locations[index];
  // A victim that has been freed during the pass may hold other data by now.
  if (!table_.is_in_victim(location)) return nullptr;
  const Location first_location = location - location % get_chunk_blocks();
  if (const auto found = chunks_.find(first_location); found != chunks_.end())
    return &found->second;
  const bool is_dense =
      table_.get_live_blocks(geometry_.get_segment(location)) * kMaxBlocksPerLiveBlock >=
      geometry_.get_segment_blocks();
  const bool has_memory = (chunks_.size() + 1) * get_chunk_blocks() <=
                          geometry_.get_spare_cache_blocks(table_.get_live_blocks());
  // A replaced block may lie in a bad sector, which would delay the read of its chunk.
  if (!is_dense || !has_memory || has_adjacent_location(locations, index) ||
      device_.get_counters().unreadable_block_count > 0) {
    return nullptr;
  }
  Chunk& chunk = chunks_[first_location];
  tasks_.adopt(read_chunk(first_location, chunk));
  return &chunk;
}

Task<> VictimReader::read_chunk(Location first_location, Chunk& chunk) {
  const Buffer data = Buffer::allocate_aligned(get_chunk_blocks() * kBlockBytes);
  const std::vector<Location> unreadable =
      co_await device_.read(first_location, data, IoPriority::kBackground);
  if (unreadable.empty()) chunk.data = data;
  chunk.is_reading = false;
  chunk_finished_.notify_all();
}

Task<std::set<Location>> VictimReader::read_blocks(std::span<const Location> locations,
                                                   Buffer destination) {
  std::vector<const Chunk*> chunks(locations.size());
  for (size_t index = 0; index < locations.size(); ++index)
    chunks[index] = find_or_read_chunk(locations, index);
  std::vector<Location> remaining(locations.begin(), locations.end());
  for (size_t index = 0; index < locations.size(); ++index) {
    const Chunk* chunk = chunks[index];
    while (chunk != nullptr && chunk->is_reading) co_await chunk_finished_.wait();
    if (chunk == nullptr || chunk->data.empty()) continue;
    copy_bytes(get_block(chunk->data, locations[index] % get_chunk_blocks()).span(),
               destination.data() + index * kBlockBytes);
    remaining[index] = 0;
  }
  co_return co_await read_locations(device_, remaining, destination, IoPriority::kBackground);
}

void VictimReader::clear_chunks() {
  for (const auto& [location, chunk] : chunks_) CHECK(!chunk.is_reading);
  chunks_.clear();
}

}  // namespace buddy::storage
