#pragma once

// A Bloom filter over block ranges. A range is entered as a few aligned chunks of the smallest
// sufficient level, where a chunk of level n has 16^n blocks.

#include <cstdint>
#include <span>
#include <vector>

namespace buddy::storage {

class BlockFilterBuilder {
 public:
  void add_range(uint64_t first_block, uint64_t end_block);
  // The first word is the set of levels in use, and the others are the filter's bits.
  std::vector<uint32_t> build_filter() const;

 private:
  uint32_t levels_ = 0;
  std::vector<uint64_t> hashes_;
};

// False only if no added range overlaps this one, which should be short. An empty `filter` may
// contain anything.
bool may_contain_range(std::span<const uint32_t> filter, uint64_t first_block, uint64_t end_block);

}  // namespace buddy::storage
