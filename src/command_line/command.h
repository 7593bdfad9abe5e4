#pragma once

// A command is a class in its own source file, which registers itself:
//
//   class GreetCommand : public Command {
//     void declare_options(OptionList& options) override {
//       options.add("NAME", name_, "Whom to greet").set_required();
//       options.add_size("--size", size_bytes_, "Size of the greeting");
//     }
//     Result<> run(const GlobalOptions& global) override { ... }
//     std::string name_;
//     uint64_t size_bytes_ = kMiB;
//   };
//   const CommandRegistration<GreetCommand> kGreet("greet", "Print a greeting");

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "command_line/options.h"
#include "common/result.h"

namespace buddy {

inline constexpr const char* kProgramDescription =
    "Buddy, a network block store that keeps each volume on two servers";

// Options that every command accepts, in any position.
struct GlobalOptions {
  std::string config_path;  // --config, else $BUDDY_CONFIG, else empty.
  bool is_json = false;

  void declare_options(OptionList& options);
  // config_path, or an error that says how to set it.
  Result<std::filesystem::path> get_config_path() const;
};

class Command {
 public:
  virtual ~Command() = default;

  virtual void declare_options(OptionList& /*options*/) {}
  // A command that parses its own arguments, --help included, returns where to store them.
  virtual std::vector<std::string>* get_unparsed_arguments() { return nullptr; }
  // Checks the parsed arguments before `run`. An error is a usage error, and gives exit status 2.
  virtual Result<> check_arguments() const { return {}; }
  // An error is printed on standard error and gives exit status 1.
  virtual Result<> run(const GlobalOptions& global) = 0;
};

struct CommandDefinition {
  std::string name;  // "status", or "volume create" within the group "volume".
  std::string description;
  std::function<std::unique_ptr<Command>()> create;  // Empty for a group.
};

std::vector<CommandDefinition>& get_command_definitions();

template <typename CommandType>
struct CommandRegistration {
  template <typename... Arguments>
  CommandRegistration(const char* name, const char* description, Arguments... arguments) {
    get_command_definitions().push_back(
        {name, description, [=] { return std::make_unique<CommandType>(arguments...); }});
  }
};

struct GroupRegistration {
  GroupRegistration(const char* name, const char* description) {
    get_command_definitions().push_back({name, description, nullptr});
  }
};

}  // namespace buddy
