#pragma once

// What each role may do. Controllers and servers ask only these functions. See docs/security.md.

#include "rpc/frame_type.h"
#include "rpc/principal.h"

namespace buddy {

namespace proto {
class AdminRequest;
}

enum class Right {
  // Send a leader's heartbeats, and report as a controller.
  kActAsController,
  // Register disks, replicate and re-copy.
  kActAsServer,
  // Change servers, settings and keys, and back up or restore the control log.
  kAdminister,
  // Create, change, attach and delete volumes and snapshots.
  kManageVolumes,
  // Read the status, and the descriptions of volumes and servers.
  kInspect,
  // Read and write every volume, without anyone else having attached it.
  kUseAnyVolume,
};

bool has_right(const Principal& principal, Right right);
// The error names the key, and the roles that have the right.
Result<> check_right(const Principal& principal, Right right);

// A controller closes the connection at any other frame, before it parses the payload.
bool may_send_to_controller(const Principal& principal, FrameType type);
// A request that this function does not list needs Right::kAdminister.
Right get_required_right(const proto::AdminRequest& request);

// Whether the key can have the right to the data of any volume at all.
bool may_use_volumes(const Principal& principal);
// Whether the leader tells the key of every volume, and not only of those attached at its gateway.
bool may_list_all_volumes(const Principal& principal);
// Whether `principal` is the key of the gateway `gateway_name`.
bool is_gateway_key(const Principal& principal, const std::string& gateway_name);
// Fails without Right::kUseAnyVolume, which opening a volume by its name needs.
Result<> check_self_attach(const Principal& principal);
// It does not reveal whether the volume exists.
Error make_unattached_error(const Principal& principal, const std::string& volume_name);

// A server's key speaks only for the server after which it is named.
Result<> check_server_name(const Principal& principal, const std::string& server_name);

}  // namespace buddy
