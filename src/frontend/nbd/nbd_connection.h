#pragma once

#include <optional>

#include "frontend/nbd/nbd_handshake.h"
#include "frontend/nbd/nbd_transmission.h"

namespace buddy {

// One NBD connection, from the greeting until it is closed and its last command has finished.
class NbdConnection {
 public:
  // `on_finished` runs from a timer, and may destroy the connection.
  NbdConnection(GatewayContext& context, std::unique_ptr<Stream> stream,
                std::function<void()> on_finished);

  // Call one of these two first.
  void start_handshake() { socket_.send_struct(nbd::Greeting{}); }
  void continue_handshake(const MovedConnection& moved);

  // Accepts no further command, and closes after the replies to the outstanding ones.
  void shut_down();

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
