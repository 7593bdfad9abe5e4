#include "daemon/former_sessions.h"

#include <algorithm>
#include <array>
#include <sstream>

#include "common/checksum.h"
#include "rpc/lineage.h"
#include "runtime/process_identity.h"

namespace buddy {
namespace {

using Role = FormerSession::Role;

constexpr size_t kSlotBytes = 512;
constexpr uint16_t kLastVersion = 3;
constexpr int kKeyKindShift = 62;
constexpr uint64_t kProcessKeyKind = 1;

// The texts end with a zero byte. A free slot has the role 0, and one that was never written is
// zero.
struct StoredSession {
  uint64_t checksum = 0;
  uint16_t version = 0;
  Role role{};
  uint8_t is_process = 0;
  uint8_t is_abandoned = 0;
  // From version 3 on: no slot in this many blocks at the file's start is zero.
  uint16_t initialized_block_count = 0;
  VolumeId volume{};
  uint64_t owner = 0;  // For a snapshot, its sequence.
  std::array<char, 272> path{};
  // "PID/START_TICKS/BOOT_ID" for a process. A line feed and further text follow for a proxy.
  std::array<char, 64> peer_ids{};
  // Before version 3, the fields up to `key` are the rest of peer_ids.
  uint32_t boot_hash = 0;
  uint32_t network_namespace = 0;
  uint64_t observation_ticks = 0;
  uint32_t is_remote = 0;
  uint32_t pid = 0;
  uint32_t pid_namespace = 0;
  uint32_t pidfd_inode = 0;
  uint64_t start_ticks = 0;
  // The numbers from here on that an earlier version lacks are 0.
  uint64_t key = 0;
  uint64_t owner_limit = 0;
  uint64_t generation = 0;
  std::array<char, 66> tag{};
  uint8_t has_client_closed = 0;
  uint8_t continues_last_writer = 0;
  uint16_t recorded_state = 0;
  uint8_t may_have_written = 0;
  uint8_t is_ended = 0;
  uint64_t sequence = 0;
};
static_assert(sizeof(StoredSession) == kSlotBytes);

std::string decode_text(std::span<const char> field) {
  return {field.begin(), std::ranges::find(field, '\0')};
}

std::optional<ProcessId> decode_process(const StoredSession& stored) {
  std::istringstream peer_ids(decode_text(stored.peer_ids));
  uint32_t pid = 0;
  uint64_t start_ticks = 0;
  char separator = 0;
  std::string boot_id;
  const bool is_parsed =
      static_cast<bool>(peer_ids >> pid >> separator >> start_ticks >> separator >> boot_id);
  if (stored.version == kLastVersion && stored.pid != 0) {
    return ProcessId{stored.boot_hash, stored.pid_namespace, stored.pid, stored.start_ticks};
  }
  return is_parsed ? make_process_id(boot_id, pid, start_ticks) : std::nullopt;
}

// The peer's process was no proxy.
bool is_direct(const StoredSession& stored) {
  const std::string peer_ids = decode_text(stored.peer_ids);
  return stored.is_process != 0 && peer_ids.find('\n') >= peer_ids.size() - 1;
}

bool is_known_by_process(const StoredSession& stored) {
  return stored.key != 0 ? stored.key >> kKeyKindShift == kProcessKeyKind
                         : is_direct(stored) && stored.tag[0] == 0;
}

FormerSession decode_session(const StoredSession& stored) {
  const std::string path = decode_text(stored.path);
  const std::string peer_ids = decode_text(stored.peer_ids);
  return {.path = path,
          .tag = decode_text(stored.tag),
          .peer_id = peer_ids.substr(0, peer_ids.find('\n')),
          .process = is_known_by_process(stored) ? decode_process(stored) : std::nullopt,
          .tag_process =
              stored.tag[0] != 0 && is_direct(stored) ? decode_process(stored) : std::nullopt,
          .volume = stored.volume,
          .owner = stored.owner,
          .role = stored.role,
          // Release 0.3.0 stored a new session's recorded_state only with a later change.
          .is_recorded = stored.recorded_state != 0 ||
                         (stored.version == kLastVersion && stored.role == Role::kUnwritten),
          .is_abandoned = stored.is_abandoned != 0,
          .is_ended = stored.is_ended != 0};
}

}  // namespace

bool FormerSession::must_be_refused() const {
  if (is_ended || role == Role::kReader || is_snapshot_path(path)) return false;
  // A process with a tag has passed that tag on to another.
  return !is_recorded || role == Role::kRevoked || is_abandoned || (process && !tag.empty());
}

std::optional<MarkerRecord> FormerSession::make_marker() const {
  const bool is_snapshot = is_snapshot_path(path);
  // An ended process may still have an attachment. A snapshot has no tags any more.
  if (!process && (is_ended || (is_snapshot && !tag.empty()))) return std::nullopt;
  // The primary decides about a tag, but the volume's record lacks its process.
  if (!process && !tag.empty()) {
    if (role == Role::kReader || tag == "ro") return std::nullopt;
    return MarkerRecord{.export_name = get_export_name(),
                        .process = tag_process,
                        .identity = {.volume = volume},
                        .former_owner = owner};
  }
  return MarkerRecord{.export_name = get_export_name(),
                      .process = process,
                      .identity = {.volume = volume, .version = is_snapshot ? owner : 0},
                      .last_check = {.identity = {.volume = volume}},
                      .is_revoked = must_be_refused(),
                      .former_owner = is_snapshot ? 0 : owner,
                      .is_former_reader = !is_snapshot && role == Role::kReader};
}

Result<std::vector<FormerSession>> decode_session_file(const std::string& path,
                                                       std::string_view content) {
  const auto report_damage = [&](size_t slot) {
    return make_error(ErrorCode::kDamaged,
                      "record {} of {} is damaged or of another version; stop the clients that "
                      "used this address, and delete the file",
                      slot, path);
  };
  std::vector<FormerSession> sessions;
  ByteSpan bytes = std::as_bytes(std::span(content));
  size_t first_zero_slot = content.size() / kSlotBytes;
  size_t initialized_bytes = 0;
  StoredSession stored;
  for (size_t slot = 0; consume_struct(bytes, stored); ++slot) {
    const ByteSpan encoded = encode_struct(stored);
    if (std::ranges::all_of(encoded, [](std::byte byte) { return byte == std::byte{0}; })) {
      first_zero_slot = std::min(first_zero_slot, slot);
      continue;
    }
    if (stored.checksum != compute_checksum(encoded.subspan(sizeof(stored.checksum))) ||
        stored.version > kLastVersion || stored.role > Role::kRevoked) {
      return report_damage(slot);
    }
    if (stored.version == kLastVersion) {
      initialized_bytes =
          std::max<size_t>(initialized_bytes, stored.initialized_block_count * kBlockBytes);
    }
    if (stored.role != Role{}) sessions.push_back(decode_session(stored));
  }
  if (first_zero_slot * kSlotBytes < initialized_bytes) return report_damage(first_zero_slot);
  return sessions;
}

}  // namespace buddy
