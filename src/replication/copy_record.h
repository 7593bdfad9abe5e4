#pragma once

// The record that a store keeps with each copy: the latest view, for a restore of the control
// plane, the blocks that are known to be damaged, and whether a clone has its parent's blocks.

#include <string>

#include "rpc/control.pb.h"
#include "storage/store.h"

namespace buddy {

// Does nothing if the copy does not exist or has a later view. The store makes mutations durable in
// order, so the view precedes every promise and write that depends on it.
void store_view(Store& store, const proto::VolumeView& view);
// The serialized view, or an empty string if the copy has had none.
std::string load_view(const CopyState& copy);

// In `blocks`, the range (b, b + n] stands for the n blocks from block b. The copy exists.
void store_damaged_blocks(Store& store, VolumeId volume, const SequenceRanges& blocks);
SequenceRanges load_damaged_blocks(const CopyState& copy);

// Whether a fill that includes kParentVersion has finished on this copy. The parent's blocks arrive
// outside the log, so neither the promise nor the watermark shows that an old disk lacks them.
bool has_parent_blocks(const CopyState& copy);
// Keeps has_parent_blocks true when another fill replaces the progress. Call it before that.
void preserve_parent_blocks_flag(Store& store, VolumeId volume);
// Whether `copy` would return zeros for the parent's blocks if it served a volume with `lineage`.
// False for a former clone of release 0.2.0, where a later fill may have replaced the evidence.
bool lacks_parent_blocks(const CopyState& copy, const proto::Lineage& lineage);

}  // namespace buddy
