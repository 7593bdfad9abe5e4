#pragma once

// Converts between a volume's record and the views that its servers store.

#include "control/state/cluster_state.h"
#include "rpc/control.pb.h"
#include "rpc/restore_point.h"

namespace buddy {

// Sets the fields of `view` that only a restore reads.
void encode_restore_fields(const Volume& volume, proto::VolumeView& view);
proto::CopyCoverage& add_irregular_copy(const Copy& copy, proto::VolumeView& view);

// Sets the restore_point of a Grant or a FillOrder, if `volume` has been restored and records no
// data on `recipient`.
template <typename Message>
void encode_restore_point(const ClusterState& state, const Volume& volume, DiskId recipient,
                          Message& message) {
  if (volume.confirmed_epoch == Epoch{} || volume.is_member(recipient)) return;
  const Copy* copy = volume.find_copy(recipient);
  if (copy != nullptr && (!copy->coverage.empty() || copy->keep_through != 0)) return;
  RestorePoint{volume.confirmed_epoch, state.restored_term}.encode(
      *message.mutable_restore_point());
}

// Omits the limits, the preferred zone, and non-members without coverage.
Volume decode_volume(const proto::VolumeView& view);

}  // namespace buddy
