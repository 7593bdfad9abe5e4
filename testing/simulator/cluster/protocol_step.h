#pragma once

#include "simulator/cluster/frame_monitor.h"

namespace buddy {

// The messages of replication, reconfiguration, fill and release, at which faults can be aimed.
enum class ProtocolStep {
  kAppend,
  kAppendReply,
  kClientReply,
  kJoin,
  kLeave,
  kPartnerRequest,
  kGrant,
  kPrepare,
  kPrepareReply,
  kCommitRequest,
  kView,
  kDirective,
  kFillOrder,
  kFillData,
  kFillReply,
  kFillResult,
  kRelease,
};

inline constexpr size_t kProtocolStepCount = static_cast<size_t>(ProtocolStep::kRelease) + 1;

bool contains_step(const ObservedFrame& frame, ProtocolStep step);

}  // namespace buddy
