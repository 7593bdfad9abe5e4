#include "rpc/validation.h"

#include <algorithm>

#include "common/units.h"

namespace buddy {
namespace {

constexpr uint64_t kMaxOperationsPerSecond = 1'000'000'000;
constexpr size_t kMaxAddressBytes = 300;
constexpr size_t kMaxMountPointBytes = 4096;
constexpr uint32_t kMaxLoopCount = 1024;
constexpr uint64_t kMaxCapacityBytes = 1024 * kTiB;

bool is_alphanumeric(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9');
}

}  // namespace

std::string quote_text(std::string_view text) {
  std::string quoted(text.substr(0, kMaxNameBytes));
  std::ranges::replace_if(
      quoted, [](char character) { return character < ' ' || character > '~'; }, '?');
  return fmt::format("'{}{}'", quoted, text.size() > kMaxNameBytes ? "..." : "");
}

Result<> validate_name(std::string_view kind, std::string_view name) {
  const auto is_allowed = [](char character) {
    return is_alphanumeric(character) || character == '.' || character == '_' || character == '-';
  };
  if (!name.empty() && name.size() <= kMaxNameBytes && is_alphanumeric(name[0]) &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid {} {}: expected 1 to {} letters, digits, '.', '_' and '-', starting "
                    "with a letter or a digit",
                    kind, quote_text(name), kMaxNameBytes);
}

Result<> validate_physical_host(std::string_view host) {
  const auto is_allowed = [](char character) {
    return is_alphanumeric(character) ||
           std::string_view(".-_:").find(character) != std::string_view::npos;
  };
  if (!host.empty() && host.size() <= kMaxAddressBytes && std::ranges::all_of(host, is_allowed))
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid physical_host {}: expected 1 to {} letters, digits, '.', '_', '-' and "
                    "':'",
                    quote_text(host), kMaxAddressBytes);
}

Result<> validate_volume_size(uint64_t size_bytes) {
  if (size_bytes > 0 && size_bytes <= kMaxVolumeBytes && size_bytes % kVolumeSizeUnitBytes == 0)
    return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "invalid volume size {}: expected a multiple of {} bytes, from {} bytes to {} TiB",
      size_bytes, kVolumeSizeUnitBytes, kVolumeSizeUnitBytes, kMaxVolumeBytes / kTiB);
}

Result<> validate_volume_limits(uint64_t max_operations_per_second, uint64_t max_bytes_per_second) {
  if (max_operations_per_second > kMaxOperationsPerSecond) {
    return make_error(ErrorCode::kInvalidArgument,
                      "max_operations_per_second is {}, expected at most {}",
                      max_operations_per_second, kMaxOperationsPerSecond);
  }
  if (max_bytes_per_second != 0 &&
      (max_bytes_per_second < kBlockBytes || max_bytes_per_second > kTiB)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "max_bytes_per_second is {}, expected 0 (unlimited) or {} to {}",
                      max_bytes_per_second, kBlockBytes, kTiB);
  }
  return {};
}

Result<> validate_labels(const google::protobuf::RepeatedPtrField<std::string>& labels) {
  size_t size_bytes = 0;
  for (const std::string& label : labels) size_bytes += label.size();
  if (labels.size() > kMaxLabelCount || size_bytes > kMaxLabelBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "found {} labels of {} bytes, expected at most {} labels and {} bytes",
                      labels.size(), size_bytes, kMaxLabelCount, kMaxLabelBytes);
  }
  const auto is_printable = [](char character) { return character >= ' ' && character <= '~'; };
  std::string_view previous_key;
  for (const std::string_view label : labels) {
    const std::string_view key = label.substr(0, label.find('='));
    RETURN_IF_ERROR(validate_name("label key", key));
    if (key == label || !std::ranges::all_of(label, is_printable)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid label {}: expected KEY=VALUE in printable ASCII",
                        quote_text(label));
    }
    if (key == std::exchange(previous_key, key))
      return make_error(ErrorCode::kInvalidArgument, "the label key '{}' occurs twice", key);
  }
  if (std::ranges::is_sorted(labels)) return {};
  return make_error(ErrorCode::kInvalidArgument, "the labels are not sorted");
}

Result<> check_volume_id(std::string_view name, VolumeId id, VolumeId expected_id) {
  if (expected_id == VolumeId{} || id == expected_id) return {};
  return make_error(ErrorCode::kNameReused,
                    "volume '{}' has the id {}, not {}: its name has been used again", name, id,
                    expected_id);
}

Result<> validate_volume(const proto::VolumeSpecification& specification) {
  RETURN_IF_ERROR(validate_labels(specification.labels()));
  RETURN_IF_ERROR(validate_name("volume name", specification.name()));
  RETURN_IF_ERROR(validate_volume_size(specification.size_bytes()));
  return validate_volume_limits(specification.limits().max_operations_per_second(),
                                specification.limits().max_bytes_per_second());
}

Result<> validate_server(const proto::ServerDescription& description) {
  RETURN_IF_ERROR(validate_name("server name", description.name()));
  RETURN_IF_ERROR(validate_name("zone name", description.zone()));
  if (!description.rack().empty()) RETURN_IF_ERROR(validate_name("rack name", description.rack()));
  for (const std::string* address : {&description.address(), &description.fill_address()}) {
    if (!address->empty() && address->size() <= kMaxAddressBytes) continue;
    return make_error(ErrorCode::kInvalidArgument, "invalid address {}: expected 1 to {} bytes",
                      quote_text(*address), kMaxAddressBytes);
  }
  if (!description.physical_host().empty())
    RETURN_IF_ERROR(validate_physical_host(description.physical_host()));
  if (description.mount_point().size() > kMaxMountPointBytes) {
    return make_error(ErrorCode::kInvalidArgument, "mount_point has {} bytes, expected at most {}",
                      description.mount_point().size(), kMaxMountPointBytes);
  }
  if (description.loop_index() >= kMaxLoopCount) {
    return make_error(ErrorCode::kInvalidArgument, "loop_index is {}, expected less than {}",
                      description.loop_index(), kMaxLoopCount);
  }
  if (description.capacity_bytes() > kMaxCapacityBytes) {
    return make_error(ErrorCode::kInvalidArgument, "capacity_bytes is {}, expected at most {}",
                      description.capacity_bytes(), kMaxCapacityBytes);
  }
  return {};
}

}  // namespace buddy
