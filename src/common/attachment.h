#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "common/write_identity.h"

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

// Who may use a volume, and what they may still repeat. An attach entry of its log replaces all but
// write_records, which attachment/write_history.h maintains.
struct AttachmentState {
  std::string table;  // See encode_table. Opaque to the store.
  // The number under which the volume is reserved for a deletion or a rollback, or 0.
  uint64_t reservation = 0;
  RollbackOutcome rollback_outcome{};  // Of that reservation.
  Sequence rollback_snapshot = 0;      // Of the rollback that has begun and not ended, or 0.
  // Oldest first. An entry has at most one: see write_history.h.
  std::vector<WriteRecord> write_records;

  bool operator==(const AttachmentState&) const = default;
};

}  // namespace buddy
