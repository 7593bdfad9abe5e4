// /v1/volumes/{volume}/attachments and /v1/gateways.

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "admin/admin_json.h"
#include "admin/attachment_requests.h"
#include "api/operations.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

// Its text is VOLUME_ID-CREATION_VERSION-NAME.
struct AttachmentId {
  std::string volume_id;
  uint64_t creation_version = 0;
  std::string name;
};

Result<AttachmentId> parse_attachment_id(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, absl::MaxSplits('-', 2));
  uint64_t version = 0;
  if (parts.size() == 3 && absl::SimpleAtoi(parts[1], &version) && !parts[2].empty())
    return AttachmentId{parts[0], version, parts[2]};
  return make_error(ErrorCode::kInvalidArgument, "{} is not the id of an attachment",
                    quote_text(text));
}

ApiJson describe_attachment(const std::string& volume_id, const proto::Attachment& attachment) {
  return {
      {"name", attachment.name()},
      {"id", fmt::format("{}-{}-{}", volume_id, attachment.creation_version(), attachment.name())},
      {"kind", get_kind_name(attachment.kind())},
      {"role", get_role_name(attachment.role())},
      {"gateway", attachment.gateway()},
      {"client", attachment.description()}};
}

Result<ApiReply> list_attachments(const ApiCall& call) {
  const auto volume = call.client.show_volume(call.parameters["volume"]);
  RETURN_IF_ERROR(volume);
  call.client.expect_volume(VolumeId{volume->id()});
  proto::AttachmentChange inspection;
  inspection.mutable_inspect();
  const auto result = call.client.change_attachments(volume->name(), inspection);
  RETURN_IF_ERROR(result);
  ApiReply reply{200, {{"attachments", ApiJson::array()}}};
  for (const proto::Attachment& attachment : result->table().attachments()) {
    reply.body["attachments"].push_back(
        describe_attachment(std::to_string(volume->id()), attachment));
  }
  return reply;
}

Result<proto::AttachmentChange::Attach> make_attach_request(const std::string& name,
                                                            const ApiJson& body) {
  RETURN_IF_ERROR(validate_attachment_name(name));
  proto::AttachmentChange::Attach request;
  request.set_name(name);
  request.set_gateway(body.value("gateway", ""));
  request.set_is_shared(body.value("mode", "") == "shared");
  request.set_is_read_only(body.value("mode", "") == "read-only");
  for (const std::string field : {"replace", "migrate_from"}) {
    if (!body.contains(field)) continue;
    const Result<AttachmentId> id = parse_attachment_id(body[field]);
    RETURN_IF_ERROR(id);
    if (id->volume_id != body.value("volume_id", "")) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is {}, which is an attachment of another volume than volume_id", field,
                        quote_text(body[field].get<std::string>()));
    }
    if (field == "replace") {
      request.set_replaced_name(id->name);
      request.set_replaced_creation_version(id->creation_version);
    } else {
      request.set_source_name(id->name);
      request.set_source_creation_version(id->creation_version);
    }
  }
  return request;
}

Result<ApiReply> create_attachment(const ApiCall& call) {
  const std::string volume_id = call.body["volume_id"];
  RETURN_IF_ERROR(call.expect_volume(volume_id));
  auto request = make_attach_request(call.parameters["attachment"], call.body);
  RETURN_IF_ERROR(request);
  const bool is_nbd = call.body.value("transport", "nbd") == "nbd";
  const Result<AttachedExport> attached =
      attach_volume(call.client, call.parameters["volume"], std::move(*request),
                    is_nbd ? Transport::kNbd : Transport::kVhostUser);
  RETURN_IF_ERROR(attached);
  ApiReply reply{200, describe_attachment(volume_id, attached->attachment)};
  reply.body[is_nbd ? "uri" : "socket"] = attached->address;
  if (is_nbd) reply.body["export"] = attached->export_name;
  return reply;
}

Result<ApiReply> delete_attachment(const ApiCall& call) {
  const Result<AttachmentId> id = parse_attachment_id(call.parameters["id"]);
  RETURN_IF_ERROR(id);
  RETURN_IF_ERROR(call.expect_volume(id->volume_id));
  if (const std::string name = call.parameters["attachment"]; id->name != name) {
    return make_error(ErrorCode::kInvalidArgument, "the id is that of attachment {}, not of {}",
                      quote_text(id->name), quote_text(name));
  }
  // The client of the primary would take a refused key for an outage.
  RETURN_IF_ERROR(call.client.show_volume(call.parameters["volume"]));
  proto::AttachmentChange change;
  change.mutable_detach()->set_name(id->name);
  change.mutable_detach()->set_creation_version(id->creation_version);
  change.mutable_detach()->set_requires_successor(call.parameters["if_successor"]);
  RETURN_IF_ERROR(change_attachments(call.client, call.parameters["volume"], change));
  return ApiReply{204};
}

Result<ApiReply> fence_gateway(const ApiCall& call) {
  const std::string gateway = call.parameters["gateway"];
  const Result<FenceReport> report = call.client.fence_gateway(gateway);
  RETURN_IF_ERROR(report);
  const Result<> completeness = report->check_complete(gateway);
  if (completeness) return ApiReply{200, describe_fence(*report)};
  if (!is_retryable(completeness.error().code)) return tl::unexpected(completeness.error());
  const HttpsResponse failure = make_error_response(completeness.error());
  ApiReply reply{failure.status, ApiJson::parse(failure.body)};
  reply.body["fence"] = describe_fence(*report);
  return reply;
}

}  // namespace

void add_attachment_operations(OperationTable& operations) {
  operations.insert({{"list_attachments", list_attachments},
                     {"create_attachment", create_attachment},
                     {"delete_attachment", delete_attachment},
                     {"fence_gateway", fence_gateway}});
}

}  // namespace buddy
