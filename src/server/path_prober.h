#pragma once

#include <memory>
#include <vector>

#include "replication/replica_table.h"
#include "server/link_table.h"

namespace buddy {

// Answers a PathQuery, once each path has answered a probe with the size of a block, or after a
// timeout.
class PathProber {
 public:
  PathProber(ReplicaHost& host, const ReplicaTable& replicas, LinkTable& links);

  // Replaces an unanswered query.
  void start_probes(const proto::PathQuery& query);

 private:
  struct LinkProbe {
    std::shared_ptr<PeerLink> link;
    uint64_t session = 0;  // In which the ping was sent, or 0 before that.
    uint64_t ping_number = 0;
  };

  void check_probes();

  ReplicaHost& host_;
  const ReplicaTable& replicas_;
  LinkTable& links_;
  MonotonicTime start_time_{};
  proto::PathReport report_;
  std::vector<LinkProbe> unconfirmed_links_;
  std::vector<std::pair<VolumeId, ClientId>> unconfirmed_clients_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
