#pragma once

#include <optional>

#include "frontend/nbd/nbd_handshake.h"
#include "frontend/nbd/nbd_transmission.h"
#include "frontend/replacement/replacement_link.h"

namespace buddy {

// One NBD connection, from the greeting until it is closed and its last command has finished.
class NbdConnection final : public TransferableConnection {
 public:
  // `on_finished` runs from a timer, and may destroy the connection.
  NbdConnection(GatewayContext& context, std::unique_ptr<Stream> stream,
                std::function<void()> on_finished);

  // Call one of these three first.
  void start_handshake() { socket_.send_struct(nbd::Greeting{}); }
  void continue_handshake(const MovedConnection& moved);
  void continue_transferred(const proto::TransferredConnection& transferred);
  // Precedes continue_transferred for a connection that has an export.
  void join_group(std::shared_ptr<ConnectionGroup> group, const proto::NbdConnectionState& state);

  // Accepts no further command, and closes after the replies to the outstanding ones.
  void shut_down();

  bool is_in_handshake() const { return !transmission_ && socket_.is_open(); }
  void suspend_requests() override { transmission_.value().suspend_requests(); }
  bool is_quiescent() const override;
  std::optional<ReplacementRecord> try_transfer(EventLoop& loop) override;

 private:
  void consume_input(ByteSpan& input);
  void start_transmission(NegotiatedExport negotiated);
  void try_move();
  void handle_drained();
  void handle_close();
  void finish_if_idle();

  GatewayContext& context_;
  NbdSocket socket_;
  NbdHandshake handshake_;
  std::optional<NbdTransmission> transmission_;
  std::unique_ptr<Timer> handshake_timer_;
  std::unique_ptr<Timer> move_timer_;
  std::unique_ptr<Timer> finish_timer_;
};

}  // namespace buddy
