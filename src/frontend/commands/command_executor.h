#pragma once

#include <list>
#include <set>

#include "frontend/commands/command_queue.h"
#include "frontend/commands/delivery_tracker.h"
#include "frontend/gateway_context.h"

namespace buddy {

// Executes the commands of one connection, for every front end: in the order of CommandQueue, and
// within the volume's limits. Every finished write is already durable on two servers, so a flush
// needs no work.
//
// A submitted command runs to its end even if the connection closes, and keeps its position in the
// volume's order. A client that reconnects and resends it therefore never races with the original.
// This object must live while it has outstanding requests, unless the volume is destroyed too.
class CommandExecutor {
 public:
  // None of these may destroy the executor.
  struct Handlers {
    // Gets a read's data. If the request may still take effect, or the volume is fenced or deleted,
    // every connection of the generation has been closed before this call.
    std::function<void(const BlockRequest&, Result<BufferList>)> on_finished;
    // Executes a kQuery, and passes the outcome to the callback.
    std::function<void(const BlockRequest&, AttachedVolume::Callback<void>)> run_query;
    // The last outstanding request has finished.
    std::function<void()> on_idle;
  };

  // `handle` and `connection` outlive the executor.
  CommandExecutor(GatewayContext& context, ExportHandle& handle, CommandConnection& connection,
                  bool is_writable, Handlers handlers);
  CommandExecutor(const CommandExecutor&) = delete;
  CommandExecutor& operator=(const CommandExecutor&) = delete;

  // Call it before pushing commands from newly received input. Submits the commands that are due.
  void handle_input();
  // A queued command delays the overlapping ones of other connections, so `request` is left unread
  // while this returns true. The connection's input is resumed when that may have changed.
  bool must_await_rate_window(const BlockRequest& request);
  // Requires !is_queue_full(), and a request inside the volume that the attachment may make.
  void push_command(BlockRequest request, Buffer payload);
  // The connection accepts no more input. Discards the commands that have not been submitted.
  void stop();
  // The connection comes from the gateway's previous process, or moves to the next one.
  void inherit_replies();
  void release_replies() { deliveries_.release_replies(); }
  void check_deliveries() { deliveries_.check_replies(); }

  bool is_queue_full() const { return queue_.is_full(); }
  bool is_queue_empty() const { return queue_.is_empty(); }
  bool has_outstanding_requests() const {
    return allocating_window_.request_count + other_window_.request_count > 0;
  }

 private:
  // The commands and parts that have been submitted and have not finished.
  struct RateWindow {
    size_t request_count = 0;
    uint64_t transfer_bytes = 0;
  };

  // Commands that may await disk space have their own window, so that they block no others.
  RateWindow& get_rate_window(const BlockRequest& request);
  // Whether the volume's limits would keep a further command waiting in the volume's one queue.
  bool is_rate_window_full(const RateWindow& window) const;
  void start_request(RateWindow& window, uint64_t transfer_bytes);
  void finish_request(RateWindow& window, uint64_t transfer_bytes);
  void watch_allocating_window();
  void execute_due_commands();
  // A command is throttled while it waits for its rate window or has parts left.
  ExecutionStatus try_execute_command(BlockCommand& command);
  // The length of the command's next part, or 0 if its rest can be submitted at once. Opens,
  // attaches and other clients' I/O wait for a submitted request, so none may outlast the rate
  // window.
  uint64_t get_part_bytes(const BlockCommand& command) const;
  void submit_part(BlockCommand& command, uint64_t length_bytes);
  void submit_command(const BlockCommand& command);
  void submit_modification(const BlockCommand& command, uint64_t length_bytes,
                           AttachedVolume::Callback<void> callback);
  void finish_submitted(std::list<BlockRequest>::iterator request, Result<BufferList> result);
  void report_result(const BlockRequest& request, Result<BufferList> result);

  Runtime& runtime_;
  GatewayCounters& counters_;
  const std::shared_ptr<GuestStatistics> statistics_;
  ExportHandle& handle_;
  CommandConnection& connection_;
  const Handlers handlers_;
  CommandQueue queue_;
  std::list<BlockRequest> submitted_requests_;
  std::set<uint64_t> reported_digests_;  // Of the writes that have failed as ambiguous.
  RateWindow allocating_window_;
  RateWindow other_window_;
  bool is_waiting_for_rate_window_ = false;
  // allocating_window_ is full and makes no progress, so later input may have to overtake it.
  bool is_allocation_stalled_ = false;
  const std::unique_ptr<Timer> stall_timer_;
  DeliveryTracker deliveries_;
};

}  // namespace buddy
