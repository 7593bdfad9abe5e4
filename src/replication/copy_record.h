#pragma once

// The record that a store keeps with each copy: the latest view, for a restore of the control
// plane, the blocks that are known to be damaged, and the data that the copy has not received.

#include <string>

#include "rpc/control.pb.h"
#include "storage/store.h"

namespace buddy {

bool is_complete_member(const proto::VolumeView& view, DiskId disk);

// Does nothing if the copy does not exist or has a later view. The store makes mutations durable in
// order, so the view precedes every promise and write that depends on it.
void store_view(Store& store, const proto::VolumeView& view);
// The serialized view, or an empty string if the copy has had none.
std::string load_view(const CopyState& copy);

// In `blocks`, the range (b, b + n] stands for the n blocks from block b. The copy exists.
void store_damaged_blocks(Store& store, VolumeId volume, const SequenceRanges& blocks);
SequenceRanges load_damaged_blocks(const CopyState& copy);

// Call it before a prepare that keeps the log through range.after, and continues it after
// range.through. Creates the copy if necessary.
void store_skipped_range(Store& store, VolumeId volume, SequenceRange range);
// Call it before another fill replaces the copy's fill progress.
void store_finished_fill(Store& store, VolumeId volume);
// Call it before a fill of `ranges` stores its progress, which may replace that of the parent's
// copy.
void store_parent_progress(Store& store, VolumeId volume, const SequenceRanges& ranges);
// Call it before a fill stores a chunk. The copy then depends on the log through
// `source_watermark`, because it lacks the earlier versions of the blocks that those entries wrote.
void store_fill_watermark(Store& store, VolumeId volume, Sequence source_watermark);
// The sequence through which the copy's blocks reflect the log, by its own watermark or by a fill.
Sequence load_applied_sequence(const CopyState& copy);
// The first block that the copy may lack of a fill of `ranges`.
uint64_t load_resume_block(const CopyState& copy, const SequenceRanges& ranges);
// The ranges of the fills that have finished since a view last showed the copy as complete.
SequenceRanges list_filled_ranges(const CopyState& copy);
// The sequences that have reached the copy neither through its log nor through a fill. Unlike the
// coverage in another server's view, this is also right for an old disk.
SequenceRanges list_missing_ranges(const CopyState& copy);

// Whether a fill that includes kParentVersion has finished on this copy. The parent's blocks arrive
// outside the log, so neither the promise nor the watermark shows that an old disk lacks them.
bool has_parent_blocks(const CopyState& copy);
// Whether `copy` would return zeros for the parent's blocks if it served a volume with `lineage`.
// A former clone of release 0.2.0 is known only to a copy that has stored neither its independence
// nor a fill.
bool lacks_parent_blocks(const CopyState& copy, const proto::Lineage& lineage);

}  // namespace buddy
