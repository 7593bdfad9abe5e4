#include "etcd/launcher/member_peers.h"

#include <algorithm>
#include <thread>

#include "etcd/client/launcher_status.h"

namespace buddy {
namespace {

constexpr Duration kProbeTimeout = 500ms;
constexpr CallTiming kHealthTiming{.timeout = 1s, .hedge_interval = 250ms};
constexpr CallTiming kMembershipTiming{.timeout = 4s, .hedge_interval = 2s};
constexpr int kMaxListingPolls = 50;
constexpr Duration kListingPollInterval = 20ms;

// Returns etcd's answer, a launcher's report, or null.
Json probe_peer_port(HttpsClient& client, const std::string& target = "/members") {
  const Result<HttpsResponse> response = client.send_request({.target = target,
                                                              .timeout = kProbeTimeout,
                                                              .hedge_interval = kProbeTimeout,
                                                              .requires_status_ok = false});
  if (!response) return nullptr;
  Json body = Json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  return body.is_structured() ? std::move(body) : Json();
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
         run_transaction(*cluster_client_, {{"success", Json::array({make_barrier_operation()})}},
                         kHealthTiming);
}

std::string MemberPeers::fetch_cluster_version() {
  for (Peer& peer : peers_) {
    Json answer = probe_peer_port(*peer.client, "/version");
    if (!answer.is_object()) continue;
    const Json& version = answer["etcdcluster"];
    if (version.is_string() && version != "not_decided") return version;
  }
  return "";
}

Result<> MemberPeers::remove_old_identity() {
  const auto members = call_membership(*cluster_client_, "list", Json::object(), kHealthTiming);
  if (!members) return tl::unexpected(members.error());
  for (const ListedMember& member : *members) {
    if (member.name != self_.name && !has_own_address(member)) continue;
    RETURN_IF_ERROR(call_membership(*cluster_client_, "remove",
                                    {{"ID", std::to_string(member.identifier)}},
                                    kMembershipTiming));
  }
  return {};
}

Result<std::vector<EtcdMember>> MemberPeers::add_new_identity() {
  const Json request = {{"peerURLs", Json::array({make_member_url(self_.peer_address)})}};
  const auto listed = call_membership(*cluster_client_, "add", request, kMembershipTiming);
  if (!listed) return tl::unexpected(listed.error());
  std::vector<EtcdMember> members;
  for (const ListedMember& member : *listed) {
    const bool is_self = has_own_address(member);
    if (is_self) wait_until_peers_list(member.identifier);
    const std::string peer_name =
        member.name.empty() ? fmt::format("{:x}", member.identifier) : member.name;
    for (const std::string& address : member.peer_addresses) {
      members.push_back({is_self ? self_.name : peer_name, address});
    }
  }
  return members;
}

bool MemberPeers::has_own_address(const ListedMember& member) const {
  return std::ranges::count(member.peer_addresses, self_.peer_address) > 0;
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
