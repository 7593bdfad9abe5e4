#pragma once

#include <map>

#include <absl/container/btree_set.h>
#include <boost/icl/interval_map.hpp>

#include "storage/records.h"

namespace buddy::storage {

// Changes to one copy that its index on disk does not hold yet. They are recorded without reading
// that index, so an entry counts only if it supersedes the one there.
class Delta {
 public:
  struct Size {
    uint64_t record_count = 0;
    // The blocks that the records span, and so may replace.
    uint64_t block_count = 0;
  };

  void put_block(uint64_t block, BlockEntry entry, Snapshots snapshots);
  void put_zeros(uint64_t first_block, uint64_t block_count, Sequence version, Snapshots snapshots);
  // Deletes all changes, and hides all earlier layers.
  void reset_copy();

  bool is_reset() const { return is_reset_; }
  bool empty() const { return blocks_.empty() && zeros_.empty() && !is_reset_; }
  uint64_t get_block_count() const { return blocks_.size(); }
  Size measure_range(uint64_t first_block, uint64_t end_block) const;

  Records find_records(Lookup& lookup) const;

 private:
  using Interval = boost::icl::right_open_interval<uint64_t>;
  using Tombstones =
      boost::icl::interval_map<uint64_t, Sequence, boost::icl::partial_absorber, std::less,
                               boost::icl::inplace_max, boost::icl::inter_section, Interval>;

  struct BlockVersion {
    bool operator<(const BlockVersion& other) const {
      return std::pair(block, entry.get_version()) <
             std::pair(other.block, other.entry.get_version());
    }

    uint64_t block = 0;
    mutable BlockEntry entry;  // Replaced only in ways that keep the order.
  };

  absl::btree_set<BlockVersion> blocks_;
  // By the snapshot that precedes their versions, or 0.
  std::map<Sequence, Tombstones> zeros_;
  bool is_reset_ = false;
};

}  // namespace buddy::storage
