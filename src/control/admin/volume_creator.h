#pragma once

#include <functional>
#include <list>
#include <memory>
#include <set>
#include <string>

#include "control/placement.h"

namespace buddy {

// Places and records new volumes, and moves those that cannot start on their planned disks.
class VolumeCreator {
 public:
  using Callback = std::function<void(Result<>)>;

  VolumeCreator(LeaderContext& context, Placement& placement);

  // Unless it fails, `callback` runs when all of the volumes have started, or after a timeout.
  // Volumes that an earlier attempt of the same request created are kept.
  Result<> create_volumes(uint64_t request_id, const proto::CreateVolumes& request,
                          Callback callback);
  // `volume` is null if it has been deleted.
  void handle_volume_change(VolumeId id, const Volume* volume);

 private:
  struct Creation {
    std::vector<VolumeId> unstarted_volumes;
    bool is_recorded = false;
    MonotonicTime deadline;
    Callback callback;
  };

  struct PlannedVolume {
    const proto::VolumeSpecification* specification = nullptr;
    Placement::Pair pair;
  };

  // Returns the specifications that are new, and lists the others in `creation`.
  Result<std::vector<PlannedVolume>> check_request(uint64_t request_id,
                                                   const proto::CreateVolumes& request,
                                                   Creation& creation) const;
  Result<> place_volumes(std::vector<PlannedVolume>& volumes);
  void record_volume(proto::VolumeEntry entry, const Placement::Pair& pair);
  void finish_creations();
  void find_unstarted_volumes();
  void move_stranded_volumes();

  LeaderContext& context_;
  Placement& placement_;
  VolumeId last_volume_id_{};
  // The volumes in the log queue, with their requests.
  std::map<std::string, std::pair<VolumeId, uint64_t>> queued_volumes_;
  std::list<Creation> creations_;
  absl::btree_set<VolumeId> unstarted_volumes_;
  // An earlier leader's unstarted volumes have been found through this one.
  VolumeId scan_cursor_{};
  std::unique_ptr<Timer> finish_timer_;
  std::unique_ptr<Timer> check_timer_;
};

}  // namespace buddy
