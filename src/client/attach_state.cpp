#include "client/attach_state.h"

#include <utility>

namespace buddy {
namespace {

// Exceeds a retry delay and a round trip. In a longer gap, the writer may have had no primary.
constexpr Duration kMaxRefusalInterval = 1s;

}  // namespace

AttachState::AttachState(const AttachOptions& options)
    : is_forced_(options.is_forced),
      is_reader_(options.is_reader),
      is_possibly_holder_(options.previous_generation.has_value()),
      generation_(options.previous_generation.value_or(0)) {}

void AttachState::authorize_request(ClientRequest& request, MonotonicTime submit_time) const {
  request.attach_generation = generation_;
  request.owner = standby_claim_ ? standby_claim_->owner : moved_owner_;
  request.flags |= (is_forced_ && request.operation == Operation::kAttach ? kForceFlag : 0) |
                   (is_reader_ ? kReaderFlag : 0) | (is_standby() ? kStandbyFlag : 0) |
                   (moved_owner_ != 0 ? kMovedOwnerFlag : 0) |
                   (moved_owner_ != 0 && is_moved_standby_ ? kMovedStandbyFlag : 0);
  if (!is_within_writer_wait(submit_time)) return;
  if (writer_wait_duration_ >= kClientPresenceTimeout) request.flags |= kDetachWaitExpiredFlag;
  if (absence_duration_ >= kClientPresenceTimeout) request.flags |= kWaitExpiredFlag;
}

void AttachState::record_writer_wait(ReplyStatus status, MonotonicTime submit_time,
                                     MonotonicTime now) {
  if (status == ReplyStatus::kWaitingForDetach || status == ReplyStatus::kAttachedElsewhere) {
    absence_duration_.reset();
  }
  if (!is_writer_wait(status)) return;
  if (!is_within_writer_wait(submit_time)) {
    writer_wait_duration_ = {};
    absence_duration_.reset();
  }
  const Duration interval = is_within_writer_wait(now) ? now - last_wait_time_ : Duration::zero();
  writer_wait_duration_ += interval;
  if (status == ReplyStatus::kWaitingForWriter) {
    absence_duration_ = absence_duration_ ? *absence_duration_ + interval : Duration::zero();
  }
  last_wait_time_ = now;
}

bool AttachState::is_within_writer_wait(MonotonicTime time) const {
  return time <= last_wait_time_ + kMaxRefusalInterval;
}

void AttachState::record_owner(Operation operation, const ClientReply& reply) {
  // Replies are unordered, and the number only grows, except in a forced `volume confirm`.
  const bool is_exact = operation == Operation::kRequestClaim && reply.status == ReplyStatus::kOk;
  if (reply.owner < owner_ && !is_exact) return;
  // This client has been fenced, or an attach of its own has succeeded.
  if (is_reader_ && reply.owner != owner_) is_holder_ = false;
  owner_ = reply.owner;
}

bool AttachState::handle_attach_refusal(const ClientReply& reply) {
  if (reply.status == ReplyStatus::kGenerationMismatch && reply.attach_generation != generation_) {
    generation_ = reply.attach_generation;
    return true;
  }
  record_unknown_outcome();
  return false;
}

bool AttachState::handle_detach_success(const ClientReply& reply) {
  is_holder_ = false;
  generation_ = reply.attach_generation;
  // An unanswered attach may have advanced the generation. The server ignores a detach by a client
  // that is not the holder.
  return std::exchange(is_possibly_holder_, false);
}

void AttachState::handle_attach_success(const ClientReply& reply, ByteSpan payload) {
  generation_ = reply.attach_generation;
  standby_claim_ = decode_claim(payload);
  is_holder_ = !is_standby();
  if (is_holder_) is_possibly_holder_ = false;
}

}  // namespace buddy
