#include "control/admin/request_ticket.h"

#include <set>
#include "common/seeded_bug.h"
#include "control/lineage/lineage_queries.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

std::string make_existence_subject(const std::string& volume_name) {
  return fmt::format("the existence of volume '{}'", volume_name);
}

std::string make_snapshot_subject(const std::string& volume_name, const std::string& name) {
  return fmt::format("the existence of snapshot '{}@{}'", volume_name, name);
}

// A resize needs none, because a volume never shrinks. A creation's volumes are protected by
// RequestTicket.last_volume_id, and a rollback's by its reservation.
std::string make_subject(const proto::AdminRequest& request) {
  if (request.has_delete_volume()) return make_existence_subject(request.delete_volume().name());
  if (request.has_delete_snapshot()) {
    return make_snapshot_subject(request.delete_snapshot().volume(),
                                 request.delete_snapshot().name());
  }
  if (request.has_create_snapshot()) {
    return make_snapshot_subject(request.create_snapshot().volume(),
                                 request.create_snapshot().name());
  }
  if (request.has_confirm_volume()) {
    return fmt::format("the confirmation of volume '{}'", request.confirm_volume().name());
  }
  if (request.has_set_volume_limits()) {
    return fmt::format("the limits of volume '{}'", request.set_volume_limits().name());
  }
  if (request.has_set_volume_labels()) {
    return fmt::format("the labels of volume '{}'", request.set_volume_labels().name());
  }
  if (request.has_move_volume())
    return fmt::format("the move of volume '{}'", request.move_volume().name());
  if (request.has_set_server_mode()) {
    return fmt::format("the mode of server '{}'", request.set_server_mode().name());
  }
  if (const proto::KeyChange& change = request.change_keys();
      change.has_create() || change.has_revoke()) {
    return fmt::format("key '{}'",
                       (change.has_create() ? change.create() : change.revoke()).name());
  }
  return request.has_update_settings() ? "the settings" : "";
}

// Fails if `volume` or its snapshot is a later one than the request means.
Result<> check_identity(const Volume& volume, const proto::AdminRequest& request) {
  RETURN_IF_ERROR(check_volume_id(volume.name, volume.id, VolumeId{request.expected_volume()}));
  if (volume.id > VolumeId{request.ticket().last_volume_id()}) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' was created after the request began", volume.name);
  }
  const proto::SnapshotName& deleted = request.delete_snapshot();
  const auto* snapshot =
      find_snapshot(volume.get_lineage(), deleted.name(), &proto::VolumeSnapshot::name);
  if (snapshot == nullptr) return {};
  return check_snapshot_id(volume.name + "@" + deleted.name(),
                           format_snapshot_id(volume.id, snapshot->request_id()),
                           deleted.expected_id());
}

}  // namespace

const std::string* get_changed_volume_name(const proto::AdminRequest& request) {
  if (request.has_resize_volume()) return &request.resize_volume().name();
  if (request.has_move_volume()) return &request.move_volume().name();
  if (request.has_set_volume_limits()) return &request.set_volume_limits().name();
  if (request.has_set_volume_labels()) return &request.set_volume_labels().name();
  if (request.has_create_snapshot()) return &request.create_snapshot().volume();
  if (request.has_delete_snapshot()) return &request.delete_snapshot().volume();
  if (request.has_decide_snapshot()) return &request.decide_snapshot().volume();
  if (request.has_roll_back_volume()) return &request.roll_back_volume().volume();
  if (request.has_confirm_volume()) return &request.confirm_volume().name();
  return request.has_delete_volume() ? &request.delete_volume().name() : nullptr;
}

bool is_cluster_change(const proto::AdminRequest& request) {
  return request.has_set_server_mode() || request.has_vouch_for_disks() ||
         request.has_clear_saved_tails() || request.has_confirm_restore() ||
         request.has_finalize_upgrade() || request.has_change_keys() || request.has_remove_cell() ||
         request.update_settings().ByteSizeLong() != 0;
}

bool needs_ticket(const proto::AdminRequest& request) {
  return request.has_create_volumes() || get_changed_volume_name(request) != nullptr ||
         is_cluster_change(request);
}

proto::RecordedRequest make_request_record(const proto::AdminRequest& request) {
  proto::RecordedRequest record;
  record.set_id(request.request_id());
  record.set_ticket_number(request.ticket().number());
  record.set_subject(make_subject(request));
  return record;
}

proto::LogEntry make_refusal_entry(const proto::AdminRequest& request, const Error& error) {
  proto::LogEntry entry;
  entry.mutable_add_counters();  // Changes nothing.
  proto::RecordedRequest& record = *entry.mutable_request();
  record.set_id(request.request_id());
  record.set_ticket_number(request.ticket().number());
  record.set_error_code(static_cast<uint32_t>(error.code));
  return entry;
}

bool is_request_applied(const ClusterState& state, uint64_t request_id) {
  return std::ranges::any_of(state.recent_requests, [&](const proto::RecordedRequest& record) {
    return record.id() == request_id && record.error_code() == 0;
  });
}

Result<> check_ticket(const ClusterState& state, const proto::AdminRequest& request) {
  const proto::RequestTicket& ticket = request.ticket();
  if (ticket.number() <= state.expired_ticket_number ||
      get_term(Epoch{ticket.number()}) <= state.restored_term) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the request has expired; an earlier attempt may have taken effect");
  }
  std::set<std::string> subjects = {make_subject(request)};
  for (const proto::VolumeSpecification& volume : request.create_volumes().volumes()) {
    if (is_bug_seeded("creation_is_repeated_after_deletion")) continue;
    subjects.insert(make_existence_subject(volume.name()));
  }
  subjects.erase("");
  for (const proto::RecordedRequest& record : state.recent_requests) {
    if (record.id() == request.request_id()) {
      return make_error(static_cast<ErrorCode>(record.error_code()),
                        "an earlier attempt of the request was refused, and its reply was lost; "
                        "repeat the command to get the reason");
    }
    if (record.ticket_number() > ticket.number() && subjects.contains(record.subject())) {
      return make_error(ErrorCode::kFailedPrecondition, "a later request has changed {}",
                        record.subject());
    }
  }
  if (const std::string* name = get_changed_volume_name(request)) {
    const auto entry = state.volume_ids.find(*name);
    if (entry != state.volume_ids.end())
      return check_identity(*state.volumes.find(entry->second), request);
  }
  return {};
}

}  // namespace buddy
