#pragma once

#include <cstdint>

#include "common/identifiers.h"

namespace buddy {

// The client that may use a volume. A detached volume has the client 0.
struct Attachment {
  uint64_t generation = 0;
  ClientId client{};
  // Opaque to the store. See AttachFence.
  uint64_t owner = 0;
  uint64_t last_owner = 0;
  uint32_t handover_seconds = 0;
  uint32_t permit_count = 0;

  bool operator==(const Attachment&) const = default;
};

}  // namespace buddy
