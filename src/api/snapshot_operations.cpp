// /v1/volumes/{volume}/snapshots and /v1/snapshot-groups.

#include "admin/snapshot_requests.h"
#include "api/operations.h"

namespace buddy {
namespace {

using Snapshot = proto::SnapshotDescription;

std::string get_snapshot_path(const ApiCall& call) {
  return call.parameters["volume"].get<std::string>() + "@" +
         call.parameters["snapshot"].get<std::string>();
}

Result<proto::VolumeDescription> fetch_confirmed_volume(const ApiCall& call) {
  auto volume = call.client.show_volume(call.parameters["volume"]);
  RETURN_IF_ERROR(volume.and_then(check_snapshots_known));
  return volume;
}

// Empty if the volume has no such snapshot.
Result<std::optional<Snapshot>> fetch_snapshot(const ApiCall& call) {
  const auto volume = fetch_confirmed_volume(call);
  RETURN_IF_ERROR(volume);
  for (const Snapshot& snapshot : volume->snapshots()) {
    if (snapshot.name() == call.parameters.value("snapshot", "")) return snapshot;
  }
  return std::nullopt;
}

tl::unexpected<Error> make_absence_error(const ApiCall& call) {
  return make_error(ErrorCode::kNotFound, "snapshot '{}' does not exist", get_snapshot_path(call));
}

Result<ApiReply> list_snapshots(const ApiCall& call) {
  const auto volume = fetch_confirmed_volume(call);
  RETURN_IF_ERROR(volume);
  ApiReply reply{200, {{"snapshots", ApiJson::array()}}};
  for (const Snapshot& snapshot : volume->snapshots())
    reply.body["snapshots"].push_back(describe_snapshot(volume->name(), snapshot));
  return reply;
}

Result<ApiReply> get_snapshot(const ApiCall& call) {
  const auto snapshot = fetch_snapshot(call);
  RETURN_IF_ERROR(snapshot);
  if (const std::optional<Snapshot>& found = *snapshot)
    return ApiReply{200, describe_snapshot(call.parameters["volume"], *found)};
  return make_absence_error(call);
}

Result<ApiReply> create_snapshot(const ApiCall& call) {
  RETURN_IF_ERROR(call.expect_volume(call.body["volume_id"]));
  const Result<proto::AdminRequest> request = make_create_snapshot_request(get_snapshot_path(call));
  RETURN_IF_ERROR(request);
  const Result<proto::AdminReply> creation = call.client.call(*request);
  if (!creation && creation.error().code == ErrorCode::kTimeout)
    return tl::unexpected(creation.error());
  return wait_for_duplicate(call, [&]() -> Result<ApiReply> {
    const auto snapshot = fetch_snapshot(call);
    RETURN_IF_ERROR(snapshot);
    const std::optional<Snapshot>& found = *snapshot;
    if (!found) return creation ? make_absence_error(call) : tl::unexpected(creation.error());
    if (found->is_pending()) {
      return make_error(ErrorCode::kUnavailable, "snapshot '{}' is still pending",
                        get_snapshot_path(call));
    }
    return ApiReply{creation ? 201 : 200, describe_snapshot(call.parameters["volume"], *found)};
  });
}

Result<ApiReply> create_snapshot_group(const ApiCall& call) {
  std::vector<GroupMember> members;
  for (const ApiJson& member : call.body["snapshots"]) {
    const Result<VolumeId> volume = parse_volume_id(member["volume_id"]);
    RETURN_IF_ERROR(volume);
    members.push_back({member["volume"], member["name"], *volume});
  }
  return wait_for_duplicate(call, [&] {
    return call.client.create_snapshot_group(members).map([&](const SnapshotGroup& group) {
      ApiReply reply{group.is_new ? 201 : 200, {{"snapshots", ApiJson::array()}}};
      for (size_t index = 0; index < members.size(); ++index) {
        reply.body["snapshots"].push_back(
            describe_snapshot(members[index].volume, group.snapshots[index]));
      }
      return reply;
    });
  });
}

Result<ApiReply> delete_snapshot(const ApiCall& call) {
  const std::string id = call.parameters["id"];
  RETURN_IF_ERROR(call.expect_volume(id.substr(0, id.find('-'))));
  Result<proto::AdminRequest> request = make_delete_snapshot_request(get_snapshot_path(call));
  RETURN_IF_ERROR(request);
  request->mutable_delete_snapshot()->set_expected_id(id);
  const Result<proto::AdminReply> deletion = call.client.call(*request);
  if (deletion) return ApiReply{204};
  if (is_retryable(deletion.error().code)) return tl::unexpected(deletion.error());
  const auto snapshot = fetch_snapshot(call);
  if (snapshot && !*snapshot) return ApiReply{204};
  return tl::unexpected(deletion.error());
}

}  // namespace

ApiJson describe_snapshot(const std::string& volume_name, const Snapshot& snapshot) {
  return {{"name", snapshot.name()},
          {"id", snapshot.id()},
          {"volume", volume_name},
          {"size_bytes", snapshot.size_bytes()},
          {"creation_time", snapshot.creation_time()},
          {"is_pending", snapshot.is_pending()},
          {"group_id", snapshot.group_id()},
          {"dependent_clones", snapshot.clones()}};
}

void add_snapshot_operations(OperationTable& operations) {
  operations.insert({{"list_snapshots", list_snapshots},
                     {"get_snapshot", get_snapshot},
                     {"create_snapshot", create_snapshot},
                     {"create_snapshot_group", create_snapshot_group},
                     {"delete_snapshot", delete_snapshot}});
}

}  // namespace buddy
