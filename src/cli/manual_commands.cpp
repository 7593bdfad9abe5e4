// buddy manual and buddy completion.

#include "command_line/command.h"
#include "command_line/manual.h"
#include "runtime/file_system.h"

namespace buddy {
namespace {

class ManualCommand : public Command {
  void declare_options(OptionList& options) override {
    options.add("DIRECTORY", directory_, "Where to write them").set_required();
  }

  Result<> run(const GlobalOptions& /*global*/) override {
    std::filesystem::create_directories(directory_);
    for (const auto& [name, page] : generate_manual_pages()) {
      RETURN_IF_ERROR(replace_public_file(std::filesystem::path(directory_) / name, page));
    }
    return {};
  }

  std::string directory_;
};

class CompletionCommand : public Command {
  void declare_options(OptionList& options) override {
    options.add("SHELL", shell_, "bash or zsh").set_required();
  }

  Result<> check_arguments() const override {
    if (shell_ != "bash" && shell_ != "zsh") {
      return make_error(ErrorCode::kInvalidArgument, "invalid shell '{}': expected bash or zsh",
                        shell_);
    }
    return {};
  }

  Result<> run(const GlobalOptions& /*global*/) override {
    if (shell_ == "zsh") fmt::print("autoload -U +X bashcompinit && bashcompinit\n");
    fmt::print("{}", generate_bash_completion());
    return {};
  }

  std::string shell_;
};

const CommandRegistration<ManualCommand> kManual("manual", "Write the manual pages");
const CommandRegistration<CompletionCommand> kCompletion(
    "completion", "Print a completion script, for `source <(buddy completion SHELL)`");

}  // namespace
}  // namespace buddy
