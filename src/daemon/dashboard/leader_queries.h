#pragma once

#include <map>

#include "control/controller.h"
#include "rpc/controller_connection.h"

namespace buddy {

// Sends read-only administrative requests to the leader, which may be this process, without
// blocking the event loop.
class LeaderQueries {
 public:
  using Callback = std::function<void(Result<proto::AdminReply>)>;

  LeaderQueries(Runtime& runtime, const ControllerOptions& options);

  // Fails inside this call if there is no leader.
  void send_request(proto::AdminRequest request, Callback callback);

 private:
  struct Call {
    proto::AdminRequest request;
    Callback callback;
    std::unique_ptr<Timer> timer;
  };

  void finish_call(uint64_t request_id, Result<proto::AdminReply> reply);

  Runtime& runtime_;
  uint64_t last_request_id_ = 0;
  std::map<uint64_t, Call> calls_;
  std::unique_ptr<ControllerConnection> connection_;
};

}  // namespace buddy
