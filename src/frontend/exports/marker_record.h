#pragma once

// What a gateway stores about the clients of an export name without a token.

#include <optional>
#include <string>

#include "client/snapshot_client.h"

namespace buddy {

// What an export name means.
struct ExportIdentity {
  bool operator==(const ExportIdentity&) const = default;

  // Of a volume's cluster, or of a snapshot. A converted session has 0 until its volume proves it.
  uint64_t random_id = 0;
  VolumeId volume{};
  uint64_t version = 0;  // A volume's rollback_count, or a snapshot's sequence.
};

ExportIdentity get_export_identity(const VolumeInfo& info, const proto::AttachmentTable& table);
ExportIdentity get_export_identity(const std::string& path, const SnapshotInfo& info);

// An observation of the volume that an export name starts with.
struct UnlockState {
  bool operator==(const UnlockState&) const = default;

  ExportIdentity identity;  // The volume 0 means that there has been none.
  uint64_t unlock_count = 0;
};

struct MarkerRecord {
  std::string export_name;
  // Empty for the one marker of all unidentified peers.
  std::optional<ProcessId> process;
  // What the name meant when the client opened it.
  ExportIdentity identity;
  // Only an `unlock` after this observation voids the marker.
  UnlockState last_check;
  // The marker refuses its client whatever the name means. Only an upgrade sets this.
  bool is_revoked = false;
  // The name already meant something else at last_check.
  bool was_obsolete = false;
  // These two are from a converted session, while identity.random_id is 0. Release 0.4.0 has kept
  // neither. See former_claim.h.
  uint64_t former_owner = 0;
  bool is_former_reader = false;
  // Without a process: the volume has had a committed ReaderRecord for each client that needs one.
  bool are_readers_recorded = false;
};

std::string encode_marker(const MarkerRecord& record);
std::optional<MarkerRecord> decode_marker(std::string_view encoded);

}  // namespace buddy
