#include "storage/delta.h"

namespace buddy::storage {

Runs merge_runs(Runs earlier, Runs later) {
  if (earlier.empty()) return later;
  if (later.empty()) return earlier;
  Runs merged;
  merged.reserve(earlier.size() + later.size());
  auto left = earlier.begin();
  auto right = later.begin();
  const auto advance_run = [](Runs::iterator& run, uint64_t block) {
    run->first_block = std::max(run->first_block, block);
    if (run->first_block == run->end_block) ++run;
  };
  while (left != earlier.end() && right != later.end()) {
    Run next = left->first_block < right->first_block ? *left : *right;
    if (left->first_block == right->first_block) {
      next.end_block = std::min(left->end_block, right->end_block);
      if (!right->entry.supersedes(left->entry)) next.entry = left->entry;
    } else {
      next.end_block = std::min(next.end_block, std::max(left->first_block, right->first_block));
    }
    merged.push_back(next);
    advance_run(left, next.end_block);
    advance_run(right, next.end_block);
  }
  merged.insert(merged.end(), left, earlier.end());
  merged.insert(merged.end(), right, later.end());
  return merged;
}

void Delta::put_block(uint64_t block, BlockEntry entry) {
  const auto [stored, is_new] = blocks_.try_emplace(block, entry);
  if (!is_new && entry.supersedes(stored->second)) stored->second = entry;
}

void Delta::put_zeros(uint64_t first_block, uint64_t block_count, Sequence version) {
  zeros_.add({Interval(first_block, first_block + block_count), version});
}

void Delta::reset_copy() {
  blocks_.clear();
  zeros_.clear();
  is_reset_ = true;
}

uint64_t Delta::get_end_block() const {
  return std::max(blocks_.empty() ? 0 : blocks_.rbegin()->first + 1,
                  zeros_.empty() ? 0 : zeros_.rbegin()->first.upper());
}

Runs Delta::find_runs(Lookup& lookup) const {
  // Skipping an entry is cheaper than returning it, but must be bounded too.
  constexpr size_t kVisitsPerEntry = 16;
  const auto collect_runs = [&lookup](auto iterator, auto end, auto make_run) {
    Runs runs;
    for (size_t visit_count = 0; iterator != end; ++iterator, ++visit_count) {
      const Run run = make_run(*iterator);
      if (run.first_block >= lookup.end_block) break;
      if (runs.size() == lookup.max_entries ||
          visit_count == kVisitsPerEntry * lookup.max_entries) {
        lookup.end_block = run.first_block;
        break;
      }
      if (run.entry.get_version() >= lookup.min_version) runs.push_back(run);
    }
    return runs;
  };
  const Interval first(lookup.first_block, lookup.first_block + 1);
  Runs zeros = collect_runs(zeros_.lower_bound(first), zeros_.end(), [&lookup](const auto& range) {
    return Run{std::max(range.first.lower(), lookup.first_block),
               std::min(range.first.upper(), lookup.end_block),
               BlockEntry::make_zero(range.second)};
  });
  Runs blocks =
      collect_runs(blocks_.lower_bound(lookup.first_block), blocks_.end(), [](const auto& block) {
        return Run{block.first, block.first + 1, block.second};
      });
  return merge_runs(std::move(zeros), std::move(blocks));
}

uint64_t Delta::find_next_entry(uint64_t block) const {
  const auto next = blocks_.lower_bound(block);
  return next == blocks_.end() ? kNoBlock : next->first;
}

uint64_t Delta::find_next_change(uint64_t block) const {
  const auto next = zeros_.lower_bound(Interval(block, block + 1));
  return std::min(find_next_entry(block),
                  next == zeros_.end() ? kNoBlock : std::max(block, next->first.lower()));
}

Sequence Delta::find_covering_zeros(uint64_t first_block, uint64_t end_block) const {
  const auto range = zeros_.find(first_block);
  return range != zeros_.end() && range->first.upper() >= end_block ? range->second : 0;
}

}  // namespace buddy::storage
