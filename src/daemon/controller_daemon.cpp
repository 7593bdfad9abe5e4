#include "control/controller.h"
#include "daemon/daemon_loop.h"
#include "daemon/daemons.h"
#include "daemon/dashboard/dashboard.h"
#include "daemon/prefaulted_heap.h"
#include "etcd/client/etcd_monitor.h"
#include "runtime/file_system.h"

namespace buddy {

Result<> run_controller(const ControllerConfig& config) {
  RETURN_IF_ERROR(create_private_directory(config.data_directory));
  auto loop = create_daemon_loop(config);
  RETURN_IF_ERROR(loop);
  auto log = create_etcd_log(**loop, config.etcd);
  RETURN_IF_ERROR(log);
  const auto monitor = EtcdMonitor::create(config.etcd);
  RETURN_IF_ERROR(monitor);
  ControllerOptions options = config.options;
  options.get_log_members = [&] { return (*monitor)->get_members(); };
  options.request_log_member_links = [&] { (*monitor)->request_links(); };
  options.are_processes_known = true;
  options.revocations_path = config.data_directory + "/revocations";
  options.vouch_for_log_member = std::bind_front(&EtcdMonitor::vouch_for_member, monitor->get());
  auto controller = start_controller(**loop, std::move(options), std::move(*log));
  RETURN_IF_ERROR(controller);
  PrefaultedHeap heap(**loop, [&] { return (*controller)->get_state().volumes.size(); });
  Result<std::unique_ptr<Listener>> dashboard;
  if (!config.dashboard_address.empty()) {
    dashboard = start_dashboard(**loop, config.dashboard_address, config.options, **controller,
                                config.cells);
  }
  RETURN_IF_ERROR(dashboard);
  // Every decision is in the log, so there is nothing to hand over.
  return run_daemon_loop(**loop, config, {{"/metrics", make_collector(**controller)}},
                         [&] { (*loop)->stop(); });
}

}  // namespace buddy
