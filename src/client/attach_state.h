#pragma once

#include <optional>

#include "rpc/client_messages.h"

namespace buddy {

struct AttachOptions {
  bool is_forced = false;
  // Continue as this owner.
  std::optional<uint64_t> resumed_owner;
  // Set if this client may still hold the volume.
  std::optional<uint64_t> previous_generation;
};

// The client's side of AttachFence: what authorizes one session's requests.
class AttachState {
 public:
  explicit AttachState(const AttachOptions& options = {});

  // Sets the request's generation, owner and flags.
  void authorize_request(ClientRequest& request) const;

  // The session has sent an attach whose entry may be in the log.
  void record_unknown_outcome() { is_possibly_holder_ = true; }
  // These two return whether the request must be sent again at once.
  bool handle_attach_refusal(const ClientReply& reply);
  bool handle_detach_success(const ClientReply& reply);
  void handle_attach_success(const ClientReply& reply);

  // As the holder or as a standby.
  bool is_attached() const { return role_ != Role::kDetached; }
  bool is_standby() const { return role_ == Role::kStandby; }
  bool needs_detach() const { return is_attached() || is_possibly_holder_; }
  uint64_t get_generation() const { return generation_; }
  uint64_t get_owner() const { return owner_; }

 private:
  enum class Role { kDetached, kStandby, kHolder };

  Role role_ = Role::kDetached;
  uint32_t attach_flags_ = 0;
  // Unless this is the holder, the generation that its next attach expects.
  uint64_t generation_ = 0;
  uint64_t owner_ = 0;
  // An unanswered attach or an earlier attachment may hold the volume.
  bool is_possibly_holder_ = false;
};

}  // namespace buddy
