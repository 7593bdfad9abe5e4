#pragma once

#include <absl/container/btree_map.h>
#include <boost/icl/interval_map.hpp>

#include "storage/format.h"

namespace buddy::storage {

// Blocks in [first_block, end_block) with one entry. Only tombstones span more than one block.
struct Run {
  uint64_t first_block = 0;
  uint64_t end_block = 0;
  BlockEntry entry;
};

// Ascending and disjoint.
using Runs = std::vector<Run>;

// Returns, for each block, the entry that supersedes the other.
Runs merge_runs(Runs earlier, Runs later);

// Asks one layer of a copy's index for its entries of at least min_version. A layer that reaches
// max_entries lowers end_block, but never to first_block.
struct Lookup {
  uint64_t first_block = 0;
  uint64_t end_block = 0;
  Sequence min_version = 1;
  size_t max_entries = 0;
};

// Changes to one copy that its index on disk does not hold yet. They are recorded without reading
// that index, so an entry counts only if it supersedes the one there.
class Delta {
 public:
  void put_block(uint64_t block, BlockEntry entry);
  void put_zeros(uint64_t first_block, uint64_t block_count, Sequence version);
  // Deletes all changes, and hides all earlier layers.
  void reset_copy();

  bool is_reset() const { return is_reset_; }
  bool empty() const { return blocks_.empty() && zeros_.empty() && !is_reset_; }
  uint64_t get_block_count() const { return blocks_.size(); }
  // One past the highest changed block.
  uint64_t get_end_block() const;

  Runs find_runs(Lookup& lookup) const;
  // Return the first block at or after `block` that has an entry, or any change; else kNoBlock.
  uint64_t find_next_entry(uint64_t block) const;
  uint64_t find_next_change(uint64_t block) const;
  // Returns the version of a tombstone that covers the whole range, or 0.
  Sequence find_covering_zeros(uint64_t first_block, uint64_t end_block) const;

  static constexpr uint64_t kNoBlock = ~uint64_t{0};

 private:
  using Interval = boost::icl::right_open_interval<uint64_t>;

  absl::btree_map<uint64_t, BlockEntry> blocks_;
  boost::icl::interval_map<uint64_t, Sequence, boost::icl::partial_absorber, std::less,
                           boost::icl::inplace_max, boost::icl::inter_section, Interval>
      zeros_;
  bool is_reset_ = false;
};

}  // namespace buddy::storage
