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
  bool is_idle() const {
    return !has_outstanding_requests() && state_ != State::kDraining && state_ != State::kReleasing;
  }

 private:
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

  // The commands and parts that have been submitted and have not finished.
  struct RateWindow {
    void add_request(uint64_t size_bytes) {
      ++request_count;
      transfer_bytes += size_bytes;
    }

    size_t request_count = 0;
    uint64_t transfer_bytes = 0;
    // Since one has finished, as counted by check_progress.
    Duration stall_duration{};
  };

  bool consume_message(ByteSpan& input);
  void handle_header();
  void stop_input();
  bool has_outstanding_requests() const {
    return allocating_window_.request_count + other_window_.request_count > 0;
  }
  void handle_last_request();
  void schedule_progress_check();
  // Repeats while a command is partly received, or a reply is unsent.
  void check_progress();
  // A socket that is neither read nor written reports no close, so it would keep its
  // attachment for as long as its next command waits.
  void close_if_abandoned();
  // Only a close frees the memory of an unread reply or of an incomplete payload.
  void close_if_client_is_stalled();
  // Commands that may await disk space have their own window, so that they block no others.
  RateWindow& get_rate_window(const nbd::RequestHeader& command);
  // Whether the volume's limits would keep a further command waiting in the volume's one queue.
  bool is_rate_window_full(const RateWindow& window) const;
  bool must_input_await_rate_window();
  void finish_request(RateWindow& window, uint64_t transfer_bytes);
  void execute_due_commands();
  // A command is throttled while it waits for its rate window or has parts left.
  ExecutionStatus try_execute_command(NbdCommand& command);
  nbd::ErrorNumber validate_command(const nbd::RequestHeader& header) const;
  // The length of the command's next part, or 0 if its rest can be submitted at once. Opens,
  // attaches and other clients' I/O wait for a submitted request, so none may outlast the rate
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
  RateWindow allocating_window_;
  RateWindow other_window_;
  bool is_waiting_for_rate_window_ = false;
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
