// Builds the command line from the registered commands, and runs the selected one.

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <list>
#include <map>

#include <CLI/CLI.hpp>

#include "command_line/command.h"

namespace buddy {
namespace {

constexpr int kUsageExitStatus = 2;

struct DeclaredCommand {
  CLI::App* parser = nullptr;
  std::unique_ptr<Command> command;
  OptionList options;
};

void add_global_options(CLI::App& parser, GlobalOptions& global) {
  parser.add_option("--config", global.config_path, "Configuration file [default: $BUDDY_CONFIG]")
      ->type_name("FILE");
  parser.add_flag("--json", global.is_json, "Print JSON instead of a table");
}

void add_option(CLI::App& parser, const Option& option) {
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
  std::string description = option.description;
  if (!option.is_required && !option.default_text.empty()) {
    description += fmt::format(" [default: {}]", option.default_text);
  }
  CLI::Option* added =
      option.is_repeated
          ? parser.add_option_function<std::vector<std::string>>(
                option.name, [store](const auto& texts) { std::ranges::for_each(texts, store); },
                description)
          : parser.add_option_function<std::string>(option.name, store, description);
  added->type_name(option.type_name)->required(option.is_required);
}

std::list<DeclaredCommand> declare_commands(CLI::App& root, GlobalOptions& global) {
  auto& definitions = get_command_definitions();
  std::ranges::sort(definitions, {}, &CommandDefinition::name);
  std::map<std::string, CLI::App*> parsers;
  std::list<DeclaredCommand> commands;
  add_global_options(root, global);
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
      for (const Option& option : declared.options.get_options()) add_option(*parser, option);
      if (declared.command->get_unparsed_arguments()) parser->prefix_command()->set_help_flag();
    }
    add_global_options(*parser, global);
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

std::string describe_parse_error(CLI::App& parser, const CLI::ParseError& error) {
  const std::vector<std::string> extras = parser.remaining();
  const bool is_group = !parser.get_subcommands({}).empty();
  if (!is_group || extras.empty() || extras.front().starts_with('-')) return error.what();
  return fmt::format("unknown command '{}'", extras.front());
}

int run_program(int argument_count, char** arguments) {
  CLI::App root("Buddy, a network block store that keeps each volume on two servers", "buddy");
  root.set_version_flag("--version", "buddy " BUDDY_VERSION);
  // At most one subcommand per level, so that a volume may be named like a command.
  root.require_subcommand(0, 1);
  GlobalOptions global;
  if (const char* path = std::getenv("BUDDY_CONFIG")) global.config_path = path;
  const auto commands = declare_commands(root, global);

  std::string full_name = "buddy";
  try {
    root.parse(argument_count, arguments);
  } catch (const CLI::Success& success) {
    return root.exit(success);
  } catch (const CLI::ParseError& error) {
    const std::string message = describe_parse_error(find_selected_parser(root, full_name), error);
    fmt::print(stderr, "error: {} (see `{} --help`)\n", message, full_name);
    return kUsageExitStatus;
  }

  CLI::App& parser = find_selected_parser(root, full_name);
  const auto selected = std::ranges::find(commands, &parser, &DeclaredCommand::parser);
  if (selected == commands.end()) {
    fmt::print(stderr, "{}", root.help());
    return kUsageExitStatus;
  }
  if (auto* unparsed = selected->command->get_unparsed_arguments()) *unparsed = parser.remaining();
  const Result<> result = selected->command->run(global);
  std::fflush(stdout);
  if (!result) fmt::print(stderr, "error: {}\n", result.error().message);
  return result ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace buddy

int main(int argument_count, char** arguments) {
  try {
    return buddy::run_program(argument_count, arguments);
  } catch (const std::exception& exception) {
    // The standard library reports file-system and output errors as exceptions.
    std::fprintf(stderr, "error: %s\n", exception.what());
    return EXIT_FAILURE;
  }
}
