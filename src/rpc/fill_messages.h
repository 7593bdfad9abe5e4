#pragma once

// The protocol from a fill source to the target's fill port. One channel carries all fills of that
// flow. The target answers each frame with one FillReply.

#include <cstdint>

#include "common/identifiers.h"
#include "rpc/frame_type.h"
#include "rpc/restore_point.h"

namespace buddy {

// Starts or resumes a fill. The payload is an array of SequenceRange.
struct FillOpen {
  static constexpr FrameType kType = FrameType::kFillOpen;
  VolumeId volume{};
  Epoch number{};
  DiskId target{};
  RestorePoint restore_point;  // From the order.
};

struct ExtentHeader {
  uint64_t first_block = 0;
  uint64_t block_count = 0;
  Sequence version = 0;
  uint64_t kind = 0;
};

// All matching blocks in [first_block, next_block). The payload is range_count SequenceRange
// values, then each extent's ExtentHeader and data. The last frame has next_block kMaxVolumeBlocks.
struct FillData {
  static constexpr FrameType kType = FrameType::kFillData;
  VolumeId volume{};
  Epoch number{};
  uint64_t first_block = 0;
  uint64_t next_block = 0;
  uint32_t range_count = 0;
  // See FlowRate. It selects the class in the target's DiskScheduler.
  uint32_t is_rebuild = 0;
  // The frame omits each block that an entry through this sequence has overwritten. 0 in the copy
  // of a parent.
  Sequence source_watermark = 0;
};

struct FillReply {
  static constexpr FrameType kType = FrameType::kFillReply;
  Epoch number{};
  // For FillOpen, where to resume. For FillData, its next_block, once that is durable.
  uint64_t next_block = 0;
  uint16_t is_refused = 0;
  // The target has no foreground requests that the flow could delay.
  uint16_t is_idle = 0;
  // From the frame's arrival to this reply. The rest of the source's delay is the network's.
  uint32_t hold_microseconds = 0;
  // The target's monotonic clock, in nanoseconds.
  int64_t target_time = 0;
};

}  // namespace buddy
