#include "checkers/reply_checker.h"

#include "checkers/durability_checker.h"
#include "checkers/violation.h"

namespace buddy {

ReplyChecker::ReplyChecker(Deployment& deployment) : deployment_(deployment) {
  deployment.get_frame_monitor().add_observer(
      [this](const ObservedFrame& frame) { handle_frame(frame); });
}

void ReplyChecker::handle_frame(const ObservedFrame& frame) {
  const uint64_t connection = frame.stream.connection_number;
  if (const auto request = frame.decode_header<ClientRequest>()) {
    if (request->operation > Operation::kBlockStatus) return;
    const auto write = frame.payload.empty()
                           ? std::nullopt
                           : identify_sector(frame.payload, request->offset_bytes / kSectorBytes);
    requests_[{connection, request->request_id}] = {*request, write.value_or(WriteId{})};
  } else if (const auto reply = frame.decode_header<ClientReply>()) {
    const auto node = requests_.extract({connection, reply->request_id});
    if (!node || reply->status != ReplyStatus::kOk) return;
    deployment_.get_observations().record_result(check_reply(frame.stream, node.mapped()));
  }
}

Result<> ReplyChecker::check_reply(const StreamIdentity& stream, const SeenRequest& seen) {
  const ClusterState& state = deployment_.get_state();
  const Volume* volume = state.volumes.find(seen.request.volume);
  if (volume == nullptr) return {};
  const Disk& primary = *state.disks.find(volume->primary);
  const bool is_complete = primary.is_lost || volume->is_complete(primary.id);
  if (primary.address != stream.source.get_name() + ":" + stream.port || !is_complete) {
    return make_violation("one primary: {} served volume {}, but epoch {} has the {} primary {}",
                          stream.source.get_name(), volume->id, volume->epoch,
                          is_complete ? "complete" : "incomplete", primary.address);
  }
  // A write of an earlier epoch was made durable on the members of that epoch.
  if (seen.write == WriteId{} || seen.request.epoch != volume->epoch ||
      !deployment_.get_world().get_random().generate_bool(sample_probability_)) {
    return {};
  }
  ++deployment_.get_observations().counters["check.acknowledgement"];
  for (const DiskId member : {volume->primary, volume->buddy}) {
    RETURN_IF_ERROR(check_write_is_durable(deployment_, volume->id, member,
                                           seen.request.offset_bytes / kSectorBytes, seen.write));
  }
  return {};
}

}  // namespace buddy
