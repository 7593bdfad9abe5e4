#pragma once

#include <optional>
#include <vector>

#include "client/request.h"

namespace buddy {

// The unfinished requests of one volume, in submission order. A request becomes ready once every
// earlier request that conflicts with it has been removed. Two requests conflict if their byte
// ranges overlap and one of them modifies data, or if neither has a range.
//
// A write that directly follows its user's blocked write of the same range is merged into it. No
// request can observe the older data, so one round trip serves all the writes that wait for a hot
// block.
class RequestQueue {
 public:
  void push(VolumeRequest request);
  // Moves `request`, which has been admitted, and the writes that were merged into it, to the end
  // of `destination`.
  void remove(RequestList::iterator request, RequestList& destination);
  // Moves those requests of `user` that have not been admitted.
  void remove_waiting_requests(const SessionUser* user, RequestList& destination);

  // `reply` is from the current epoch, and answers an attempt of `answered`.
  void record_read_count(VolumeRequest& answered, const ClientReply& reply);

  bool is_empty() const { return admitted_.empty(); }
  RequestList::iterator get_oldest() { return admitted_.begin(); }
  RequestList& get_admitted_requests() { return admitted_; }
  // While writes wait for space, more requests are admitted, so that others can overtake them.
  void set_extended_admission(bool is_extended);

  // Whether a ready request has parts left.
  bool has_ready_part() const { return !ready_.empty(); }
  // Oldest first.
  const std::vector<RequestList::iterator>& get_ready_requests() const { return ready_; }
  RequestPart take_ready_part(size_t index, uint64_t max_bytes);

 private:
  // What decides a request's conflicts. A search of these is faster than one of the requests.
  struct Footprint {
    explicit Footprint(RequestList::iterator owner);

    bool conflicts_with(const Footprint& other) const {
      return offset_bytes < other.end_bytes && other.offset_bytes < end_bytes &&
             (is_exclusive || other.is_exclusive);
    }

    RequestList::iterator request;
    uint64_t offset_bytes;
    uint64_t end_bytes;
    bool is_exclusive;
  };

  void remove_blocker(RequestList::iterator blocked);
  void admit_waiting_requests();
  void admit_request(RequestList::iterator request);

  size_t max_admitted_count_ = kMaxRequestsInFlight;  // Bounds the cost of the conflict checks.
  RequestList admitted_;
  std::vector<Footprint> footprints_;  // Of admitted_, in the same order.
  RequestList waiting_;
  std::vector<RequestList::iterator> ready_;
  size_t blocked_count_ = 0;
};

}  // namespace buddy
