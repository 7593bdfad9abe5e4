#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "etcd/client/etcd_api.h"
#include "etcd/launcher/member_launcher.h"
#include "etcd/launcher/start_decision.h"

namespace buddy {

// What a waiting launcher answers on its peer port.
HttpsResponse encode_launcher_report(const MemberReport& report);

// The other members, as one launcher sees them. All calls block, with timeouts.
class MemberPeers {
 public:
  static Result<MemberPeers> create(const EtcdMemberOptions& options, const EtcdMember& self);

  std::vector<MemberReport> fetch_reports();

  // Whether the other members commit a transaction.
  bool is_majority_healthy();
  // See verify_rejoin_source.
  Result<> verify_leader_database(const std::function<void()>& on_damage = [] {});
  // Such as "3.4.0"; empty if no peer tells it.
  std::string fetch_cluster_version();
  // Fails while another member is a learner, because etcd permits only one. Removes a learner
  // whose etcd does not run after a timeout.
  Result<> check_no_other_learner();
  // Corrects the numeric peer URLs after hosts have changed their addresses. A joining etcd hangs
  // if another member's URL leads to itself.
  Result<> correct_peer_urls();
  // Removes every member that has this one's peer address, or its name at an address of no
  // configured peer.
  Result<> remove_old_identity();
  // The members that remove_old_identity would remove, or none if one has this peer address.
  Result<std::vector<ListedMember>> list_identities_at_other_addresses();
  // Fails while the etcd of a member that remove_old_identity would remove answers.
  Result<> check_old_identity_stopped();
  // Adds this member under a new identity. Returns one entry per peer address of each member.
  // The identity is a learner if the others might otherwise need its vote to commit.
  Result<std::vector<EtcdMember>> add_new_identity();
  // Call it after etcd has started. Returns once this member is a voter.
  void promote_until_voter();
  // Call it after etcd has started. Returns once etcd lists this member's configured peer address.
  void publish_peer_address();

 private:
  static constexpr Duration kMinProbeTimeout = 500ms;

  struct Peer {
    EtcdMember member;
    std::unique_ptr<HttpsClient> client;  // Of the peer port.
    // Grows while probes time out, because a handshake on a busy host can take seconds.
    Duration probe_timeout = kMinProbeTimeout;
  };

  Result<HttpsResponse> send_probe(Peer& peer, const std::string& target);
  // For requests that need no disk, or one sync.
  CallTiming get_health_timing() const { return {2 * answer_timeout_, answer_timeout_ / 2}; }
  Result<std::vector<ListedMember>> list_other_members();
  Result<std::vector<ListedMember>> list_own_identities();
  bool is_etcd_running(const ListedMember& member);
  bool has_own_address(const ListedMember& member) const;
  bool is_own_identity(const ListedMember& member) const;
  bool is_identity_running(const ListedMember& member) const;
  void wait_until_peers_list(uint64_t identifier);

  EtcdMember self_;
  std::vector<EtcdMember> members_;  // Including self_.
  TlsFiles tls_;
  Duration answer_timeout_ = kMinProbeTimeout;  // Allows for the slowest answered probe.
  std::optional<std::chrono::steady_clock::time_point> learner_deadline_;
  std::vector<Peer> peers_;
  std::unique_ptr<HttpsClient> cluster_client_;  // Null if there is no peer.
};

}  // namespace buddy
