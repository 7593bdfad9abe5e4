#include "checkers/reply_checker.h"

#include "checkers/durability_checker.h"
#include "checkers/violation.h"

namespace buddy {

ReplyChecker::ReplyChecker(Deployment& deployment) : deployment_(deployment) {
  deployment.get_frame_monitor().add_observer(
      [this](const ObservedFrame& frame) { handle_frame(frame); });
  deployment.add_state_observer([this] { record_epochs(); });
}

void ReplyChecker::record_epochs() {
  const ClusterState& state = deployment_.get_state();
  const auto& histories = deployment_.get_observations().histories;
  for (const auto& [id, volume] : state.volumes) {
    if (const auto history = histories.find(id); history != histories.end()) {
      initial_write_ends_[id].try_emplace(volume.epoch,
                                          history->second.get_acknowledged_write_end());
    }
    if (const Disk* buddy = state.disks.find(volume.buddy);
        buddy != nullptr && volume.is_complete(buddy->id)) {
      complete_buddies_.try_emplace({id, volume.epoch}, buddy->address);
    }
    const Disk* primary = state.disks.find(volume.primary);
    if (primary == nullptr || !(primary->is_lost || volume.is_complete(primary->id))) continue;
    // A process that takes over the disk at another address may not continue the epoch.
    complete_primaries_.try_emplace({id, volume.epoch}, primary->address);
  }
}

// A deposed primary may reply late, but its write precedes every write of a later epoch.
void ReplyChecker::record_executed_write(const ClientRequest& request, Epoch epoch) {
  auto& histories = deployment_.get_observations().histories;
  const auto history = histories.find(request.volume);
  if (request.operation != Operation::kWrite || history == histories.end()) return;
  const auto& write_ends = initial_write_ends_[request.volume];
  const auto next_epoch = write_ends.upper_bound(epoch);
  history->second.record_executed_write(request.offset_bytes / kSectorBytes,
                                        next_epoch != write_ends.end()
                                            ? next_epoch->second
                                            : history->second.get_acknowledged_write_end());
}

void ReplyChecker::handle_frame(const ObservedFrame& frame) {
  const uint64_t connection = frame.stream.connection_number;
  if (const auto request = frame.decode_header<ClientRequest>()) {
    if (request->operation > Operation::kBlockStatus) return;
    const auto write = frame.payload.empty()
                           ? std::nullopt
                           : identify_sector(frame.payload, request->offset_bytes / kSectorBytes);
    const Volume* volume = deployment_.get_state().volumes.find(request->volume);
    requests_[{connection, request->request_id}] = {*request, write.value_or(WriteId{}),
                                                    volume == nullptr ? Epoch{} : volume->epoch};
  } else if (const auto reply = frame.decode_header<ClientReply>()) {
    const auto node = requests_.extract({connection, reply->request_id});
    if (!node || reply->status != ReplyStatus::kOk) return;
    deployment_.get_observations().record_result(check_reply(frame.stream, node.mapped(), *reply));
    record_executed_write(node.mapped().request, reply->epoch);
  }
}

Result<> ReplyChecker::check_reply(const StreamIdentity& stream, const SeenRequest& seen,
                                   const ClientReply& reply) {
  const ClusterState& state = deployment_.get_state();
  const Volume* volume = state.volumes.find(seen.request.volume);
  if (volume == nullptr) return {};
  const auto is_sender = [&](const auto& addresses) {
    const auto member = addresses.find({volume->id, reply.epoch});
    return member != addresses.end() &&
           member->second == stream.source.get_name() + ":" + stream.port;
  };
  // A snapshot never changes, so a deposed primary or a complete buddy may serve it too.
  const bool is_snapshot = seen.request.snapshots.selected != 0;
  if (is_snapshot && is_sender(complete_buddies_)) return {};
  if ((reply.epoch < seen.current_epoch && !is_snapshot) || !is_sender(complete_primaries_)) {
    return make_violation(
        "one primary: {} served volume {} in epoch {}, but is not the complete primary of that "
        "epoch, or epoch {} preceded the request",
        stream.source.get_name(), volume->id, reply.epoch, seen.current_epoch);
  }
  // A write of an earlier epoch was made durable on the members of that epoch.
  if (seen.write == WriteId{} || seen.request.epoch != volume->epoch ||
      !deployment_.get_world().get_random().generate_bool(sample_probability_)) {
    return {};
  }
  ++deployment_.get_observations().counters["check.acknowledgement"];
  return check_write_is_durable(deployment_, *volume, seen.request.offset_bytes / kSectorBytes,
                                seen.write);
}

}  // namespace buddy
