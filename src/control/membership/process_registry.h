#pragma once

#include <map>
#include <set>

#include "control/connection_table.h"
#include "control/controller.h"
#include "control/log/replicated_log.h"
#include "rpc/controller_connection.h"

namespace buddy {

inline constexpr const char* kRolledBackLogError =
    "the control log lacks records that were seen earlier: restore a backup";

// Which controllers, etcd members and gateways are up, as this controller sees it. None of it is
// durable, and only LogVerifier decides by it.
class ProcessRegistry {
 public:
  // `on_revocations` receives those that another controller announces, and its cluster.
  ProcessRegistry(Runtime& runtime, const ControllerOptions& options, const ReplicatedLog& log,
                  ConnectionTable& connections,
                  std::function<void(uint64_t, const proto::KeyRecords&)> on_revocations);

  void handle_report(ConnectionId connection, const Principal& peer, proto::ProcessReport report);
  // The connection belongs to a gateway or to a program that uses the client library.
  void handle_route_request(ConnectionId connection) { client_connections_.insert(connection); }
  void handle_closed_connection(ConnectionId connection);
  // Uses the connections that carry this controller's reports to the others.
  void send_leader_heartbeat();

  void describe_processes(proto::ClusterStatus& status) const;
  // An empty `name` stands for the only gateway.
  Result<proto::ProcessStatus> find_gateway(const std::string& name) const;
  // 0 unless the gateway is up.
  ConnectionId find_gateway_connection(const std::string& name) const {
    const auto entry = gateways_.find(name);
    const bool is_up = entry != gateways_.end() && is_connected(entry->second);
    return is_up ? entry->second.connection : ConnectionId{};
  }
  bool is_gateway(ConnectionId connection) const { return gateway_names_.contains(connection); }
  bool are_processes_known() const { return options_.are_processes_known; }
  bool has_library_client() const;
  // Whether the controller has reported that it does not reach the etcd member.
  bool misses_log_member(const std::string& controller_address,
                         const std::string& member_address) const;
  // Whether each other controller is connected, and has reported a position that this log has.
  bool have_all_controllers_verified() const;
  // The controllers of a cell pass it on to each other, and lose it only if all of them stop. Null
  // if this one has none for its log.
  const proto::RootVerdict* find_root_verdict() const;
  void set_root_verdict(proto::RootVerdict verdict) {
    *own_report_.mutable_root_verdict() = std::move(verdict);
  }

 private:
  struct Entry {
    proto::ProcessStatus process;
    ConnectionId connection{};  // 0 once it has closed.
    MonotonicTime report_time;
    // These two are of a controller.
    proto::LogPosition seen_position;
    google::protobuf::RepeatedPtrField<std::string> missed_log_members;
  };

  bool is_connected(const Entry& entry) const;
  // Empty unless `controller` hears fewer disks than this one, or fewer gateways than any.
  std::string describe_missing_peers(const proto::ProcessStatus& controller) const;
  void track_missing_peers();
  void add_missing_peer_error(proto::ProcessStatus& controller) const;
  proto::ProcessStatus describe_controller(const std::string& address) const;
  proto::ProcessStatus describe_entry(const Entry& entry) const;
  void describe_control_plane(proto::ClusterStatus& status) const;
  void send_report();
  void send_to_peers(FrameType type, const google::protobuf::MessageLite& message);

  Runtime& runtime_;
  const ControllerOptions& options_;
  const ReplicatedLog& log_;
  ConnectionTable& connections_;
  proto::ProcessReport own_report_;
  std::map<std::string, Entry> controllers_;  // By address.
  std::map<std::string, Entry> gateways_;     // By name.
  // By address: since when describe_missing_peers has not been empty.
  std::map<std::string, MonotonicTime> missing_peer_start_times_;
  std::map<ConnectionId, std::string> gateway_names_;
  std::set<ConnectionId> client_connections_;
  std::unique_ptr<ControllerConnection> peers_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
