#pragma once

#include <cstdint>

namespace buddy {

// Why a disk has no spare space, by severity. See spare_space.h. The values are sent to peers.
enum class SpaceShortage : uint16_t {
  kNone = 0,
  // The free space is reserved. Writes to copies without a reservation wait.
  kReserved = 1,
  // Those copies have also nearly filled the disk. Writes beyond a snapshot headroom wait too.
  kTemporary = 2,
  // Snapshots have outgrown the disk. Writes beyond a snapshot headroom fail.
  kPermanent = 3,
  // The disk is overcommitted, and its data has nearly filled it. All writes wait.
  kExhausted = 4,
};

// Whether writes wait for a member on a disk with `shortage`.
constexpr bool blocks_writes(SpaceShortage shortage, bool is_reserved) {
  return shortage == SpaceShortage::kExhausted ||
         (shortage != SpaceShortage::kNone && !is_reserved);
}

}  // namespace buddy
