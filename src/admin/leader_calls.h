#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "rpc/admin.pb.h"
#include "rpc/controller_connection.h"

namespace buddy {

using AdminCallback = std::function<void(Result<proto::AdminReply>)>;

struct CallTimeouts {
  Duration reply{};
  Duration leader{};  // For the time without a leader.
  // Whether that time includes what earlier calls have waited, so that a silent cell delays only
  // the first of them.
  bool includes_earlier_calls = false;
  // Ends all calls of an operation that needs several.
  MonotonicTime deadline = MonotonicTime::max();
};

// The administrative requests to one cell's leader. Each is repeated in each new session; the
// controller applies it once. A refusal becomes an Error. No callback runs inside a call, or may
// destroy this object.
class LeaderCalls {
 public:
  struct Handlers {
    // Every request fails with its error, unsent.
    std::function<Result<>(const ControllerConnection&)> check_session;
    // Completes an error that is not the leader's.
    std::function<Error(Error)> describe_failure;
  };

  LeaderCalls(Runtime& runtime, std::vector<std::string> addresses, const Credential& credential,
              Handlers handlers);

  void call(proto::AdminRequest request, const CallTimeouts& timeouts, AdminCallback callback);

  // Increases when the leader or the connection to it changes.
  uint64_t get_session_count() const { return session_count_; }
  bool is_unused_for(Duration duration) const {
    return calls_.empty() && runtime_.get_time() - last_call_time_ >= duration;
  }

 private:
  struct Call {
    proto::AdminRequest request;
    CallTimeouts timeouts;
    MonotonicTime start_time;
    AdminCallback callback;
  };

  void start_session();
  void send_request(const Call& call);
  void handle_frame(const Frame& frame);
  std::optional<Error> find_failure(const Call& call) const;
  void expire_calls();
  void finish_call(uint64_t request_id, Result<proto::AdminReply> reply);

  Runtime& runtime_;
  const Handlers handlers_;
  std::map<uint64_t, Call> calls_;  // By request_id.
  MonotonicTime last_call_time_;
  uint64_t session_count_ = 0;
  Result<> session_check_;
  // When a call first found no session.
  std::optional<MonotonicTime> absence_start_time_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<ControllerConnection> connection_;
};

}  // namespace buddy
