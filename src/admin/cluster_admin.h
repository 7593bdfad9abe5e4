#pragma once

#include "admin/cell_calls.h"

namespace buddy {

struct AdminCallOptions {
  CallTimeouts timeouts;
  // The only cell to ask, or the cell of new volumes. What the root decides goes there regardless.
  std::optional<CellId> cell;
};

// Answers administrative requests for the whole cluster, without blocking. Each goes to the cell
// of its volume or server, to the root, or to every cell. In the last case the reply lists the
// cells that it lacks in silent_cells, and a status has them as unknown. A cluster of one cell gets
// every request as it is.
//
// No callback runs inside a call, or may destroy this object.
class ClusterAdmin {
 public:
  using CellCallback = std::function<void(Result<CellId>)>;

  ClusterAdmin(Runtime& runtime, ClientOptions options) : cells_(runtime, std::move(options)) {}

  void call(proto::AdminRequest request, const AdminCallOptions& options, AdminCallback callback);
  // Needs only the volume's own cell, or only the root if there is no such volume.
  void locate_volume(const std::string& name, const CallTimeouts& timeouts, CellCallback callback);

  CellCalls& get_cells() { return cells_; }

 private:
  void call_all(const proto::AdminRequest& request, const CallTimeouts& timeouts,
                AdminCallback callback);
  void fetch_status(const CallTimeouts& timeouts, AdminCallback callback);
  void fetch_upgrade(const CallTimeouts& timeouts, AdminCallback callback);
  void check_stop(const proto::CheckStop& selection, const CallTimeouts& timeouts,
                  AdminCallback callback);
  void call_about_gateway(const proto::AdminRequest& request, const CallTimeouts& timeouts,
                          AdminCallback callback);

  CellCalls cells_;
};

}  // namespace buddy
