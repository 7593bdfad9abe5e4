#include "frontend/exports/former_claim.h"

#include <algorithm>

#include "attachment/former_attachment.h"
#include "frontend/exports/export_name.h"
#include "frontend/exports/peer.h"
#include "rpc/lineage.h"

namespace buddy {

using Entry = proto::Attachment;

bool is_marker_proven(const MarkerRecord& record, const proto::AttachmentTable& table) {
  // The primary admits a tag only at the gateway that has claimed it.
  if (is_tag_marker(record)) return true;
  // A snapshot's session has no owner number, so this excludes only the volumes of later releases.
  if (is_snapshot_path(record.export_name)) return table.former_owner() != 0;
  if (record.is_former_reader) {
    return are_owners_of_one_volume(record.former_owner, table.former_owner());
  }
  return std::ranges::any_of(table.attachments(), [&](const Entry& entry) {
    if (record.process) return get_attached_process(entry) == record.process;
    return entry.kind() == Entry::UNIDENTIFIED && entry.former_owner() == record.former_owner &&
           (record.former_owner != 0 || is_unclaimed(entry));
  });
}

bool is_tag_marker(const MarkerRecord& record) {
  const Result<ExportName> name = parse_export_name(record.export_name);
  return name && name->kind == ExportName::Kind::kFormerTag;
}

std::optional<proto::AttachmentChange> make_former_claim(const MarkerRecord& record,
                                                         const proto::AttachmentTable& table,
                                                         const std::string& gateway) {
  if (record.former_owner == 0 ||
      std::ranges::none_of(table.attachments(), [&](const Entry& entry) {
        return is_unclaimed(entry) && entry.former_owner() == record.former_owner;
      })) {
    return std::nullopt;
  }
  proto::AttachmentChange change;
  change.mutable_claim_former()->set_former_owner(record.former_owner);
  change.mutable_claim_former()->set_gateway(gateway);
  return change;
}

}  // namespace buddy
