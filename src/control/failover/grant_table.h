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
  // The log index of its queued commit, or 0.
  uint64_t commit_index = 0;

  bool is_committing() const { return commit_index != 0; }
};

// One term's grants, and each volume's tokens for optional ones.
class GrantTable {
 public:
  GrantTable(Runtime& runtime, const ClusterState& state);

  // Replaces the volume's grant. `grant.epoch` is above every earlier one.
  void put_grant(VolumeId volume, const IssuedGrant& grant);
  // The commit of the volume's valid grant is queued at `log_index`.
  void record_commit(VolumeId volume, uint64_t log_index);
  void revoke_grant(VolumeId volume);
  // Revokes the grants that name `disk` and are not committing.
  void revoke_grants(const Disk& disk);

  // The volume's grant, unless it has been applied or revoked. Valid until the table changes.
  const IssuedGrant* find_valid_grant(VolumeId volume) const;
  // The same, unless it was issued `max_age` ago or earlier.
  const IssuedGrant* find_outstanding_grant(VolumeId volume, Duration max_age) const;

  // Takes a token for a reconfiguration that is not needed to resume service.
  bool take_token(VolumeId volume);

  // A request for a new buddy found no disk. The volume's next grant clears this.
  void record_missing_candidate(VolumeId volume) { entries_[volume].lacks_candidate = true; }
  bool lacks_candidate(VolumeId volume) const;

  void erase_volume(VolumeId volume) { entries_.erase(volume); }
  void prefetch_volume(VolumeId volume) const { prefetch_object(find_entry(volume)); }

 private:
  struct Entry {
    IssuedGrant grant;  // Its epoch is 0 if there is none.
    // The token bucket, as the time at which it is full again.
    MonotonicTime bucket_full_time{};
    bool lacks_candidate = false;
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
