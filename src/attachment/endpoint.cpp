#include "attachment/endpoint.h"

#include <charconv>

#include <boost/algorithm/hex.hpp>

#include "attachment/attachment_table.h"

namespace buddy {

std::string format_endpoint(const Endpoint& endpoint) {
  return fmt::format("{}+{}-{}", endpoint.volume_name, endpoint.volume,
                     boost::algorithm::hex_lower(endpoint.token));
}

std::optional<Endpoint> parse_endpoint(std::string_view text) {
  const size_t plus_index = text.find('+');
  const size_t dash_index = text.find('-', plus_index);
  if (plus_index == 0 || dash_index == std::string_view::npos) return std::nullopt;
  const std::string digits(text.substr(dash_index + 1));
  if (digits.size() != 2 * kTokenBytes ||
      digits.find_first_not_of("0123456789abcdef") != std::string::npos) {
    return std::nullopt;
  }
  uint64_t volume = 0;
  std::from_chars(text.data() + plus_index + 1, text.data() + dash_index, volume);
  Endpoint endpoint{std::string(text.substr(0, plus_index)), VolumeId{volume},
                    boost::algorithm::unhex(digits)};
  // Each endpoint has one spelling, which also excludes a malformed identifier.
  if (volume == 0 || format_endpoint(endpoint) != text) return std::nullopt;
  return endpoint;
}

}  // namespace buddy
