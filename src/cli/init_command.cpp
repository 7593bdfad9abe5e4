#include <nlohmann/json.hpp>

#include "cli/cluster/deployment.h"
#include "command_line/command.h"
#include "command_line/output.h"

namespace buddy {
namespace {

class InitCommand : public Command {
  void declare_options(OptionList& options) override {
    options.add("TOPOLOGY", topology_path_, "Topology file").set_required();
    options
        .add_path("--output", output_directory_, "Directory to write to; its credentials are kept")
        .set_required();
    options.add_flag("--self-attach", may_self_attach_,
                     "The keys of new gateways open every volume by its name");
  }

  Result<> run(const GlobalOptions& global) override {
    auto topology = load_topology(topology_path_);
    RETURN_IF_ERROR(topology);
    RETURN_IF_ERROR(write_deployment(*topology, output_directory_, may_self_attach_));

    auto entries = nlohmann::ordered_json::array();
    std::vector<TableRow> rows = {{"NAME", "ROLE", "ZONE", "PORTS", "CONFIGURATION"}};
    for (const ProcessSpecification& process : topology->processes) {
      const std::string role = get_role_name(process.role);
      const std::string path = get_config_path(
          std::filesystem::path(output_directory_) / "hosts" / process.host, process);
      entries.push_back(
          {{"name", process.name},
           {"role", role},
           {"zone", process.zone},
           {"host", process.host},
           {"cell", process.cell ? nlohmann::ordered_json(to_integer(*process.cell)) : nullptr},
           {"first_port", process.first_port},
           {"last_port", process.get_last_port()},
           {"fill_ports", process.get_fill_ports()},
           {"data_directory", process.data_directory},
           {"config", path}});
      rows.push_back({process.name, role, process.zone,
                      fmt::format("{}-{}", process.first_port, process.get_last_port()), path});
    }
    if (global.is_json) {
      print_json(entries);
      return {};
    }
    print_table(rows);
    fmt::print("\nCopy {0}/hosts/HOST to /etc/buddy on each host. Keep {0}/credentials.\n",
               output_directory_);
    return {};
  }

  std::string topology_path_;
  std::string output_directory_;
  bool may_self_attach_ = false;
};

const CommandRegistration<InitCommand> kInit(
    "init", "Generate the configuration and credentials of a multi-machine cluster");

}  // namespace
}  // namespace buddy
