#include "replication/role/read_barrier.h"

#include <algorithm>

#include "common/seeded_bug.h"

namespace buddy {
namespace {

// Blocks that share a bucket cause one needless refusal, of a write that is older than these.
constexpr size_t kRecentRequestCount = 1024;
constexpr uint64_t kBucketBlocks = 16;
constexpr uint64_t kBucketCount = 2048;

// The buckets of a range are consecutive, modulo kBucketCount.
struct BucketRange {
  explicit BucketRange(BlockRange range)
      : first(range.first_block / kBucketBlocks),
        count(std::min(divide_rounding_up(range.get_end_block(), kBucketBlocks) - first,
                       kBucketCount)) {}

  uint64_t first;
  uint64_t count;
};

bool overlaps_request(ByteRange range, const ClientRequest& request) {
  return range.offset_bytes < request.offset_bytes + request.length_bytes &&
         request.offset_bytes < range.get_end_bytes();
}

}  // namespace

bool ReadBarrier::must_hold_request(const ClientRequest& request, uint64_t hold_count) {
  if (holds_.empty() || is_bug_seeded("refused_write_holds_no_read")) return false;
  const MonotonicTime now = runtime_.get_time();
  std::erase_if(holds_, [now](const Hold& hold) { return now >= hold.deadline; });
  const bool is_write = is_modification(request.operation);
  // Refused writes return in the order of their holds, so no two wait for each other.
  const auto own_hold = is_write ? find_hold(request) : holds_.end();
  if (own_hold != holds_.end()) {
    hold_count = std::min(hold_count, own_hold->number);
    own_hold->deadline = now + kHoldTimeout;
  }
  return std::ranges::any_of(holds_, [&](const Hold& hold) {
    return hold.number <= hold_count && !(is_write && hold.generation == request.generation) &&
           overlaps_request(hold.range, request);
  });
}

// A generation that becomes writable later has been opened after this request.
void ReadBarrier::record_request(const ClientRequest& request,
                                 const std::vector<uint64_t>& writable_generations) {
  const uint64_t generation = request.generation;
  if (writable_generations.size() == 1 && writable_generations.front() == generation) return;
  std::erase_if(last_reads_, [&](const auto& entry) {
    return std::ranges::count(writable_generations, entry.first) == 0;
  });
  ++read_count_;
  const uint64_t submit_number = request.submit_read_count != 0
                                     ? std::min(request.submit_read_count, read_count_)
                                     : read_count_;
  if (recent_requests_.size() == kRecentRequestCount) {
    last_evicted_number_ = recent_requests_.front().number;
    recent_requests_.pop_front();
  }
  recent_requests_.push_back(
      {read_count_, submit_number, generation, {request.offset_bytes, request.length_bytes}});
  for (Hold& hold : holds_) {
    if (hold.generation != generation && overlaps_request(hold.range, request))
      hold.read_count = std::max(hold.read_count, submit_number);
  }
  const BucketRange buckets(get_block_range(request));
  for (const uint64_t writer : writable_generations) {
    // The connection number orders the requests of one generation.
    if (writer == generation) continue;
    std::vector<uint64_t>& last_reads = last_reads_.try_emplace(writer, kBucketCount).first->second;
    for (uint64_t index = 0; index < buckets.count; ++index)
      last_reads[(buckets.first + index) % kBucketCount] = read_count_;
  }
}

bool ReadBarrier::is_outdated(const ClientRequest& write) {
  const auto last_reads = last_reads_.find(write.generation);
  if (last_reads == last_reads_.end()) return false;
  const BucketRange buckets(get_block_range(write));
  bool has_later_request = false;
  for (uint64_t index = 0; index < buckets.count; ++index) {
    has_later_request |=
        last_reads->second[(buckets.first + index) % kBucketCount] > write.read_count;
  }
  if (!has_later_request) return false;
  if (write.read_count < last_evicted_number_) {
    const auto hold = find_hold(write);
    return hold == holds_.end() || hold->read_count > write.read_count;
  }
  const auto first_later =
      std::ranges::upper_bound(recent_requests_, write.read_count, {}, &RecentRequest::number);
  return std::any_of(first_later, recent_requests_.end(), [&](const RecentRequest& other) {
    return other.submit_number > write.read_count && other.generation != write.generation &&
           overlaps_request(other.range, write);
  });
}

bool ReadBarrier::check_write(const ClientRequest& write) {
  if (!is_outdated(write) || is_bug_seeded("write_ignores_later_read")) return true;
  const MonotonicTime deadline = runtime_.get_time() + kHoldTimeout;
  if (const auto hold = find_hold(write); hold != holds_.end()) {
    hold->deadline = deadline;
  } else if (holds_.size() < kMaxRequestsInFlight) {
    holds_.push_back({++hold_count_,
                      write.generation,
                      {write.offset_bytes, write.length_bytes},
                      deadline,
                      read_count_});
  }
  return false;
}

void ReadBarrier::end_hold(const ClientRequest& write) {
  if (const auto hold = find_hold(write); hold != holds_.end()) holds_.erase(hold);
}

std::vector<ReadBarrier::Hold>::iterator ReadBarrier::find_hold(const ClientRequest& write) {
  return std::ranges::find_if(holds_, [&](const Hold& hold) {
    return hold.generation == write.generation && hold.range.offset_bytes == write.offset_bytes &&
           hold.range.length_bytes == write.length_bytes;
  });
}

}  // namespace buddy
