#pragma once

// Reads the session files of versions 1 to 3, which releases up to 0.3.0 kept for each listen
// address and event loop.

#include <string>
#include <vector>

#include "frontend/exports/marker_record.h"

namespace buddy {

// One NBD client that may reconnect.
struct FormerSession {
  enum class Role : uint16_t { kReader = 1, kWriter, kUnwritten, kRevoked };

  std::string get_export_name() const { return tag.empty() ? path : path + '+' + tag; }
  // Whether only a marker can keep the client from continuing with outdated data.
  bool must_be_refused() const;
  // Empty if the session needs none.
  std::optional<MarkerRecord> make_marker() const;

  std::string path;  // VOLUME or VOLUME@NAME.
  std::string tag;
  std::string peer_id;
  // Empty if the client was anonymous or known only by its tag.
  std::optional<ProcessId> process;
  // The process that last connected directly with `tag`.
  std::optional<ProcessId> tag_process;
  VolumeId volume{};
  uint64_t owner = 0;  // For a snapshot, its sequence.
  Role role{};
  // The volume's log may have the session, so that the upgrade converts it there.
  bool is_recorded = false;
  // The client has disconnected, or cannot resume.
  bool is_abandoned = false;
  // Only its record in the volume remains to be removed.
  bool is_ended = false;
};

// Fails with kDamaged, and names `path`, unless `content` is a whole session file.
Result<std::vector<FormerSession>> decode_session_file(const std::string& path,
                                                       std::string_view content);

}  // namespace buddy
