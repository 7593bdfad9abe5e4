#pragma once

// Maintains the proto::CopyRecord that is stored with each copy. The store makes mutations durable
// in order, so a record precedes every later promise and write.

#include "rpc/control.pb.h"
#include "storage/store.h"

namespace buddy {

// Does nothing without a copy, or if the stored view is equal or has a higher epoch.
void record_view(Store& store, const proto::VolumeView& view);
void record_proposal(Store& store, const proto::Grant& grant);

}  // namespace buddy
