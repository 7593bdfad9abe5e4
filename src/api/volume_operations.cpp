// /v1/volumes and /v1/volumes/{volume}.

#include <boost/algorithm/string/case_conv.hpp>

#include "admin/cluster_settings.h"
#include "admin/reply_merge.h"
#include "admin/snapshot_requests.h"
#include "api/operations.h"
#include "control/restore/substitute_names.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

using Labels = google::protobuf::RepeatedPtrField<std::string>;
using Volume = proto::VolumeDescription;

ApiJson describe_volume(const Volume& volume) {
  ApiJson labels = ApiJson::object();
  for (const std::string& label : volume.labels()) {
    const size_t separator = label.find('=');
    labels[label.substr(0, separator)] = label.substr(separator + 1);
  }
  ApiJson json = ApiJson::object();
  // Growing the object would copy its values, which dominates the time of a page.
  json.get_ref<ApiJson::object_t&>().reserve(proto::VolumeDescription::descriptor()->field_count());
  json["name"] = volume.name();
  json["id"] = std::to_string(volume.id());
  json["size_bytes"] = volume.size_bytes();
  json["used_bytes"] = volume.has_used_bytes() ? ApiJson(volume.used_bytes()) : ApiJson();
  json["state"] = format_enum_name(proto::VolumeState_Name(volume.state()));
  json["reason"] = volume.reason();
  json["labels"] = std::move(labels);
  json["limits"]["max_operations_per_second"] = volume.limits().max_operations_per_second();
  json["limits"]["max_bytes_per_second"] = volume.limits().max_bytes_per_second();
  json["preferred_zone"] = volume.preferred_zone();
  json["source_snapshot_id"] = volume.source_snapshot_id();
  json["cell"] = volume.cell();
  json["primary"] = volume.primary();
  json["buddy"] = volume.buddy();
  return json;
}

Result<Labels> parse_labels(const ApiJson& object) {
  Labels labels;
  for (const auto& [key, value] : object.items()) {
    RETURN_IF_ERROR(validate_name("label key", key));
    labels.Add(key + "=" + value.get<std::string>());
  }
  std::sort(labels.begin(), labels.end());
  RETURN_IF_ERROR(validate_labels(labels));
  return labels;
}

// Leaves the fields of `message` unchanged that `limits` lacks.
template <typename Message>
void parse_limits(const ApiJson& limits, Message& message) {
  if (limits.contains("max_operations_per_second"))
    message.set_max_operations_per_second(limits["max_operations_per_second"]);
  if (limits.contains("max_bytes_per_second"))
    message.set_max_bytes_per_second(limits["max_bytes_per_second"]);
}

proto::AdminRequest make_list_request(const ApiJson& parameters) {
  proto::AdminRequest request;
  proto::ListVolumes& query = *request.mutable_list_volumes();
  query.set_after_name(parameters.value("cursor", ""));
  query.set_limit(parameters["limit"]);
  query.set_name_part(parameters.value("name_contains", ""));
  query.set_server(parameters.value("server", ""));
  query.set_gateway(parameters.value("gateway", ""));
  if (proto::VolumeState state{}; proto::VolumeState_Parse(
          "VOLUME_" + boost::to_upper_copy(parameters.value("state", "")), &state)) {
    query.set_state(state);
  }
  for (const ApiJson& label : parameters.value("label", ApiJson::array()))
    query.add_labels(label.get<std::string>());
  std::sort(query.mutable_labels()->begin(), query.mutable_labels()->end());
  return request;
}

Result<ApiReply> list_volumes(const ApiCall& call) {
  if (call.parameters.contains("cell")) {
    const CellId cell{call.parameters["cell"].get<uint32_t>()};
    if (std::ranges::count(call.client.list_cells(), cell) == 0)
      return make_error(ErrorCode::kNotFound, "cell {} does not exist", cell);
    call.client.select_cell(cell);
  }
  proto::AdminRequest request = make_list_request(call.parameters);
  proto::ListVolumes& query = *request.mutable_list_volumes();
  ApiJson volumes = ApiJson::array();
  // A leader examines a limited number of volumes for each request.
  do {
    const Result<proto::AdminReply> reply = call.scan_cluster(request);
    RETURN_IF_ERROR(reply);
    RETURN_IF_ERROR(check_complete_list(*reply));
    const proto::VolumePage& page = reply->volume_page();
    if (page.may_lack_volumes()) {
      return make_error(ErrorCode::kUnavailable,
                        "a restore is unconfirmed, so absent servers may have further volumes");
    }
    if (page.unreported_count() > 0) {
      return make_error(ErrorCode::kUnavailable,
                        "no primary has reported the attachments of {} volume(s)",
                        page.unreported_count());
    }
    for (const Volume& volume : page.volumes()) {
      if (volume.name() == make_import_name(VolumeId{volume.id()}) &&
          !volume.is_named_like_import())
        continue;
      volumes.push_back(describe_volume(volume));
      query.set_limit(query.limit() - 1);
    }
    query.set_after_name(page.next_after_name());
  } while (query.limit() > 0 && !query.after_name().empty());
  ApiReply reply;
  reply.body["volumes"] = std::move(volumes);
  reply.body["next_cursor"] = query.after_name().empty() ? ApiJson() : ApiJson(query.after_name());
  return reply;
}

Result<ApiReply> get_volume(const ApiCall& call) {
  return call.client.show_volume(call.parameters["volume"]).map([](const Volume& volume) {
    return ApiReply{200, describe_volume(volume)};
  });
}

Result<proto::AdminRequest> make_create_request(const std::string& name, const ApiJson& body) {
  Result<proto::AdminRequest> request = proto::AdminRequest();
  if (body.contains("source")) {
    const ApiJson& source = body["source"];
    request = make_clone_request(
        source["volume"].get<std::string>() + "@" + source["snapshot"].get<std::string>(), name);
    RETURN_IF_ERROR(request);
  } else if (body.contains("size_bytes")) {
    request->mutable_create_volumes()->add_volumes()->set_name(name);
  } else {
    return make_error(ErrorCode::kInvalidArgument, "the body needs size_bytes or source");
  }
  proto::VolumeSpecification& volume = *request->mutable_create_volumes()->mutable_volumes(0);
  if (body.contains("source")) volume.set_source_snapshot_id(body["source"]["snapshot_id"]);
  volume.set_size_bytes(body.value("size_bytes", uint64_t{0}));
  volume.set_preferred_zone(body.value("preferred_zone", ""));
  parse_limits(body.value("limits", ApiJson::object()), *volume.mutable_limits());
  Result<Labels> labels = parse_labels(body.value("labels", ApiJson::object()));
  RETURN_IF_ERROR(labels);
  *volume.mutable_labels() = std::move(*labels);
  if (volume.size_bytes() != 0) RETURN_IF_ERROR(validate_volume(volume));
  return request;
}

// Returns the name of a field that differs, or null.
const char* find_difference(const proto::VolumeSpecification& expected, const Volume& volume) {
  if (expected.source_snapshot_id() != volume.source_snapshot_id()) return "source";
  if (expected.size_bytes() != 0 && expected.size_bytes() != volume.size_bytes())
    return "size_bytes";
  if (expected.preferred_zone() != volume.preferred_zone()) return "preferred_zone";
  if (expected.limits().SerializeAsString() != volume.limits().SerializeAsString()) return "limits";
  return std::ranges::equal(expected.labels(), volume.labels()) ? nullptr : "labels";
}

Result<ApiReply> create_volume(const ApiCall& call) {
  const std::string name = call.parameters["volume"];
  const Result<proto::AdminRequest> request = make_create_request(name, call.body);
  RETURN_IF_ERROR(request);
  const Result<proto::AdminReply> creation = call.client.call(*request);
  if (!creation && is_retryable(creation.error().code)) return tl::unexpected(creation.error());
  // A repetition can fail in any way, such as for a source that has been deleted since.
  return wait_for_duplicate(call, [&]() -> Result<ApiReply> {
    const Result<Volume> volume = call.client.show_volume(name);
    const bool is_absent = !volume && volume.error().code == ErrorCode::kNotFound;
    if (is_absent && !creation && creation.error().code != ErrorCode::kAlreadyExists)
      return tl::unexpected(creation.error());
    if (is_absent)
      return make_error(ErrorCode::kUnavailable, "volume '{}' is being created or deleted", name);
    RETURN_IF_ERROR(volume);
    if (const char* field = find_difference(request->create_volumes().volumes(0), *volume)) {
      return make_error(ErrorCode::kAlreadyExists, "volume '{}' already exists, and differs in {}",
                        name, field);
    }
    if (volume->epoch() == 0)
      return make_error(ErrorCode::kUnavailable, "volume '{}' has not started yet", name);
    return ApiReply{creation ? 201 : 200, describe_volume(*volume)};
  });
}

// The requests that would give `volume` the fields of `body`.
Result<std::vector<proto::AdminRequest>> plan_update(const Volume& volume, const ApiJson& body) {
  std::vector<proto::AdminRequest> requests;
  if (const uint64_t size_bytes = body.value("size_bytes", volume.size_bytes());
      size_bytes != volume.size_bytes()) {
    proto::ResizeVolume& resize = *requests.emplace_back().mutable_resize_volume();
    resize.set_name(volume.name());
    resize.set_size_bytes(size_bytes);
  }
  proto::VolumeLimits limits = volume.limits();
  parse_limits(body.value("limits", ApiJson::object()), limits);
  if (limits.SerializeAsString() != volume.limits().SerializeAsString()) {
    RETURN_IF_ERROR(
        validate_volume_limits(limits.max_operations_per_second(), limits.max_bytes_per_second()));
    proto::SetVolumeLimits& change = *requests.emplace_back().mutable_set_volume_limits();
    change.set_name(volume.name());
    parse_limits(body["limits"], change);
  }
  Result<Labels> labels = body.contains("labels") ? parse_labels(body["labels"]) : volume.labels();
  RETURN_IF_ERROR(labels);
  if (!std::ranges::equal(*labels, volume.labels())) {
    proto::SetVolumeLabels& change = *requests.emplace_back().mutable_set_volume_labels();
    change.set_name(volume.name());
    *change.mutable_labels() = std::move(*labels);
  }
  return requests;
}

Result<ApiReply> update_volume(const ApiCall& call) {
  RETURN_IF_ERROR(call.expect_volume(call.parameters["id"]));
  const std::string name = call.parameters["volume"];
  Result<Volume> volume = call.client.show_volume(name);
  RETURN_IF_ERROR(volume);
  auto requests = plan_update(*volume, call.body);
  RETURN_IF_ERROR(requests);
  for (const proto::AdminRequest& request : *requests) {
    const Result<proto::AdminReply> reply = call.client.call(request);
    if (!reply && reply.error().code != ErrorCode::kFailedPrecondition)
      return tl::unexpected(reply.error());
    volume = reply ? reply->volume() : call.client.show_volume(name);
    RETURN_IF_ERROR(volume);
    // A concurrent duplicate may have overtaken the request.
    const auto remaining = plan_update(*volume, call.body).value_or(*requests);
    if (!reply && std::ranges::count(remaining, request.command_case(),
                                     &proto::AdminRequest::command_case) > 0) {
      return tl::unexpected(reply.error());
    }
  }
  if (call.body.value("reconnect", false)) RETURN_IF_ERROR(call.client.request_reconnect(name));
  return ApiReply{200, describe_volume(*volume)};
}

Result<ApiReply> delete_volume(const ApiCall& call) {
  RETURN_IF_ERROR(call.expect_volume(call.parameters["id"]));
  const std::string name = call.parameters["volume"];
  const Result<> deletion = call.client.delete_volume(name, call.parameters["force"]);
  if (deletion || deletion.error().code == ErrorCode::kNotFound) return ApiReply{204};
  if (deletion.error().code != ErrorCode::kFailedPrecondition)
    return tl::unexpected(deletion.error());
  // A concurrent duplicate may have overtaken the request.
  const Result<Volume> volume = call.client.show_volume(name);
  if (!volume && volume.error().code == ErrorCode::kNotFound) return ApiReply{204};
  return tl::unexpected(deletion.error());
}

}  // namespace

void add_volume_operations(OperationTable& operations) {
  operations.insert({{"list_volumes", list_volumes},
                     {"get_volume", get_volume},
                     {"create_volume", create_volume},
                     {"update_volume", update_volume},
                     {"delete_volume", delete_volume}});
}

}  // namespace buddy
