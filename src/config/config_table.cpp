#include "config/config_table.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <set>
#include <sstream>

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include "common/quantities.h"
#include "rpc/validation.h"
#include "runtime/file_system.h"
#include "runtime/socket_address.h"

namespace buddy {
namespace {

constexpr size_t kMaxDotsPerLine = 4096;

std::string format_literal(const toml::node& node) {
  std::ostringstream text;
  text << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  return text.str();
}

// toml++ recurses once per part of a dotted key, without a limit.
Result<> check_key_depth(const std::filesystem::path& path, std::string_view text) {
  size_t line_number = 1;
  size_t dot_count = 0;
  for (const char character : text) {
    if (character == '\n') {
      ++line_number;
      dot_count = 0;
    } else if (character == '.' && ++dot_count > kMaxDotsPerLine) {
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: the line has more than {} dots",
                        path.string(), line_number, kMaxDotsPerLine);
    }
  }
  return {};
}

// A host with a space would count as a host name, and so select all interfaces for listening.
Result<> validate_address(const std::string& address) {
  const Result<HostAndPort> parsed = parse_host_and_port(address);
  RETURN_IF_ERROR(parsed);
  if (parsed->port != 0 && address.find_first_of(" \t\r\n") == std::string::npos) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid address {}: expected no whitespace, and a port above 0",
                    quote_text(address));
}

template <typename Value>
Result<> assign_result(Result<Value> result, Value& target) {
  return std::move(result).map([&](Value value) { target = std::move(value); });
}

}  // namespace

struct ConfigTable::Section {
  const toml::table* table = nullptr;  // Null if absent.
  std::string key_prefix;
  std::set<std::string> known_keys;

  const toml::node* get_node(const std::string& key) const {
    return table != nullptr ? table->get(key) : nullptr;
  }

  const toml::node* consume_node(const std::string& key) {
    known_keys.insert(key);
    return get_node(key);
  }
};

struct ConfigTable::Document {
  std::filesystem::path path;
  toml::table root;
  std::deque<Section> sections;
  std::optional<Error> first_error;

  Error describe_error(const Section& section, const std::string& key,
                       const std::string& reason) const {
    const toml::node* node = section.get_node(key);
    if (node == nullptr) node = section.table;
    const auto line = node != nullptr ? node->source().begin.line : 0;
    return {ErrorCode::kInvalidArgument,
            fmt::format("{}:{}: {}{}: {}", path.string(), std::max(line, 1U), section.key_prefix,
                        key, reason)};
  }
};

Result<ConfigTable> ConfigTable::load_file(const std::filesystem::path& path) {
  const auto text = read_file(path);
  if (!text) return tl::unexpected(text.error());
  RETURN_IF_ERROR(check_key_depth(path, *text));
  auto document = std::make_shared<Document>();
  document->path = path;
  try {
    document->root = toml::parse(*text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: invalid TOML: {}", path.string(),
                      error.source().begin.line, error.description());
  }
  return ConfigTable(document, document->sections.emplace_back(Section{&document->root}));
}

ConfigTable ConfigTable::get_table(const std::string& key) {
  const toml::node* node = section_->consume_node(key);
  if (node != nullptr && !node->is_table()) reject(key, fmt::format("expected a [{}] table", key));
  const Section section{node != nullptr ? node->as_table() : nullptr,
                        section_->key_prefix + key + "."};
  return {document_, document_->sections.emplace_back(section)};
}

std::vector<ConfigTable> ConfigTable::get_tables(const std::string& key) {
  std::vector<ConfigTable> tables;
  const toml::node* node = section_->consume_node(key);
  if (node == nullptr) return tables;
  if (!node->is_array_of_tables()) {
    reject(key, fmt::format("expected [[{}{}]] tables", section_->key_prefix, key));
    return tables;
  }
  for (const toml::node& entry : *node->as_array()) {
    const Section section{entry.as_table(), section_->key_prefix + key + "."};
    tables.push_back({document_, document_->sections.emplace_back(section)});
  }
  return tables;
}

bool ConfigTable::contains(const std::string& key) const {
  return section_->get_node(key) != nullptr;
}

void ConfigTable::require(std::initializer_list<const char*> keys) {
  for (const char* key : keys) {
    if (!contains(key)) reject(key, "required key is missing");
  }
}

void ConfigTable::ignore(std::initializer_list<const char*> keys) {
  section_->known_keys.insert(keys.begin(), keys.end());
}

void ConfigTable::reject(const std::string& key, const std::string& reason) {
  if (document_->first_error) return;
  document_->first_error = document_->describe_error(*section_, key, reason);
}

void ConfigTable::read(const std::string& key, std::string& value) {
  const toml::node* node = section_->consume_node(key);
  if (node == nullptr) return;
  const auto text = node->value_exact<std::string>();
  if (text && !text->empty()) {
    value = *text;
  } else {
    reject(key, "expected a non-empty quoted string, found " + format_literal(*node));
  }
}

void ConfigTable::read(const std::string& key, bool& value) {
  const toml::node* node = section_->consume_node(key);
  if (node == nullptr) return;
  if (!node->is_boolean()) reject(key, "expected true or false, found " + format_literal(*node));
  value = node->value_or(value);
}

void ConfigTable::read_count(const std::string& key, uint32_t& value, uint32_t minimum,
                             uint32_t maximum) {
  const toml::node* node = section_->consume_node(key);
  if (node == nullptr) return;
  const auto number = node->value_exact<int64_t>();
  if (number && *number >= minimum && *number <= maximum) {
    value = static_cast<uint32_t>(*number);
  } else {
    reject(key, fmt::format("expected an integer from {} to {}, found {}", minimum, maximum,
                            format_literal(*node)));
  }
}

void ConfigTable::read_counts(const std::string& key, std::vector<uint32_t>& values,
                              uint32_t maximum) {
  const toml::node* node = section_->consume_node(key);
  if (node == nullptr) return;
  const auto is_valid = [&](const toml::node& element) {
    const auto number = element.value_exact<int64_t>();
    return number && *number >= 0 && *number <= maximum;
  };
  const toml::array* array = node->as_array();
  if (array == nullptr || array->empty() || !std::ranges::all_of(*array, is_valid)) {
    return reject(key, fmt::format("expected a non-empty list of integers from 0 to {}, found {}",
                                   maximum, format_literal(*node)));
  }
  values.clear();
  for (const toml::node& element : *array) values.push_back(element.value_or(0U));
}

void ConfigTable::read_scalar(const std::string& key,
                              const std::function<Result<>(const std::string&)>& parse) {
  const toml::node* node = section_->consume_node(key);
  if (node == nullptr) return;
  const auto result = parse(node->is_integer() ? std::to_string(node->as_integer()->get())
                                               : node->value_or(format_literal(*node)));
  if (!result) reject(key, result.error().message);
}

void ConfigTable::read_size(const std::string& key, uint64_t& size_bytes) {
  read_scalar(key, [&](const auto& text) { return assign_result(parse_size(text), size_bytes); });
}

void ConfigTable::read_duration(const std::string& key, Duration& duration) {
  read_scalar(key, [&](const auto& text) { return assign_result(parse_duration(text), duration); });
}

void ConfigTable::read_name(const std::string& key, std::string& name) {
  read(key, name);
  if (name.empty()) return;
  if (const Result<> result = validate_name("name", name); !result) {
    reject(key, result.error().message);
  }
}

void ConfigTable::validate_path(const std::string& key, const std::string& path) {
  if (path.find('\0') != std::string::npos) reject(key, "the path contains a NUL character");
  // A daemon runs as another user, and often on another machine, than the file's author.
  if (path.starts_with('~') || path.starts_with('$')) {
    reject(key, fmt::format("'{}' in {} is not expanded: give the absolute path", path.front(),
                            quote_text(path)));
  }
}

std::string ConfigTable::resolve_path(const std::string& path) const {
  // Resolving links first makes ".." start from the directory that really holds the file.
  const auto directory = std::filesystem::absolute(document_->path).parent_path();
  return (std::filesystem::weakly_canonical(directory) / path).lexically_normal();
}

void ConfigTable::read_path(const std::string& key, std::string& path) {
  read(key, path);
  validate_path(key, path);
  if (contains(key)) path = resolve_path(path);
}

void ConfigTable::read_address(const std::string& key, std::string& address) {
  read(key, address);
  if (!contains(key)) return;
  if (const Result<> result = validate_address(address); !result) {
    reject(key, result.error().message);
  }
}

void ConfigTable::read(const std::string& key, std::vector<std::string>& values) {
  const toml::node* node = section_->consume_node(key);
  if (node == nullptr) return;
  const toml::array* array = node->as_array();
  if (array == nullptr || !std::ranges::all_of(*array, &toml::node::is_string)) {
    return reject(key, "expected a list of quoted strings, found " + format_literal(*node));
  }
  values.clear();
  for (const toml::node& element : *array) values.push_back(element.as_string()->get());
}

void ConfigTable::read_addresses(const std::string& key, std::vector<std::string>& addresses,
                                 bool is_unix_allowed) {
  const toml::node* node = section_->consume_node(key);
  if (node == nullptr) return;
  if (!node->is_array() || !node->is_homogeneous(toml::node_type::string)) {
    reject(key,
           "expected a non-empty list such as [\"host:port\"], found " + format_literal(*node));
    return;
  }
  addresses.clear();
  for (const toml::node& element : *node->as_array()) {
    std::string address = element.as_string()->get();
    if (const auto path = get_unix_path(address); path && is_unix_allowed) {
      validate_path(key, *path);
      address = "unix:" + resolve_path(*path);
    } else if (const Result<> result = validate_address(address); !result) {
      reject(key, result.error().message);
    }
    addresses.push_back(std::move(address));
  }
}

std::map<std::string, std::string> ConfigTable::get_literals() const {
  std::map<std::string, std::string> literals;
  if (section_->table == nullptr) return literals;
  for (const auto& [key, node] : *section_->table) literals.emplace(key, format_literal(node));
  return literals;
}

Result<> ConfigTable::finish() const {
  // A misspelled key explains a missing one, so unknown keys are reported first.
  for (const Section& section : document_->sections) {
    if (section.table == nullptr) continue;
    for (const auto& [key, node] : *section.table) {
      if (section.known_keys.contains(std::string(key))) continue;
      return tl::unexpected(document_->describe_error(
          section, std::string(key),
          fmt::format("unknown key; expected one of {}", fmt::join(section.known_keys, ", "))));
    }
  }
  if (document_->first_error) return tl::unexpected(*document_->first_error);
  return {};
}

std::string quote_toml(const std::string& text) {
  return format_literal(toml::value(text));
}

}  // namespace buddy
