#pragma once

// Creates and deletes snapshots, and starts rollbacks.
//
// A request is first recorded as pending in the volume's Lineage, which the views carry. The
// primary acts on it and reports, and the outcome is recorded in turn. Either side may fail at any
// step, because its successor finds the same pending request. A snapshot's name and a clone's
// independence become visible only when both members have stored them too.
//
// A rollback or an unforced deletion needs a reservation at the primary (see AttachFence). This
// service decides each reservation once: a request uses it, or it is cancelled.

#include <functional>
#include <list>
#include <map>
#include <memory>

#include "control/lineage/group_decider.h"
#include "control/placement/placement.h"

namespace buddy {

// Queues `entry` as a change of `volume` that replaces its lineage. `volume` has no other change in
// the log queue.
void queue_lineage(LeaderContext& context, const Volume& volume, proto::Lineage lineage,
                   proto::LogEntry entry = {});

// As queue_lineage. No clone or rollback reads from the snapshot.
void queue_snapshot_deletion(LeaderContext& context, const Volume& volume, const std::string& name,
                             proto::LogEntry entry = {});

// The same for an unpublished `snapshot`, whose request then fails with `code`.
void queue_snapshot_failure(LeaderContext& context, const Volume& volume,
                            const proto::VolumeSnapshot& snapshot, ErrorCode code,
                            proto::LogEntry entry = {});

// For a restore. A pending snapshot may have been taken since, and must not be taken again. A
// rollback stays, because it may be running, and it runs only under its reservation.
// `last_snapshot_sequence` is the highest one of the copies' reports.
proto::Lineage make_restored_lineage(proto::Lineage lineage, Epoch revision,
                                     Sequence last_snapshot_sequence);

// Fails unless `reservation` still keeps every client away from `volume`.
Result<> check_reservation(const Volume& volume, const proto::VolumeReservation& reservation);

class LineageService {
 public:
  using Callback = std::function<void(Result<>)>;

  LineageService(LeaderContext& context, Placement& placement);

  // As for queue_lineage. `entry` records the administrative request.
  Result<> create_snapshot(const Volume& volume, const proto::CreateSnapshot& request,
                           proto::LogEntry entry);
  Result<> delete_snapshot(const Volume& volume, const std::string& name, proto::LogEntry entry);
  Result<> start_rollback(const Volume& volume, const proto::RollBackVolume& request,
                          proto::LogEntry entry);
  // For a refused request, so that clients need not wait for kReservationTimeout.
  void cancel_reservation(const Volume& volume, const proto::VolumeReservation& reservation);
  // Fails, naming the snapshots, if deleting `volume` would destroy any. Those of an unconfirmed
  // volume, and a rollback's target, cannot be deleted first, so they count only while a clone
  // reads from them.
  Result<> check_deletable(const Volume& volume) const;

  // `callback` runs with the outcome of the recorded request once it is no longer pending. A
  // snapshot is taken only while a `connection` of its request is open.
  void call_when_finished(const std::string& volume_name, uint64_t request_id,
                          ConnectionId connection, Callback callback);
  // The same, once the committed snapshot of the group is published.
  void call_when_published(const std::string& volume_name, uint64_t group_id, Callback callback);

  void handle_message(const Disk& sender, const proto::ServerMessage& message);
  void handle_state_change();
  void handle_closed_connection();

 private:
  struct Waiter {
    std::string volume_name;
    uint64_t request_id = 0;
    ConnectionId connection{};
    MonotonicTime deadline;  // For a snapshot.
    Callback callback;
    bool awaits_commit = false;
  };

  void handle_report(const Disk& sender, const proto::LineageReport& report);
  void decide_rollback_space(const Volume& volume, const proto::LineageReport& report);
  // Whether the primary and a buddy accept writes of `rollback_bytes`.
  bool can_store_rollback(const Volume& volume, uint64_t rollback_bytes);
  void decide_snapshots(const Volume& volume, const proto::LineageReport& report);
  void queue_reservation_decision(const Volume& volume, proto::Lineage lineage,
                                  proto::LogEntry entry = {});
  void handle_stored_lineage(const Disk& sender, const proto::StoredLineage& stored);
  // Holds `growth_bytes` on each whole copy of `volume`, unless one of them lacks the space.
  bool try_reserve_space(const Volume& volume, uint64_t growth_bytes);
  // Empty while the request is pending.
  std::optional<Result<>> get_outcome(const Waiter& waiter) const;
  bool has_connected_waiter(uint64_t request_id) const;
  void cancel_snapshot(const Volume& volume, const proto::VolumeSnapshot& snapshot);
  // Otherwise the snapshot would get writes from after the end of its command.
  void cancel_overdue_snapshot(const Waiter& waiter);
  void finish_waiters();

  LeaderContext& context_;
  Placement& placement_;
  GroupDecider groups_{context_};
  // Until then, the commands that waited for the previous leader may repeat their requests.
  const MonotonicTime reconnect_deadline_;
  std::list<Waiter> waiters_;
  // The members' latest reports on the volumes that have an unreplicated change.
  std::map<VolumeId, std::map<DiskId, proto::StoredLineage>> stored_lineages_;
  // What the rollbacks that this leader has admitted write. Each decision erases the ended ones.
  std::map<VolumeId, uint64_t> admitted_rollback_bytes_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
