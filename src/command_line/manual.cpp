#include "command_line/manual.h"

#include <fmt/ranges.h>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/replace.hpp>

#include "command_line/command.h"
#include "common/version.h"

namespace buddy {
namespace {

struct Topic {
  std::string description;
  std::vector<Option> options;  // Their `store` is not usable.
  // The last word of each, with its description.
  std::vector<std::pair<std::string, std::string>> subcommands;
};

// By full name, such as "buddy volume create".
std::map<std::string, Topic> collect_topics() {
  std::map<std::string, Topic> topics = {{"buddy", {kProgramDescription}}};
  for (const CommandDefinition& definition : get_command_definitions()) {
    const std::string name = "buddy " + definition.name;
    const size_t separator = name.rfind(' ');
    topics[name.substr(0, separator)].subcommands.emplace_back(name.substr(separator + 1),
                                                               definition.description);
    topics[name].description = definition.description;
    if (!definition.create) continue;
    OptionList options;
    const auto command = definition.create();
    command->declare_options(options);
    topics[name].options.assign(options.get_options().begin(), options.get_options().end());
  }
  GlobalOptions global;
  OptionList options;
  global.declare_options(options);
  for (auto& [name, topic] : topics) {
    topic.options.insert(topic.options.end(), options.get_options().begin(),
                         options.get_options().end());
  }
  return topics;
}

std::string escape_roff(std::string text) {
  boost::replace_all(text, "\\", "\\e");
  boost::replace_all(text, "-", "\\-");
  return "\\&" + text;
}

std::string get_page_name(const std::string& name) {
  return boost::replace_all_copy(name, " ", "-");
}

std::string format_usage(const Option& option) {
  if (option.is_positional()) return option.name + (option.is_repeated ? "..." : "");
  return option.type_name.empty() ? option.name : option.name + " " + option.type_name;
}

std::string format_page(const std::string& name, const Topic& topic) {
  std::string synopsis = topic.subcommands.empty() ? "" : "COMMAND ";
  std::string options;
  for (const Option& option : topic.options) {
    if (option.is_required) synopsis += format_usage(option) + " ";
    options += fmt::format(".TP\n.B {}\n{}\n", escape_roff(format_usage(option)),
                           escape_roff(option.get_help()));
  }
  std::string page = fmt::format(
      ".TH {} 1 \"\" \"buddy {}\"\n.SH NAME\n{} \\- {}\n.SH SYNOPSIS\n.B {}\n{}[OPTION...]\n",
      boost::to_upper_copy(get_page_name(name)), get_product_version(), get_page_name(name),
      escape_roff(topic.description), name, synopsis);
  if (!topic.subcommands.empty()) page += ".SH COMMANDS\n";
  for (const auto& [word, description] : topic.subcommands) {
    page += fmt::format(".TP\n.BR {}-{} (1)\n{}\n", get_page_name(name), word,
                        escape_roff(description));
  }
  return page + fmt::format(
                    ".SH OPTIONS\n{}.SH EXIT STATUS\n"
                    "0 on success, 1 on failure, and 2 for a usage error.\n.SH SEE ALSO\n"
                    "{},\nand the manual in /usr/share/doc/buddy/docs.\n",
                    options, escape_roff(name + " --help"));
}

// Walks the typed words down the tree of commands. File names are the default completion.
constexpr std::string_view kBashScript = R"(_buddy_describe() {{
  case $1 in
{}  esac
}}

_buddy_complete() {{
  local topic=buddy word commands options value_options current=${{COMP_WORDS[COMP_CWORD]}}
  _buddy_describe "$topic"
  for word in "${{COMP_WORDS[@]:1:$((COMP_CWORD-1))}}"; do
    [[ " $commands " == *" $word "* ]] || continue
    topic="$topic $word"
    _buddy_describe "$topic"
  done
  COMPREPLY=()
  [[ " $value_options " == *" ${{COMP_WORDS[COMP_CWORD-1]}} "* ]] && return
  [[ $current == -* ]] && commands="$options --help"
  COMPREPLY=($(compgen -W "$commands" -- "$current"))
}}

complete -o default -F _buddy_complete buddy
)";

}  // namespace

std::map<std::string, std::string> generate_manual_pages() {
  std::map<std::string, std::string> pages;
  for (const auto& [name, topic] : collect_topics()) {
    pages[get_page_name(name) + ".1"] = format_page(name, topic);
  }
  return pages;
}

std::string generate_bash_completion() {
  std::string cases;
  for (const auto& [name, topic] : collect_topics()) {
    std::vector<std::string_view> commands;
    std::vector<std::string_view> options;
    std::vector<std::string_view> value_options;
    commands.reserve(topic.subcommands.size());
    for (const auto& [word, description] : topic.subcommands) commands.push_back(word);
    for (const Option& option : topic.options) {
      if (option.is_positional()) continue;
      options.push_back(option.name);
      if (!option.type_name.empty()) value_options.push_back(option.name);
    }
    cases += fmt::format("    '{}') commands='{}' options='{}' value_options='{}' ;;\n", name,
                         fmt::join(commands, " "), fmt::join(options, " "),
                         fmt::join(value_options, " "));
  }
  return fmt::format(kBashScript, cases);
}

}  // namespace buddy
