#pragma once

#include <map>

#include "rpc/client_messages.h"
#include "simulator/cluster/deployment.h"

namespace buddy {

// Watches the servers' successful replies on the wire, before any client can discard them.
// Invariant 4 is checked for each, and invariant 1 for a sample of the writes.
class ReplyChecker {
 public:
  explicit ReplyChecker(Deployment& deployment);

  void set_sample_probability(double probability) { sample_probability_ = probability; }

 private:
  struct SeenRequest {
    ClientRequest request;
    WriteId write;  // Of its first sector.
  };

  void handle_frame(const ObservedFrame& frame);
  Result<> check_reply(const StreamIdentity& stream, const SeenRequest& seen);

  Deployment& deployment_;
  double sample_probability_ = 0.1;
  // By connection number and request_id.
  std::map<std::pair<uint64_t, uint64_t>, SeenRequest> requests_;
};

}  // namespace buddy
