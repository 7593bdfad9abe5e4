#pragma once

// What the components of one term's leader share. None of it is durable.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "control/log/replicated_log.h"
#include "control/membership/heartbeat_monitor.h"

namespace buddy {

enum class Cause : uint8_t;

// The last epoch issued for a volume. Only this one can commit.
struct IssuedGrant {
  Epoch epoch{};
  uint64_t attempt = 0;
  const Disk* proposer = nullptr;
  const Disk* candidate = nullptr;
  // DiskActivity::generation at the time of the grant.
  uint32_t proposer_generation = 0;
  uint32_t candidate_generation = 0;
  MonotonicTime issue_time{};
  Cause cause{};
  // The log index of its queued commit, or 0.
  uint64_t commit_index = 0;

  bool is_committing() const { return commit_index != 0; }
};

struct VolumeActivity {
  // The log index of the volume's last queued change.
  uint64_t pending_index = 0;
  std::optional<IssuedGrant> grant;
  // The token bucket, as the time at which it is full again.
  MonotonicTime bucket_full_time{};
};

// The effect of queued changes on a disk.
struct DiskActivity {
  // Increases when a restart or the loss of the disk is queued, which voids its grants and fills.
  uint32_t generation = 0;
  uint64_t pending_index = 0;
  uint64_t pending_reserved_bytes = 0;
  uint64_t pending_primary_count = 0;
};

struct RegistrationRefusal {
  std::string reason;
  // A server that is still refused repeats its registration before this time.
  MonotonicTime expiry_time{};
};

class LeaderContext {
 public:
  LeaderContext(Runtime& runtime, ReplicatedLog& log, HeartbeatMonitor& monitor,
                ConnectionTable& connections);

  Epoch allocate_epoch();
  // `id` is a disk of the state.
  const Disk& get_disk(DiskId id) const { return *state.disks.find(id); }

  // The references are valid until the next call.
  VolumeActivity& get_activity(VolumeId volume) { return volume_activities_[volume]; }
  DiskActivity& get_activity(const Disk& disk);
  const VolumeActivity* find_activity(VolumeId volume) const;
  void erase_activity(VolumeId volume) {
    volume_activities_.erase(volume);
    volumes_without_candidate.erase(volume);
  }
  // Call for a whole batch before handling it, so that its cache misses overlap.
  void prefetch_volume(VolumeId volume) const;

  // Queues a change of `volume`, which then gets no epoch and no release until it is applied.
  void add_volume_entry(VolumeId volume, proto::LogEntry entry);
  bool has_pending_change(VolumeId volume) const;
  // Makes the queued change of `source` count as a change of `target` too.
  void copy_pending_change(VolumeId source, VolumeId target) {
    const uint64_t index = get_activity(source).pending_index;
    get_activity(target).pending_index = index;
  }
  // A restart or the loss of the disk is queued.
  bool has_pending_change(const Disk& disk) {
    return get_activity(disk).pending_index > state.log_index;
  }
  // Records that `disk` has reached a durable store position.
  void add_position(const Disk& disk, uint64_t position);

  // The volume's grant, unless it has been applied, or voided by a restart or the loss of either
  // disk.
  IssuedGrant* find_valid_grant(VolumeId volume);
  // The same, unless it was issued `max_age` ago or earlier.
  IssuedGrant* find_outstanding_grant(VolumeId volume, Duration max_age);
  // Takes a token for a reconfiguration that is not needed to resume service.
  bool take_token(VolumeId volume);

  Runtime& runtime;
  ReplicatedLog& log;
  RecordQueue& queue;
  const ClusterState& state;
  HeartbeatMonitor& monitor;
  ConnectionTable& connections;
  proto::ControlStatus counts;
  // Those whose last request for a new buddy found no disk.
  boost::unordered_flat_set<VolumeId> volumes_without_candidate;
  // By the name that the server gave.
  std::map<std::string, RegistrationRefusal> registration_refusals;

 private:
  uint64_t epoch_counter_ = 0;
  boost::unordered_flat_map<VolumeId, VolumeActivity> volume_activities_;
  std::vector<DiskActivity> disk_activities_;
};

}  // namespace buddy
