#include "storage/block_filter.h"

#include <bit>

#include "common/checksum.h"
#include "common/units.h"

namespace buddy::storage {
namespace {

constexpr uint64_t kLevelBits = 4;
constexpr uint64_t kMaxChunksPerRange = 8;
// About 1% of the lookups of absent chunks succeed.
constexpr uint64_t kBitsPerChunk = 10;
constexpr int kProbeCount = 6;

uint64_t hash_chunk(uint64_t level, uint64_t chunk) {
  return compute_checksum(encode_struct(chunk), level);
}

// Calls visit(word index, mask) for each of the hash's bits, until it returns false.
bool visit_bits(uint64_t hash, uint64_t word_count, auto visit) {
  auto probe = static_cast<uint32_t>(hash);
  for (int index = 0; index < kProbeCount; ++index, probe += hash >> 32) {
    const uint64_t bit = probe * word_count >> 27;
    if (!visit(1 + bit / 32, uint32_t{1} << bit % 32)) return false;
  }
  return true;
}

}  // namespace

void BlockFilterBuilder::add_range(uint64_t first_block, uint64_t end_block) {
  uint64_t level = 0;
  uint64_t first_chunk = first_block;
  uint64_t last_chunk = end_block - 1;
  for (; last_chunk - first_chunk >= kMaxChunksPerRange; ++level) {
    first_chunk >>= kLevelBits;
    last_chunk >>= kLevelBits;
  }
  levels_ |= uint32_t{1} << level;
  for (uint64_t chunk = first_chunk; chunk <= last_chunk; ++chunk) {
    hashes_.push_back(hash_chunk(level, chunk));
  }
}

std::vector<uint32_t> BlockFilterBuilder::build_filter() const {
  const uint64_t word_count = divide_rounding_up(hashes_.size() * kBitsPerChunk, 32);
  std::vector<uint32_t> filter(1 + word_count);
  filter[0] = levels_;
  for (const uint64_t hash : hashes_) {
    visit_bits(hash, word_count, [&](size_t index, uint32_t mask) {
      filter[index] |= mask;
      return true;
    });
  }
  return filter;
}

bool may_contain_range(std::span<const uint32_t> filter, uint64_t first_block, uint64_t end_block) {
  if (filter.size() < 2) return true;
  const auto is_set = [filter](size_t index, uint32_t mask) { return (filter[index] & mask) != 0; };
  for (uint16_t levels = filter[0]; levels != 0; levels &= levels - 1) {
    const uint64_t level = std::countr_zero(levels);
    const uint64_t shift = level * kLevelBits;
    for (uint64_t chunk = first_block >> shift; chunk <= (end_block - 1) >> shift; ++chunk) {
      if (visit_bits(hash_chunk(level, chunk), filter.size() - 1, is_set)) return true;
    }
  }
  return false;
}

}  // namespace buddy::storage
