#include "frontend/exports/marker_record.h"

#include <utility>

namespace buddy {
namespace {

// Release 0.4.0 takes each of these flags for the first.
constexpr uint8_t kRevokedFlag = 1;
constexpr uint8_t kFormerOwnerFlag = 2;  // identity.random_id holds the former_owner.
constexpr uint8_t kFormerReaderFlag = 4;

// The export's name follows.
struct StoredMarker {
  uint16_t has_process = 0;
  uint8_t flags = 0;
  uint8_t was_obsolete = 0;
  uint32_t boot_hash = 0;
  uint32_t pid_namespace = 0;
  uint32_t pid = 0;
  // Without a process, it holds are_readers_recorded. Release 0.4.0 ignores that, and writes 0.
  uint64_t start_ticks = 0;
  ExportIdentity identity;
  UnlockState last_check;
};
static_assert(sizeof(StoredMarker) == 80);

}  // namespace

ExportIdentity get_export_identity(const VolumeInfo& info, const proto::AttachmentTable& table) {
  return {info.cluster_id, info.id, table.rollback_count()};
}

ExportIdentity get_export_identity(const std::string& path, const SnapshotInfo& info) {
  const auto entry = info.snapshot_ids.find(path.substr(path.find('@') + 1));
  return {entry == info.snapshot_ids.end() ? 0 : entry->second, info.volume, info.sequence};
}

std::string encode_marker(const MarkerRecord& record) {
  const ProcessId process = record.process.value_or(ProcessId());
  StoredMarker stored{
      .has_process = static_cast<uint16_t>(record.process.has_value()),
      .flags = static_cast<uint8_t>((record.is_revoked ? kRevokedFlag : 0) |
                                    (record.former_owner != 0 ? kFormerOwnerFlag : 0) |
                                    (record.is_former_reader ? kFormerReaderFlag : 0)),
      .was_obsolete = static_cast<uint8_t>(record.was_obsolete),
      .boot_hash = process.boot_hash,
      .pid_namespace = process.pid_namespace,
      .pid = process.pid,
      .start_ticks = record.process ? process.start_ticks : uint64_t{record.are_readers_recorded},
      .identity = record.identity,
      .last_check = record.last_check};
  if (record.former_owner != 0) stored.identity.random_id = record.former_owner;
  return std::string(reinterpret_cast<const char*>(&stored), sizeof(stored)) + record.export_name;
}

std::optional<MarkerRecord> decode_marker(std::string_view encoded) {
  ByteSpan bytes = std::as_bytes(std::span(encoded));
  StoredMarker stored;
  if (!consume_struct(bytes, stored)) return std::nullopt;
  MarkerRecord record{.export_name = std::string(encoded.substr(sizeof(stored))),
                      .identity = stored.identity,
                      .last_check = stored.last_check,
                      .is_revoked = (stored.flags & kRevokedFlag) != 0,
                      .was_obsolete = stored.was_obsolete != 0,
                      .is_former_reader = (stored.flags & kFormerReaderFlag) != 0,
                      .are_readers_recorded = stored.has_process == 0 && stored.start_ticks != 0};
  if ((stored.flags & kFormerOwnerFlag) != 0) {
    record.former_owner = std::exchange(record.identity.random_id, 0);
  }
  if (stored.has_process != 0) {
    record.process = {stored.boot_hash, stored.pid_namespace, stored.pid, stored.start_ticks};
  }
  return record;
}

}  // namespace buddy
