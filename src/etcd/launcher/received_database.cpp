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
// The installation of one database causes several renames, and a probe of a silent member delays
// each.
constexpr Duration kMinProbeInterval = 2s;
// A launcher that is about to start also waits briefly.
constexpr int kMaxBlockingRefusalCount = 3;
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

}  // namespace

// Members that cannot commit without this one cannot confirm their leader's log either, and need
// this one's vote. That can begin during the verification, which is then left to time out.
Result<> ReceivedDatabaseVerifier::verify_sender() {
  if (clock_.get_time() < next_probe_time_) return {};
  Result<MemberPeers> peers = MemberPeers::create(options_, self_);
  RETURN_IF_ERROR(peers);
  const auto set_vote_needed = [this](bool is_needed) {
    if (is_needed) next_probe_time_ = clock_.get_time() + kMinProbeInterval;
    return is_vote_needed_ = is_needed;
  };
  // After it has accepted a file, this member takes part in commits, so those prove nothing.
  if (set_vote_needed((is_vote_needed_ && !is_majority_running(peers->fetch_reports())) ||
                      !peers->is_majority_healthy())) {
    return {};
  }

  const auto is_damaged = std::make_shared<std::atomic<bool>>(false);
  std::packaged_task<Result<>()> task([options = options_, self = self_, is_damaged] {
    return MemberPeers::create(options, self).and_then([&](MemberPeers task_peers) {
      return task_peers.verify_leader_database([&] { *is_damaged = true; });
    });
  });
  std::future<Result<>> verification = task.get_future();
  std::thread(std::move(task)).detach();
  const auto is_unverifiable = [&] {
    return set_vote_needed(!peers->is_majority_healthy() && !*is_damaged);
  };
  while (verification.wait_for(kHealthPollInterval) != std::future_status::ready) {
    if (is_unverifiable()) return {};
  }
  const Result<> result = verification.get();
  return result || is_unverifiable() ? Result<>() : result;
}

bool ReceivedDatabaseVerifier::has_waiting_peer() const {
  Result<MemberPeers> peers = MemberPeers::create(options_, self_);
  return peers && std::ranges::count(peers->fetch_reports(), MemberState::kUnproven,
                                     &MemberReport::state) > 0;
}

Result<> ReceivedDatabaseVerifier::remove_unverified_databases() {
  const MemberDirectory directory(options_.data_directory);
  const auto paths = directory.list_received_databases();
  RETURN_IF_ERROR(paths);
  for (const fs::path& path : *paths) {
    const Result<> file = verify_received_file(path, directory);
    // Also for a damaged file, because it moves the leadership to an intact member.
    const Result<> sender = verify_sender();
    if (file && sender) {
      has_refused_ = false;
      blocking_refusal_count_ = 0;
      continue;
    }
    log_event(LogLevel::kError, "etcd_received_database_refused", "name={} reason=\"{}\"",
              self_.name, (file ? sender : file).error().message);
    // The first refused file may be incomplete, and the suspended rename that of an accepted one.
    if (std::exchange(has_refused_, true)) {
      clock_.sleep_for(kRefusalDelay);
      blocking_refusal_count_ =
          is_vote_needed_ && has_waiting_peer() ? blocking_refusal_count_ + 1 : 0;
    }
    return directory.remove_received_databases();
  }
  return {};
}

bool ReceivedDatabaseVerifier::is_blocking_another_member() const {
  return blocking_refusal_count_ >= kMaxBlockingRefusalCount;
}

}  // namespace buddy
