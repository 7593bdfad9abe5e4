#pragma once

#include <optional>

#include "frontend/vhost_user/guest_memory.h"
#include "frontend/vhost_user/virtio_definitions.h"

namespace buddy::vhost_user {

// The part of a queue that the device writes, with a second record of the heads in flight.
//
// QEMU before 10.1 migrates a guest whose back end is down, but not the inflight region. The
// destination would then repeat completed requests from descriptors that the guest has reused. So
// the heads in flight also lie in the entries from the used index up to the available event index.
// A guest does not read those, and they migrate with its memory. The record has no order, and
// exists only if the guest has negotiated event indexes.
//
// QEMU discards the unread part of the dirty log when its back end disconnects. If the source's
// gateway then stays down, the migration succeeds with outdated pages. So the ring's flags, of
// which a guest reads only bit 0, tell the destination whether the source has left a log
// unfinished.
class UsedRing {
 public:
  explicit UsedRing(GuestMemory& memory) : memory_(memory) {}

  // `ring` has `size` entries, and is logged at `log_address` if that is set.
  void locate(vring_used* ring, uint32_t size, std::optional<uint64_t> log_address);
  // Forgets the heads in flight.
  void start(bool has_event_index);
  // Call it directly after `start`. Empty if the guest's memory has no valid record.
  std::vector<uint16_t> read_recorded_heads(uint16_t guest_available_index) const;
  void log_all() const;

  // Call it directly after `start` if the guest's memory may have come from another front end.
  void check_migrated_memory(uint16_t guest_available_index);
  // Whether that memory may lack a page that the source's gateway has written. Only the guest's
  // next setup of the ring ends this.
  bool is_memory_outdated() const { return log_state_ == LogState::kLost; }
  void mark_memory_outdated() { set_log_state(LogState::kLost); }
  bool has_logged_completions() const { return log_state_ == LogState::kHasCompletions; }
  // The front end has read the whole log, so no earlier completion can be lost with it.
  void forget_logged_completions() { set_log_state(LogState::kStarted); }
  // Pass false once the front end needs the log no more, or is about to read it for the last time.
  void set_logging(bool is_logging);

  uint16_t get_index() const { return index_; }
  // `head` is below the size, and not in flight. It is recorded by the next set_available_event.
  void add_head(uint16_t head);
  // The guest kicks when it publishes this entry, which is the next that the device takes.
  void set_available_event(uint16_t available_index);
  // `head` is in flight.
  void publish_completion(uint16_t head, uint32_t written_bytes);

 private:
  // The value of the ring's flags.
  enum class LogState : uint16_t {
    kNone = 0,
    // First stored before the migration sends a page. Later changes may not reach the destination.
    kStarted = 0xb100,
    kHasCompletions = 0xb200,
    kLost = 0xb300,
  };

  void set_log_state(LogState state);
  uint16_t& get_available_event() const {
    return *reinterpret_cast<uint16_t*>(ring_->ring + size_);
  }
  void place_head(uint16_t head, uint32_t slot);
  template <typename Integer>
  void store(Integer& destination, std::type_identity_t<Integer> value);

  GuestMemory& memory_;
  vring_used* ring_ = nullptr;
  uint32_t size_ = 0;
  std::optional<uint64_t> log_address_;
  bool has_event_index_ = false;
  LogState log_state_ = LogState::kNone;
  uint16_t index_ = 0;
  uint16_t record_end_index_ = 0;
  // Private copies of the record.
  std::vector<uint16_t> heads_by_slot_;
  std::vector<uint16_t> slots_by_head_;
};

}  // namespace buddy::vhost_user
