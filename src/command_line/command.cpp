#include "command_line/command.h"

namespace buddy {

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
