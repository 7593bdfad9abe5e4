#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "control/controller.h"
#include "frontend/gateway.h"
#include "server/server.h"
#include "simulator/simulated_log.h"
#include "simulator/simulated_world.h"

namespace buddy {

// A production program on a host of its own. Each method does nothing if it does not apply, so
// faults may overlap. None may be called from one of the program's own callbacks.
class SimulatedProcess {
 public:
  SimulatedProcess(SimulatedWorld& world, std::string name)
      : world_(world), host_(world.add_host(std::move(name))) {}
  virtual ~SimulatedProcess() = default;

  SimulatedHost& get_host() const { return host_; }
  const std::string& get_name() const { return host_.get_name(); }
  bool is_running() const { return is_running_; }
  bool is_responsive() const { return is_running_ && !host_.is_paused(); }
  Duration get_start_time() const { return start_time_; }

  // Restores power first.
  void start();
  // SIGKILL.
  void kill();
  void lose_power();
  // Kills the process if it runs, and starts it again with a release that has `versions`.
  void install_release(VersionRange versions);
  // A power loss after which start() does nothing.
  void destroy_host();
  bool is_destroyed() const { return is_destroyed_; }

 protected:
  virtual void create_program() = 0;
  virtual void destroy_program() = 0;

  SimulatedWorld& world_;
  SimulatedHost& host_;

 private:
  bool is_running_ = false;
  bool is_destroyed_ = false;
  Duration start_time_{};
};

// A store cannot open while the blocks behind its log are unreadable. If `error` says so, this ends
// the read errors in the range that it names, as an operator would, and returns true.
bool repair_unreadable_log_end(SimulatedDisk& disk, const Error& error);

class SimulatedServer final : public SimulatedProcess {
 public:
  // Sets the addresses and the store path of each of options.loop_count event loops. The host has
  // the server's name, followed by `host_suffix`.
  SimulatedServer(SimulatedWorld& world, const ServerOptions& options,
                  const std::string& host_suffix = {});

  // The name under which it registers. A duplicate shares it with its original.
  const std::string& get_server_name() const { return loop_options_.front().name; }
  bool is_duplicate() const { return get_server_name() != get_name(); }
  const std::string& get_physical_host() const { return loop_options_.front().physical_host; }
  // Applies from the next start.
  void set_physical_host(const std::string& host) {
    for (ServerOptions& options : loop_options_) options.physical_host = host;
  }
  static bool is_fill_port(const std::string& port);
  const std::vector<ServerOptions>& get_loop_options() const { return loop_options_; }

  // SIGTERM. The process exits when every loop has stopped.
  void shut_down();
  bool is_shutting_down() const { return is_shutting_down_; }

  // The open stores.
  std::vector<Store*> list_stores() const;
  // The sum over the event loops.
  double get_metric(std::string_view name) const;
  // Of each event loop, the disk that it has open, or else had open last.
  std::map<size_t, DiskId> get_latest_disks() const;
  // `message` is a registration that this server is sending.
  void record_registration(const proto::ServerMessage& message);
  // Whether `disk` is open, and was last registered with `incarnation`.
  bool has_incarnation(DiskId disk, uint64_t incarnation) const;

 private:
  void create_program() override;
  void destroy_program() override;
  void handle_loop_stopped(const Result<>& result);

  std::vector<ServerOptions> loop_options_;
  std::vector<std::unique_ptr<Server>> loops_;
  std::map<size_t, DiskId> latest_disks_;
  std::map<DiskId, uint64_t> incarnations_;
  size_t stopped_loop_count_ = 0;
  bool is_shutting_down_ = false;
  EventQueue::Event exit_event_;
  // Like a service manager, restarts a process that exited with an error.
  EventQueue::Event restart_event_;
};

class SimulatedController final : public SimulatedProcess {
 public:
  SimulatedController(SimulatedWorld& world, SimulatedLog& log, ControllerOptions options)
      : SimulatedProcess(world, options.name), log_(log), options_(std::move(options)) {}

  bool is_leader() const { return controller_ && controller_->is_leader(); }
  // Applies from the next start.
  void set_restore_mode() { options_.is_restore_mode = true; }

 private:
  void create_program() override;
  void destroy_program() override { controller_.reset(); }

  SimulatedLog& log_;
  ControllerOptions options_;
  std::unique_ptr<Controller> controller_;
};

class SimulatedGateway final : public SimulatedProcess {
 public:
  SimulatedGateway(SimulatedWorld& world, std::string name, GatewayOptions options)
      : SimulatedProcess(world, std::move(name)), options_(std::move(options)) {}

  // SIGTERM.
  void shut_down();
  bool is_shutting_down() const { return is_shutting_down_; }

 private:
  void create_program() override;
  void destroy_program() override { gateway_.reset(); }

  GatewayOptions options_;
  std::unique_ptr<Gateway> gateway_;
  bool is_shutting_down_ = false;
};

}  // namespace buddy
