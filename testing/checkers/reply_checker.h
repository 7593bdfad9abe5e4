#pragma once

#include <map>

#include "rpc/client_messages.h"
#include "simulator/cluster/deployment.h"

namespace buddy {

// Watches the servers' successful replies on the wire, before any client can discard them.
// Each must come from the complete primary of an epoch that was current at some time after the
// request was sent. A sample of the writes must be durable on both current members.
class ReplyChecker {
 public:
  explicit ReplyChecker(Deployment& deployment);

  void set_sample_probability(double probability) { sample_probability_ = probability; }

 private:
  struct SeenRequest {
    ClientRequest request;
    WriteId write;          // Of its first sector.
    Epoch current_epoch{};  // When it was sent.
  };

  void record_epochs();
  void record_executed_write(const ClientRequest& request, Epoch epoch);
  void handle_frame(const ObservedFrame& frame);
  Result<> check_reply(const StreamIdentity& stream, const SeenRequest& seen,
                       const ClientReply& reply);

  Deployment& deployment_;
  double sample_probability_ = 0.1;
  // The address of each epoch's primary and buddy, once that has been complete.
  std::map<std::pair<VolumeId, Epoch>, std::string> complete_primaries_;
  std::map<std::pair<VolumeId, Epoch>, std::string> complete_buddies_;
  // VolumeHistory::get_acknowledged_write_end() at the start of each epoch.
  std::map<VolumeId, std::map<Epoch, uint64_t>> initial_write_ends_;
  // By connection number and request_id.
  std::map<std::pair<uint64_t, uint64_t>, SeenRequest> requests_;
};

}  // namespace buddy
