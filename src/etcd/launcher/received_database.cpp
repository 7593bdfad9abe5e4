#include "etcd/launcher/received_database.h"

#include <algorithm>
#include <atomic>
#include <future>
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
constexpr Duration kHealthPollInterval = 100ms;

Result<DatabaseSummary> inspect_database_file(const fs::path& path) {
  return inspect_database(read_file_or_empty(path).span());
}

Result<> verify_received_file(const fs::path& path, const MemberDirectory& directory) {
  const Result<DatabaseSummary> received = inspect_database_file(path);
  RETURN_IF_ERROR(received);
  const Result<DatabaseSummary> own = inspect_database_file(directory.get_database_path());
  if (!own || own->last_record_index <= received->last_record_index) return {};
  return make_error(ErrorCode::kDamaged, "its log has last_index={}, but this member's has {}",
                    received->last_record_index, own->last_record_index);
}

bool is_majority_running(const std::vector<MemberReport>& peers) {
  return 2 * std::ranges::count(peers, MemberState::kRunning, &MemberReport::state) >
         std::ssize(peers) + 1;
}

// Members that cannot commit without this one cannot confirm their leader's log either, and need
// this one's vote. That can begin during the verification, which is then left to time out.
Result<> verify_sender(const EtcdMemberOptions& options, const EtcdMember& self,
                       bool& is_vote_needed) {
  Result<MemberPeers> peers = MemberPeers::create(options, self);
  RETURN_IF_ERROR(peers);
  // After it has accepted a file, this member takes part in commits, so those prove nothing.
  if (is_vote_needed && !is_majority_running(peers->fetch_reports())) return {};
  is_vote_needed = !peers->is_majority_healthy();
  if (is_vote_needed) return {};

  const auto is_damaged = std::make_shared<std::atomic<bool>>(false);
  std::packaged_task<Result<>()> task([options, self, is_damaged] {
    return MemberPeers::create(options, self).and_then([&](MemberPeers task_peers) {
      return task_peers.verify_leader_database([&] { *is_damaged = true; });
    });
  });
  std::future<Result<>> verification = task.get_future();
  std::thread(std::move(task)).detach();
  const auto is_unverifiable = [&] {
    is_vote_needed = !peers->is_majority_healthy() && !*is_damaged;
    return is_vote_needed;
  };
  while (verification.wait_for(kHealthPollInterval) != std::future_status::ready) {
    if (is_unverifiable()) return {};
  }
  const Result<> result = verification.get();
  return result || is_unverifiable() ? Result<>() : result;
}

}  // namespace

Result<> remove_unverified_databases(const EtcdMemberOptions& options, const EtcdMember& self,
                                     bool& is_vote_needed) {
  const auto start_time = std::chrono::steady_clock::now();
  const MemberDirectory directory(options.data_directory);
  const auto paths = directory.list_received_databases();
  RETURN_IF_ERROR(paths);
  for (const fs::path& path : *paths) {
    const Result<> file = verify_received_file(path, directory);
    // Also for a damaged file, because it moves the leadership to an intact member.
    const Result<> sender = verify_sender(options, self, is_vote_needed);
    if (file && sender) continue;
    log_event(LogLevel::kError, "etcd_received_database_refused", "name={} reason=\"{}\"",
              self.name, (file ? sender : file).error().message);
    std::this_thread::sleep_until(start_time + kRefusalDelay);
    return directory.remove_received_databases();
  }
  return {};
}

}  // namespace buddy
