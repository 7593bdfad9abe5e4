#include "etcd/launcher/received_database.h"

#include <thread>

#include "common/log.h"
#include "etcd/launcher/etcd_database.h"
#include "etcd/launcher/etcd_encoding.h"
#include "etcd/launcher/member_directory.h"
#include "etcd/launcher/member_peers.h"

namespace buddy {
namespace {

namespace fs = std::filesystem;

// The leader repeats a failed transfer at its next heartbeat.
constexpr Duration kRefusalDelay = 1s;

// The Raft log that would bound the database's consistent_index is the sender's.
Result<DatabaseSummary> inspect_database_file(const fs::path& path) {
  return inspect_database(read_file_or_empty(path).span(), /*max_raft_index=*/UINT64_MAX);
}

Result<> verify_received_file(const fs::path& path, const MemberDirectory& directory) {
  const Result<DatabaseSummary> received = inspect_database_file(path);
  RETURN_IF_ERROR(received);
  const Result<DatabaseSummary> own = inspect_database_file(directory.get_database_path());
  if (!own || own->last_record_index <= received->last_record_index) return {};
  return make_error(ErrorCode::kDamaged, "its log has last_index={}, but this member's has {}",
                    received->last_record_index, own->last_record_index);
}

// Members that cannot commit without this one cannot confirm their leader's log either.
Result<> verify_sender(const EtcdMemberOptions& options, const EtcdMember& self) {
  Result<MemberPeers> peers = MemberPeers::create(options, self);
  RETURN_IF_ERROR(peers);
  return peers->is_majority_healthy() ? peers->verify_leader_database() : Result<>();
}

}  // namespace

Result<> remove_unverified_databases(const EtcdMemberOptions& options, const EtcdMember& self) {
  const MemberDirectory directory(options.data_directory);
  const auto paths = directory.list_received_databases();
  RETURN_IF_ERROR(paths);
  for (const fs::path& path : *paths) {
    const Result<> file = verify_received_file(path, directory);
    // Also for a damaged file, because it moves the leadership to an intact member.
    const Result<> sender = verify_sender(options, self);
    if (file && sender) continue;
    log_event(LogLevel::kError, "etcd_received_database_refused", "name={} reason=\"{}\"",
              self.name, (file ? sender : file).error().message);
    std::this_thread::sleep_for(kRefusalDelay);
    return directory.remove_received_databases();
  }
  return {};
}

}  // namespace buddy
