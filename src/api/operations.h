#pragma once

// The operations of the API. To add one, describe it in openapi.json, and put its function into an
// OperationTable under its operationId. Each runs on its own thread, and may block. A GET needs
// Right::kInspect, and any other method Right::kManageVolumes.

#include <map>
#include <mutex>

#include "admin/admin_client.h"
#include "api/api_description.h"

namespace buddy {

struct ApiCall {
  AdminClient& client;
  // Both conform to openapi.json.
  const ApiJson& parameters;
  const ApiJson& body;
  std::timed_mutex& scan_mutex;
  bool is_key_accepted = false;  // By a controller, in an earlier request.

  // Like AdminClient::call_available_cells, for a request whose cost grows with the cluster. The
  // daemon sends one at a time, so no number of them keeps a leader from its failovers.
  Result<proto::AdminReply> scan_cluster(const proto::AdminRequest& request) const;
  // Makes `client` expect the volume with the id `text`.
  Result<> expect_volume(const std::string& text) const;
};

struct ApiReply {
  int status = 200;
  ApiJson body;  // Null for 204.
};

using Operation = Result<ApiReply> (*)(const ApiCall&);
using OperationTable = std::map<std::string, Operation>;

void add_volume_operations(OperationTable& operations);
void add_snapshot_operations(OperationTable& operations);
void add_attachment_operations(OperationTable& operations);
void add_status_operations(OperationTable& operations);

Result<VolumeId> parse_volume_id(const std::string& text);
ApiJson describe_snapshot(const std::string& volume_name,
                          const proto::SnapshotDescription& snapshot);

// A concurrent duplicate of a request may be between its first and its last step. Calls `attempt`
// again for a few seconds while that fails with kUnavailable.
Result<ApiReply> wait_for_duplicate(const ApiCall& call,
                                    const std::function<Result<ApiReply>()>& attempt);

}  // namespace buddy
