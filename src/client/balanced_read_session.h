#pragma once

// Divides the reads of a volume's snapshots between its two members. A snapshot never changes, so a
// complete buddy has the same answer as the primary.
//
// The buddy gets a read only while it has no more of them than the primary, and only one attempt.
// Whatever it refuses or delays goes to the ordinary session, which alone retries and reports
// errors.

#include <map>

#include "client/volume_handles.h"

namespace buddy {

class BalancedReadSession final : public ReadSession, private ServerLink::User {
 public:
  BalancedReadSession(ClientContext& context, std::shared_ptr<VolumeHandle> handle);
  ~BalancedReadSession() override;

  void submit(VolumeRequest request) override;

 private:
  void handle_reply(ServerLink& link, const ClientReply& reply, Buffer payload) override;
  // A link tells these only to the ordinary session, so handle_tick polls instead.
  void handle_link_change(ServerLink& /*link*/) override {}
  void handle_notice(const ReconnectNotice& /*notice*/) override {}
  void handle_health_change() override {}

  // Null unless the route has a buddy whose link is healthy.
  ServerLink* find_buddy() const;
  bool is_buddy_preferred(const VolumeRequest& request);
  void send_to_buddy(ServerLink& link, VolumeRequest request);
  void handle_tick();
  void cancel_attempts();
  // Gives all of the buddy's reads to the primary, and suspends the use of the buddy.
  void fall_back_to_primary();

  ClientContext& context_;
  const std::shared_ptr<VolumeHandle> handle_;
  FlowControl flow_control_{context_.flow_control};
  RequestList requests_;
  // By request_id. Each is the only part of one of requests_, and was sent to buddy_.
  std::map<uint64_t, RequestPart> attempts_;
  DiskId buddy_{};
  // So lone reads stay on one path, whose event loops can then poll. Half of the clients have it.
  const bool does_buddy_win_ties_ = (to_integer(context_.id) & 2) != 0;
  ChainDetector chain_detector_;
  MonotonicTime suspension_end_time_{};
  CompletionQueue<VolumeRequest> completions_{context_.runtime, run_callback};
  std::unique_ptr<Timer> tick_timer_ = context_.runtime.create_timer([this] { handle_tick(); });
};

}  // namespace buddy
