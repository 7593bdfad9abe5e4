#pragma once

// The boundary between the controller core and recovery. The core owns safety: it numbers and
// fences every operation, writes the log, and declines whatever the protocol forbids. The planner
// owns policy: what to fill, release or move, when, and how fast.
//
// A planner lives for one term of leadership and has no durable state but its rate ceilings and
// the lengths of absences. It starts when the whole log has been applied, with no fill, directive
// or lease outstanding under its term, and must discover existing work by scanning the volumes in
// slices. The core is then busy resuming service, so a planner keeps each event handler O(1) and
// each timer callback to a few milliseconds.

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/metrics.h"
#include "control/log/takeover_policy.h"
#include "control/membership/disk_status.h"
#include "control/membership/intact_copies.h"
#include "control/recovery/zone_use.h"
#include "control/space/space_ledger.h"
#include "control/state/cluster_state.h"
#include "health/load_meter.h"
#include "rpc/admin.pb.h"
#include "rpc/control.pb.h"
#include "runtime/runtime.h"

namespace buddy {

struct FillPlan {
  VolumeId volume{};
  DiskId source{};
  // A member, a retained copy, or a disk after reserve_copy.
  DiskId target{};
  // Covered by the source, and ending at or below the volume's start_sequence. Only the first 64
  // ranges are ordered.
  SequenceRanges ranges;
  bool is_full_copy = false;
  uint32_t priority = 0;
  // Brings a member of a clone its parent's blocks, instead of `ranges`, from a complete copy of
  // the parent, or from the other member if may_be_former_clone. The primary goes first.
  bool is_parent_copy = false;
};

enum class FillOutcome {
  kRecorded,  // The target's new coverage is in the state.
  kFailed,    // The source dropped the order.
  // The source's session ended, either disk restarted, was lost or released, or the volume was
  // deleted.
  kVoided,
};

// Implemented by the core. No call invokes the planner before it returns.
class RecoveryContext {
 public:
  virtual ~RecoveryContext() = default;

  virtual Runtime& get_runtime() = 0;
  virtual const ClusterState& get_state() const = 0;
  // Any disk of the state.
  virtual const DiskStatus& get_disk_status(DiskId disk) const = 0;
  IntactCopies get_intact_copies() const {
    return {get_state(), [this](DiskId disk) { return get_disk_status(disk).has_failed(); }};
  }
  // See WorkQueue::is_mass_failover.
  virtual bool is_mass_failover() const = 0;
  // Registered with this leader. Fill orders, directives and leases need that.
  virtual bool has_session(const Disk& disk) const = 0;
  // A record of the volume is in flight or a recent grant is outstanding, or it is unconfirmed.
  // reserve_copy, release_copy and send_directive then decline; try again later.
  virtual bool is_volume_busy(VolumeId volume) const = 0;
  // A client has been unable to use the primary for a while, although the pair works.
  virtual bool has_blocked_client(const Volume& /*volume*/) const { return false; }
  // Where the primary should be: the client's zone if it is known, else the one given at creation.
  virtual std::string_view get_preferred_zone(const Volume& volume) const = 0;
  // Of the last few seconds, or 0 if unknown: a volume's requests per second, and the highest bytes
  // per second of any volume whose primary is `disk`.
  virtual double get_request_rate(VolumeId volume) const = 0;
  virtual double get_busiest_volume_rate(DiskId disk) const = 0;
  // The highest one of the leader, and of the disks and event loops with a copy of `volume`.
  virtual LoadLevel get_load_level(VolumeId volume) const = 0;
  // Of the disk and its event loop.
  virtual LoadLevel get_disk_load_level(const Disk& disk) const = 0;
  virtual VolumeUsage get_usage(const Volume& volume) const = 0;

  // See SpaceAccounts. `volume` may be null.
  virtual SpaceLedger get_ledger(const Disk& disk) const = 0;
  virtual uint64_t get_reservable_bytes(DiskId disk, const Volume* volume) const = 0;
  // The warm links of `disk`. The relation is symmetric.
  virtual const std::vector<DiskId>& get_partners(DiskId disk) const = 0;
  // The best disk for a new whole copy that will pair with `remaining_member`: usable, with space,
  // without a copy of the volume, a partner and in another zone where possible. 0 if there is none.
  DiskId choose_copy_target(const Volume& volume, DiskId remaining_member) {
    return choose_copy_target_except(volume, remaining_member, {});
  }
  virtual DiskId choose_copy_target_except(const Volume& volume, DiskId remaining_member,
                                           std::span<const DiskId> excluded_disks) = 0;

  // Durably reserves the volume's size on `disk`, adding a copy without coverage if it has none.
  // The space counts at once, and on_volume_changed follows. False if busy or out of space.
  virtual bool reserve_copy(VolumeId volume, DiskId disk) = 0;
  // Durably clears the copy's record, voids the fills and the grant that name it, then sends the
  // Release. False if busy or not IntactCopies::is_releasable. The disk need not be reachable: the
  // core releases every reported copy that has no record.
  virtual bool release_copy(VolumeId volume, DiskId disk) = 0;

  // Numbers and sends a FillOrder, completing keep_through. It
  // replaces, without an event, a running fill of the same volume and target. Returns 0 if the plan
  // is invalid, the source has no session, or either copy is being released. The core records the
  // result. A fill survives reconfigurations, and may end at the target's Copy::precopy_through.
  virtual Epoch start_fill(const FillPlan& plan) = 0;
  // The members of this clone, primary first, that have received its parent's blocks in the current
  // epoch. The core ends the dependency when the buddy's fill finishes and no other copy exists.
  virtual size_t count_parent_copies(const Volume& /*clone*/) const { return 0; }
  // No event follows, except on_volume_changed if the result was already in flight.
  virtual void cancel_fill(VolumeId volume, Epoch number) = 0;

  // Asks the member `proposer` to become primary with `candidate`, which may be the other member
  // (to raise start_sequence or swap roles), a retained copy or any other disk. The core repeats
  // the directive each second, and forgets it after 5 s or when the epoch changes. False if busy,
  // the proposer has no session, or both members are complete and `proposer` is held down.
  virtual bool send_directive(VolumeId volume, DiskId proposer, DiskId candidate) = 0;
  // Until this time `disk` does not get back the role that it lost in the volume's last failover.
  virtual MonotonicTime get_hold_down_end(VolumeId /*volume*/, DiskId /*disk*/) const {
    return MonotonicTime::min();
  }

  // Sets the lease's number and heartbeat_time, sends it, and returns the number; 0 if the source
  // has no session. The lease ends within add_drift_margin(duration) of this call. The core sends
  // leases only while it is certain to have been leader within kLeadershipTimeout, and otherwise
  // also returns 0.
  virtual Epoch send_rate_lease(DiskId source, proto::RateLease lease) = 0;
  // Returns the log index of the record.
  virtual uint64_t record_rate_ceiling(const proto::RateCeilingEntry& ceiling) = 0;
  // Durably sets the disk's entry in ClusterState::absence_seconds.
  virtual void record_absence(DiskId disk, std::chrono::seconds absence) = 0;
};

// Implemented in control/recovery. Events arrive after the state has changed. A handler should only
// note the work and start a timer.
class RecoveryPlanner {
 public:
  virtual ~RecoveryPlanner() = default;

  // Any change to the volume's record, including creation and deletion. Also each report that
  // makes RecoveryContext::has_blocked_client true.
  virtual void on_volume_changed(VolumeId volume) = 0;
  // Any change to is_reachable, condition, has_session, the disk's record or its server's mode. For
  // a lost disk, on_volume_changed is also called for each volume that had a copy there.
  virtual void on_disk_changed(DiskId disk) = 0;
  virtual void on_settings_changed() = 0;
  virtual void on_fill_ended(VolumeId volume, Epoch number, FillOutcome outcome) = 0;
  // Progress of a running fill: the bytes that its target has stored under this number.
  virtual void on_fill_progress(VolumeId volume, Epoch number, uint64_t sent_bytes) = 0;
  // See ServerMessage.repair_targets. Both disks are in the state.
  virtual void on_repair_demand(DiskId source, DiskId target) = 0;
  // See ServerMessage.has_export_demand.
  virtual void on_export_demand(DiskId source) = 0;
  // For the primary of an import, as its flow to itself.
  virtual void set_import_demand(DiskId primary, DiskId buddy) = 0;
  virtual void clear_import_demand(DiskId primary) = 0;
  // For copies that have a record.
  virtual void on_copy_report(DiskId disk, const proto::CopyReport& report) = 0;

  // Runs `task` at once, unless the planner is working in rounds. What `task` logs and sends then
  // shares the record and the messages of the next round.
  virtual void run_in_next_round(std::function<void()> task) = 0;

  // See AvailabilityTracker::is_disrupted.
  virtual bool is_disrupted() const = 0;
  // See CopySizes.
  virtual uint64_t estimate_missing_bytes(const Volume& volume, DiskId target) const = 0;
  // For a volume that is not healthy: sets waiting_for, seconds_to_heal and the fill progress.
  virtual void describe_volume(const Volume& volume, proto::VolumeDescription& description) = 0;
  // Sets RecopyStatus from running_fill_count on, and may add warnings.
  virtual void describe_recovery(proto::ClusterStatus& status) = 0;
  // Sets the three lists of use.
  virtual void describe_budget_use(proto::BudgetStatus& budget) = 0;
  virtual ZoneUse measure_zone_use() = 0;
  virtual void collect_metrics(MetricList& metrics) const = 0;
};

std::unique_ptr<RecoveryPlanner> create_recovery_planner(RecoveryContext& context);

}  // namespace buddy
