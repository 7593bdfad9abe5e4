#pragma once

// The names that a restore gives to a volume whose own name is unknown or belongs to a later
// volume, and those of imports. They contain its identifier, and so its cell.

#include <optional>
#include <string>
#include <string_view>

#include "common/identifiers.h"

namespace buddy {

inline constexpr std::string_view kImportPrefix = "imported-";

std::string make_recovered_name(VolumeId id);
std::string make_superseded_name(VolumeId id);
std::string make_import_name(VolumeId id);
// The identifier in a name of one of these forms.
std::optional<VolumeId> parse_substitute_name(std::string_view name);

}  // namespace buddy
