#pragma once

#include <list>
#include <map>

#include "frontend/vhost_user/export_connection.h"
#include "frontend/vhost_user/virtio_block.h"
#include "frontend/vhost_user/virtqueue.h"

namespace buddy::vhost_user {

// Serves one front end's queues from an attachment.
//
// - It opens the attachment when a queue starts, so a migration's destination takes nothing before.
// - It executes a request only in a generation that it has opened itself. The primary therefore
//   rejects whatever an earlier generation has left in flight, before the request is repeated.
// - A request stays in flight through every error that may pass. If its generation ends, the device
//   opens another and reads the request from the queue again, as a new process would.
// - Once the attachment is refused, every request fails, and the device never opens it again.
class BlockDevice {
 public:
  // Neither may destroy the device.
  struct Handlers {
    // Requests may have completed, the memory may have faulted, or the device may be idle.
    std::function<void()> on_progress;
    std::function<bool()> has_front_end_closed;
    // Asked once the first request has arrived, and repeatedly until it returns true. It may call
    // refuse_requests.
    std::function<bool()> may_start_serving;
    TransferableConnection* transferable = nullptr;
  };

  BlockDevice(GatewayContext& context, GuestMemory& memory, std::string endpoint,
              DiskProperties disk, Peer peer, Handlers handlers);

  // By index. Add entries freely, and remove none.
  std::map<uint32_t, Virtqueue>& get_queues() { return queues_; }
  // The queue may have requests.
  void wake_queue(Virtqueue& queue);
  void wake_started_queues();
  // Sends the interrupts that are due.
  void notify_guest();
  // The attachment has ended.
  void refuse_requests(const Error& reason);
  // Submits no further request. A repeated one could see the effect of a later one, so a
  // replacement leaves only unsubmitted and held requests to the next process.
  void suspend_requests() { is_suspended_ = true; }
  bool is_quiescent() const { return !has_open_export() || count_submitted_requests() == 0; }
  // Leaves the requests in flight to another device, and accesses the memory no more.
  void stop();
  // Both as in ExportConnection, directly after the constructor and directly before `stop`.
  void join_group(const std::shared_ptr<ConnectionGroup>& group);
  void leave_group();

  bool is_refused() const { return state_ == State::kRefused; }
  bool has_open_export() const { return export_ != nullptr && export_->is_open(); }
  // Whether it has an export that is open or opening.
  bool is_using_export() const { return export_ != nullptr && !export_->get_close_reason(); }
  // Whether the stopped device may be destroyed.
  bool is_idle() const { return export_ == nullptr && closed_exports_.empty(); }

 private:
  enum class State { kServing, kRefused, kStopped };

  struct Request {
    Virtqueue* queue = nullptr;
    DescriptorChain chain;
    VirtioRequest parsed;
  };

  // A request that awaits disk space, or that must follow one. It has an entry until it completes,
  // also while it is being repeated.
  struct HeldRequest {
    Virtqueue* queue = nullptr;
    uint16_t head = 0;
    BlockRequest block;
    bool is_waiting = false;  // For hold_timer_.
  };

  size_t count_submitted_requests() const { return submitted_requests_.size() - free_tags_.size(); }
  void schedule_service() { service_timer_->start(Duration::zero()); }
  void run_service();
  void create_export();
  void replace_closed_export();
  void serve_queues();
  // Sets next_request_ from the awake queues, which take turns.
  bool take_request();
  void submit_request(Request request);
  void handle_result(const BlockRequest& block, Result<BufferList> result);
  // Returns whether the request must be repeated instead of completed.
  bool try_hold_request(const Request& request, const BlockRequest& block, bool lacks_space);
  void complete_request(const Request& request, uint8_t status, const BufferList& data);
  void repeat_held_requests();

  GatewayContext& context_;
  GuestMemory& memory_;
  const std::string endpoint_;
  DiskProperties disk_;
  const Peer peer_;
  const Handlers handlers_;
  State state_ = State::kServing;
  bool is_suspended_ = false;
  bool has_started_serving_ = false;

  std::map<uint32_t, Virtqueue> queues_;
  std::deque<Virtqueue*> awake_queues_;
  std::vector<Virtqueue*> unnotified_queues_;

  // Each request in flight is in one of these, or waits in its queue to be repeated. They are empty
  // while export_ is null.
  std::optional<Request> next_request_;      // It awaits memory or the volume's limits.
  std::vector<Request> submitted_requests_;  // By tag, except for free_tags_.
  std::vector<uint64_t> free_tags_;
  std::list<HeldRequest> held_requests_;  // Conflicting ones are in their order of arrival.
  bool has_reached_request_limit_ = false;

  Duration reopen_delay_{};
  const std::unique_ptr<Timer> service_timer_;
  const std::unique_ptr<Timer> reopen_timer_;
  const std::unique_ptr<Timer> hold_timer_;
  std::unique_ptr<ExportConnection> export_;
  std::list<std::unique_ptr<ExportConnection>> closed_exports_;  // Until they are idle.
};

}  // namespace buddy::vhost_user
