#include "etcd/launcher/member_peers.h"

#include <algorithm>
#include <charconv>
#include <thread>

#include <fmt/ranges.h>

#include "common/log.h"
#include "etcd/client/launcher_status.h"
#include "etcd/client/numeric_peer_url.h"
#include "etcd/launcher/rejoin_source.h"

namespace buddy {
namespace {

constexpr Duration kMaxProbeTimeout = 4s;
constexpr CallTiming kMembershipTiming{.timeout = 4s, .hedge_interval = 2s};
constexpr int kMaxListingPolls = 50;
constexpr Duration kListingPollInterval = 20ms;
constexpr Duration kLearnerStartTimeout = 10s;
constexpr Duration kPromotionPollInterval = 200ms;

// Returns etcd's answer, a launcher's report, or null.
Json parse_probe(const Result<HttpsResponse>& response) {
  if (!response) return nullptr;
  Json body = Json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  return body.is_structured() ? std::move(body) : Json();
}

MemberReport parse_report(Result<HttpsResponse> response, const EtcdMember& peer,
                          const std::vector<EtcdMember>& members) {
  const std::string& name = peer.name;
  const Json answer = parse_probe(response);
  try {
    if (answer.is_array()) {
      // A member publishes its client address through the log, which takes a majority.
      const bool has_had_majority = std::any_of(
          answer.begin(), answer.end(), [](auto& member) { return member.contains("clientURLs"); });
      MemberReport report{name,
                          has_had_majority ? MemberState::kRunning : MemberState::kBootstrapping};
      const std::string& digits = response->headers["x-etcd-cluster-id"];
      std::from_chars(digits.data(), digits.data() + digits.size(), report.cluster_identifier, 16);
      const Json url = make_member_url(peer.peer_address);
      report.has_stale_peer_address =
          std::any_of(answer.begin(), answer.end(), [&](const Json& member) {
            const Json& urls = member.at("peerURLs");
            return member.value("name", "") == name &&
                   std::count(urls.begin(), urls.end(), url) == 0;
          });
      return report;
    }
    // A cached IP address of `peer` may now belong to another member, or to this one.
    const std::string sender = answer.value("peer_address", peer.peer_address);
    if (sender != peer.peer_address &&
        std::ranges::count(members, sender, &EtcdMember::peer_address) > 0) {
      return {name, MemberState::kUnreachable};
    }
    // During an upgrade, a launcher of the previous release omits the later fields.
    return {.name = name,
            .state = answer.at("launcher_state"),
            .position = {answer.at("term"), answer.at("index")},
            .cluster_identifier = answer.value("cluster_identifier", uint64_t{0}),
            .bootstrap_token = answer.value("bootstrap_token", uint64_t{0}),
            .is_writable = answer.value("is_writable", true)};
  } catch (const Json::exception&) {
    return {name, MemberState::kUnreachable};
  }
}

Result<> change_member(HttpsClient& client, const std::string& method, const ListedMember& member) {
  RETURN_IF_ERROR(call_membership(client, method, {{"ID", std::to_string(member.identifier)}},
                                  kMembershipTiming));
  return {};
}

}  // namespace

HttpsResponse encode_launcher_report(const MemberReport& report) {
  const Json body = {{"launcher_state", report.state},
                     {"term", report.position.term},
                     {"index", report.position.index},
                     {"cluster_identifier", report.cluster_identifier},
                     {"bootstrap_token", report.bootstrap_token},
                     {"is_writable", report.is_writable},
                     {"peer_address", report.peer_address}};
  return {kStatusServiceUnavailable, body.dump()};
}

Result<MemberPeers> MemberPeers::create(const EtcdMemberOptions& options, const EtcdMember& self) {
  MemberPeers peers;
  peers.self_ = self;
  peers.members_ = options.members;
  peers.tls_ = options.tls;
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
  for (Peer& peer : peers_) {
    reports.push_back(parse_report(send_probe(peer, "/members"), peer.member, members_));
  }
  return reports;
}

bool MemberPeers::is_majority_healthy() {
  return cluster_client_ &&
         run_transaction(*cluster_client_, {{"success", Json::array({make_barrier_operation()})}},
                         get_health_timing());
}

Result<std::vector<ListedMember>> MemberPeers::list_other_members() {
  // The list also has the members that have moved or joined since this configuration was written.
  auto members = call_membership(*cluster_client_, "list", Json::object(), get_health_timing());
  RETURN_IF_ERROR(members);
  std::erase_if(*members, [&](const ListedMember& member) { return is_own_identity(member); });
  return members;
}

Result<> MemberPeers::verify_leader_database(const std::function<void()>& on_damage) {
  auto members = list_other_members();
  RETURN_IF_ERROR(members);
  std::erase_if(*members, [](const ListedMember& member) { return member.is_learner; });
  return verify_rejoin_source(tls_, *members, get_health_timing(), on_damage);
}

Result<> MemberPeers::check_no_other_learner() {
  const auto members = list_other_members();
  RETURN_IF_ERROR(members);
  const auto learner = std::ranges::find_if(*members, &ListedMember::is_learner);
  if (learner != members->end()) {
    const auto now = std::chrono::steady_clock::now();
    // The deadline outlasts an identity, because a member that keeps exiting keeps changing its
    // own.
    if (!learner_deadline_) learner_deadline_ = now + kLearnerStartTimeout;
    if (now < *learner_deadline_ || is_etcd_running(*learner)) {
      return make_error(ErrorCode::kUnavailable, "the learner at {} joins first",
                        fmt::join(learner->peer_addresses, ", "));
    }
    RETURN_IF_ERROR(change_member(*cluster_client_, "remove", *learner));
  }
  learner_deadline_.reset();
  return {};
}

bool MemberPeers::is_etcd_running(const ListedMember& member) {
  return std::ranges::any_of(peers_, [&](Peer& peer) {
    return std::ranges::count(member.peer_addresses, peer.member.peer_address) > 0 &&
           parse_probe(send_probe(peer, "/members")).is_array();
  });
}

std::string MemberPeers::fetch_cluster_version() {
  for (Peer& peer : peers_) {
    Json answer = parse_probe(send_probe(peer, "/version"));
    if (!answer.is_object()) continue;
    const Json& version = answer["etcdcluster"];
    if (version.is_string() && version != "not_decided") return version;
  }
  return "";
}

Result<std::vector<ListedMember>> MemberPeers::list_own_identities() {
  auto members = call_membership(*cluster_client_, "list", Json::object(), get_health_timing());
  RETURN_IF_ERROR(members);
  std::erase_if(*members, [&](const ListedMember& member) { return !is_own_identity(member); });
  return members;
}

Result<std::vector<ListedMember>> MemberPeers::list_identities_at_other_addresses() {
  auto members = list_own_identities();
  RETURN_IF_ERROR(members);
  if (std::ranges::any_of(*members, [&](const auto& member) { return has_own_address(member); }))
    members->clear();
  return members;
}

Result<> MemberPeers::check_old_identity_stopped() {
  const auto members = list_own_identities();
  RETURN_IF_ERROR(members);
  for (const ListedMember& member : *members) {
    if (is_identity_running(member)) {
      return make_error(ErrorCode::kUnavailable,
                        "another member named {} runs at {}: disable the units of the replaced "
                        "host, or correct etcd.name",
                        member.name, member.client_address);
    }
  }
  return {};
}

Result<> MemberPeers::correct_peer_urls() {
  return correct_numeric_peer_urls(*cluster_client_, get_health_timing());
}

Result<> MemberPeers::remove_old_identity() {
  const auto members = list_own_identities();
  RETURN_IF_ERROR(members);
  for (const ListedMember& member : *members) {
    RETURN_IF_ERROR(change_member(*cluster_client_, "remove", member));
  }
  return {};
}

Result<std::vector<EtcdMember>> MemberPeers::add_new_identity() {
  const auto others = list_other_members();
  RETURN_IF_ERROR(others);
  // One more voter enlarges the majority only of an odd number of voters. With an even number,
  // those that commit the addition remain a majority, and an immediate vote tolerates a failure
  // sooner.
  const Json request = {{"peerURLs", Json::array({make_member_url(self_.peer_address)})},
                        {"isLearner", count_voters(*others) % 2 == 1}};
  const auto listed = call_membership(*cluster_client_, "add", request, kMembershipTiming);
  if (!listed) return tl::unexpected(listed.error());
  std::vector<EtcdMember> members;
  for (const ListedMember& member : *listed) {
    const bool is_self = has_own_address(member);
    if (is_self) wait_until_peers_list(member.identifier);
    // etcd would merge the entries of one name into one member.
    const bool is_name_unique = !member.name.empty() && member.name != self_.name &&
                                std::ranges::count(*listed, member.name, &ListedMember::name) == 1;
    const std::string peer_name =
        is_name_unique ? member.name : fmt::format("{:x}", member.identifier);
    for (const std::string& address : member.peer_addresses) {
      members.push_back({is_self ? self_.name : peer_name, address});
    }
  }
  return members;
}

void MemberPeers::promote_until_voter() {
  if (!cluster_client_) return;
  // After a linearizable read, the answering member no longer lists this one's previous identity.
  const Json read = {{"success", Json::array({make_range_operation("absent")})}};
  for (;; std::this_thread::sleep_for(kPromotionPollInterval)) {
    if (!run_transaction(*cluster_client_, read, kMembershipTiming)) continue;
    const auto members =
        call_membership(*cluster_client_, "list", Json::object(), kMembershipTiming);
    if (!members) continue;
    const auto self = std::ranges::find_if(
        *members, [this](const ListedMember& member) { return has_own_address(member); });
    if (self == members->end()) continue;
    if (!self->is_learner) return;
    // etcd refuses the promotion until the learner has stored most of the leader's log.
    if (!self->name.empty() && change_member(*cluster_client_, "promote", *self)) {
      return log_event(LogLevel::kInfo, "etcd_member_promoted", "name={}", self_.name);
    }
  }
}

void MemberPeers::publish_peer_address() {
  const auto client = HttpsClient::create(tls_, {self_.client_address});
  for (; client; std::this_thread::sleep_for(kListingPollInterval)) {
    const Result<MemberStatus> status = fetch_member_status(**client, kMembershipTiming);
    if (!status) continue;
    const auto members = call_membership(**client, "list", Json::object(), kMembershipTiming);
    if (!members) continue;
    const auto self = std::ranges::find(*members, status->identifier, &ListedMember::identifier);
    if (self == members->end() || has_own_address(*self)) return;
    const Json request = {{"ID", std::to_string(self->identifier)},
                          {"peerURLs", Json::array({make_member_url(self_.peer_address)})}};
    if (call_membership(**client, "update", request, kMembershipTiming)) return;
  }
}

Result<HttpsResponse> MemberPeers::send_probe(Peer& peer, const std::string& target) {
  const auto start_time = std::chrono::steady_clock::now();
  Result<HttpsResponse> response = peer.client->send_request({.target = target,
                                                              .timeout = peer.probe_timeout,
                                                              .hedge_interval = peer.probe_timeout,
                                                              .requires_status_ok = false});
  if (response) {
    answer_timeout_ =
        std::max(answer_timeout_, 2 * (std::chrono::steady_clock::now() - start_time));
  } else if (response.error().code == ErrorCode::kTimeout) {
    peer.probe_timeout = std::min(2 * peer.probe_timeout, kMaxProbeTimeout);
  }
  return response;
}

bool MemberPeers::has_own_address(const ListedMember& member) const {
  return std::ranges::count(member.peer_addresses, self_.peer_address) > 0;
}

// Default names shift when an entry is deleted, so the configured address takes precedence.
bool MemberPeers::is_own_identity(const ListedMember& member) const {
  if (has_own_address(member)) return true;
  return member.name == self_.name && std::ranges::none_of(peers_, [&](const Peer& peer) {
           return std::ranges::count(member.peer_addresses, peer.member.peer_address) > 0;
         });
}

// Compares the identifier, because another member may have taken over the listed address.
bool MemberPeers::is_identity_running(const ListedMember& member) const {
  if (member.client_address.empty()) return false;
  const auto client = HttpsClient::create(tls_, {member.client_address});
  if (!client) return false;
  const Result<MemberStatus> status = fetch_member_status(**client, get_health_timing());
  return status && status->identifier == member.identifier;
}

// A joining etcd takes its identity from the first peer that answers, and exits if that peer has
// not yet applied the change.
void MemberPeers::wait_until_peers_list(uint64_t identifier) {
  const auto has_identifier = [&](const Json& member) { return member.at("id") == identifier; };
  for (Peer& peer : peers_) {
    for (int poll_count = 0; poll_count < kMaxListingPolls; ++poll_count) {
      const Json members = parse_probe(send_probe(peer, "/members"));
      if (!members.is_array() || std::any_of(members.begin(), members.end(), has_identifier)) break;
      std::this_thread::sleep_for(kListingPollInterval);
    }
  }
}

}  // namespace buddy
