#pragma once

#include <cstdint>

#include "common/identifiers.h"

namespace buddy {

// Where the last restore of the control plane continued a volume's history. All 0 means none.
struct RestorePoint {
  Epoch confirmed_epoch{};
  uint64_t restored_term = 0;

  bool is_before_restore(Epoch epoch) const {
    return confirmed_epoch != Epoch{} && get_term(epoch) <= restored_term;
  }
  // A false vouch or a forced confirmation can make a restore miss a committed configuration. The
  // volume then reuses its sequences, so no entry of its copies can be trusted.
  bool has_skipped(Epoch committed_epoch) const {
    return committed_epoch > confirmed_epoch && is_before_restore(committed_epoch);
  }
};

// `message` is a proto::Grant or a proto::FillOrder.
template <typename Message>
RestorePoint decode_restore_point(const Message& message) {
  return {Epoch{message.restore_point().confirmed_epoch()},
          message.restore_point().restored_term()};
}

}  // namespace buddy
