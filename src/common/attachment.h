#pragma once

#include <cstdint>
#include <string>

#include "common/identifiers.h"

namespace buddy {

// Stored values.
enum class RollbackOutcome : uint64_t {
  kNone = 0,
  kComplete = 1,
  // The snapshot is damaged, and no block has changed.
  kRefused = 2,
  // The damage appeared after the first block had changed. Its blocks are marked as damaged.
  kPartial = 3,
  // A copy or a parent that the snapshot needs has stayed absent, and no block has changed.
  kTimedOut = 4,
};

// The client that may use a volume. A detached volume has the client 0.
struct Attachment {
  uint64_t generation = 0;
  ClientId client{};
  // Opaque to the store. See AttachFence.
  uint64_t owner = 0;
  uint64_t last_owner = 0;
  uint32_t handover_seconds = 0;
  uint32_t permit_count = 0;
  // The number under which the volume is reserved for a deletion or a rollback, or 0.
  uint64_t reservation = 0;
  RollbackOutcome rollback_outcome{};  // Of that reservation.
  // The NBD sessions that may read or write, or have been fenced. See ClientTable.
  std::string client_records;

  bool operator==(const Attachment&) const = default;
};

}  // namespace buddy
