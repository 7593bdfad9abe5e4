#pragma once

#include "daemon/gateway_loops.h"
#include "daemon/gateway_predecessor.h"
#include "daemon/replacement_channel.h"

namespace buddy {

// Connects a gateway's loops with those of its predecessor, and later with those of its successor.
// It has at most one of the two at a time. It belongs to the main loop, and outlives the loops'
// threads, which send through it.
class GatewayReplacement {
 public:
  explicit GatewayReplacement(EventLoop& main_loop) : main_loop_(main_loop) {}

  // Starts `loops`. `shut_down` runs once a successor has every connection, or has exited.
  Result<> start(GatewayLoops& loops, const std::string& replacement_address,
                 std::optional<Predecessor> predecessor, std::function<void()> shut_down);
  // The process serves, and its supervisor knows it.
  void confirm_start();
  // The gateway is stopping, so it accepts no successor.
  void stop_listening() { listener_.reset(); }

 private:
  enum class State {
    kTakingOver,  // Until the predecessor has exited, and every loop has adopted its groups.
    kAlone,
    kOffering,  // A successor has connected, and nothing has changed yet.
    kHandingOver,
  };

  void open_channel(FileDescriptor socket);
  void send_record(size_t loop_index, ReplacementRecord record);
  void handle_record(ReplacementRecord record);
  void handle_closed_channel(const Error& error);
  void finish_takeover_step();
  void offer_listeners(Stream& stream);
  void hand_over();

  EventLoop& main_loop_;
  GatewayLoops* loops_ = nullptr;
  std::function<void()> shut_down_;
  State state_ = State::kAlone;
  size_t takeover_step_count_ = 0;
  std::unique_ptr<Listener> listener_;
  // The loops use it only from kHandingOver on, or until they have finished their takeover.
  std::unique_ptr<ReplacementChannel> channel_;
};

}  // namespace buddy
