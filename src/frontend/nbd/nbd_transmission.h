#pragma once

#include <list>
#include <optional>

#include "frontend/gateway_context.h"
#include "frontend/nbd/nbd_handshake.h"

namespace buddy {

// Executes the commands of one connection. Every acknowledged write is already durable on two
// servers, so flush and FUA need no work.
//
// A submitted command runs to its end even if the socket closes, and keeps its position in the
// volume's order. A client that reconnects and resends it therefore never races with the original.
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
  bool is_idle() const { return commands_.empty() && part_result_.has_value(); }

 private:
  enum class State { kHeader, kWaitingForMemory, kPayload, kReceived, kDisconnecting };

  bool consume_message(ByteSpan& input);
  void handle_header();
  void disconnect();
  bool try_reserve_memory();
  // A socket that is neither read nor written reports no close, so its session would keep the
  // volume for as long as other connections keep their memory.
  void close_if_abandoned();
  // Whether the volume's limits would keep a further command waiting in the volume's one queue.
  bool is_rate_window_full() const;
  void execute_due_commands();
  // Returns false while the command waits for access or the rate window, or has parts left.
  bool try_execute_command(NbdCommand& command);
  nbd::ErrorNumber validate_command(const nbd::RequestHeader& header) const;
  // The length of the command's next part, or 0 if its rest can be submitted at once. Opens,
  // attaches and other clients' I/O wait for a submitted write, so none may outlast the rate
  // window.
  uint64_t get_part_bytes(const NbdCommand& command) const;
  void submit_part(NbdCommand& command, uint64_t length_bytes);
  void submit_command(NbdCommand& command);
  void submit_modification(const NbdCommand& command, uint64_t length_bytes,
                           AttachedVolume::Callback<void> callback);

  template <typename Value>
  AttachedVolume::Callback<Value> make_callback(const nbd::RequestHeader& header);
  void handle_failure(const nbd::RequestHeader& command, const Error& error);
  void account_for_reply(const nbd::RequestHeader& command);

  void send_result(const nbd::RequestHeader& command);
  void send_result(const nbd::RequestHeader& command, BufferList pieces);
  void send_result(const nbd::RequestHeader& command, const ContextStatuses& contexts);
  void send_error(const nbd::RequestHeader& command, nbd::ErrorNumber error,
                  std::string_view message);

  NbdSocket& socket_;
  const NegotiatedExport negotiated_;
  GatewayCounters& counters_;
  const std::function<void()> on_idle_;

  // The command that is being received.
  State state_ = State::kHeader;
  PartialRead partial_read_;
  nbd::RequestHeader header_;
  Buffer payload_;

  CommandQueue queue_;
  std::list<nbd::RequestHeader> commands_;
  uint64_t submitted_bytes_ = 0;  // What commands_ transfer.
  bool is_waiting_for_rate_window_ = false;
  // Of the last part of the first command in queue_. Empty while that part is outstanding.
  std::optional<Result<>> part_result_ = Result<>();
  MemoryBudget::Account memory_;
  const std::unique_ptr<Timer> close_check_timer_;
  // The part of memory_ that belongs to commands whose replies have been queued.
  uint64_t reply_bytes_ = 0;
};

}  // namespace buddy
