#include "control/leader_context.h"

#include "common/check.h"
#include "common/seeded_bug.h"
#include "control/state/prefetch.h"

namespace buddy {
namespace {

constexpr int kTokenCapacity = 10;
constexpr Duration kTokenInterval = 60s;

}  // namespace

LeaderContext::LeaderContext(Runtime& runtime, ReplicatedLog& log, HeartbeatMonitor& monitor,
                             ConnectionTable& connections)
    : runtime(runtime),
      log(log),
      queue(log.get_queue()),
      state(log.get_state()),
      monitor(monitor),
      connections(connections) {
  // Rehashing would otherwise happen during the failovers that follow a takeover.
  volume_activities_.reserve(state.volumes.size());
}

Epoch LeaderContext::allocate_epoch() {
  CHECK_LT(++epoch_counter_, uint64_t{1} << kEpochCounterBits);
  return make_epoch(state.term, epoch_counter_);
}

DiskActivity& LeaderContext::get_activity(const Disk& disk) {
  if (disk.index >= disk_activities_.size()) disk_activities_.resize(state.disks.size());
  return disk_activities_[disk.index];
}

const VolumeActivity* LeaderContext::find_activity(VolumeId volume) const {
  const auto entry = volume_activities_.find(volume);
  return entry == volume_activities_.end() ? nullptr : &entry->second;
}

void LeaderContext::prefetch_volume(VolumeId volume) const {
  prefetch_object(state.volumes.find(volume));
  prefetch_object(find_activity(volume));
}

void LeaderContext::add_volume_entry(VolumeId volume, proto::LogEntry entry) {
  get_activity(volume).pending_index = queue.add_entry(std::move(entry));
}

bool LeaderContext::has_pending_change(VolumeId volume) const {
  const VolumeActivity* activity = find_activity(volume);
  return activity != nullptr && activity->pending_index > state.log_index;
}

void LeaderContext::add_position(const Disk& disk, uint64_t position) {
  uint64_t& highest_position = monitor.get_entry(disk).position;
  highest_position = std::max(highest_position, position);
  if (!is_bug_seeded("positions_are_not_recorded")) queue.add_position(disk, position);
}

IssuedGrant* LeaderContext::find_valid_grant(VolumeId volume) {
  const auto entry = volume_activities_.find(volume);
  if (entry == volume_activities_.end()) return nullptr;
  std::optional<IssuedGrant>& grant = entry->second.grant;
  if (!grant) return nullptr;
  const bool is_valid =
      grant->is_committing()
          ? grant->commit_index > state.log_index
          : get_activity(*grant->proposer).generation == grant->proposer_generation &&
                get_activity(*grant->candidate).generation == grant->candidate_generation;
  return is_valid ? &*grant : nullptr;
}

IssuedGrant* LeaderContext::find_outstanding_grant(VolumeId volume, Duration max_age) {
  IssuedGrant* grant = find_valid_grant(volume);
  const bool is_recent = grant != nullptr && runtime.get_time() - grant->issue_time < max_age;
  return is_recent ? grant : nullptr;
}

bool LeaderContext::take_token(VolumeId volume) {
  const MonotonicTime now = runtime.get_time();
  MonotonicTime& full_time = get_activity(volume).bucket_full_time;
  const MonotonicTime next_full_time = std::max(full_time, now) + kTokenInterval;
  if (next_full_time - now > kTokenCapacity * kTokenInterval) return false;
  full_time = next_full_time;
  return true;
}

}  // namespace buddy
