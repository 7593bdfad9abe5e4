#pragma once

#include <array>

#include "common/result.h"
#include "rpc/admin.pb.h"

namespace buddy {

// Every field is present.
proto::ClusterSettings make_default_settings();

// Returns `current` with the present fields of `changes`, or an error if the result is invalid.
Result<proto::ClusterSettings> merge_settings(proto::ClusterSettings current,
                                              const proto::ClusterSettings& changes);

inline constexpr uint64_t kUnlimitedRate = uint64_t{1} << 60;

// Bytes per second in each direction, for a server, a rack and a zone.
using Budgets = std::array<uint64_t, 3>;

Budgets get_budgets(const proto::ClusterSettings& settings);

inline bool is_overcommit_enabled(const proto::ClusterSettings& settings) {
  return settings.overcommit_percent() > 100;
}

}  // namespace buddy
