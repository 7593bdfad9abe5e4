#pragma once

#include <algorithm>
#include <optional>

#include "common/buffer.h"
#include "common/sequence_ranges.h"

namespace buddy {

// Other clusters use the same volume identifiers, so each volume's owner numbers start at a random
// value. They then advance by about this much per writer or permit.
inline constexpr uint64_t kOwnerStride = uint64_t{1} << 28;

// The right to attach a volume later, provided that no other client writes first. The primary
// grants it without recording it, and checks it at the attach. See AttachFence.
struct WriteClaim {
  bool is_granted() const { return owner_limit != 0; }
  // Granted by a permit or by force, so the writes of the holder do not void it.
  bool is_handover() const { return sequence == kMaxSequence; }
  bool is_under_permit() const {
    return is_granted() && is_handover() && owner_limit % kOwnerStride == 0;
  }
  // Whether no other client has attached since, if `volume_owner` is the last one that has.
  bool is_current(uint64_t volume_owner) const {
    return volume_owner == owner || volume_owner < owner_limit;
  }
  bool is_older(const WriteClaim& other) const {
    return std::pair(owner_limit, sequence) < std::pair(other.owner_limit, other.sequence);
  }

  // The number under which the client will attach.
  uint64_t owner = 0;
  // An attach under this number or a higher one, other than `owner`, voids the claim.
  uint64_t owner_limit = 0;
  // The attach generation at the grant if the volume had no holder, and else UINT64_MAX.
  uint64_t generation = 0;
  // The end of the log at the grant. A later write voids the claim.
  Sequence sequence = 0;
};

inline bool are_owners_of_one_volume(uint64_t left, uint64_t right) {
  return (std::max(left, right) - std::min(left, right)) / kOwnerStride < 10'000'000;
}

inline Buffer encode_claim(const WriteClaim& claim) {
  return Buffer::copy_from(encode_struct(claim));
}

inline std::optional<WriteClaim> decode_claim(ByteSpan payload) {
  WriteClaim claim;
  return consume_struct(payload, claim) ? std::optional(claim) : std::nullopt;
}

}  // namespace buddy
