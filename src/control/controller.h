#pragma once

#include <memory>
#include <string>

#include "common/metrics.h"
#include "common/result.h"
#include "control/controller_options.h"
#include "control/log/durable_log.h"
#include "control/state/cluster_state.h"
#include "rpc/admin.pb.h"
#include "runtime/runtime.h"

namespace buddy {

// One member of the control plane. Destroying it is equivalent to a crash.
class Controller {
 public:
  virtual ~Controller() = default;

  // A deposed leader may still report true until its next append fails.
  virtual bool is_leader() const = 0;
  // The result of a durable prefix of the log. A later call may return another object.
  virtual const ClusterState& get_state() const = 0;
  // Executes a read-only request in this process.
  virtual proto::AdminReply query(const proto::AdminRequest& request) = 0;
  // For when no leader answers: the verdict, and the processes as this controller sees them.
  virtual proto::ClusterStatus get_leaderless_status() = 0;
  virtual void collect_metrics(MetricList& metrics) = 0;
};

// Fails if the address or the position file is unusable, or initial_settings is invalid.
Result<std::unique_ptr<Controller>> start_controller(Runtime& runtime, ControllerOptions options,
                                                     std::unique_ptr<DurableLog> log);

}  // namespace buddy
