#include "etcd/launcher/rejoin_source.h"

#include <algorithm>

#include "common/log.h"
#include "etcd/client/log_operations.h"
#include "etcd/launcher/etcd_database.h"

namespace buddy {
namespace {

constexpr CallTiming kCallTiming{.timeout = 4s, .hedge_interval = 4s};
constexpr Duration kMinDownloadTimeout = 10s;
constexpr Duration kDownloadTimeoutPerMiB = 2s;

struct RunningMember {
  std::string name;
  std::unique_ptr<HttpsClient> client;
  MemberStatus status;
  uint64_t last_index = 0;  // 0 if its head is damaged.

  bool is_leader() const { return status.leader == status.identifier; }
};

Result<RunningMember> contact_member(const TlsFiles& tls, const ListedMember& member,
                                     CallTiming status_timing) {
  auto client = HttpsClient::create(tls, {member.client_address});
  RETURN_IF_ERROR(client);
  const Result<MemberStatus> status = fetch_member_status(**client, status_timing);
  RETURN_IF_ERROR(status);
  const auto last_index = read_last_index(**client, /*is_ordered=*/true, kCallTiming.timeout);
  if (!last_index && last_index.error().code != ErrorCode::kDamaged) {
    return tl::unexpected(last_index.error());
  }
  return RunningMember{member.name, std::move(*client), *status, last_index.value_or(0)};
}

// Fails with kDamaged if the database is damaged or ends before `min_last_index`.
Result<> verify_member_database(const RunningMember& member, uint64_t min_last_index) {
  // The member first applies the entries that `min_last_index` reflects.
  RETURN_IF_ERROR(read_last_index(*member.client, /*is_ordered=*/true, kCallTiming.timeout));
  const Result<std::string> file = download_database(
      *member.client,
      kMinDownloadTimeout + kDownloadTimeoutPerMiB * (member.status.database_bytes / kMiB));
  RETURN_IF_ERROR(file);
  const Result<MemberStatus> status = fetch_member_status(*member.client, kCallTiming);
  RETURN_IF_ERROR(status);
  const auto database = inspect_database(std::as_bytes(std::span(*file)));
  RETURN_IF_ERROR(database);
  RETURN_IF_ERROR(check_consistent_index(*database, status->commit_index));
  if (database->last_record_index >= min_last_index) return {};
  return make_error(ErrorCode::kDamaged, "its log has last_index={}, but another member's has {}",
                    database->last_record_index, min_last_index);
}

}  // namespace

Result<> verify_rejoin_source(const TlsFiles& tls, const std::vector<ListedMember>& peers,
                              CallTiming status_timing, const std::function<void()>& on_damage) {
  std::vector<RunningMember> members;
  for (const ListedMember& peer : peers) {
    Result<RunningMember> member = contact_member(tls, peer, status_timing);
    if (member) members.push_back(std::move(*member));
  }
  const auto leader = std::ranges::find_if(members, &RunningMember::is_leader);
  if (leader == members.end()) {
    return make_error(ErrorCode::kUnavailable, "it cannot reach etcd's leader");
  }
  if (members.size() == 1 && peers.size() > 1) {
    return make_error(ErrorCode::kUnavailable, "no second member confirms the log of {}",
                      leader->name);
  }
  const uint64_t last_index =
      std::ranges::max_element(members, {}, &RunningMember::last_index)->last_index;
  const Result<> verification = verify_member_database(*leader, last_index);
  if (verification) return {};
  if (verification.error().code != ErrorCode::kDamaged) {
    return make_error(ErrorCode::kUnavailable, "it cannot verify the database of {}: {}",
                      leader->name, verification.error().message);
  }
  on_damage();
  log_event(LogLevel::kError, "etcd_database_damaged", "name={} reason=\"{}\"", leader->name,
            verification.error().message);
  for (const RunningMember& member : members) {
    if (!member.is_leader() && verify_member_database(member, last_index) &&
        transfer_leadership(*leader->client, member.status.identifier, kCallTiming)) {
      return make_error(ErrorCode::kUnavailable, "{} has a damaged database, and hands over to {}",
                        leader->name, member.name);
    }
  }
  return make_error(ErrorCode::kDamaged,
                    "{0} has a damaged database, and no member with an intact one can lead: "
                    "restart {0}",
                    leader->name);
}

}  // namespace buddy
