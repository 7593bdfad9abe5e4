#include "client/request_queue.h"

#include <algorithm>

#include "client/client_timing.h"
#include "common/seeded_bug.h"

namespace buddy {
namespace {

constexpr size_t kExtendedAdmissionCount = 16 * kMaxRequestsInFlight;

bool is_barrier(const VolumeRequest& request) {
  return request.operation == Operation::kAttach || request.operation == Operation::kDetach ||
         request.operation == Operation::kRequestClaim;
}

bool are_conflicting(const VolumeRequest& earlier, const VolumeRequest& later) {
  if (earlier.operation == Operation::kRequestClaim ||
      earlier.operation == Operation::kRecordClient) {
    return !later.has_range();
  }
  if (is_barrier(earlier)) return true;
  if (earlier.awaits_repair && later.operation == Operation::kRequestClaim) return false;
  if (is_barrier(later)) {
    const bool follows_read = earlier.has_range() && !earlier.is_modification();
    return !follows_read || (later.flags & kReaderFlag) == 0;
  }
  return earlier.offset_bytes < later.get_end_bytes() &&
         later.offset_bytes < earlier.get_end_bytes() &&
         (earlier.is_modification() || later.is_modification());
}

// `earlier` is the last request that conflicts with `later`, whose timeout becomes that of
// `earlier`.
bool can_merge(const VolumeRequest& earlier, const VolumeRequest& later) {
  return earlier.blocker_count > 0 && earlier.operation == Operation::kWrite &&
         later.operation == Operation::kWrite && earlier.offset_bytes == later.offset_bytes &&
         earlier.length_bytes == later.length_bytes &&
         later.deadline - earlier.deadline <= kClientTickInterval;
}

}  // namespace

void RequestQueue::push(VolumeRequest request) {
  waiting_.push_back(std::move(request));
  admit_waiting_requests();
}

void RequestQueue::remove(RequestList::iterator request, RequestList& destination) {
  std::erase(ready_, request);
  for (auto later = std::next(request); blocked_count_ > 0 && later != admitted_.end(); ++later) {
    if (later->blocker_count > 0 && are_conflicting(*request, *later)) remove_blocker(later);
  }
  destination.splice(destination.end(), admitted_, request);
  for (VolumeRequest& merged : request->merged_writes) merged.error = request->error;
  destination.splice(destination.end(), request->merged_writes);
  admit_waiting_requests();
}

bool RequestQueue::has_blocked_control_request() const {
  return std::ranges::any_of(admitted_, [](const VolumeRequest& request) {
    return request.blocker_count > 0 && !request.has_range() &&
           request.operation != Operation::kRequestClaim;
  });
}

bool RequestQueue::blocks_attachment_change(RequestList::const_iterator request,
                                            MonotonicTime submit_time) const {
  return std::any_of(std::next(request), admitted_.end(), [&](const VolumeRequest& later) {
    return (later.operation == Operation::kAttach || later.operation == Operation::kDetach) &&
           later.submit_time <= submit_time && are_conflicting(*request, later);
  });
}

void RequestQueue::let_claims_overtake(RequestList::iterator request) {
  if (request->awaits_repair) return;
  for (auto later = std::next(request); later != admitted_.end(); ++later) {
    if (!are_conflicting(*request, *later)) continue;
    if (later->operation == Operation::kRequestClaim) remove_blocker(later);
    if (later->has_range()) let_claims_overtake(later);
  }
  request->awaits_repair = true;
}

void RequestQueue::remove_blocker(RequestList::iterator blocked) {
  if (--blocked->blocker_count > 0) return;
  --blocked_count_;
  // A request that has waited for an overlap does not wait again behind newer ones.
  const auto get_deadline = [](RequestList::iterator entry) { return entry->deadline; };
  ready_.insert(std::ranges::lower_bound(ready_, blocked->deadline, {}, get_deadline), blocked);
}

void RequestQueue::set_extended_admission(bool is_extended) {
  max_admitted_count_ = is_extended ? kExtendedAdmissionCount : kMaxRequestsInFlight;
  admit_waiting_requests();
}

RequestPart RequestQueue::take_ready_part(size_t index, uint64_t max_bytes) {
  const auto request = ready_[index];
  RequestPart part = split_next_part(request, max_bytes);
  if (request->split_bytes == request->length_bytes) std::erase(ready_, request);
  return part;
}

void RequestQueue::admit_waiting_requests() {
  while (!waiting_.empty() && admitted_.size() < max_admitted_count_) {
    const auto request = waiting_.begin();
    VolumeRequest* last_blocker = nullptr;
    for (VolumeRequest& earlier : admitted_) {
      if (!are_conflicting(earlier, *request)) continue;
      ++request->blocker_count;
      request->awaits_repair |= earlier.awaits_repair && request->has_range();
      if (earlier.is_modification() || !is_bug_seeded("write_is_merged_across_read"))
        last_blocker = &earlier;
    }
    if (last_blocker != nullptr && can_merge(*last_blocker, *request)) {
      last_blocker->data = std::exchange(request->data, {});
      last_blocker->merged_writes.splice(last_blocker->merged_writes.end(), waiting_, request);
      continue;
    }
    admitted_.splice(admitted_.end(), waiting_, request);
    if (request->blocker_count == 0) {
      ready_.push_back(request);
    } else {
      ++blocked_count_;
    }
  }
}

}  // namespace buddy
