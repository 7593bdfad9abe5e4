#pragma once

#include <memory>
#include <string>
#include <vector>

#include "etcd/client/https.h"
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

  // Whether the other members serve a linearizable read.
  bool is_majority_healthy();
  // Removes every member that has this one's name or peer address.
  Result<> remove_old_identity();
  // Adds this member under a new identity. Returns the resulting members' names and peer addresses.
  Result<std::vector<EtcdMember>> add_new_identity();

 private:
  struct Peer {
    EtcdMember member;
    std::unique_ptr<HttpsClient> client;  // Of the peer port.
  };

  void wait_until_peers_list(uint64_t identifier);

  EtcdMember self_;
  std::vector<Peer> peers_;
  std::unique_ptr<HttpsClient> cluster_client_;  // Null if there is no peer.
};

}  // namespace buddy
