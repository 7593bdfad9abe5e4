#include "common/quantities.h"

#include <array>
#include <charconv>
#include <cmath>
#include <limits>
#include <map>
#include <optional>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>

namespace buddy {
namespace {

// The 64-bit significand of long double represents every result exactly.
constexpr long double kMaxQuantity = std::numeric_limits<int64_t>::max();

struct Term {
  long double number = 0;
  std::string unit;  // Lower case.
};

// Removes a non-negative decimal number and the letters that follow it from the front of `text`.
std::optional<Term> consume_term(std::string& text) {
  boost::trim(text);
  const size_t number_end = std::min(text.find_first_not_of("0123456789."), text.size());
  Term term;
  const auto [end, error] = std::from_chars(text.data(), text.data() + number_end, term.number);
  if (error != std::errc() || end != text.data() + number_end) return std::nullopt;
  text = boost::to_lower_copy(boost::trim_copy(text.substr(number_end)));
  term.unit = text.substr(0, text.find_first_not_of("abcdefghijklmnopqrstuvwxyz"));
  text.erase(0, term.unit.size());
  return term;
}

std::optional<long double> get_unit_bytes(std::string_view unit) {
  if (unit.empty() || unit == "b") return 1;
  const size_t prefix_index = std::string_view("kmgtpe").find(unit.front());
  if (prefix_index == std::string_view::npos) return std::nullopt;
  unit.remove_prefix(1);
  const auto exponent = static_cast<long double>(prefix_index + 1);
  if (unit.empty() || unit == "i" || unit == "ib") return std::pow(1024.0L, exponent);
  if (unit == "b") return std::pow(1000.0L, exponent);
  if (unit == "bit" || unit == "bps") return std::pow(1000.0L, exponent) / 8;
  return std::nullopt;
}

bool is_bit_unit(std::string_view unit) {
  return unit.ends_with("bit") || unit.ends_with("bps");
}

std::optional<uint64_t> convert_to_bytes(const Term& term) {
  const auto unit_bytes = get_unit_bytes(term.unit);
  if (!unit_bytes || term.number * *unit_bytes > kMaxQuantity) return std::nullopt;
  if (*unit_bytes == 1 && term.number != std::floor(term.number)) return std::nullopt;
  return static_cast<uint64_t>(std::llround(term.number * *unit_bytes));
}

// The unit as typed, up to any "/s".
std::string_view get_typed_unit(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of("0123456789. \t"), text.size()));
  return text.substr(0, text.find_first_of("/ \t"));
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  std::string remainder(text);
  const auto term = consume_term(remainder);
  if (term && remainder.empty() && !is_bit_unit(term->unit)) {
    const std::string_view unit = get_typed_unit(text);
    if (unit.ends_with('b') && std::isupper(unit.front()) != 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "ambiguous size '{0}': 'b' means bits; use {1}B or {1}iB for bytes", text,
                        unit.front());
    }
    if (const auto size_bytes = convert_to_bytes(*term)) return *size_bytes;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid size '{}': expected a value below 8E, such as 4096, 512M, 1.5G, 2GiB "
                    "or 10GB",
                    text);
}

Result<uint64_t> parse_rate(std::string_view text) {
  std::string remainder(text);
  const auto term = consume_term(remainder);
  const auto bytes_per_second =
      term && (remainder.empty() || remainder == "/s") ? convert_to_bytes(*term) : std::nullopt;
  if (bytes_per_second) {
    // "b" is a bit by convention but often typed for a byte, and "Bps" is used for both.
    const std::string_view unit = get_typed_unit(text);
    if (!unit.ends_with('b') && !(term->unit.ends_with("bps") && unit[unit.size() - 3] == 'B')) {
      return *bytes_per_second;
    }
    const std::string prefix =
        unit.size() > 1 ? boost::to_upper_copy(term->unit.substr(0, 1)) : "K";
    return make_error(ErrorCode::kInvalidArgument,
                      "ambiguous rate '{0}': use {1}B/s or {1}iB/s for bytes, or {1}bit/s for bits",
                      text, prefix);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid rate '{}': expected a value such as 0, 10MiB/s or 1Gbit/s", text);
}

Result<Duration> parse_duration(std::string_view text) {
  const std::map<std::string, Duration> units = {{"us", 1us},   {"ms", 1ms}, {"s", 1s}, {"m", 1min},
                                                 {"min", 1min}, {"h", 1h},   {"d", 24h}};
  std::string remainder(text);
  long double total_nanoseconds = 0;
  for (bool is_first = true; auto term = consume_term(remainder); is_first = false) {
    const auto unit =
        units.find(is_first && term->unit.empty() && remainder.empty() ? "s" : term->unit);
    if (unit == units.end()) break;
    total_nanoseconds += term->number * unit->second.count();
    if (total_nanoseconds > kMaxQuantity) break;
    if (remainder.empty()) return Duration(std::llround(total_nanoseconds));
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid duration '{}': expected a value such as 250ms, 10s, 5m or 1h30m",
                    text);
}

std::string format_size(uint64_t size_bytes) {
  constexpr std::array kUnits = {"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  auto value = static_cast<double>(size_bytes);
  size_t unit_index = 0;
  for (; value >= 1024; ++unit_index) value /= 1024;
  return fmt::format("{:g} {}", std::round(value * 10) / 10, kUnits[unit_index]);
}

std::string format_rate(uint64_t bytes_per_second) {
  return format_size(bytes_per_second) + "/s";
}

std::string format_duration(Duration duration) {
  if (duration == 0s) return "0s";
  if (duration < 999ms) return fmt::format("{:.3g}ms", to_seconds(duration) * 1000);
  if (duration < 1min) return fmt::format("{:.3g}s", to_seconds(duration));
  const auto format_pair = [&](auto major, char major_unit, auto minor, char minor_unit) {
    const auto minor_count = duration % major / minor;
    return fmt::format("{}{}", duration / major, major_unit) +
           (minor_count == 0 ? "" : fmt::format(" {}{}", minor_count, minor_unit));
  };
  if (duration < 1h) return format_pair(1min, 'm', 1s, 's');
  return duration < 24h ? format_pair(1h, 'h', 1min, 'm') : format_pair(24h, 'd', 1h, 'h');
}

}  // namespace buddy
