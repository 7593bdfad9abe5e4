#pragma once

// The names that a restore gives to a volume whose own name is unknown or belongs to a later
// volume. They contain its identifier, and so its cell.

#include <optional>
#include <string>
#include <string_view>

#include "common/identifiers.h"

namespace buddy {

std::string make_recovered_name(VolumeId id);
std::string make_superseded_name(VolumeId id);
// The identifier in a name of either form.
std::optional<VolumeId> parse_substitute_name(std::string_view name);

}  // namespace buddy
