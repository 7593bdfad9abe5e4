#pragma once

// The in-memory form of a copy's index, which all of its layers share.

#include <limits>
#include <span>
#include <vector>

#include "storage/format.h"

namespace buddy::storage {

inline constexpr uint64_t kNoBlock = std::numeric_limits<uint64_t>::max();

// One version of the blocks in [first_block, end_block). Only tombstones span more than one block.
struct Record {
  uint64_t first_block = 0;
  uint64_t end_block = 0;
  BlockEntry entry;
};

// A sequence of groups with ascending, disjoint ranges. The records of a group have the same range
// and ascending versions.
using Records = std::vector<Record>;
using RecordSpan = std::span<const Record>;
// Ascending.
using Snapshots = std::span<const Sequence>;

// Asks one layer of a copy's index for its records with a version in [min_version, max_version]. A
// layer that reaches max_records lowers end_block, but never to first_block.
struct Lookup {
  bool includes_version(Sequence version) const {
    return version >= min_version && version <= max_version;
  }
  bool is_bounded() const { return max_records != std::numeric_limits<size_t>::max(); }

  uint64_t first_block = 0;
  uint64_t end_block = 0;
  Sequence min_version = 1;
  Sequence max_version = kMaxSequence;
  // Decide which versions replace each other. Without any, each block has one record.
  Snapshots snapshots;
  size_t max_records = std::numeric_limits<size_t>::max();
};

// Whether reading the two data records together takes a second operation.
inline bool is_fragment_boundary(const Record& previous, const Record& next) {
  return next.first_block == previous.end_block && previous.entry.has_data() &&
         next.entry.get_location() != previous.entry.get_location() + 1;
}

// Whether no snapshot separates the two versions. `lower` is at most `higher`.
inline bool are_in_same_interval(Sequence lower, Sequence higher, Snapshots snapshots) {
  const auto next = std::ranges::lower_bound(snapshots, lower);
  return next == snapshots.end() || *next >= higher;
}

// `records` is not empty.
inline RecordSpan get_first_group(RecordSpan records) {
  size_t size = 1;
  while (size < records.size() && records[size].first_block == records[0].first_block) ++size;
  return records.first(size);
}

// If `group` continues the last group of `records` with the same tombstones, extends that group and
// returns true.
bool extend_last_group(std::span<Record> records, RecordSpan group);

// Keeps, of each block and snapshot interval, the entry that supersedes the others. Appends the
// locations of the other entries' data to `dropped`, unless it is null.
Records merge_records(Records earlier, Records later, Snapshots snapshots,
                      std::vector<Location>* dropped = nullptr);

// Merges any number of inputs without data records.
Records merge_tombstones(std::span<Records> inputs, Snapshots snapshots);

// Each record of one input may split a tombstone of every other. Lowers lookup.end_block, but never
// to first_block, until merging that range of `inputs` gives at most about max_record_count
// records.
void limit_merged_records(std::span<const RecordSpan> inputs, size_t max_record_count,
                          Lookup& lookup);

// Removes everything from end_block on.
void truncate_records(Records& records, uint64_t end_block);

}  // namespace buddy::storage
