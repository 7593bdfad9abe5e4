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
};

}  // namespace buddy
