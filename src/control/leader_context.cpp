#include "control/leader_context.h"

#include "common/check.h"
#include "common/seeded_bug.h"
#include "control/state/prefetch.h"

namespace buddy {

LeaderContext::LeaderContext(Runtime& runtime, ReplicatedLog& log, HeartbeatMonitor& monitor,
                             ConnectionTable& connections)
    : runtime(runtime),
      log(log),
      queue(log.get_queue()),
      state(log.get_state()),
      monitor(monitor),
      connections(connections),
      grants(runtime, state) {
  // Rehashing would otherwise happen during the failovers that follow a takeover.
  volume_log_indexes_.reserve(state.volumes.size());
}

Epoch LeaderContext::allocate_epoch() {
  CHECK_LT(++epoch_counter_, uint64_t{1} << kEpochCounterBits);
  return make_epoch(state.term, epoch_counter_);
}

void LeaderContext::erase_volume(VolumeId volume) {
  volume_log_indexes_.erase(volume);
  grants.erase_volume(volume);
}

void LeaderContext::prefetch_volume(VolumeId volume) const {
  prefetch_object(state.volumes.find(volume));
  grants.prefetch_volume(volume);
  if (const auto entry = volume_log_indexes_.find(volume); entry != volume_log_indexes_.end())
    prefetch_object(&*entry);
}

void LeaderContext::add_volume_entry(VolumeId volume, proto::LogEntry entry) {
  volume_log_indexes_[volume] = queue.add_entry(std::move(entry));
}

void LeaderContext::add_commit(VolumeId volume, const IssuedGrant& grant, Sequence start_sequence) {
  const uint64_t log_index = volume_log_indexes_[volume] =
      queue.add_commit(volume, grant.epoch, *grant.proposer, *grant.candidate, start_sequence);
  grants.record_commit(volume, log_index);
}

bool LeaderContext::has_pending_change(VolumeId volume) const {
  const auto entry = volume_log_indexes_.find(volume);
  return entry != volume_log_indexes_.end() && entry->second > state.log_index;
}

void LeaderContext::copy_pending_change(VolumeId source, VolumeId target) {
  const uint64_t log_index = volume_log_indexes_[source];
  volume_log_indexes_[target] = log_index;
}

void LeaderContext::set_pending_change(const Disk& disk, uint64_t log_index) {
  disk_log_indexes_.resize(state.disks.size());
  disk_log_indexes_[disk.index] = log_index;
  grants.revoke_grants(disk);
}

void LeaderContext::add_position(const Disk& disk, uint64_t position) {
  uint64_t& highest_position = monitor.get_entry(disk).position;
  highest_position = std::max(highest_position, position);
  if (!is_bug_seeded("positions_are_not_recorded")) queue.add_position(disk, position);
}

}  // namespace buddy
