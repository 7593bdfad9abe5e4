#pragma once

#include <optional>
#include <set>
#include <string>

#include "common/units.h"

namespace buddy {

// The health of one etcd member, as one controller sees it.
struct LogMember {
  std::string name;  // The address, until a member list has given the name.
  std::string address;
  std::string version;  // The last known one.
  bool is_reachable = false;
  // Its launcher runs, but has not started etcd.
  bool is_waiting = false;
  // It answers, but has not applied the committed entries in time.
  bool is_lagging = false;
  // Why it is unreachable, waits or lags, or what it reports: an alarm, or "no leader".
  std::string error;
  // Identifies one start of a waiting member whose disk may be old. Otherwise 0.
  uint64_t incarnation = 0;
  MonotonicTime poll_start_time{};
  uint64_t identifier = 0;  // The last known one.
  // The identifiers of the members to which it has a link. It is polled only on request.
  std::optional<std::set<uint64_t>> linked_members;
};

}  // namespace buddy
