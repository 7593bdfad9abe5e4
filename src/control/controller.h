#pragma once

#include <functional>
#include <memory>
#include <string>

#include "common/metrics.h"
#include "common/result.h"
#include "control/log/durable_log.h"
#include "control/log/log_member.h"
#include "control/state/cluster_state.h"
#include "rpc/admin.pb.h"
#include "rpc/credentials.h"
#include "runtime/runtime.h"

namespace buddy {

struct ControllerOptions {
  std::string name;
  // The position among the controllers, from 0. Lower ones take over first.
  uint32_t index = 0;
  // For servers, clients and administrators.
  std::string listen_address;
  Credential credential;
  // A small file with the highest log position that this controller has seen.
  std::string position_path;

  // Overrides the default settings when this controller creates the cluster on an empty log.
  proto::ClusterSettings initial_settings;
  // On an empty log, waits for a backup instead of creating a cluster.
  bool is_restore_mode = false;
  // The leader writes a snapshot after this many records.
  uint64_t snapshot_interval_records = 5000;
  std::function<std::vector<LogMember>()> get_log_members = [] { return std::vector<LogMember>(); };
};

// One member of the control plane. Destroying it is equivalent to a crash.
class Controller {
 public:
  virtual ~Controller() = default;

  // A deposed leader may still report true until its next append fails.
  virtual bool is_leader() const = 0;
  // The result of a durable prefix of the log. A later call may return another object.
  virtual const ClusterState& get_state() const = 0;
  // Executes a read-only request in this process, for the dashboard. A standby answers from its own
  // copy of the state, without recovery and traffic figures, and says so in the status warnings.
  virtual proto::AdminReply query(const proto::AdminRequest& request) = 0;
  virtual void collect_metrics(MetricList& metrics) = 0;
};

// Fails if the address or the position file is unusable, or initial_settings is invalid.
Result<std::unique_ptr<Controller>> start_controller(Runtime& runtime, ControllerOptions options,
                                                     std::unique_ptr<DurableLog> log);

}  // namespace buddy
