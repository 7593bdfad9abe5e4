#pragma once

#include <google/protobuf/message.h>
#include <nlohmann/json.hpp>

namespace buddy {

// Converts an administrative message for --json and the dashboard. Unlike protobuf's own mapping,
// it keeps the field names, includes zero values, and writes 64-bit counts as numbers. Enumerations
// are lower case without their prefix, random identifiers are hexadecimal strings, and absent
// optional fields are null.
nlohmann::ordered_json convert_to_json(const google::protobuf::Message& message);

struct FenceReport;

nlohmann::ordered_json describe_fence(const FenceReport& report);

}  // namespace buddy
