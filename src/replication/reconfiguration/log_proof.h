#pragma once

// Whether the log of a restarted member, whose disk may be an old copy, holds every acknowledged
// entry. The member may then replace an absent partner.
//
// An entry that lets another client past an exclusive attachment ends its epoch, and a disk from
// before the current epoch is retired at its registration. So such an attachment in the log names
// the only client that can have been served since.

#include <optional>

#include "common/seeded_bug.h"
#include "replication/reconfiguration/damaged_tail.h"
#include "replication/role/attach_fence.h"

namespace buddy {

// The attached client has seen the log committed through `sequence`, and accepts no later reply of
// the current epoch.
struct ClientWitness {
  ClientId client{};
  uint64_t generation = 0;
  Sequence sequence = 0;
};

inline bool is_log_proven(const CopyState& copy, const std::optional<ClientWitness>& witness) {
  const Attachment attachment = find_newest_attachment(copy);
  // Only the partner can tell whether a damaged entry was committed.
  if (!is_exclusive(attachment) || find_last_damaged_sequence(copy) != 0) return false;
  if (attachment.client == ClientId{}) return true;
  return witness && witness->client == attachment.client &&
         witness->generation == attachment.generation &&
         (witness->sequence <= copy.get_last_sequence() || is_bug_seeded("any_log_is_proven"));
}

}  // namespace buddy
