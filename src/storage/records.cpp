#include "storage/records.h"

namespace buddy::storage {
namespace {

// The unmerged rest of one input.
class GroupCursor {
 public:
  explicit GroupCursor(Records& records) : records_(records) {}

  uint64_t get_first_block() const { return records_.empty() ? kNoBlock : records_[0].first_block; }

  // The first block after `block` at which this input's content changes.
  uint64_t get_next_boundary(uint64_t block) const {
    return get_first_block() == block ? records_[0].end_block : get_first_block();
  }

  RecordSpan get_group_at(uint64_t block) const {
    return get_first_block() == block ? get_first_group(records_) : RecordSpan();
  }

  // `group` is the result of get_group_at.
  void advance_to(RecordSpan group, uint64_t block) {
    if (group.empty() || group[0].end_block == block) {
      records_ = records_.subspan(group.size());
    } else {
      for (Record& record : records_.first(group.size())) record.first_block = block;
    }
  }

  // Moves the leading data records that are alone in their group and end by end_block.
  void move_single_records(uint64_t end_block, Records& destination) {
    size_t count = 0;
    while (count + 1 < records_.size() && records_[count].end_block <= end_block &&
           !records_[count].entry.is_zero() &&
           records_[count + 1].first_block != records_[count].first_block) {
      ++count;
    }
    destination.insert(destination.end(), records_.begin(), records_.begin() + count);
    records_ = records_.subspan(count);
  }

 private:
  std::span<Record> records_;
};

}  // namespace

bool extend_last_group(std::span<Record> records, RecordSpan group) {
  if (records.size() < group.size()) return false;
  const size_t first_index = records.size() - group.size();
  const std::span<Record> last = records.subspan(first_index);
  const auto is_continued = [](const Record& left, const Record& right) {
    return right.entry.is_zero() && left.entry.is_zero() && left.end_block == right.first_block &&
           left.entry.get_version() == right.entry.get_version();
  };
  if (!std::ranges::equal(last, group, is_continued) ||
      (first_index > 0 && records[first_index - 1].first_block == last[0].first_block)) {
    return false;
  }
  for (Record& record : last) record.end_block = group[0].end_block;
  return true;
}

Records merge_records(Records earlier, Records later, Snapshots snapshots,
                      std::vector<Location>* dropped) {
  if (earlier.empty() && later.size() <= 1) return later;
  if (later.empty() && earlier.size() <= 1) return earlier;
  Records merged;
  merged.reserve(earlier.size() + later.size());
  GroupCursor left(earlier);
  GroupCursor right(later);
  while (true) {
    left.move_single_records(right.get_first_block(), merged);
    const uint64_t first_block = std::min(left.get_first_block(), right.get_first_block());
    if (first_block == kNoBlock) return merged;
    const uint64_t end_block =
        std::min(left.get_next_boundary(first_block), right.get_next_boundary(first_block));
    const RecordSpan left_group = left.get_group_at(first_block);
    const RecordSpan right_group = right.get_group_at(first_block);

    const size_t group_index = merged.size();
    auto left_next = left_group.begin();
    auto right_next = right_group.begin();
    while (left_next != left_group.end() || right_next != right_group.end()) {
      const bool is_left_next = right_next == right_group.end() ||
                                (left_next != left_group.end() &&
                                 left_next->entry.get_version() <= right_next->entry.get_version());
      BlockEntry entry = (is_left_next ? left_next++ : right_next++)->entry;
      if (merged.size() == group_index || !are_in_same_interval(merged.back().entry.get_version(),
                                                                entry.get_version(), snapshots)) {
        merged.push_back({first_block, end_block, entry});
        continue;
      }
      if (entry.supersedes(merged.back().entry)) std::swap(entry, merged.back().entry);
      if (dropped != nullptr && entry.has_data()) dropped->push_back(entry.get_location());
    }
    const std::span<Record> all(merged);
    if (extend_last_group(all.first(group_index), all.subspan(group_index))) {
      merged.resize(group_index);
    }
    left.advance_to(left_group, end_block);
    right.advance_to(right_group, end_block);
  }
}

Records merge_tombstones(std::span<Records> inputs, Snapshots snapshots) {
  if (inputs.empty()) return {};
  if (inputs.size() == 1) return std::move(inputs[0]);
  const size_t middle = inputs.size() / 2;
  return merge_records(merge_tombstones(inputs.first(middle), snapshots),
                       merge_tombstones(inputs.subspan(middle), snapshots), snapshots);
}

void limit_merged_records(std::span<const RecordSpan> inputs, size_t max_record_count,
                          Lookup& lookup) {
  while (true) {
    size_t boundary_count = 0;
    for (const RecordSpan input : inputs) {
      boundary_count +=
          std::ranges::lower_bound(input, lookup.end_block, {}, &Record::first_block) -
          std::ranges::upper_bound(input, lookup.first_block, {}, &Record::first_block);
    }
    if (boundary_count * inputs.size() <= max_record_count) return;
    lookup.end_block -= (lookup.end_block - lookup.first_block) / 2;
  }
}

void truncate_records(Records& records, uint64_t end_block) {
  while (!records.empty() && records.back().first_block >= end_block) records.pop_back();
  for (auto last = records.rbegin(); last != records.rend() && last->end_block > end_block;
       ++last) {
    last->end_block = end_block;
  }
}

}  // namespace buddy::storage
