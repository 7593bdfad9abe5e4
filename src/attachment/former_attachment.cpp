#include "attachment/former_attachment.h"

#include <algorithm>
#include <map>
#include <vector>

#include "common/buffer.h"
#include "common/check.h"
#include "common/checksum.h"

namespace buddy {
namespace {

using Entry = proto::Attachment;

// The upper two bits of a key, and of an evicted key's upper half.
enum class KeyKind : uint64_t { kProcess = 1, kTag, kAnonymous };
constexpr int kKeyKindShift = 62;

// Each writer advances the owner numbers by less than this, and each permit to a multiple of it.
constexpr uint64_t kOwnerStride = uint64_t{1} << 28;
constexpr uint64_t kPermitStride = 2 * kOwnerStride;
constexpr uint64_t kMaxStrideCount = 10'000'000;

enum class Reading { kOfRelease040, kWhole };

enum class RecordState : uint16_t { kSeparator = 0, kOpen = 1, kRevoked = 3 };

// One NBD session in store format 4. The upper halves of evicted sessions' keys follow a separator.
struct StoredRecord {
  // The session writes under the number `owner`, unless another has reached owner_limit.
  uint64_t owner = 0;
  uint64_t owner_limit = 0;
  // The volume's at the open, if it had no holder.
  uint64_t generation = 0;
  // The end of the log at the open, or UINT64_MAX if the holder's writes do not void the session.
  uint64_t sequence = 0;
  uint64_t key = 0;
  RecordState state{};
  uint16_t has_written = 0;
  uint32_t is_read_only = 0;
  uint32_t boot_hash = 0;
  uint32_t network_namespace = 0;
  uint64_t observation_ticks = 0;
  uint32_t is_remote = 0;
  uint32_t pid = 0;
  uint32_t pid_namespace = 0;
  uint32_t pidfd_inode = 0;
  uint64_t start_ticks = 0;
};
static_assert(sizeof(StoredRecord) == 88);

// A client with several sessions has the first of theirs.
enum class Standing {
  kLastWriter,
  kFenced,
  kDestination,
  kRevokedDestination,
  kUnwritten,
  kStale,
  kReadOnly
};

struct FormerClient {
  StoredRecord record;
  Standing standing{};
  size_t session_count = 0;  // Without the read-only ones.
};

Entry::Kind get_kind(const StoredRecord& record) {
  const auto kind = static_cast<KeyKind>(record.key >> kKeyKindShift);
  if (kind == KeyKind::kTag) return Entry::TOKEN;
  return kind == KeyKind::kProcess && record.pid != 0 ? Entry::PROCESS : Entry::UNIDENTIFIED;
}

bool has_permit(const StoredRecord& record, const FormerAttachment& former) {
  return former.last_owner > former.owner && former.last_owner % kOwnerStride == 0 &&
         record.owner_limit % kOwnerStride == 0 &&
         former.last_owner - record.owner_limit < former.permit_count * kPermitStride;
}

Standing get_standing(const StoredRecord& record, const FormerAttachment& former, Reading reading) {
  if (record.is_read_only != 0) return Standing::kReadOnly;
  if (record.state == RecordState::kRevoked) return Standing::kFenced;
  if (record.owner == former.owner) return Standing::kLastWriter;
  if (former.owner >= record.owner_limit) {
    return record.has_written != 0 ? Standing::kFenced : Standing::kStale;
  }
  if (record.sequence == UINT64_MAX) {
    return reading == Reading::kOfRelease040 || has_permit(record, former)
               ? Standing::kDestination
               : Standing::kRevokedDestination;
  }
  // Otherwise only the blocks' versions could tell whether the holder has written since the open.
  return record.generation == former.generation ? Standing::kUnwritten : Standing::kStale;
}

std::string make_key_token(uint64_t key) {
  std::string token(kTokenBytes - sizeof(key), '\0');
  return token.append(reinterpret_cast<const char*>(&key), sizeof(key));
}

// Leaves the evicted keys in `bytes`. The result is ordered by standing.
std::vector<FormerClient> decode_clients(ByteSpan& bytes, const FormerAttachment& former,
                                         Reading reading) {
  std::map<std::tuple<Entry::Kind, uint64_t, uint64_t, uint64_t, uint64_t>, FormerClient>
      by_identity;
  for (StoredRecord record;
       consume_struct(bytes, record) && record.state != RecordState::kSeparator;) {
    const Entry::Kind kind = get_kind(record);
    const Standing standing = get_standing(record, former, reading);
    // Without an owner_limit the export was read-only, so its process has nothing to write.
    if (standing == Standing::kReadOnly && (kind != Entry::PROCESS || record.owner_limit == 0))
      continue;
    FormerClient& client =
        kind == Entry::PROCESS
            ? by_identity[{kind, record.boot_hash, record.pid_namespace, record.pid,
                           record.start_ticks}]
            : by_identity[{kind, kind == Entry::TOKEN ? record.key : 0, 0, 0, 0}];
    if (client.record.key == 0 || standing < client.standing) {
      client.record = record;
      client.standing = standing;
    }
    client.session_count += standing != Standing::kReadOnly ? 1 : 0;
  }
  std::vector<FormerClient> clients;
  clients.reserve(by_identity.size());
  for (const auto& [identity, client] : by_identity) clients.push_back(client);
  std::ranges::stable_sort(clients, {}, &FormerClient::standing);
  return clients;
}

// `table` has the clients of the earlier standings.
Entry::Role select_role(const FormerClient& client, const proto::AttachmentTable& table,
                        bool has_holder) {
  const bool has_writer = find_by_role(table, Entry::WRITER) != nullptr;
  switch (client.standing) {
    case Standing::kLastWriter: {
      // A client that has left must not keep others out, unless its gateway will report its exit.
      const bool is_expected = has_holder || (get_kind(client.record) == Entry::PROCESS &&
                                              client.record.state == RecordState::kOpen);
      // The further writers of a shared export.
      if (!table.attachments().empty()) return Entry::FENCED;
      return is_expected ? Entry::WRITER : Entry::CANDIDATE;
    }
    case Standing::kFenced:
      return Entry::FENCED;
    case Standing::kDestination:
    case Standing::kRevokedDestination:
      if (!has_writer) return Entry::CANDIDATE;
      return find_by_role(table, Entry::SUCCESSOR) == nullptr ? Entry::SUCCESSOR : Entry::READER;
    case Standing::kUnwritten:
      return has_writer ? Entry::READER : Entry::CANDIDATE;
    default:
      return Entry::READER;
  }
}

void add_client(proto::AttachmentTable& table, const FormerClient& client, Entry::Role role,
                Reading reading) {
  const StoredRecord& record = client.record;
  table.set_version(table.version() + 1);
  Entry& entry = *table.add_attachments();
  entry.set_kind(get_kind(record));
  entry.set_role(role);
  entry.set_awaits_writer_end(role == Entry::SUCCESSOR &&
                              client.standing == Standing::kRevokedDestination);
  if (reading == Reading::kWhole) entry.set_former_owner(record.owner);
  const bool is_tag = entry.kind() == Entry::TOKEN;
  entry.set_name(
      fmt::format("{}:{}", is_tag ? "tag" : get_kind_name(entry.kind()), table.version()));
  if (is_tag) entry.set_token(make_key_token(record.key));
  if (entry.kind() != Entry::PROCESS) return;
  proto::ProcessIdentity& process = *entry.mutable_process();
  process.set_boot_hash(record.boot_hash);
  process.set_pid_namespace(record.pid_namespace);
  process.set_pid(record.pid);
  process.set_start_ticks(record.start_ticks);
  entry.set_description(fmt::format("pid {}", record.pid));
}

proto::AttachmentTable read_records(const FormerAttachment& former, Reading reading) {
  ByteSpan bytes = std::as_bytes(std::span(former.client_records));
  const std::vector<FormerClient> clients = decode_clients(bytes, former, reading);
  proto::AttachmentTable table;
  table.set_former_owner(former.owner);
  table.set_is_locked(
      has_untagged_key({reinterpret_cast<const char*>(bytes.data()), bytes.size()}));
  for (const FormerClient& client : clients) {
    const Entry::Kind kind = get_kind(client.record);
    const Entry::Role role = select_role(client, table, to_integer(former.client) % 2 == 1);
    // A tag's former_owner excludes its other sessions, which are at other gateways.
    const bool is_distinct =
        client.session_count == 1 || (kind == Entry::TOKEN && reading == Reading::kWhole);
    const bool may_continue = kind == Entry::PROCESS ||
                              (is_distinct && (role == Entry::WRITER || role == Entry::CANDIDATE ||
                                               (role == Entry::SUCCESSOR && kind == Entry::TOKEN)));
    if (may_continue && table.attachments_size() < kMaxAttachmentCount) {
      add_client(table, client, role, reading);
    } else if (kind != Entry::TOKEN && client.standing != Standing::kReadOnly) {
      // It would otherwise count as a new client. An unknown tag is always refused.
      table.set_is_locked(true);
    }
  }
  CHECK(validate_table(table).has_value());
  return table;
}

}  // namespace

proto::AttachmentTable convert_former_attachment(const FormerAttachment& former) {
  proto::AttachmentTable table = read_records(former, Reading::kOfRelease040);
  proto::AttachmentTable corrected = read_records(former, Reading::kWhole);
  if (corrected.attachments().empty()) return table;
  corrected.set_version(std::max(table.version(), corrected.version()) + 1);
  table.mutable_correction()->set_base_version(table.version());
  *table.mutable_correction()->mutable_table() = std::move(corrected);
  return table;
}

proto::AttachmentTable apply_correction(proto::AttachmentTable table) {
  CHECK(table.has_correction());
  if (table.correction().base_version() == table.version()) return table.correction().table();
  // A primary of release 0.4.0 has changed the table.
  table.clear_correction();
  table.set_version(table.version() + 1);
  return table;
}

bool are_owners_of_one_volume(uint64_t left, uint64_t right) {
  return left != 0 && right != 0 &&
         (std::max(left, right) - std::min(left, right)) / kOwnerStride < kMaxStrideCount;
}

bool has_untagged_key(std::string_view keys) {
  ByteSpan bytes = std::as_bytes(std::span(keys));
  for (uint32_t half = 0; consume_struct(bytes, half);) {
    if (half != 0 && static_cast<KeyKind>(half >> (kKeyKindShift - 32)) != KeyKind::kTag)
      return true;
  }
  return false;
}

std::string make_former_tag_token(std::string_view tag) {
  return make_key_token(to_integer(KeyKind::kTag) << kKeyKindShift |
                        compute_checksum(std::as_bytes(std::span(tag))) >> 2);
}

}  // namespace buddy
