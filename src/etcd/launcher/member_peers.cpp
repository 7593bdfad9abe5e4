#include "etcd/launcher/member_peers.h"

#include <algorithm>
#include <thread>

#include "etcd/client/etcd_api.h"

namespace buddy {
namespace {

constexpr std::string_view kScheme = "https://";
constexpr unsigned kStatusOk = 200;
// etcd's peers treat this status as temporary.
constexpr unsigned kStatusServiceUnavailable = 503;

constexpr Duration kProbeTimeout = 500ms;
constexpr CallTiming kHealthTiming{.timeout = 1s, .hedge_interval = 250ms};
constexpr CallTiming kMembershipTiming{.timeout = 4s, .hedge_interval = 2s};
constexpr int kMaxListingPolls = 50;
constexpr Duration kListingPollInterval = 20ms;

// Returns etcd's member list, a launcher's report, or null.
Json probe_peer_port(HttpsClient& client) {
  const Result<HttpsResponse> response = client.send_request({.target = "/members",
                                                              .timeout = kProbeTimeout,
                                                              .hedge_interval = kProbeTimeout,
                                                              .requires_status_ok = false});
  if (!response) return nullptr;
  Json body = Json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  const bool is_expected = response->status == kStatusOk ? body.is_array() : body.is_object();
  return is_expected ? std::move(body) : Json();
}

MemberReport fetch_report(HttpsClient& client, const std::string& name) {
  const Json answer = probe_peer_port(client);
  try {
    if (answer.is_array()) {
      // A member publishes its client address through the log, which takes a majority.
      const bool has_had_majority = std::any_of(
          answer.begin(), answer.end(), [](auto& member) { return member.contains("clientURLs"); });
      return {name, has_had_majority ? MemberState::kRunning : MemberState::kBootstrapping};
    }
    return {name, answer.at("launcher_state"), {answer.at("term"), answer.at("index")}};
  } catch (const Json::exception&) {
    return {name, MemberState::kUnreachable};
  }
}

struct ListedMember {
  uint64_t identifier = 0;
  std::string name;  // Empty until the member has started.
  std::string peer_address;
};

Result<std::vector<ListedMember>> parse_members(const Json& response) {
  try {
    std::vector<ListedMember> members;
    for (const Json& member : response.at("members")) {
      members.push_back({std::stoull(member.at("ID").get<std::string>()), member.value("name", ""),
                         member.at("peerURLs").at(0).get<std::string>().substr(kScheme.size())});
    }
    return members;
  } catch (const std::exception& error) {
    return make_error(ErrorCode::kProtocolViolation, "malformed member list: {}", error.what());
  }
}

}  // namespace

HttpsResponse encode_launcher_report(const MemberReport& report) {
  const Json body = {{"launcher_state", report.state},
                     {"term", report.position.term},
                     {"index", report.position.index}};
  return {kStatusServiceUnavailable, body.dump()};
}

Result<MemberPeers> MemberPeers::create(const EtcdMemberOptions& options, const EtcdMember& self) {
  MemberPeers peers;
  peers.self_ = self;
  std::vector<std::string> client_addresses;
  for (const EtcdMember& member : options.members) {
    if (member.name == self.name) continue;
    auto client = HttpsClient::create(options.tls, {member.peer_address});
    if (!client) return tl::unexpected(client.error());
    peers.peers_.push_back({member, std::move(*client)});
    client_addresses.push_back(member.client_address);
  }
  if (client_addresses.empty()) return peers;
  auto client = HttpsClient::create(options.tls, client_addresses);
  if (!client) return tl::unexpected(client.error());
  peers.cluster_client_ = std::move(*client);
  return peers;
}

std::vector<MemberReport> MemberPeers::fetch_reports() {
  std::vector<MemberReport> reports;
  reports.reserve(peers_.size());
  for (Peer& peer : peers_) reports.push_back(fetch_report(*peer.client, peer.member.name));
  return reports;
}

bool MemberPeers::is_majority_healthy() {
  return cluster_client_ &&
         run_transaction(*cluster_client_,
                         {{"success", Json::array({make_range_operation("buddy/v1/health")})}},
                         kHealthTiming);
}

Result<> MemberPeers::remove_old_identity() {
  const auto members =
      call_etcd(*cluster_client_, "cluster/member/list", Json::object(), kHealthTiming)
          .and_then(parse_members);
  if (!members) return tl::unexpected(members.error());
  for (const ListedMember& member : *members) {
    if (member.name != self_.name && member.peer_address != self_.peer_address) continue;
    RETURN_IF_ERROR(call_etcd(*cluster_client_, "cluster/member/remove",
                              {{"ID", std::to_string(member.identifier)}}, kMembershipTiming));
  }
  return {};
}

Result<std::vector<EtcdMember>> MemberPeers::add_new_identity() {
  const Json request = {{"peerURLs", Json::array({std::string(kScheme) + self_.peer_address})}};
  const auto listed = call_etcd(*cluster_client_, "cluster/member/add", request, kMembershipTiming)
                          .and_then(parse_members);
  if (!listed) return tl::unexpected(listed.error());
  std::vector<EtcdMember> members;
  for (const ListedMember& member : *listed) {
    const bool is_self = member.peer_address == self_.peer_address;
    if (is_self) wait_until_peers_list(member.identifier);
    const std::string peer_name =
        member.name.empty() ? fmt::format("{:x}", member.identifier) : member.name;
    members.push_back({is_self ? self_.name : peer_name, member.peer_address});
  }
  return members;
}

// A joining etcd takes its identity from the first peer that answers, and exits if that peer has
// not yet applied the change.
void MemberPeers::wait_until_peers_list(uint64_t identifier) {
  const auto has_identifier = [&](const Json& member) { return member.at("id") == identifier; };
  for (Peer& peer : peers_) {
    for (int poll_count = 0; poll_count < kMaxListingPolls; ++poll_count) {
      const Json members = probe_peer_port(*peer.client);
      if (!members.is_array() || std::any_of(members.begin(), members.end(), has_identifier)) break;
      std::this_thread::sleep_for(kListingPollInterval);
    }
  }
}

}  // namespace buddy
