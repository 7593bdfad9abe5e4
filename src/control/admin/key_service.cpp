#include "control/admin/key_service.h"

#include <tuple>

#include "common/log.h"
#include "common/name_list.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

// The table is one reply, and every server gets its revocations.
constexpr size_t kMaxTableBytes = 8 * kMiB;
// A table that admits no further name still lets a key be replaced, and an unrecorded one revoked.
constexpr size_t kMaxTableBytesForReuse = 10 * kMiB;
constexpr size_t kMaxTableBytesForRevocation = 12 * kMiB;
constexpr size_t kMaxPathBytes = 4096;
constexpr size_t kMaxLoggedNameCount = 20;

Result<> check_table_size(const KeyTable& table, size_t max_bytes, std::string_view remedy) {
  if (table.encode_all().ByteSizeLong() <= max_bytes) return {};
  return make_error(ErrorCode::kNoSpace, "the records of the keys exceed {} bytes: {}", max_bytes,
                    remedy);
}

Result<proto::KeyRecord> plan_creation(LeaderContext& context, const proto::KeyRecord& requested) {
  const Principal principal = decode_principal(requested);
  RETURN_IF_ERROR(validate_principal(principal));
  if (requested.path().size() > kMaxPathBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the path has {} bytes, expected at most {}",
                      requested.path().size(), kMaxPathBytes);
  }
  const proto::KeyRecord* current = context.state.keys.find_key(principal.name);
  if (current != nullptr && !current->is_revoked()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "key '{0}' exists: choose another name, or run `buddy key revoke {0}` first",
                      principal.name);
  }
  // Reusing a name adds a path to its record.
  RETURN_IF_ERROR(
      current == nullptr
          ? check_table_size(context.state.keys, kMaxTableBytes, "reuse a revoked key's name")
          : check_table_size(context.state.keys, kMaxTableBytesForReuse, "revoke unused keys"));
  proto::KeyRecord record = encode_principal(principal);
  record.set_path(requested.path());
  if (current != nullptr) record.set_revocation_epoch(to_integer(context.allocate_epoch()));
  return record;
}

Result<proto::KeyRecord> plan_revocation(LeaderContext& context, const proto::KeyRecord& requested,
                                         const std::string& key_name) {
  RETURN_IF_ERROR(validate_name("key name", requested.name()));
  if (requested.name() == key_name) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "key '{}' cannot revoke itself: `buddy key rotate` invalidates all copies of "
                      "its file",
                      key_name);
  }
  if (context.state.keys.find_key(requested.name()) == nullptr) {
    RETURN_IF_ERROR(check_table_size(context.state.keys, kMaxTableBytesForRevocation,
                                     "invalidate the key with `buddy key rotate`"));
  }
  proto::KeyRecord record = encode_principal(decode_principal(requested));
  record.set_is_revoked(true);
  record.set_revocation_epoch(to_integer(context.allocate_epoch()));
  return record;
}

}  // namespace

Result<proto::KeyRecords> plan_key_change(LeaderContext& context, const proto::KeyChange& change,
                                          const std::string& key_name) {
  proto::KeyRecords records;
  if (change.change_case() == proto::KeyChange::kRetireClusterKeyId) {
    const ClusterKeyId id{change.retire_cluster_key_id()};
    if (context.connections.get_own_key()->secrets.back().cluster_key_id <= id) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the leader's key file has no successor of cluster key {:016x}", id);
    }
    records.add_retired_cluster_key_ids(to_integer(id));
    return records;
  }
  Result<proto::KeyRecord> record = change.has_create()
                                        ? plan_creation(context, change.create())
                                        : plan_revocation(context, change.revoke(), key_name);
  RETURN_IF_ERROR(record);
  *records.add_keys() = std::move(*record);
  return records;
}

proto::KeyReport report_keys(LeaderContext& context, const proto::ListKeys& request) {
  proto::KeyReport report;
  *report.mutable_records() = context.state.keys.encode_all();
  std::map<std::tuple<std::string, uint64_t, ClusterKeyId>, proto::KeyUse> uses;
  context.connections.visit_ready_channels([&](Channel& channel) {
    const Principal& peer = channel.get_peer();
    const ClusterKeyId id = channel.get_authentication().cluster_key_id;
    proto::KeyUse& use = uses[{peer.name, peer.serial, id}];
    *use.mutable_key() = encode_principal(peer);
    use.set_cluster_key_id(to_integer(id));
    use.set_connection_count(use.connection_count() + 1);
    if (request.has_expected_cluster_key_id() &&
        to_integer(id) != request.expected_cluster_key_id())
      channel.reauthenticate_peer();
  });
  for (auto& [identity, use] : uses) *report.add_uses() = std::move(use);
  return report;
}

void recover_revocations(LeaderContext& context, const proto::KeyRecords& records) {
  const KeyTable& table = context.state.keys;
  if (table.has_revocations(records)) return;
  if (!is_signature_valid(*context.connections.get_own_key(), table, records)) {
    return log_event(LogLevel::kWarning, "revocations_unverified", "key_count={}",
                     records.keys_size());
  }
  proto::LogEntry entry;
  *entry.mutable_merge_keys() = table.find_missing_revocations(records);
  std::vector<std::string> names;
  for (const proto::KeyRecord& record : entry.merge_keys().keys()) names.push_back(record.name());
  log_event(LogLevel::kWarning, "revocations_recovered", "keys=\"{}\" retired_cluster_key_count={}",
            format_names(names, kMaxLoggedNameCount),
            entry.merge_keys().retired_cluster_key_ids_size());
  context.queue.add_entry(std::move(entry));
}

}  // namespace buddy
