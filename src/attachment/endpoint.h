#pragma once

// The text of a token. An attachment's endpoint is VOLUME+VOLUME_ID-TOKEN, with a decimal
// identifier and 32 lowercase hexadecimal digits.

#include <optional>
#include <string>
#include <string_view>

#include "common/identifiers.h"

namespace buddy {

struct Endpoint {
  bool operator==(const Endpoint&) const = default;

  std::string volume_name;
  VolumeId volume{};
  std::string token;  // kTokenBytes long.
};

std::string format_endpoint(const Endpoint& endpoint);
// Empty if `text` has another form.
std::optional<Endpoint> parse_endpoint(std::string_view text);

}  // namespace buddy
