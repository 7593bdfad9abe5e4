// Builds the command line from the registered commands, and runs the selected one.

#include <fcntl.h>
#include <sanitizer/asan_interface.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <list>
#include <map>
#include <span>

#include <CLI/CLI.hpp>

#include "command_line/command.h"
#include "command_line/output.h"
#include "common/recycling_allocator.h"
#include "common/suggestion.h"
#include "common/version.h"
#include "runtime/daemon_log.h"

namespace buddy {
namespace {

constexpr int kUsageExitStatus = 2;

struct DeclaredCommand {
  CLI::App* parser = nullptr;
  std::unique_ptr<Command> command;
  OptionList options;
};

void add_option(CLI::App& parser, const Option& option, bool has_positional) {
  const auto store = [&option](const std::string& text) {
    if (const auto result = option.store(text); !result) {
      throw CLI::ValidationError(option.name, result.error().message);
    }
  };
  if (option.type_name.empty()) {
    parser.add_flag_callback(
        option.name, [store] { store(""); }, option.description);
    return;
  }
  const std::string description = option.get_help();
  CLI::Option* added =
      option.is_repeated
          ? parser.add_option_function<std::vector<std::string>>(
                option.name, [store](const auto& texts) { std::ranges::for_each(texts, store); },
                description)
          : parser.add_option_function<std::string>(option.name, store, description);
  added->type_name(option.type_name)->required(option.is_required);
  // A repeated option would otherwise take the positional arguments that follow its value.
  if (has_positional && !option.is_positional()) added->allow_extra_args(false);
}

void add_options(CLI::App& parser, const OptionList& options) {
  const bool has_positional = std::ranges::any_of(options.get_options(), &Option::is_positional);
  for (const Option& option : options.get_options()) add_option(parser, option, has_positional);
}

std::list<DeclaredCommand> declare_commands(CLI::App& root, const OptionList& global_options) {
  auto& definitions = get_command_definitions();
  std::ranges::sort(definitions, {}, &CommandDefinition::name);
  std::map<std::string, CLI::App*> parsers;
  std::list<DeclaredCommand> commands;
  add_options(root, global_options);
  for (const CommandDefinition& definition : definitions) {
    const size_t separator = definition.name.rfind(' ');
    CLI::App* parent =
        separator == std::string::npos ? &root : parsers.at(definition.name.substr(0, separator));
    CLI::App* parser =
        parent->add_subcommand(definition.name.substr(separator + 1), definition.description);
    parsers[definition.name] = parser;
    if (definition.create) {
      auto& declared = commands.emplace_back(DeclaredCommand{parser, definition.create()});
      declared.command->declare_options(declared.options);
      add_options(*parser, declared.options);
      if (declared.command->get_unparsed_arguments()) parser->prefix_command()->set_help_flag();
    }
    add_options(*parser, global_options);
  }
  return commands;
}

// Returns the innermost parser that the arguments selected, and appends its path to `full_name`.
CLI::App& find_selected_parser(CLI::App& parser, std::string& full_name) {
  const auto selected = parser.get_subcommands();
  if (selected.empty()) return parser;
  full_name += " " + selected.front()->get_name();
  return find_selected_parser(*selected.front(), full_name);
}

// An unknown word explains a missing option, so it is reported first.
std::string describe_parse_error(CLI::App& parser, const CLI::ParseError& error) {
  const std::vector<std::string> extras = parser.remaining();
  if (extras.empty()) return error.what();
  const bool is_option = extras.front().starts_with("--");
  std::vector<std::string> names;
  if (is_option) {
    for (const CLI::Option* option : parser.get_options()) names.push_back(option->get_name());
  } else {
    for (const CLI::App* command : parser.get_subcommands({})) names.push_back(command->get_name());
  }
  if (names.empty()) return error.what();
  const std::string word = extras.front().substr(0, extras.front().find('='));
  return fmt::format("unknown {} '{}'{}", word.starts_with('-') ? "option" : "command", word,
                     suggest_name(word, {names.begin(), names.end()}));
}

// CLI11 takes "--name=" for "--name", which would set a flag or take the next argument as the
// value.
void check_values_not_empty(std::span<char*> arguments) {
  for (const std::string_view argument : arguments) {
    if (argument == "--") return;
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
      throw CLI::ValidationError(fmt::format("{} has an empty value", argument));
    }
  }
}

// Otherwise a store or a socket could get such a number, and receive the log.
void occupy_standard_descriptors() {
  for (int descriptor = STDIN_FILENO; descriptor <= STDERR_FILENO; ++descriptor) {
    // A closed standard output must still fail a command that prints.
    if (fcntl(descriptor, F_GETFD) < 0)
      open("/dev/null", descriptor == STDERR_FILENO ? O_WRONLY : O_RDONLY);
  }
}

int run_program(int argument_count, char** arguments, bool is_json_requested) {
  CLI::App root(kProgramDescription, "buddy");
  root.set_version_flag("--version", fmt::format("buddy {}", get_product_version()));
  // At most one subcommand per level, so that a volume may be named like a command.
  root.require_subcommand(0, 1);
  GlobalOptions global;
  OptionList global_options;
  global.declare_options(global_options);
  if (const char* path = std::getenv("BUDDY_CONFIG")) global.config_path = path;
  const auto commands = declare_commands(root, global_options);

  std::string full_name = "buddy";
  try {
    check_values_not_empty({arguments, static_cast<size_t>(argument_count)});
    root.parse(argument_count, arguments);
  } catch (const CLI::Success& success) {
    return root.exit(success);
  } catch (const CLI::ParseError& error) {
    const std::string message = describe_parse_error(find_selected_parser(root, full_name), error);
    print_error(
        {ErrorCode::kInvalidArgument, fmt::format("{} (see `{} --help`)", message, full_name)},
        is_json_requested);
    return kUsageExitStatus;
  }

  CLI::App& parser = find_selected_parser(root, full_name);
  const auto selected = std::ranges::find(commands, &parser, &DeclaredCommand::parser);
  if (selected == commands.end()) {
    if (global.is_json) {
      print_error({ErrorCode::kInvalidArgument,
                   fmt::format("no command is given (see `{} --help`)", full_name)},
                  true);
    } else {
      fmt::print(stderr, "{}", root.help());
    }
    return kUsageExitStatus;
  }
  if (auto* unparsed = selected->command->get_unparsed_arguments()) *unparsed = parser.remaining();
  if (const Result<> checked = selected->command->check_arguments(); !checked) {
    print_error(checked.error(), global.is_json);
    return kUsageExitStatus;
  }
  Result<> result = selected->command->run(global);
  flush_daemon_log();  // The error must be the last line of a daemon's log.
  if ((std::fflush(stdout) != 0 || std::ferror(stdout) != 0) && result) {
    result = make_error(ErrorCode::kIoError, "cannot write the standard output: {}",
                        std::strerror(errno));
  }
  if (!result) print_error(result.error(), global.is_json);
  return result ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace buddy

int main(int argument_count, char** arguments) {
  buddy::occupy_standard_descriptors();
  // Known also if the arguments before it are invalid.
  const bool is_json =
      std::count(arguments, arguments + argument_count, std::string_view("--json")) > 0;
  try {
    return buddy::run_program(argument_count, arguments, is_json);
  } catch (const std::exception& exception) {
    // The standard library reports file-system and output errors as exceptions.
    buddy::print_error({buddy::ErrorCode::kIoError, exception.what()}, is_json);
    return EXIT_FAILURE;
  }
}

// The programs recycle all their small blocks. The client library leaves these functions to its
// application, and a sanitizer has its own, which also check the size of each deletion.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__) && \
    !__has_feature(address_sanitizer)
void* operator new(size_t size_bytes) {
  return buddy::allocate_recycled(size_bytes);
}

void operator delete(void* address, size_t size_bytes) noexcept {
  buddy::free_recycled(address, size_bytes);
}

void operator delete(void* address) noexcept {
  std::free(address);
}
#endif
