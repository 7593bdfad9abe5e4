#include "control/restore/substitute_names.h"

#include <charconv>

namespace buddy {

std::string make_recovered_name(VolumeId id) {
  return fmt::format("recovered-{}", id);
}

std::string make_superseded_name(VolumeId id) {
  return fmt::format("superseded-{}", id);
}

std::string make_import_name(VolumeId id) {
  return fmt::format("{}{}", kImportPrefix, id);
}

std::optional<VolumeId> parse_substitute_name(std::string_view name) {
  if (!name.starts_with("recovered-") && !name.starts_with("superseded-") &&
      !name.starts_with(kImportPrefix))
    return std::nullopt;
  const std::string_view digits = name.substr(name.find('-') + 1);
  uint64_t number = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), number);
  if (digits != std::to_string(number)) return std::nullopt;
  return VolumeId{number};
}

}  // namespace buddy
