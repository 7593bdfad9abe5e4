#pragma once

#include <cstdint>

#include "common/identifiers.h"
#include "rpc/lineage.pb.h"

namespace buddy {

// Where a restore of the control plane continued a volume's history. All 0 means none.
struct RestorePoint {
  Epoch confirmed_epoch{};
  uint64_t restored_term = 0;

  static RestorePoint decode(const proto::RestorePoint& message) {
    return {Epoch{message.confirmed_epoch()}, message.restored_term()};
  }
  void encode(proto::RestorePoint& message) const {
    message.set_confirmed_epoch(to_integer(confirmed_epoch));
    message.set_restored_term(restored_term);
  }
  bool operator==(const RestorePoint&) const = default;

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
  return RestorePoint::decode(message.restore_point());
}

}  // namespace buddy
