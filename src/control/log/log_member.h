#pragma once

#include <string>

namespace buddy {

// The health of one etcd member, as one controller sees it.
struct LogMember {
  std::string name;  // The address, until a member list has given the name.
  std::string address;
  std::string version;  // The last known one.
  bool is_reachable = false;
  // Why it is unreachable, or what it reports: an alarm such as NOSPACE, or "no leader".
  std::string error;
};

}  // namespace buddy
