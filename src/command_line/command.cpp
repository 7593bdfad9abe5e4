#include "command_line/command.h"

namespace buddy {

void GlobalOptions::declare_options(OptionList& options) {
  options.add_path("--config", config_path, "Configuration file [default: $BUDDY_CONFIG]")
      .type_name = "FILE";
  options.add_flag("--json", is_json, "Print JSON instead of a table, also for an error");
}

Result<std::filesystem::path> GlobalOptions::get_config_path() const {
  if (config_path.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no configuration file: pass --config FILE or set BUDDY_CONFIG "
                      "(`buddy cluster up --dir D` writes D/cluster.toml)");
  }
  return config_path;
}

std::vector<CommandDefinition>& get_command_definitions() {
  static std::vector<CommandDefinition> definitions;
  return definitions;
}

}  // namespace buddy
