#include "common/sequence_ranges.h"

#include <algorithm>

namespace buddy {

SequenceRanges::SequenceRanges(std::initializer_list<SequenceRange> ranges) {
  for (const SequenceRange& range : ranges) add(range);
}

void SequenceRanges::add(SequenceRange range) {
  if (range.through <= range.after) return;
  auto first = std::ranges::lower_bound(ranges_, range.after, {}, &SequenceRange::through);
  auto last = first;
  for (; last != ranges_.end() && last->after <= range.through; ++last) {
    range = {std::min(range.after, last->after), std::max(range.through, last->through)};
  }
  ranges_.insert(ranges_.erase(first, last), range);
}

void SequenceRanges::add(const SequenceRanges& other) {
  if (&other == this) return;
  for (const SequenceRange& range : other.ranges_) add(range);
}

SequenceRanges SequenceRanges::subtract(const SequenceRanges& other) const {
  SequenceRanges difference;
  for (SequenceRange remainder : ranges_) {
    for (const SequenceRange& removed : other.ranges_) {
      difference.add({remainder.after, std::min(remainder.through, removed.after)});
      remainder.after = std::max(remainder.after, removed.through);
    }
    difference.add(remainder);
  }
  return difference;
}

SequenceRanges SequenceRanges::intersect(const SequenceRanges& other) const {
  return subtract(subtract(other));
}

bool SequenceRanges::contains(Sequence sequence) const {
  const auto range = std::ranges::lower_bound(ranges_, sequence, {}, &SequenceRange::through);
  return range != ranges_.end() && range->after < sequence;
}

uint64_t SequenceRanges::count_sequences() const {
  uint64_t count = 0;
  for (const SequenceRange& range : ranges_) count += range.through - range.after;
  return count;
}

}  // namespace buddy
