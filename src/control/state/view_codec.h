#pragma once

// Converts between a volume's record and the views that its servers store.

#include "control/state/cluster_state.h"
#include "rpc/control.pb.h"

namespace buddy {

// Sets the fields of `view` that only a restore reads.
void encode_restore_fields(const Volume& volume, proto::VolumeView& view);
proto::CopyCoverage& add_irregular_copy(const Copy& copy, proto::VolumeView& view);

// Omits the limits, the preferred zone, and non-members without coverage.
Volume decode_volume(const proto::VolumeView& view);

}  // namespace buddy
