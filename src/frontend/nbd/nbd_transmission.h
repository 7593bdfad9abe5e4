#pragma once

#include "frontend/commands/command_executor.h"
#include "frontend/gateway_context.h"
#include "frontend/nbd/nbd_handshake.h"

namespace buddy {

// Reads the commands of one connection, passes them to a CommandExecutor, and sends the replies.
// This object must live until is_idle(), unless the volume is destroyed too.
class NbdTransmission {
 public:
  // `on_idle` runs whenever the last outstanding command has finished.
  NbdTransmission(NbdSocket& socket, NegotiatedExport negotiated, GatewayContext& context,
                  std::function<void()> on_idle);
  NbdTransmission(const NbdTransmission&) = delete;
  NbdTransmission& operator=(const NbdTransmission&) = delete;

  // Stops while the memory budget refuses a command, and resumes the socket's input afterwards.
  void consume_input(ByteSpan& input);
  // The part of the current write's payload that has not arrived.
  Buffer get_missing_payload() const;
  // Releases the memory of replies that have left the socket's queue.
  void release_sent_replies();
  void handle_close();
  bool is_idle() const {
    return !executor_.has_outstanding_requests() && state_ != State::kDraining &&
           state_ != State::kReleasing;
  }

  // These two are as in TransferableConnection.
  void suspend_requests() { input_mode_ = InputMode::kSuspended; }
  bool is_quiescent() const;
  // Requires is_quiescent(), which then stays true.
  void freeze_input() { input_mode_ = InputMode::kFrozen; }
  // The connection comes from the gateway's previous process.
  void inherit_replies() { executor_.inherit_replies(); }
  // Requires that the inherited output has been queued.
  void check_deliveries() { executor_.check_deliveries(); }
  // Requires freeze_input. Leaves the group.
  void transfer_state(proto::NbdConnectionState& state);

 private:
  enum class InputMode {
    kActive,
    // Only a connection that its peer has closed is read, because others' writes may await its end.
    kSuspended,
    kFrozen,
  };

  enum class State {
    kHeader,
    kWaitingForMemory,
    kPayload,
    kReceived,
    // After a disconnect command, the queued commands are submitted, then they finish, and then the
    // attachment is released. So a client that waits for the close can start its successor at once.
    kDisconnecting,
    kDraining,
    kReleasing,
    kDisconnected,
  };

  bool is_command_incomplete() const { return state_ <= State::kPayload; }
  bool may_consume_message() const;
  bool consume_message(ByteSpan& input);
  void handle_header();
  void stop_input();
  void handle_last_request();
  void schedule_progress_check();
  // Repeats while a command is partly received, or a reply is unsent.
  void check_progress();
  // A socket that is neither read nor written reports no close, so it would keep its
  // attachment for as long as its next command waits.
  void close_if_abandoned();
  // Only a close frees the memory of an unread reply or of an incomplete payload.
  void close_if_client_is_stalled();
  nbd::ErrorNumber validate_command(const nbd::RequestHeader& header) const;
  // The operation is kNone for a command that is refused.
  BlockRequest make_request(const nbd::RequestHeader& header) const;
  void run_query(const BlockRequest& request, AttachedVolume::Callback<void> callback);
  void handle_result(const BlockRequest& request, Result<BufferList> result);

  void send_result(const nbd::RequestHeader& command, BufferList pieces);
  void send_result(const nbd::RequestHeader& command, const ContextStatuses& contexts);
  void send_refusal(const nbd::RequestHeader& command, nbd::ErrorNumber error);
  void send_error(const nbd::RequestHeader& command, nbd::ErrorNumber error,
                  std::string_view message);

  NbdSocket& socket_;
  const NegotiatedExport negotiated_;
  GatewayCounters& counters_;
  const std::function<void()> on_idle_;

  InputMode input_mode_ = InputMode::kActive;
  // The command that is being received.
  State state_ = State::kHeader;
  PartialRead partial_read_;
  nbd::RequestHeader header_;
  BlockRequest request_;
  Buffer payload_;

  CommandExecutor executor_;
  MemoryBudget::Account memory_;
  const std::unique_ptr<Timer> progress_timer_;
  // The socket's values at the last check, and for how long neither has changed.
  uint64_t transferred_bytes_ = 0;
  size_t kernel_queue_bytes_ = 0;
  Duration client_stall_duration_{};
  // The part of memory_ that belongs to commands whose replies have been queued.
  uint64_t reply_bytes_ = 0;
};

}  // namespace buddy
