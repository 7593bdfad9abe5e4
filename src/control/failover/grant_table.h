#pragma once

#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "control/state/cluster_state.h"
#include "runtime/runtime.h"

namespace buddy {

enum class Cause : uint8_t;

// The last epoch issued for a volume. Only this one can commit.
struct IssuedGrant {
  Epoch epoch{};
  uint64_t attempt = 0;
  const Disk* proposer = nullptr;
  const Disk* candidate = nullptr;
  MonotonicTime issue_time{};
  Cause cause{};
  bool is_optional = false;
  bool is_idle = false;  // See PartnerRequest.
  // It is not sent before the log has stored a later record.
  bool awaits_append = false;
  // The log index of its queued commit, or 0.
  uint64_t commit_index = 0;

  bool is_committing() const { return commit_index != 0; }
};

struct FailoverHistory {
  // The reserved copy that lost a role in the last failover, until the next planned change.
  DiskId displaced_disk{};
  // Its rejoin has been granted. One that fails has stalled the volume too, and is a further loss.
  bool is_returning = false;
  // Failovers with no planned change between them are one loss.
  std::vector<MonotonicTime> loss_times;
};

// One term's grants and failovers.
class GrantTable {
 public:
  GrantTable(Runtime& runtime, const ClusterState& state);

  // Replaces the volume's grant. `grant.epoch` is above every earlier one.
  void put_grant(VolumeId volume, const IssuedGrant& grant);
  // The append that the volume's valid grant awaits has succeeded, which starts its attempt.
  void record_append(VolumeId volume);
  // The commit of the volume's valid grant is queued at `log_index`.
  void record_commit(VolumeId volume, uint64_t log_index);
  void revoke_grant(VolumeId volume);
  // Revokes the grants that name `disk` and are not committing.
  void revoke_grants(const Disk& disk);

  // The volume's grant, unless it has been applied or revoked. Valid until the table changes.
  const IssuedGrant* find_valid_grant(VolumeId volume) const;
  // The same, unless it was issued `max_age` ago or earlier.
  const IssuedGrant* find_outstanding_grant(VolumeId volume, Duration max_age) const;

  // The leader has refused a commit to release a copy first. The volume's next grant clears this.
  void record_interruption(VolumeId volume);
  bool is_interrupted(VolumeId volume, Duration max_age) const;

  FailoverHistory& get_history(VolumeId volume) { return entries_[volume].history; }
  // Whether the volume's last grant answered an idle report and has the epoch `epoch`.
  bool is_idle(VolumeId volume, Epoch epoch) const;

  // A request for a new buddy found no disk. The volume's next grant clears this.
  void record_missing_candidate(VolumeId volume) { entries_[volume].lacks_candidate = true; }
  bool lacks_candidate(VolumeId volume) const;

  // The primary of an unstarted volume has reached no buddy for a while.
  void record_failed_start(VolumeId volume) { entries_[volume].has_failed_start = true; }
  bool has_failed_start(VolumeId volume) const;

  void erase_volume(VolumeId volume) { entries_.erase(volume); }
  void prefetch_volume(VolumeId volume) const { prefetch_object(find_entry(volume)); }

 private:
  struct Entry {
    IssuedGrant grant;  // Its epoch is 0 if there is none.
    FailoverHistory history;
    MonotonicTime interruption_time = MonotonicTime::min();
    bool lacks_candidate = false;
    bool has_failed_start = false;
  };

  const Entry* find_entry(VolumeId volume) const;
  bool is_revoked(Epoch epoch, const Disk& disk) const;

  Runtime& runtime_;
  const ClusterState& state_;
  boost::unordered_flat_map<VolumeId, Entry> entries_;
  Epoch last_epoch_{};
  // By Disk::index: the grants through this epoch are revoked.
  std::vector<Epoch> revoked_epochs_;
};

}  // namespace buddy
