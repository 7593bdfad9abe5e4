#pragma once

#include <optional>

#include "rpc/client_messages.h"
#include "rpc/write_claim.h"

namespace buddy {

struct AttachOptions {
  bool is_forced = false;
  // The session is an OpenVolume's.
  bool is_reader = false;
  // Set if this client may still hold the volume.
  std::optional<uint64_t> previous_generation;
};

inline bool is_writer_wait(ReplyStatus status) {
  return status == ReplyStatus::kWaitingForWriter || status == ReplyStatus::kWaitingForDetach;
}

// The client's side of AttachFence: what authorizes one session's requests.
class AttachState {
 public:
  explicit AttachState(const AttachOptions& options = {});

  // Sets the request's generation, owner and flags.
  void authorize_request(ClientRequest& request, MonotonicTime submit_time) const;

  // The session has sent an attach whose entry may be in the log.
  void record_unknown_outcome() { is_possibly_holder_ = true; }
  void record_owner(Operation operation, const ClientReply& reply);
  // Call it for each refusal. `submit_time` is that of its request.
  void record_writer_wait(ReplyStatus status, MonotonicTime submit_time, MonotonicTime now);
  // These two return whether the request must be sent again at once.
  bool handle_attach_refusal(const ClientReply& reply);
  bool handle_detach_success(const ClientReply& reply);
  void handle_attach_success(const ClientReply& reply, ByteSpan payload);
  // See kMovedOwnerFlag and kMovedStandbyFlag. An `owner` of 0 clears both.
  void set_moved_owner(uint64_t owner, bool is_standby) {
    moved_owner_ = owner;
    is_moved_standby_ = is_standby;
  }
  // The next detach is the last request.
  void stop_reading() {
    is_reader_ = false;
    moved_owner_ = 0;
  }

  // As the holder, a standby or a reader.
  bool is_attached() const { return is_holder_ || is_standby() || is_reader_; }
  bool is_standby() const { return standby_claim_.has_value(); }
  bool is_reader() const { return is_reader_; }
  // A new primary learns of this client only from its requests.
  bool needs_announcement() const { return is_attached() && !is_holder_; }
  bool needs_detach() const { return is_attached() || is_possibly_holder_; }
  Buffer encode_standby_claim() const { return encode_claim(standby_claim_.value()); }
  uint64_t get_generation() const { return generation_; }
  uint64_t get_owner() const { return owner_; }

 private:
  bool is_within_writer_wait(MonotonicTime time) const;

  bool is_forced_;
  bool is_reader_;
  bool is_holder_ = false;
  // An unanswered attach or an earlier attachment may hold the volume.
  bool is_possibly_holder_;
  std::optional<WriteClaim> standby_claim_;
  // Unless this is the holder, the generation that its next attach expects.
  uint64_t generation_;
  // The volume's latest known owner number.
  uint64_t owner_ = 0;
  uint64_t moved_owner_ = 0;
  bool is_moved_standby_ = false;
  Duration writer_wait_duration_{};  // See kDetachWaitExpiredFlag.
  // See kWaitExpiredFlag. Empty while a writer is connected.
  std::optional<Duration> absence_duration_;
  MonotonicTime last_wait_time_ = MonotonicTime::min();
};

}  // namespace buddy
