#include "client/attach_state.h"

#include <utility>

namespace buddy {

AttachState::AttachState(const AttachOptions& options)
    : attach_flags_((options.is_forced ? kForceFlag : 0) |
                    (options.resumed_owner ? kResumeFlag : 0)),
      generation_(options.previous_generation.value_or(0)),
      owner_(options.resumed_owner.value_or(0)),
      is_possibly_holder_(options.previous_generation.has_value()) {}

void AttachState::authorize_request(ClientRequest& request) const {
  request.attach_generation = generation_;
  request.owner = owner_;
  if (request.operation == Operation::kAttach) {
    request.flags |= is_standby() ? kResumeFlag | kTakeOverFlag : attach_flags_;
  } else if (is_standby()) {
    request.flags |= kStandbyFlag;
  }
}

bool AttachState::handle_attach_refusal(const ClientReply& reply) {
  if (reply.status == ReplyStatus::kHandoverOffered) {
    attach_flags_ = kStandbyFlag;
    owner_ = reply.owner;
    return true;
  }
  if (reply.status == ReplyStatus::kGenerationMismatch && reply.attach_generation != generation_) {
    generation_ = reply.attach_generation;
    return true;
  }
  record_unknown_outcome();
  return false;
}

bool AttachState::handle_detach_success(const ClientReply& reply) {
  if (role_ == Role::kHolder || !std::exchange(is_possibly_holder_, false)) return false;
  // An unanswered attach may have advanced the generation. The server ignores a detach by a client
  // that is not the holder.
  generation_ = reply.attach_generation;
  return true;
}

void AttachState::handle_attach_success(const ClientReply& reply) {
  generation_ = reply.attach_generation;
  const bool is_resumed_standby = attach_flags_ == kResumeFlag && owner_ > reply.owner;
  const bool is_admitted = !is_attached() && (attach_flags_ == kStandbyFlag || is_resumed_standby);
  role_ = is_admitted ? Role::kStandby : Role::kHolder;
  owner_ = is_resumed_standby ? owner_ : reply.owner;
}

}  // namespace buddy
