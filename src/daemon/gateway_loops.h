#pragma once

#include <array>

#include "client/shared_routes.h"
#include "daemon/loop_thread.h"
#include "frontend/gateway.h"

namespace buddy {

// Runs a gateway's loop 0 on the main thread, and starts each other loop for its first connection,
// or at once if it has state files: its sockets must listen, and its markers' processes may have
// exited. Except for those of LoopGroup, the methods are for the main thread. See
// journal/decisions/gateway-loops.md.
class GatewayLoops final : public LoopGroup {
 public:
  static constexpr size_t kLoopCount = 8;

  // Thread-safe. Sends to the other process of a replacement.
  using RecordSender = std::function<void(size_t loop_index, ReplacementRecord)>;

  static size_t get_loop_index(const std::string& volume_name);

  GatewayLoops(EventLoop& main_loop, GatewayOptions options);

  Result<> start();
  // As in Gateway.
  void shut_down(std::function<void()> on_stopped);
  void collect_metrics(std::function<void(MetricList)> on_collected);
  void collect_guest_metrics(std::function<void(MetricList)> on_collected);

  // As in Gateway, for all loops. take_over replaces `start`.
  void hand_over(const RecordSender& send, std::function<void()> on_released,
                 std::function<void()> on_finished);
  Result<> take_over(RecordSender send, std::vector<ReplacementRecord> records,
                     std::function<void()> on_finished);
  void deliver_record(ReplacementRecord record);
  void handle_predecessor_exit();

  size_t select_loop(const std::string& volume_name) const override {
    return get_loop_index(volume_name);
  }
  bool try_move_connection(size_t source_index, Stream& stream,
                           const MovedConnection& connection) override;

 private:
  struct Member {
    EventLoop* loop = nullptr;         // Null until it has started.
    std::unique_ptr<Gateway> gateway;  // Belongs to the thread of `loop`.
    std::unique_ptr<LoopThread> thread;
    // Optional. Runs on `loop`, directly after `gateway` has started.
    std::function<void()> on_started;
  };

  // As in ClientOptions. The loop of the request's volume answers.
  void serve_request(const proto::AdminRequest& request,
                     std::function<void(const Result<proto::AdminReply>&)> callback);
  // `collect` runs on each started loop.
  std::vector<MetricSource> list_metric_sources(void (*collect)(Gateway&, MetricList&));
  Result<> start_on(EventLoop& loop, size_t index);
  // Returns false if the loop cannot start.
  bool ensure_started(size_t index);
  void post_to_members(const std::function<void(size_t index, Member&)>& callback);
  // Returns a function that any thread may call. Its `count`th call runs `callback` on the main
  // loop.
  std::function<void()> make_barrier(size_t count, std::function<void()> callback);

  EventLoop& main_loop_;
  SharedRoutes routes_;
  GatewayOptions options_;
  bool is_stopping_ = false;
  bool is_being_replaced_ = false;
  size_t running_count_ = 0;
  std::array<Member, kLoopCount> members_;
};

}  // namespace buddy
