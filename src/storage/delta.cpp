#include "storage/delta.h"

namespace buddy::storage {
namespace {

// Skipping a record is cheaper than returning it, but must be bounded too.
constexpr size_t kVisitsPerRecord = 16;

Records collect_records(Lookup& lookup, auto iterator, auto end, auto make_record) {
  Records records;
  for (size_t visit_count = 0; iterator != end; ++iterator, ++visit_count) {
    const Record record = make_record(*iterator);
    if (record.first_block >= lookup.end_block) break;
    if (std::max(records.size(), visit_count / kVisitsPerRecord) >= lookup.max_records &&
        record.first_block > lookup.first_block) {
      lookup.end_block = record.first_block;
      break;
    }
    if (lookup.includes_version(record.entry.get_version())) records.push_back(record);
  }
  return records;
}

}  // namespace

void Delta::put_block(uint64_t block, BlockEntry entry, Snapshots snapshots) {
  const Sequence version = entry.get_version();
  const auto next = blocks_.lower_bound({block, entry});
  if (next != blocks_.end() && next->block == block &&
      are_in_same_interval(version, next->entry.get_version(), snapshots)) {
    if (entry.supersedes(next->entry)) next->entry = entry;
    return;
  }
  if (next != blocks_.begin()) {
    const BlockVersion& previous = *std::prev(next);
    if (previous.block == block &&
        are_in_same_interval(previous.entry.get_version(), version, snapshots)) {
      previous.entry = entry;
      return;
    }
  }
  blocks_.insert(next, {block, entry});
}

void Delta::put_zeros(uint64_t first_block, uint64_t block_count, Sequence version,
                      Snapshots snapshots) {
  const auto next = std::ranges::lower_bound(snapshots, version);
  zeros_[next == snapshots.begin() ? 0 : *std::prev(next)].add(
      {Interval(first_block, first_block + block_count), version});
}

void Delta::reset_copy() {
  blocks_.clear();
  zeros_.clear();
  is_reset_ = true;
}

Delta::Size Delta::measure_range(uint64_t first_block, uint64_t end_block) const {
  const uint64_t count =
      std::distance(blocks_.lower_bound({first_block}), blocks_.lower_bound({end_block}));
  Size size{count, count};
  const Interval range(first_block, end_block);
  for (const auto& [snapshot, tombstones] : zeros_) {
    for (auto [next, end] = tombstones.equal_range(range); next != end; ++next) {
      ++size.record_count;
      size.block_count += boost::icl::length(next->first & range);
    }
  }
  return size;
}

Records Delta::find_records(Lookup& lookup) const {
  Records zeros;
  const Interval first(lookup.first_block, lookup.first_block + 1);
  for (const auto& [snapshot, tombstones] : zeros_) {
    Records found = collect_records(
        lookup, tombstones.lower_bound(first), tombstones.end(), [&lookup](const auto& range) {
          return Record{std::max(range.first.lower(), lookup.first_block), range.first.upper(),
                        BlockEntry::make_zero(range.second)};
        });
    zeros = merge_records(std::move(zeros), std::move(found), lookup.snapshots);
  }
  Records blocks = collect_records(lookup, blocks_.lower_bound({lookup.first_block}), blocks_.end(),
                                   [](const BlockVersion& version) {
                                     return Record{version.block, version.block + 1, version.entry};
                                   });
  // The blocks are the earlier input, which is the faster one. A tombstone never wins a tie.
  Records records = merge_records(std::move(blocks), std::move(zeros), lookup.snapshots);
  truncate_records(records, lookup.end_block);
  return records;
}

}  // namespace buddy::storage
