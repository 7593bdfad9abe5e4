#include "control/membership/log_witness.h"

namespace buddy {

void LogWitness::handle_heartbeat(const proto::Heartbeat& heartbeat) {
  const DiskId id{heartbeat.disk()};
  if (!heartbeat.has_decisive_position()) {
    positions_.erase(id);
    return;
  }
  // A restarted process may have an old disk.
  const Disk* disk = state_.disks.find(id);
  if (disk != nullptr && disk->incarnation == heartbeat.incarnation()) {
    positions_[id] = heartbeat.decisive_position();
  }
}

Result<proto::LogProof> LogWitness::prove_state() const {
  if (monitor_.get_reachable_count() == 0) {
    return make_error(ErrorCode::kUnavailable, "it hears no server that its state records");
  }
  for (const Disk* disk : state_.disks_by_index) RETURN_IF_ERROR(check_disk(*disk));
  proto::LogProof proof;
  proof.set_term(state_.term);
  proof.set_index(state_.log_index);
  return proof;
}

Result<> LogWitness::check_disk(const Disk& disk) const {
  const std::string& name = disk.server->name;
  if (monitor_.get_status(disk).is_reachable) {
    const auto position = positions_.find(disk.id);
    if (position == positions_.end()) {
      return make_error(ErrorCode::kUnavailable, "{} still follows a leader", name);
    }
    if (contains_position(state_, position->second)) return {};
    return make_error(ErrorCode::kUnavailable, "{} has seen the later record {}", name,
                      position->second.index());
  }
  for (const VolumeId id : disk.volumes) {
    const Volume& volume = *state_.volumes.find(id);
    if (!volume.is_member(disk.id)) continue;
    if (monitor_.get_status(*state_.disks.find(volume.get_other_member(disk.id))).is_reachable) {
      return make_error(ErrorCode::kUnavailable, "the absent {} may have reconfigured volume {}",
                        name, volume.name);
    }
  }
  return {};
}

}  // namespace buddy
