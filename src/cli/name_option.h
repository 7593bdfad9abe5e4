#pragma once

#include <algorithm>

#include "attachment/attachment_table.h"
#include "command_line/options.h"

namespace buddy {

// For the name of a volume, an attachment or a gateway. An empty value, as from an unset shell
// variable, is an error, because it would count as an absent option.
inline Option& add_name_option(OptionList& options, std::string option_name, std::string& target,
                               std::string description) {
  const auto parse_name = [](const std::string& text) -> Result<std::string> {
    if (!text.empty() && text.size() <= kMaxGatewayNameBytes &&
        std::ranges::all_of(text, [](char byte) { return byte > ' ' && byte <= '~'; })) {
      return text;
    }
    return make_error(
        ErrorCode::kInvalidArgument,
        "invalid name {:?}: expected 1 to {} printable ASCII characters without spaces",
        text.substr(0, kMaxAttachmentNameBytes), kMaxGatewayNameBytes);
  };
  return options.add_parsed(std::move(option_name), target, std::move(description), "NAME",
                            parse_name, std::identity());
}

}  // namespace buddy
