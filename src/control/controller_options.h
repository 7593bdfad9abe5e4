#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "common/units.h"
#include "control/log/log_member.h"
#include "rpc/admin.pb.h"
#include "rpc/cell_addresses.h"
#include "rpc/credentials.h"

namespace buddy {

// Twice the longest delay between a server's connection attempts.
inline constexpr Duration kReconnectTimeout = 2s;

struct ControllerOptions {
  std::string name;
  // The position among the controllers, from 0. The first creates the cluster.
  uint32_t index = 0;
  std::vector<std::string> controller_addresses;  // By index.
  std::string dashboard_address;                  // For `buddy status`. Optional.
  CellId cell = kRootCell;
  // The root admits the cells below this number, and awaits all of them after its restore.
  uint32_t cell_count = 1;
  // The controllers of the other cells. Every cell needs the root's, and an import its source's.
  CellAddresses cells;
  // Whether `buddy status` expects to hear from etcd members and gateways.
  bool are_processes_known = false;
  // For servers, clients and administrators.
  std::string listen_address;
  Credential credential;
  // A small file with the highest log position that this controller has seen.
  std::string position_path;
  // See RevocationFile. Optional.
  std::string revocations_path;

  // Overrides the default settings when this controller creates the cluster on an empty log.
  proto::ClusterSettings initial_settings;
  // On an empty log, waits for a backup instead of creating a cluster.
  bool is_restore_mode = false;
  // The leader writes a snapshot after this many records.
  uint64_t snapshot_interval_records = 5000;
  std::function<std::vector<LogMember>()> get_log_members = [] { return std::vector<LogMember>(); };
  // The polls of the next seconds set LogMember::linked_members.
  std::function<void()> request_log_member_links = [] {};
  // Receives the LogMember::incarnation whose disk an operator has vouched for.
  std::function<void(uint64_t)> vouch_for_log_member = [](uint64_t) {};
};

}  // namespace buddy
