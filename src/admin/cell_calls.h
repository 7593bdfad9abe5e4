#pragma once

#include <map>
#include <memory>
#include <vector>

#include "admin/leader_calls.h"
#include "client/client.h"
#include "client/completion_queue.h"

namespace buddy {

using CellReplies = std::map<CellId, Result<proto::AdminReply>>;
using CellRequests = std::map<CellId, proto::AdminRequest>;

// Shortens `timeouts` for a cell that the caller can do without.
CallTimeouts limit_timeouts(const CallTimeouts& timeouts, Duration reply, Duration leader);
// Long enough for a takeover, and short enough for a status during an incident.
inline CallTimeouts limit_to_survey(const CallTimeouts& timeouts) {
  return limit_timeouts(timeouts, 5s, 3s);
}

// Sends administrative requests to the leaders of given cells, with a connection to each cell that
// is in use. No callback runs inside a call, or may destroy this object.
class CellCalls {
 public:
  // Uses the cells and the credential of `options`.
  CellCalls(Runtime& runtime, ClientOptions options);

  Runtime& get_runtime() const { return runtime_; }
  // Every call fails while the root knows a cell that the configuration file lacks.
  std::vector<CellId> list_cells() const;
  bool has_several_cells() const { return options_.cells.size() > 1; }
  const ClientOptions& get_options() const { return options_; }
  uint64_t get_session_count(CellId cell) const;

  // For requests to the primaries of `cell`.
  Result<std::unique_ptr<Client>> create_cell_client(CellId cell, Duration io_timeout) const;

  void call_cell(CellId cell, proto::AdminRequest request, const CallTimeouts& timeouts,
                 AdminCallback callback);
  // Sends them side by side, and waits for every reply or timeout. `requests` is not empty.
  void call_cells(const CellRequests& requests, const CallTimeouts& timeouts,
                  std::function<void(CellReplies)> callback);
  CellRequests address_to_all(const proto::AdminRequest& request) const;
  void fail_call(Error error, AdminCallback callback);

 private:
  Result<> check_session(CellId cell, const ControllerConnection& connection);
  void close_unused_cells();

  Runtime& runtime_;
  ClientOptions options_;
  std::map<CellId, LeaderCalls> leaders_;
  std::unique_ptr<Timer> close_timer_;
  CompletionQueue<std::function<void()>> callbacks_;
};

}  // namespace buddy
