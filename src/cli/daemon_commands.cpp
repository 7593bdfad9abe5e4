// buddy server, controller, gateway, api and etcd.

#include "command_line/command.h"
#include "daemon/api_daemon.h"
#include "daemon/background_process.h"
#include "daemon/daemons.h"
#include "daemon/gateway_upgrade.h"
#include "runtime/daemon_log.h"
#include "runtime/file_system.h"

namespace buddy {
namespace {

class ServerCommand : public Command {
  Result<> run(const GlobalOptions& global) override {
    return global.get_config_path().and_then(load_server_config).and_then(run_server);
  }
};

class ApiCommand : public Command {
  Result<> run(const GlobalOptions& global) override {
    return global.get_config_path().and_then(load_api_config).and_then(run_api);
  }
};

class GatewayCommand : public Command {
  void declare_options(OptionList& options) override {
    options.add_flag("--replace", is_replacement_,
                     "Take over the running gateway's connections, after which that one exits");
    options.add_flag("--detach", is_detaching_,
                     "Continue in the background once the gateway serves, and exit with 0");
    options.add_flag(
        "--check-upgrade", is_checking_upgrade_,
        "List the clients of release 0.3.0 or earlier that will not continue, and exit");
  }

  Result<> run(const GlobalOptions& global) override {
    const auto config = global.get_config_path().and_then(load_gateway_config);
    RETURN_IF_ERROR(config);
    if (!is_checking_upgrade_) {
      if (is_detaching_) RETURN_IF_ERROR(detach_when_ready());
      return run_gateway(*config, is_replacement_);
    }
    const Result<UpgradeForecast> forecast = forecast_upgrade(*config);
    RETURN_IF_ERROR(forecast);
    for (const std::string& line : forecast->refused_clients) fmt::print("{}\n", line);
    for (const std::string& line : forecast->undecided_clients) {
      fmt::print("undecided: {}\n", line);
    }
    if (forecast->refused_clients.empty()) {
      fmt::print("The session files show no refusal, and cannot decide about {} clients.\n",
                 forecast->undecided_clients.size());
      return {};
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} clients will not continue; stop them, and after the upgrade start them "
                      "with the URI of `buddy volume attach`",
                      forecast->refused_clients.size());
  }

  bool is_replacement_ = false;
  bool is_detaching_ = false;
  bool is_checking_upgrade_ = false;
};

class ControllerCommand : public Command {
  void declare_options(OptionList& options) override {
    options.add_flag(
        "--restore", is_restore_mode_,
        "On an empty log, wait for `buddy control restore` instead of creating a cluster");
  }

  Result<> run(const GlobalOptions& global) override {
    auto config = global.get_config_path().and_then(load_controller_config);
    RETURN_IF_ERROR(config);
    config->options.is_restore_mode = is_restore_mode_;
    return run_controller(*config);
  }

  bool is_restore_mode_ = false;
};

class EtcdCommand : public Command {
  void declare_options(OptionList& options) override {
    options.add_flag("--authorize-bootstrap", is_authorizing_,
                     "Permit this member to form a new cluster at its next start, and exit");
    options.add_flag("--sole-survivor", is_sole_survivor_,
                     "Make this member's data a cluster of one, which the others then join");
  }

  Result<> run(const GlobalOptions& global) override {
    auto config = global.get_config_path().and_then(load_etcd_config);
    RETURN_IF_ERROR(config);
    EtcdMemberOptions& options = config->options;
    RETURN_IF_ERROR(create_private_directory(options.data_directory));
    if (is_authorizing_) return authorize_etcd_bootstrap(options.data_directory);
    options.is_sole_survivor = is_sole_survivor_;
    install_daemon_log(config->log_level);
    return tl::unexpected(execute_etcd_member(options));
  }

  bool is_authorizing_ = false;
  bool is_sole_survivor_ = false;
};

const CommandRegistration<ServerCommand> kServer("server", "Run a storage server");
const CommandRegistration<GatewayCommand> kGateway("gateway", "Run an NBD gateway");
const CommandRegistration<ApiCommand> kApi("api", "Run the HTTPS API");
const CommandRegistration<ControllerCommand> kController("controller", "Run a controller");
const CommandRegistration<EtcdCommand> kEtcd("etcd", "Run an etcd member of the control plane");

}  // namespace
}  // namespace buddy
