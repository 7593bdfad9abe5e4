#pragma once

// The cluster-wide settings as text. Keys are the field names of proto::ClusterSettings.

#include <string>
#include <utility>
#include <vector>

#include "common/result.h"
#include "config/config_table.h"
#include "rpc/admin.pb.h"

namespace buddy {

// Rates and durations may have units, and enumerations are lower case without their prefix.
Result<> parse_setting(const std::string& key, const std::string& text,
                       proto::ClusterSettings& settings);
// The same for "KEY=VALUE".
Result<> parse_setting_assignment(const std::string& assignment, proto::ClusterSettings& settings);

proto::ClusterSettings read_settings(ConfigTable& table);

// Every key with its value for display.
std::vector<std::pair<std::string, std::string>> format_settings(
    const proto::ClusterSettings& settings);

// Returns "wait_for_buddy" for "POLICY_WAIT_FOR_BUDDY".
std::string format_enum_name(const std::string& name);

}  // namespace buddy
