#pragma once

// Numbers, fences and records fills and releases for the recovery planner, and releases copies that
// have no record.
//
// A fill result counts only while its fill is in this term's table. Releasing either copy, and the
// restart or loss of either disk, removes it from there first.

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "control/failover/reconfigurator.h"
#include "control/membership/volume_statistics.h"
#include "control/recovery/recovery_planner.h"
#include "control/routing/route_service.h"

namespace buddy {

class CopyOperations final : public RecoveryContext {
 public:
  CopyOperations(LeaderContext& context, ServerSessions& sessions, Placement& placement,
                 Reconfigurator& reconfigurator, const RouteService& routes,
                 VolumeStatistics& statistics);

  RecoveryPlanner& get_planner() const { return *planner_; }

  // Handles the fill results, the fill reports and the copy reports of `message`.
  void handle_message(const Disk& sender, const proto::ServerMessage& message);
  void handle_session_change(const Disk& disk);
  // `former_disks` held its copies.
  void handle_deleted_volume(VolumeId volume, std::span<const DiskId> former_disks);

  Runtime& get_runtime() override { return context_.runtime; }
  const ClusterState& get_state() const override { return context_.state; }
  const DiskStatus& get_disk_status(DiskId disk) const override;
  bool is_mass_failover() const override { return context_.work.is_mass_failover(); }
  bool has_session(const Disk& disk) const override { return sessions_.has_session(disk); }
  bool is_volume_busy(VolumeId volume) const override;
  bool has_blocked_client(const Volume& volume) const override {
    return statistics_.has_blocked_client(volume, context_.runtime.get_time());
  }
  std::string_view get_preferred_zone(const Volume& volume) const override;
  double get_request_rate(VolumeId volume) const override;
  double get_busiest_volume_rate(DiskId disk) const override;
  LoadLevel get_load_level(VolumeId volume) const override;
  LoadLevel get_disk_load_level(const Disk& disk) const override {
    return statistics_.get_load_level(disk, context_.runtime.get_time());
  }
  VolumeUsage get_usage(const Volume& volume) const override {
    return statistics_.get_usage(volume, context_.runtime.get_time());
  }
  SpaceLedger get_ledger(const Disk& disk) const override {
    return context_.space.get_ledger(disk);
  }
  uint64_t get_reservable_bytes(DiskId disk, const Volume* volume) const override;
  const std::vector<DiskId>& get_partners(DiskId disk) const override;
  DiskId choose_copy_target_except(const Volume& volume, DiskId remaining_member,
                                   std::span<const DiskId> excluded_disks) override;
  bool reserve_copy(VolumeId volume, DiskId disk) override;
  bool release_copy(VolumeId volume, DiskId disk) override;
  // Like release_copy, with the caller's choice of the other copies that count.
  bool release_redundant_copy(VolumeId volume, DiskId disk, const IntactCopies& intact_copies);
  Epoch start_fill(const FillPlan& plan) override;
  size_t count_parent_copies(const Volume& clone) const override;
  void cancel_fill(VolumeId volume, Epoch number) override;
  bool send_directive(VolumeId volume, DiskId proposer, DiskId candidate) override;
  MonotonicTime get_hold_down_end(VolumeId volume, DiskId disk) const override {
    return reconfigurator_.get_hold_down_end(volume, context_.get_disk(disk));
  }
  Epoch send_rate_lease(DiskId source, proto::RateLease lease) override;
  uint64_t record_rate_ceiling(const proto::RateCeilingEntry& ceiling) override;
  void record_absence(DiskId disk, std::chrono::seconds absence) override;

 private:
  using CopyKey = std::pair<VolumeId, DiskId>;
  using FillKey = std::pair<VolumeId, Epoch>;

  struct Fill {
    const Disk* source = nullptr;
    const Disk* target = nullptr;
    SequenceRanges ranges;
    // For a copy of the parent's blocks: the clone's epoch, in which alone the result counts.
    Epoch clone_epoch{};
  };

  struct EndedFill {
    FillKey key;
    FillOutcome outcome;
  };

  // These return the fill of `plan`, or nothing if the protocol forbids it.
  std::optional<Fill> check_history_fill(const Volume& volume, const FillPlan& plan) const;
  std::optional<Fill> check_parent_copy(const Volume& clone, const FillPlan& plan) const;
  void finish_parent_copy(const FillKey& key);
  void handle_copy_reports(const Disk& sender, const proto::ServerMessage& message);
  void handle_fill_result(const Disk& sender, const proto::FillResult& result);
  void handle_fill_report(const Disk& sender, const proto::FillReport& report);
  void send_fill_order(const Volume& volume, Epoch number, const Fill& fill, const FillPlan& plan);
  // The volume's fills that name `disk`, or all of them if it is 0.
  std::vector<FillKey> find_fills(VolumeId volume, DiskId disk) const;
  // Removes the fill from the table and cancels its order.
  void erase_fill(const FillKey& key);
  void end_fill(const FillKey& key, FillOutcome outcome);
  void report_ended_fills();

  void send_release(VolumeId volume, const Disk& disk, Epoch number);
  void release_unrecorded_copy(VolumeId volume, const Disk& disk);
  void recheck_unrecorded_copies();

  LeaderContext& context_;
  ServerSessions& sessions_;
  Placement& placement_;
  Reconfigurator& reconfigurator_;
  const RouteService& routes_;
  VolumeStatistics& statistics_;

  std::map<FillKey, Fill> fills_;
  std::set<std::pair<DiskId, FillKey>> fills_by_disk_;
  std::set<CopyKey> releasing_copies_;
  struct ParentCopies {
    Epoch epoch{};
    size_t member_count = 0;
  };
  std::map<VolumeId, ParentCopies> parent_copies_;  // See count_parent_copies.
  std::vector<EndedFill> ended_fills_;
  // Reported copies without a record that a grant or a queued change may still record.
  std::set<CopyKey> unrecorded_copies_;
  std::unique_ptr<Timer> event_timer_;
  std::unique_ptr<Timer> recheck_timer_;
  LoadMeter load_meter_{context_.runtime, kHeartbeatInterval, kHeartbeatInterval};
  // Last, because it calls this object from its constructor.
  std::unique_ptr<RecoveryPlanner> planner_ = create_recovery_planner(*this);
};

}  // namespace buddy
