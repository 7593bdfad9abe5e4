#pragma once

#include <string>
#include <vector>

#include "common/result.h"
#include "etcd/launcher/tls_files.h"

namespace buddy {

// Addresses are "host:port".
struct EtcdMember {
  std::string name;
  std::string peer_address;
  std::string client_address;
};

struct EtcdMemberOptions {
  std::string name;
  std::vector<EtcdMember> members;  // Includes this member.
  // "IP:port". Empty selects the member's own address, or all interfaces if that names a host.
  std::string peer_listen_address;
  std::string client_listen_address;
  std::string metrics_address;  // Plain HTTP. Optional.
  std::string data_directory;
  TlsFiles tls;
  std::string etcd_program = "etcd";  // A path, or a name to look up in PATH.

  // Makes this member's data a cluster of one, which the other members then join. It is for one
  // start, after the other members are permanently lost; see docs/etcd.md.
  bool is_sole_survivor = false;
};

// Permits the member that owns `data_directory` to take part in forming a new cluster, once. Call
// it for every member when a cluster is created, and never again.
Result<> authorize_etcd_bootstrap(const std::string& data_directory);

// Waits until the member can start without endangering the log, then replaces this process with
// etcd. It may wait for the other members, so start them concurrently. Returns only on failure.
Error execute_etcd_member(const EtcdMemberOptions& options);

}  // namespace buddy
