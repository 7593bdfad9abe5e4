#include "admin/attachment_requests.h"

#include <cctype>

#include "admin/socket_requests.h"
#include "attachment/endpoint.h"
#include "attachment/gateway_access.h"
#include "attachment/reader_records.h"
#include "runtime/socket_address.h"

namespace buddy {
namespace {

std::string escape_uri_path(std::string_view path) {
  std::string escaped;
  for (const unsigned char byte : path) {
    const bool is_plain = byte < 0x80 && (std::isalnum(byte) != 0 ||
                                          std::string_view("/-._~").find(static_cast<char>(byte)) !=
                                              std::string_view::npos);
    escaped += is_plain ? std::string(1, static_cast<char>(byte)) : fmt::format("%{:02X}", byte);
  }
  return escaped;
}

// `address` is a gateway's listen address.
std::string format_uri(const std::string& address, const std::string& export_name) {
  const auto path = get_unix_path(address);
  return path ? fmt::format("nbd+unix:///{}?socket={}", export_name, escape_uri_path(*path))
              : fmt::format("nbd://{}/{}", address, export_name);
}

// Controllers that have restarted do not know a gateway that is down, but the volume may.
Result<proto::ProcessStatus> find_gateway(AdminClient& client, const std::string& volume_name,
                                          const proto::AttachmentChange::Attach& request) {
  Result<proto::ProcessStatus> gateway = client.find_gateway(request.gateway());
  if (gateway || gateway.error().code != ErrorCode::kNotFound) return gateway;
  proto::AttachmentChange inspection;
  inspection.mutable_inspect();
  const auto state = client.change_attachments(volume_name, inspection);
  RETURN_IF_ERROR(state);
  const bool is_known = request.gateway().empty()
                            ? find_by_name(state->table(), request.name()) != nullptr
                            : names_gateway(state->table(), request.gateway());
  if (!is_known) return gateway;
  return make_error(ErrorCode::kUnavailable,
                    "the address of the attachment's gateway is unknown until that starts: {}",
                    gateway.error().message);
}

// A primary knows snapshots only by their sequence, which simultaneous ones share. So its unlock
// can keep the record of a deleted snapshot. A later sequence under that name proves the deletion.
Result<> remove_readers_of_replaced_snapshots(AdminClient& client, const std::string& volume_name,
                                              const proto::AttachmentTable& table) {
  if (std::ranges::none_of(table.readers(), &proto::ReaderRecord::has_snapshot_sequence)) return {};
  const Result<proto::VolumeDescription> volume = client.show_volume(volume_name);
  RETURN_IF_ERROR(volume);
  for (const proto::SnapshotDescription& snapshot : volume->snapshots()) {
    const std::string path = volume_name + '@' + snapshot.name();
    const auto is_of_snapshot = [hash = hash_reader_name(path)](const proto::ReaderRecord& reader) {
      return reader.export_hash() == hash && reader.has_snapshot_sequence();
    };
    if (snapshot.is_pending() || std::ranges::none_of(table.readers(), is_of_snapshot)) continue;
    const Result<SnapshotInfo> info = client.look_up_snapshot(path);
    if (!info && info.error().code == ErrorCode::kNotFound) continue;
    RETURN_IF_ERROR(info);
    for (const proto::ReaderRecord& reader : table.readers()) {
      if (!is_of_snapshot(reader) || reader.snapshot_sequence() >= info->sequence) continue;
      proto::AttachmentChange change;
      *change.mutable_release()->mutable_removed_reader() = reader;
      RETURN_IF_ERROR(client.change_attachments(volume_name, change));
    }
  }
  return {};
}

}  // namespace

Result<AttachedExport> attach_volume(AdminClient& client, const std::string& volume_name,
                                     proto::AttachmentChange::Attach request, Transport transport) {
  const Result<proto::VolumeDescription> volume = client.show_volume(volume_name);
  RETURN_IF_ERROR(volume);
  client.expect_volume(VolumeId{volume->id()});
  const Result<proto::ProcessStatus> gateway = find_gateway(client, volume_name, request);
  RETURN_IF_ERROR(gateway);
  request.set_gateway(gateway->name());
  proto::AttachmentChange change;
  *change.mutable_attach() = std::move(request);
  const auto result = change_attachments(client, volume_name, change);
  RETURN_IF_ERROR(result);
  const std::string export_name =
      format_endpoint({volume_name, VolumeId{volume->id()}, result->attachment().token()});
  const Result<std::string> address = transport == Transport::kNbd
                                          ? format_uri(gateway->address(), export_name)
                                          : open_socket(client, gateway->name(), export_name);
  if (!address) return tl::unexpected(address.error());
  return AttachedExport{result->attachment(), *gateway, export_name, *address};
}

Result<proto::AttachmentResult> change_attachments(AdminClient& client,
                                                   const std::string& volume_name,
                                                   const proto::AttachmentChange& change) {
  Result<proto::AttachmentResult> result = client.change_attachments(volume_name, change);
  const bool may_end_attachment = change.has_detach() || change.has_detach_gateway() ||
                                  !change.attach().replaced_name().empty();
  if (result && may_end_attachment) remove_ended_sockets(client, volume_name);
  if (result && change.has_unlock())
    RETURN_IF_ERROR(remove_readers_of_replaced_snapshots(client, volume_name, result->table()));
  if (result && change.has_detach_gateway()) {
    const std::string& gateway = change.detach_gateway().gateway();
    RETURN_IF_ERROR(check_detached_from(result->table(), volume_name, gateway));
    if (!names_gateway(result->table(), gateway)) RETURN_IF_ERROR(client.check_gateway(gateway));
  }
  return result;
}

}  // namespace buddy
