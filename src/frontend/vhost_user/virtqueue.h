#pragma once

#include <deque>

#include "frontend/vhost_user/descriptor_chain.h"
#include "frontend/vhost_user/inflight_region.h"
#include "frontend/vhost_user/used_ring.h"
#include "runtime/async_descriptor.h"

namespace buddy::vhost_user {

// The device's side of a split ring. A request is *in flight* from the first take_chain that
// returns it until complete_chain, also across gateway processes. The guest can change the ring at
// any time, so each value is read once and checked, and the indexes are private.
class Virtqueue {
 public:
  enum class State {
    kStopped,
    kRunning,
    kDraining,  // Only the requests in flight are served.
  };

  // What the front end has set.
  struct Settings {
    uint32_t size = 0;  // Constant unless the queue is stopped.
    RingAddresses addresses;
    // Earlier QEMUs never enable a block device's rings, so only an explicit request disables one.
    bool is_enabled = true;
    std::unique_ptr<AsyncDescriptor> kick;  // Null exactly while the queue is stopped.
    std::unique_ptr<AsyncDescriptor> call;
  };

  Virtqueue(GuestMemory& memory, uint32_t index) : memory_(memory), index_(index) {}

  Settings& get_settings() { return settings_; }
  const Settings& get_settings() const { return settings_; }
  uint32_t get_index() const { return index_; }
  State get_state() const { return state_; }
  bool has_inflight_requests() const { return inflight_count_ > 0; }
  // The index of the next entry of the available ring. Set it only while the queue is stopped.
  uint16_t get_base() const { return available_index_; }
  void set_base(uint16_t index) { available_index_ = index; }

  // Continues with the requests that are in flight according to `region`, or else to the used ring.
  Result<> start(const InflightRegion& region, bool has_event_index);
  // Call it after a change of the addresses or of the memory table. If it fails, destroy the queue.
  Result<> locate_rings();
  // Call it after logging has begun or ended, and after a change of the log.
  void handle_logging_change();
  // For the state of the migration. Requires a started queue.
  UsedRing& get_used_ring() { return used_ring_; }
  void begin_draining();
  // Requires that no request is in flight.
  void stop();

  // The next request: first those to be repeated, then new ones. If there is none, the guest kicks
  // for the next. After a malformed request, the queue takes no new one until it is started again.
  std::optional<DescriptorChain> take_chain(bool may_take_new);
  // Have take_chain return requests in flight again, the second in their original order.
  void repeat_chain(uint16_t head) {
    inflight_record_.record_repetition(head);
    repeated_heads_.push_back(head);
  }
  void repeat_inflight_chains();
  // The position of the next repetition among the requests of all queues, or UINT64_MAX.
  uint64_t get_repetition_order() const {
    return repeated_heads_.empty() ? UINT64_MAX
                                   : inflight_record_.get_order(repeated_heads_.front());
  }
  // Whether a queue that has not started may have to repeat an earlier request.
  bool must_await_other_queue() const { return inflight_record_.has_unstarted_queue(); }
  // `head` is in flight.
  WriteIdentity get_write_identity(uint16_t head, Runtime& runtime) {
    return inflight_record_.get_identity(head, runtime);
  }
  void complete_chain(uint16_t head, uint32_t written_bytes);
  // Interrupts the guest if it awaits one of the completions since the last call.
  void notify_guest();

 private:
  void recover_inflight_heads();
  Result<std::optional<uint16_t>> peek_available_head();
  Result<std::optional<DescriptorChain>> take_new_chain();
  void add_inflight_head(uint16_t head);
  void remove_inflight_head(uint16_t head);
  void mark_broken(const Error& error);

  GuestMemory& memory_;
  const uint32_t index_;
  Settings settings_;
  State state_ = State::kStopped;
  bool is_broken_ = false;
  bool has_event_index_ = false;

  // These three point into memory_ unless the queue is stopped.
  std::span<const vring_desc> descriptors_;
  vring_avail* available_ring_ = nullptr;
  UsedRing used_ring_{memory_};

  uint16_t available_index_ = 0;
  uint16_t notified_index_ = 0;  // The used index at the last notify_guest.
  InflightQueue inflight_record_;
  // By head: the request's position in the order of arrival, or 0 if it is not in flight.
  std::vector<uint64_t> arrival_numbers_;
  uint64_t last_arrival_number_ = 0;
  size_t inflight_count_ = 0;
  std::deque<uint16_t> repeated_heads_;
};

}  // namespace buddy::vhost_user
