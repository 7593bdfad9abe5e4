#pragma once

#include <functional>
#include <list>
#include <memory>
#include <set>
#include <string>

#include "control/placement/placement.h"

namespace buddy {

class NameClaims;

inline constexpr size_t kMaxVolumeCount = 2'000'000;

// Places and records new volumes, and moves those that cannot start on their planned disks.
class VolumeCreator {
 public:
  using Callback = std::function<void(Result<>)>;

  // `claims` is null in a cluster of one cell.
  VolumeCreator(LeaderContext& context, Placement& placement, NameClaims* claims);

  // True while a new leader still expects disks to reconnect. Placing the requests that accumulated
  // without a leader would fill the first disks that do.
  bool is_awaiting_disks() const;
  // A volume that `request` would clone has a change in the log queue.
  bool has_changing_parent(const proto::CreateVolumes& request) const;
  // Claims the names of `request` from the root cell, and is true until that has decided.
  bool awaits_names(uint64_t request_id, const proto::CreateVolumes& request);
  // Call it once the request has been queued or dropped.
  void end_claim(uint64_t request_id);
  // See NameClaims::call_when_reported.
  void call_when_names_reported(std::function<void()> callback);
  // Queues the volumes, and `record` with the last one. Volumes that an interrupted attempt of the
  // same request created are kept.
  Result<> create_volumes(const proto::RecordedRequest& record,
                          const proto::CreateVolumes& request);
  // Queues a volume for lineage.import. Its name needs no claim.
  Result<> create_import(proto::Lineage lineage);
  // `callback` runs when those of the volumes that exist have started, or after a timeout.
  void call_when_started(const proto::CreateVolumes& request, Callback callback);
  // `volume` is null if it has been deleted.
  void handle_volume_change(VolumeId id, const Volume* volume);
  // Reserves `name` until release_name. False if it is in use.
  bool reserve_name(const std::string& name) {
    return !context_.state.volume_ids.contains(name) && reserved_names_.insert(name).second;
  }
  void release_name(const std::string& name) { reserved_names_.erase(name); }

 private:
  struct Creation {
    std::vector<VolumeId> unstarted_volumes;
    MonotonicTime deadline;
    Callback callback;
  };

  struct PlannedVolume {
    proto::VolumeSpecification specification;  // With a size, and without the parent's name.
    std::optional<proto::SnapshotReference> parent;
    Placement::Pair pair;
  };

  Result<PlannedVolume> plan_volume(const proto::VolumeSpecification& specification) const;
  // Returns the specifications that are new.
  Result<std::vector<PlannedVolume>> check_request(uint64_t request_id,
                                                   const proto::CreateVolumes& request) const;
  Result<> place_volumes(std::vector<PlannedVolume>& volumes);
  VolumeId allocate_volume_id();
  void record_volume(proto::LogEntry entry, const Placement::Pair& pair);
  void finish_creations();
  void find_unstarted_volumes();
  void relocate_unstartable_volumes();

  LeaderContext& context_;
  Placement& placement_;
  NameClaims* const claims_;
  const MonotonicTime reconnect_deadline_;
  VolumeId last_volume_id_{};
  // The names of the new or renamed volumes in the log queue.
  std::set<std::string> reserved_names_;
  std::list<Creation> creations_;
  absl::btree_set<VolumeId> unstarted_volumes_;
  // An earlier leader's unstarted volumes have been found through this one.
  VolumeId scan_cursor_{};
  std::unique_ptr<Timer> finish_timer_;
  std::unique_ptr<Timer> check_timer_;
};

}  // namespace buddy
