#pragma once

// Describes a command's options as data, so that only main.cpp has to compile CLI11.

#include <charconv>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "common/quantities.h"
#include "common/result.h"

namespace buddy {

struct Option {
  std::string name;  // "--name", or "NAME" for a positional argument.
  std::string description;
  std::string type_name;  // Empty for a flag without a value.
  std::string default_text;
  std::function<Result<>(const std::string&)> store;
  bool is_required = false;
  bool is_repeated = false;

  bool is_positional() const { return !name.starts_with('-'); }
  std::string get_help() const {
    if (is_required || default_text.empty()) return description;
    return fmt::format("{} [default: {}]", description, default_text);
  }
  void set_required() { is_required = true; }
};

// Replaces a leading "~", which a shell leaves as it is in --option=~/path.
Result<std::string> expand_home_directory(const std::string& path);

// Each method binds an option to `target`, whose current value is the default. A target may also
// be a std::optional, which shows whether the option was given, or a std::vector for several
// values.
class OptionList {
 public:
  // For std::string and arithmetic types.
  template <typename Target>
  Option& add(std::string name, Target& target, std::string description) {
    using Value = typename Element<Target>::Type;
    return add_parsed(std::move(name), target, std::move(description),
                      std::is_arithmetic_v<Value> ? "NUMBER" : "TEXT", parse_plain<Value>,
                      [](const Value& value) { return fmt::to_string(value); });
  }

  template <typename Target>
  Option& add_size(std::string name, Target& size_bytes, std::string description) {
    return add_parsed(std::move(name), size_bytes, std::move(description), "SIZE", parse_size,
                      format_size);
  }

  template <typename Target>
  Option& add_rate(std::string name, Target& bytes_per_second, std::string description) {
    return add_parsed(std::move(name), bytes_per_second, std::move(description), "RATE", parse_rate,
                      format_rate);
  }

  template <typename Target>
  Option& add_duration(std::string name, Target& duration, std::string description) {
    return add_parsed(std::move(name), duration, std::move(description), "DURATION", parse_duration,
                      format_duration);
  }

  Option& add_path(std::string name, std::string& path, std::string description) {
    return add_parsed(std::move(name), path, std::move(description), "PATH", expand_home_directory,
                      [](const std::string& value) { return value; });
  }

  Option& add_flag(std::string name, bool& is_set, std::string description) {
    return options_.emplace_back(Option{.name = std::move(name),
                                        .description = std::move(description),
                                        .store = [&is_set](const std::string&) -> Result<> {
                                          is_set = true;
                                          return {};
                                        }});
  }

  // `parse` maps text to a Result of the value, and `format` maps the default to text.
  template <typename Target, typename Parse, typename Format>
  Option& add_parsed(std::string name, Target& target, std::string description,
                     std::string type_name, Parse parse, Format format) {
    using Value = typename Element<Target>::Type;
    constexpr bool kIsRepeated = std::is_same_v<Target, std::vector<Value>>;
    Option option{std::move(name), std::move(description), std::move(type_name)};
    option.is_repeated = kIsRepeated;
    if constexpr (std::is_same_v<Target, Value>) option.default_text = format(target);
    option.store = [&target, parse](const std::string& text) -> Result<> {
      auto value = parse(text);
      RETURN_IF_ERROR(value);
      if constexpr (kIsRepeated) {
        target.push_back(std::move(*value));
      } else {
        target = std::move(*value);
      }
      return {};
    };
    return options_.emplace_back(std::move(option));
  }

  const std::deque<Option>& get_options() const { return options_; }

 private:
  template <typename Value>
  struct Element {
    using Type = Value;
  };
  template <typename Value>
  struct Element<std::optional<Value>> {
    using Type = Value;
  };
  template <typename Value>
  struct Element<std::vector<Value>> {
    using Type = Value;
  };

  template <typename Value>
  static Result<Value> parse_plain(std::string_view text) {
    if constexpr (std::is_arithmetic_v<Value>) {
      Value value{};
      const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
      if (error == std::errc() && end == text.end()) return value;
      return make_error(ErrorCode::kInvalidArgument, "invalid value '{}': {}", text,
                        error == std::errc::result_out_of_range ? "out of range"
                        : std::is_unsigned_v<Value>             ? "expected a non-negative integer"
                                                                : "expected a number");
    } else {
      return Value(text);
    }
  }

  std::deque<Option> options_;
};

}  // namespace buddy
