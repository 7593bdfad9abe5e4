#pragma once

#include <string_view>

#include "common/identifiers.h"
#include "common/result.h"
#include "rpc/admin.pb.h"
#include "rpc/control.pb.h"

namespace buddy {

inline constexpr size_t kMaxNameBytes = 128;
inline constexpr uint64_t kVolumeSizeUnitBytes = 512;
inline constexpr int kMaxLabelCount = 16;
// Of all labels of a volume, as KEY=VALUE.
inline constexpr size_t kMaxLabelBytes = 512;

// Shortens and escapes untrusted text for a message.
std::string quote_text(std::string_view text);

// `kind` names the value in the error message, such as "volume name".
Result<> validate_name(std::string_view kind, std::string_view name);
Result<> validate_physical_host(std::string_view host);
Result<> validate_volume_size(uint64_t size_bytes);
Result<> validate_volume_limits(uint64_t max_operations_per_second, uint64_t max_bytes_per_second);
// Each is KEY=VALUE. They are sorted, and their keys differ.
Result<> validate_labels(const google::protobuf::RepeatedPtrField<std::string>& labels);
// Fails with kNameReused unless `expected_id` is 0 or `id`.
Result<> check_volume_id(std::string_view name, VolumeId id, VolumeId expected_id);
Result<> validate_volume(const proto::VolumeSpecification& specification);
Result<> validate_server(const proto::ServerDescription& description);

}  // namespace buddy
