#pragma once

#include <deque>

#include "common/lifetime.h"
#include "replication/replica_host.h"

namespace buddy {

// Answers the control leader's proto::CopyCheck. The leader repeats a check in each new session.
class CopyChecker {
 public:
  explicit CopyChecker(ReplicaHost& host) : host_(host) {}

  void check_copy(proto::CopyCheck check, uint64_t first_block = 0);
  // Call every kHeartbeatInterval.
  void send_durable_results();

 private:
  void add_result(proto::CopyCheck result);

  ReplicaHost& host_;
  // A result waits for its position, because a crash could otherwise undo a reported deletion.
  std::deque<std::pair<StorePosition, proto::CopyCheck>> results_;
  Lifetime lifetime_;
};

}  // namespace buddy
