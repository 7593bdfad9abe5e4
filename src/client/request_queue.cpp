#include "client/request_queue.h"

#include <algorithm>

#include "client/client_timing.h"
#include "common/seeded_bug.h"

namespace buddy {
namespace {

constexpr size_t kExtendedAdmissionCount = 16 * kMaxRequestsInFlight;

// `earlier` is the last request that conflicts with `later`, whose timeout becomes that of
// `earlier`.
bool can_merge(const VolumeRequest& earlier, const VolumeRequest& later) {
  // A record covers the earlier writes of its own stream, and a repetition may be skipped or
  // refused.
  return earlier.blocker_count > 0 && earlier.user == later.user &&
         earlier.identity.stream == later.identity.stream &&
         earlier.identity.digest == later.identity.digest && earlier.identity.is_repeated == 0 &&
         later.identity.is_repeated == 0 && earlier.operation == Operation::kWrite &&
         later.operation == Operation::kWrite && earlier.offset_bytes == later.offset_bytes &&
         earlier.length_bytes == later.length_bytes &&
         later.deadline - earlier.deadline <= kClientTickInterval;
}

}  // namespace

// The requests without a range share a byte beyond every volume.
RequestQueue::Footprint::Footprint(RequestList::iterator owner)
    : request(owner),
      offset_bytes(owner->has_range() ? owner->offset_bytes : UINT64_MAX - 1),
      end_bytes(owner->has_range() ? owner->get_end_bytes() : UINT64_MAX),
      is_exclusive(!owner->has_range() || owner->is_modification()) {}

void RequestQueue::push(VolumeRequest request) {
  waiting_.push_back(std::move(request));
  if (!waiting_.back().has_range()) return admit_request(std::prev(waiting_.end()));
  admit_waiting_requests();
}

void RequestQueue::remove(RequestList::iterator request, RequestList& destination) {
  std::erase(ready_, request);
  const auto removed = std::ranges::find(footprints_, request, &Footprint::request);
  for (auto later = removed + 1; blocked_count_ > 0 && later != footprints_.end(); ++later) {
    if (later->conflicts_with(*removed)) remove_blocker(later->request);
  }
  footprints_.erase(removed);
  if (request->blocker_count > 0) --blocked_count_;
  destination.splice(destination.end(), admitted_, request);
  for (VolumeRequest& merged : request->merged_writes) merged.error = request->error;
  destination.splice(destination.end(), request->merged_writes);
  admit_waiting_requests();
}

void RequestQueue::remove_waiting_requests(const SessionUser* user, RequestList& destination) {
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto request = next++;
    if (request->user == user) destination.splice(destination.end(), waiting_, request);
  }
}

void RequestQueue::record_read_count(VolumeRequest& answered, const ClientReply& reply) {
  const auto record = [&reply](VolumeRequest& request) {
    if (request.submit_read_count == 0 && request.submit_number < reply.request_id)
      request.submit_read_count = reply.read_count;
  };
  record(answered);
  if (blocked_count_ > 0) std::ranges::for_each(admitted_, record);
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
  while (!waiting_.empty() && admitted_.size() < max_admitted_count_)
    admit_request(waiting_.begin());
}

void RequestQueue::admit_request(RequestList::iterator request) {
  VolumeRequest* last_blocker = nullptr;
  const Footprint footprint(request);
  for (const Footprint& earlier : footprints_) {
    if (!earlier.conflicts_with(footprint)) continue;
    ++request->blocker_count;
    // Only a front end repeats a write after a later one has been sent.
    if (earlier.is_exclusive && request->identity.stream != 0)
      request->identity.follows_overlapping_write = 1;
    if (earlier.is_exclusive || !is_bug_seeded("write_is_merged_across_read"))
      last_blocker = &*earlier.request;
  }
  if (last_blocker != nullptr && can_merge(*last_blocker, *request)) {
    last_blocker->data = std::exchange(request->data, {});
    last_blocker->identity = request->identity;
    last_blocker->submit_number = request->submit_number;
    last_blocker->submit_read_count = 0;
    last_blocker->merged_writes.splice(last_blocker->merged_writes.end(), waiting_, request);
    return;
  }
  admitted_.splice(admitted_.end(), waiting_, request);
  footprints_.push_back(footprint);
  if (request->blocker_count == 0) {
    ready_.push_back(request);
  } else {
    ++blocked_count_;
  }
}

}  // namespace buddy
