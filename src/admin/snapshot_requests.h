#pragma once

// The administrative requests about snapshots. A function fails unless its `path` is VOLUME@NAME.

#include <chrono>
#include <string>

#include "common/result.h"
#include "common/units.h"
#include "rpc/admin.pb.h"
#include "rpc/lineage.h"
#include "rpc/validation.h"

namespace buddy {

// A rollback rewrites every changed block.
inline constexpr Duration kRollbackTimeout = 24h;

// An unconfirmed volume lists the snapshots of its backup.
inline Result<> check_snapshots_known(const proto::VolumeDescription& volume) {
  if (volume.reason() != kUnconfirmedReason) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the snapshots of volume '{}' are unknown, because it is {}", volume.name(),
                    kUnconfirmedReason);
}

inline Result<proto::SnapshotName> parse_snapshot_name(const std::string& path) {
  const std::optional<SnapshotPath> names = split_snapshot_path(path);
  if (!names) {
    return make_error(ErrorCode::kInvalidArgument, "invalid snapshot {}: expected VOLUME@NAME",
                      quote_text(path));
  }
  RETURN_IF_ERROR(validate_name("volume name", names->volume));
  RETURN_IF_ERROR(validate_name("snapshot name", names->snapshot));
  proto::SnapshotName name;
  name.set_volume(names->volume);
  name.set_name(names->snapshot);
  return name;
}

inline Result<proto::AdminRequest> make_create_snapshot_request(
    const std::string& path,
    std::chrono::system_clock::time_point time = std::chrono::system_clock::now()) {
  return parse_snapshot_name(path).map([&](const proto::SnapshotName& name) {
    proto::AdminRequest request;
    request.mutable_create_snapshot()->set_volume(name.volume());
    request.mutable_create_snapshot()->set_name(name.name());
    request.mutable_create_snapshot()->set_creation_time(time.time_since_epoch() / 1s);
    return request;
  });
}

inline Result<proto::AdminRequest> make_delete_snapshot_request(const std::string& path) {
  return parse_snapshot_name(path).map([](const proto::SnapshotName& name) {
    proto::AdminRequest request;
    *request.mutable_delete_snapshot() = name;
    return request;
  });
}

// The caller adds the reservation.
inline Result<proto::AdminRequest> make_rollback_request(const std::string& path) {
  return parse_snapshot_name(path).map([](const proto::SnapshotName& name) {
    proto::AdminRequest request;
    request.mutable_roll_back_volume()->set_volume(name.volume());
    request.mutable_roll_back_volume()->set_name(name.name());
    return request;
  });
}

inline Result<proto::AdminRequest> make_clone_request(const std::string& path,
                                                      const std::string& clone_name) {
  RETURN_IF_ERROR(parse_snapshot_name(path));
  RETURN_IF_ERROR(validate_name("volume name", clone_name));
  proto::AdminRequest request;
  proto::VolumeSpecification& volume = *request.mutable_create_volumes()->add_volumes();
  volume.set_name(clone_name);
  volume.set_parent(path);
  return request;
}

}  // namespace buddy
