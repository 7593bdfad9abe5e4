#include "etcd/launcher/disk_proof.h"

#include <algorithm>

#include "etcd/client/etcd_api.h"
#include "etcd/client/log_operations.h"

namespace buddy {
namespace {

constexpr CallTiming kTiming{.timeout = 1s, .hedge_interval = 1s};

}  // namespace

bool is_proof_useful(const MemberReport& self, const std::vector<MemberReport>& peers) {
  const auto count_peers = [&](MemberState state) {
    return std::ranges::count(peers, state, &MemberReport::state);
  };
  return self.state == MemberState::kUnproven && peers.size() == 2 &&
         count_peers(MemberState::kRunning) == 1 && count_peers(MemberState::kUnreachable) == 1;
}

Result<> prove_disk(const EtcdMemberOptions& options, const MemberReport& self,
                    const std::vector<MemberReport>& peers) {
  const std::string& name =
      std::ranges::find(peers, MemberState::kRunning, &MemberReport::state)->name;
  const auto client = HttpsClient::create(
      options.tls, {std::ranges::find(options.members, name, &EtcdMember::name)->client_address});
  RETURN_IF_ERROR(client);
  const Result<MemberStatus> status = fetch_member_status(**client, kTiming);
  RETURN_IF_ERROR(status);
  if (self.position.index < status->committed_index) {
    return make_error(ErrorCode::kUnavailable, "its log ends before the entry {} of {}",
                      status->committed_index, name);
  }
  if (!options.fetch_proven_head) {
    return make_error(ErrorCode::kUnavailable, "the configuration has no [cluster] table");
  }
  const Result<LogHead> proven_head = options.fetch_proven_head();
  RETURN_IF_ERROR(proven_head);
  const Result<LogHead> head = read_local_head(**client, kTiming.timeout);
  RETURN_IF_ERROR(head);
  if (head->term >= proven_head->term && head->last_index >= proven_head->last_index) return {};
  return make_error(ErrorCode::kUnavailable, "{} lacks the control record {}", name,
                    proven_head->last_index);
}

}  // namespace buddy
