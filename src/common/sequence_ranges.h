#pragma once

#include <initializer_list>
#include <limits>
#include <span>

#include <boost/container/small_vector.hpp>

#include "common/identifiers.h"

namespace buddy {

inline constexpr Sequence kMaxSequence = std::numeric_limits<Sequence>::max();

// The sequences in (after, through]. Empty if through <= after.
struct SequenceRange {
  Sequence after = 0;
  Sequence through = 0;

  bool operator==(const SequenceRange&) const = default;
};

// A set of sequences, as sorted, disjoint, non-adjacent ranges. The common cases need no heap
// allocation, because the controller holds one set per copy.
class SequenceRanges {
 public:
  SequenceRanges() = default;
  SequenceRanges(std::initializer_list<SequenceRange> ranges);

  static SequenceRanges make_complete() { return {{0, kMaxSequence}}; }

  void add(SequenceRange range);
  void add(const SequenceRanges& other);
  [[nodiscard]] SequenceRanges subtract(const SequenceRanges& other) const;
  [[nodiscard]] SequenceRanges intersect(const SequenceRanges& other) const;

  bool contains(Sequence sequence) const;
  bool contains(const SequenceRanges& other) const { return other.subtract(*this).empty(); }
  uint64_t count_sequences() const;
  bool is_complete() const { return !empty() && ranges_[0] == SequenceRange{0, kMaxSequence}; }
  bool empty() const { return ranges_.empty(); }
  std::span<const SequenceRange> get_ranges() const { return {ranges_.data(), ranges_.size()}; }

  bool operator==(const SequenceRanges&) const = default;

 private:
  boost::container::small_vector<SequenceRange, 2> ranges_;
};

}  // namespace buddy
