#include "replication/role/volume_rights.h"

#include <algorithm>

#include "attachment/reader_records.h"
#include "rpc/rights.h"

namespace buddy {
namespace {

using Change = proto::AttachmentChange;

bool is_own(const Principal& peer, const proto::Attachment& attachment) {
  return is_gateway_key(peer, attachment.gateway());
}

bool has_own_attachment(const Principal& peer, const proto::AttachmentTable& table) {
  return std::ranges::any_of(table.attachments(), [&](const proto::Attachment& attachment) {
    return is_own(peer, attachment) && attachment.role() != proto::Attachment::FENCED;
  });
}

// Whether `matches` selects no attachment of another gateway. The rules refuse or ignore a request
// that selects none at all.
template <typename Predicate>
bool selects_only_own(const Principal& peer, const proto::AttachmentTable& table,
                      Predicate matches) {
  return std::ranges::all_of(table.attachments(), [&](const proto::Attachment& attachment) {
    return !matches(attachment) || is_own(peer, attachment);
  });
}

bool is_within_own_attachments(const Principal& peer, const proto::AttachmentTable& table,
                               const Change& change) {
  return selects_only_own(peer, table, [&](const proto::Attachment& attachment) {
    if (change.has_release()) return attachment.generation() == change.release().generation();
    if (change.has_renew()) return attachment.name() == change.renew().name();
    if (change.has_open_token()) return attachment.token() == change.open_token().token();
    return change.has_report_exit() && attachment.has_process() &&
           is_same_process(attachment.process(), change.report_exit().process());
  });
}

// A reader can outlast its gateway's last attachment.
bool removes_own_reader(const Principal& peer, const proto::AttachmentTable& table,
                        const Change::Release& release) {
  return peer.role == KeyRole::kGateway && release.generation() == 0 &&
         release.removed_reader().gateway_hash() == hash_reader_name(peer.name) &&
         has_removable_reader(table, release.removed_reader());
}

}  // namespace

bool may_send_request(const Principal& peer, const proto::AttachmentTable& table,
                      const ClientRequest& request) {
  if (has_right(peer, Right::kUseAnyVolume)) return true;
  if (request.operation == Operation::kReserve || request.operation == Operation::kHoldWrites ||
      request.operation == Operation::kRequestReconnect) {
    return has_right(peer, Right::kManageVolumes);
  }
  if (request.snapshots.selected != 0 ||
      !(is_query(request.operation) || is_modification(request.operation))) {
    return has_own_attachment(peer, table);
  }
  // Generation 0 reads without an attachment, as VOLUME+ro does.
  return peer.role == KeyRole::kGateway && request.generation != 0 &&
         selects_only_own(peer, table, [&](const proto::Attachment& attachment) {
           return attachment.generation() == request.generation;
         });
}

bool may_affect_volume(const Principal& peer, const proto::AttachmentTable& table,
                       const ClientRequest& request, ByteSpan payload) {
  if (has_right(peer, Right::kUseAnyVolume)) return true;
  if (request.operation == Operation::kChangeAttachments) {
    Change change;
    return change.ParseFromArray(payload.data(), static_cast<int>(payload.size())) &&
           check_change_right(peer, table, change).has_value();
  }
  // may_send_request lets an ended generation pass, so that its refusal is kFenced.
  return may_send_request(peer, table, request) &&
         (peer.role != KeyRole::kGateway || has_own_attachment(peer, table));
}

void mask_foreign_clients(const Principal& peer, proto::AttachmentResult& result) {
  if (has_right(peer, Right::kUseAnyVolume)) return;
  // It stays visible whether an attachment has a client.
  const auto mask_client = [&](proto::Attachment& attachment) {
    if (attachment.client() != 0 && !is_own(peer, attachment)) attachment.set_client(1);
  };
  if (result.has_attachment()) mask_client(*result.mutable_attachment());
  if (!result.has_table()) return;
  for (proto::Attachment& attachment : *result.mutable_table()->mutable_attachments())
    mask_client(attachment);
}

Result<> check_change_right(const Principal& peer, const proto::AttachmentTable& table,
                            const Change& change) {
  if (has_right(peer, Right::kUseAnyVolume)) return {};
  switch (change.kind_case()) {
    case Change::kOpenName:
    case Change::kOpenLibrary:
      return check_self_attach(peer);
    case Change::kInspect:
      if (has_right(peer, Right::kInspect) && !change.inspect().has_added_reader()) return {};
      break;
    case Change::kOpenToken:
      // An open records the gateway that it names.
      if (const std::string& gateway = change.open_token().peer().gateway();
          !gateway.empty() && !is_gateway_key(peer, gateway)) {
        return tl::unexpected(make_unattached_error(peer, change.volume_name()));
      }
      break;
    case Change::kRelease:
      if (removes_own_reader(peer, table, change.release())) return {};
      // This is a step of `volume unlock`.
      if (has_right(peer, Right::kManageVolumes) && change.release().has_removed_reader() &&
          change.release().generation() == 0) {
        return {};
      }
      break;
    case Change::kRenew:
    case Change::kReportExit:
      break;
    default:
      return check_right(peer, Right::kManageVolumes);
  }
  if (has_own_attachment(peer, table) && is_within_own_attachments(peer, table, change)) return {};
  return tl::unexpected(make_unattached_error(peer, change.volume_name()));
}

}  // namespace buddy
