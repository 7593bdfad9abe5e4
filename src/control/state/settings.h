#pragma once

#include "common/result.h"
#include "rpc/admin.pb.h"

namespace buddy {

// Every field is present.
proto::ClusterSettings make_default_settings();

// Returns `current` with the present fields of `changes`, or an error if the result is invalid.
Result<proto::ClusterSettings> merge_settings(proto::ClusterSettings current,
                                              const proto::ClusterSettings& changes);

}  // namespace buddy
