#include "replication/role/unconfirmed_writes.h"

#include <algorithm>
#include <ranges>

namespace buddy {
namespace {

// Only a client that confirms nothing reaches it.
constexpr size_t kMaxWriteCount = 2 * kMaxTailEntries;

}  // namespace

void UnconfirmedWrites::add_write(const ClientRequest& write, Sequence sequence) {
  // An attach entry follows the writes of the previous generation.
  if (std::exchange(generation_, write.generation) != write.generation) writes_.clear();
  if (writes_.size() == kMaxWriteCount) {
    writes_.pop_front();
    writes_.front() = {.sequence = writes_.front().sequence, .end_bytes = kMaxVolumeBytes};
  }
  writes_.push_back({sequence, write.identity.stream, write.identity.number, write.offset_bytes,
                     write.offset_bytes + write.length_bytes});
}

void UnconfirmedWrites::record_request(const ClientRequest& request) {
  if (request.generation != generation_ || request.acknowledged_epoch != request.epoch) return;
  while (!writes_.empty() && writes_.front().sequence <= request.acknowledged_sequence)
    writes_.pop_front();
}

std::optional<AppliedRange> UnconfirmedWrites::find_attempt(const ClientRequest& write) const {
  if (write.identity.is_repeated == 0 || write.identity.stream == 0) return std::nullopt;
  const ByteRange range{write.offset_bytes, write.length_bytes};
  const auto attempt = std::ranges::find_if(writes_, [&](const Write& other) {
    return other.stream == write.identity.stream && other.number == write.identity.number &&
           other.offset_bytes == range.offset_bytes && other.end_bytes == range.get_end_bytes();
  });
  if (attempt == writes_.end()) return std::nullopt;
  return AppliedRange{range, attempt->sequence};
}

Sequence UnconfirmedWrites::find_last_overlap(const ClientRequest& query,
                                              Sequence watermark) const {
  if (query.generation == generation_) return 0;
  for (const Write& write : std::views::reverse(writes_)) {
    if (write.sequence <= watermark &&
        write.offset_bytes < query.offset_bytes + query.length_bytes &&
        query.offset_bytes < write.end_bytes) {
      return write.sequence;
    }
  }
  return 0;
}

}  // namespace buddy
