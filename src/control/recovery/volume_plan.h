#pragma once

// What to do next for one volume, as a function of its durable record and of liveness. The planner
// calls it again after every change, so no step depends on remembering an earlier one.

#include <optional>
#include <span>

#include "control/recovery/copy_sizes.h"
#include "control/recovery/disk_availability.h"
#include "control/recovery/fill_priority.h"
#include "control/recovery/recovery_planner.h"

namespace buddy {

enum class PlanStep : uint8_t {
  kNone,         // The members are complete and may stay where they are.
  kWait,         // See WaitReason.
  kReserve,      // Reserve the volume's size on the target.
  kReconfigure,  // Have the source propose `candidate`.
  kFill,         // Send `range` from the source to the target.
};

enum class WaitReason : uint8_t {
  kUnconfirmed,
  kNoMember,     // Neither member is reachable.
  kMissingData,  // The reachable copies do not cover the volume's history.
  kNewBuddy,     // The remaining member has yet to replace the other.
  kAbsentCopy,   // The target is awaited or held down.
  kNoSpace,
  kParent,         // No copy of a clone's parent can send its blocks.
  kFlapping,       // A rejoin waits for the volume's hold-down.
  kSuspectMember,  // The pair is complete, and leaves the target if it gets requests.
};

inline constexpr size_t kWaitReasonCount = 9;

// A planned replacement of the member `from`.
struct Move {
  DiskId from{};
  DiskId to{};
};

// Whether `target` is as far from the other member of `volume` as `outgoing_disk` is.
bool keeps_separation(const ClusterState& state, const Volume& volume, const Disk& outgoing_disk,
                      const Disk& target);

struct Pairing {
  DiskId proposer{};
  DiskId candidate{};
};

struct VolumePlan {
  PlanStep step = PlanStep::kNone;
  WaitReason wait_reason{};
  DiskId source{};
  DiskId target{};
  DiskId candidate{};
  // A fill has one range, which then stays the same when the fill is ordered again and so resumes.
  SequenceRange range;
  FillPriority priority{};
  bool is_full_copy = false;
  bool is_parent_copy = false;  // See FillPlan.
  bool is_ejection = false;     // The step takes a role from a suspect.
  uint64_t estimated_bytes = 0;
  // A copy to release now, beside the step, or 0.
  DiskId released_disk{};
  // A reconfiguration with an excluded disk that would be better than the step. It is attempted
  // now and then, beside the step.
  std::optional<Pairing> preferred_pairing;
};

// What the planner remembers of a volume. Losing it costs at most a repeated or abandoned step.
struct PlanHints {
  // Requested by the rebalancer.
  std::optional<Move> move;
  // A move has already reconfigured the pair to bring start_sequence up to date.
  bool has_renewed_pair = false;
  // Consecutive failures. They select another source.
  uint32_t failure_count = 0;
  // The disks to which fills have repeatedly failed, since the last progress.
  std::span<const DiskId> failed_targets;
  // See JoinFailures. If the volume has no other target, the first of them is attempted again.
  std::span<const DiskId> excluded_disks;
  // A move has made these disks the primary, and a failover has reverted that.
  std::span<const DiskId> demoted_disks;
  // The last fill has used up the spare space of a former member without finishing.
  bool has_exhausted_spare_space = false;
};

struct PlanInputs {
  RecoveryContext& context;
  AvailabilityTracker& disks;
  const CopySizes& sizes;
};

VolumePlan plan_volume(const PlanInputs& inputs, const Volume& volume, const PlanHints& hints);

}  // namespace buddy
