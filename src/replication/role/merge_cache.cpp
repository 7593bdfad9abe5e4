#include "replication/role/merge_cache.h"

#include <algorithm>

#include <boost/container/static_vector.hpp>

#include "common/seeded_bug.h"
#include "replication/block_range.h"

namespace buddy {
namespace {

boost::container::static_vector<uint64_t, 2> list_partial_blocks(const ClientRequest& write) {
  boost::container::static_vector<uint64_t, 2> blocks;
  for (const uint64_t boundary : {write.offset_bytes, write.offset_bytes + write.length_bytes}) {
    if (boundary % kBlockBytes != 0) blocks.push_back(boundary / kBlockBytes);
  }
  return blocks;
}

}  // namespace

void MergeCache::acquire(const ClientRequest& write) {
  for (const uint64_t block : list_partial_blocks(write)) {
    Base& base = bases_[block];
    const bool has_failed = base.status.value_or(ReplyStatus::kOk) != ReplyStatus::kOk;
    if (base.user_count++ == 0 || has_failed) load_base(block, base);
  }
}

void MergeCache::release(const ClientRequest& write) {
  for (const uint64_t block : list_partial_blocks(write)) {
    if (--bases_.at(block).user_count == 0) bases_.erase(block);
  }
}

std::optional<ReplyStatus> MergeCache::get_status(const ClientRequest& write) const {
  for (const uint64_t block : list_partial_blocks(write)) {
    if (replaces_lost_block(write, block)) continue;
    if (const auto status = bases_.at(block).status; status != ReplyStatus::kOk) return status;
  }
  return ReplyStatus::kOk;
}

Buffer MergeCache::merge(const ClientRequest& write, Buffer data) const {
  const auto partial_blocks = list_partial_blocks(write);
  if (partial_blocks.empty()) return data;
  const BlockRange range = get_block_range(write);
  Buffer merged = Buffer::allocate(range.block_count * kBlockBytes);
  for (const uint64_t block : partial_blocks) {
    if (replaces_lost_block(write, block) || is_bug_seeded("partial_write_is_not_merged")) {
      std::fill_n(merged.data() + (block - range.first_block) * kBlockBytes, kBlockBytes,
                  std::byte{});
      continue;
    }
    copy_bytes(bases_.at(block).content.span(),
               merged.data() + (block - range.first_block) * kBlockBytes);
  }
  copy_bytes(data.span(), merged.data() + write.offset_bytes % kBlockBytes);
  return merged;
}

bool MergeCache::replaces_lost_block(const ClientRequest& write, uint64_t block) const {
  const std::optional<ReplyStatus> status = bases_.at(block).status;
  return (status == ReplyStatus::kDamaged || status == ReplyStatus::kDamagedOnReachableCopies) &&
         write.offset_bytes <= block * kBlockBytes &&
         write.offset_bytes + write.length_bytes == reader_.get_size_bytes();
}

void MergeCache::apply_entry(const LogEntry& entry) {
  for (auto base = bases_.lower_bound(entry.first_block);
       base != bases_.end() && base->first < entry.first_block + entry.block_count; ++base) {
    set_content(base->second, base->first, entry);
  }
}

void MergeCache::set_content(Base& base, uint64_t block, const LogEntry& entry) {
  base.status = entry.kind == EntryKind::kDamaged ? ReplyStatus::kDamaged : ReplyStatus::kOk;
  if (base.status != ReplyStatus::kOk) return;
  base.content = entry.kind == EntryKind::kZero
                     ? Buffer::allocate_zeroed(kBlockBytes)
                     : entry.data.slice((block - entry.first_block) * kBlockBytes, kBlockBytes);
}

void MergeCache::load_base(uint64_t block, Base& base) {
  if (const LogEntry* entry = find_last_overlapping_entry(copy_, {block, 1})) {
    return set_content(base, block, *entry);
  }
  base.status.reset();
  base.read_number = ++read_count_;
  reader_.read_blocks(
      {block, 1}, kMaxSequence,
      [this, block, number = read_count_](ReplyStatus status, Buffer data) {
        const auto found = bases_.find(block);
        // An entry that was appended in the meantime has supplied newer content.
        if (found == bases_.end() || found->second.read_number != number || found->second.status)
          return;
        found->second.status = status;
        found->second.content = std::move(data);
        on_loaded_();
      });
}

}  // namespace buddy
