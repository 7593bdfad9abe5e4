#pragma once

// Executes the requests of one volume against its primary, through any number of failovers.
//
// Invariant: whenever an attempt is abandoned without a reply, connection_number_ is raised before
// anything else is sent. A later request therefore carries a higher number or a higher epoch, and
// once it has succeeded the abandoned attempt can no longer enter the log.

#include <list>
#include <optional>
#include <vector>

#include <boost/intrusive/list.hpp>

#include "client/attach_state.h"
#include "client/client_context.h"
#include "client/completion_queue.h"
#include "client/flow_control.h"
#include "client/request_queue.h"
#include "client/volume_route.h"
#include "client/volume_throttle.h"

namespace buddy {

class VolumeSession final : public ServerLink::User,
                            public boost::intrusive::list_base_hook<
                                boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // The sessions that need ticks: those with requests, and those that have just been closed.
  using ActiveList =
      boost::intrusive::list<VolumeSession, boost::intrusive::constant_time_size<false>>;

  VolumeSession(ClientContext& context, ActiveList& active_list, const proto::Route& route);

  // Submits the first request: an attach, or a control operation that needs none. Finished requests
  // go to `completions` until release().
  void start(CompletionQueue<VolumeRequest>& completions, const AttachOptions& options,
             VolumeRequest request);
  void set_reconnect_handler(std::function<void()> handler) { on_reconnect_ = std::move(handler); }
  // Instead of start(), for a reader, or for requests that name a snapshot.
  void start_reading(CompletionQueue<VolumeRequest>& completions, const AttachOptions& options) {
    completions_ = &completions;
    attach_ = AttachState(options);
  }
  void submit(VolumeRequest request);
  // See OpenVolume.
  void abandon_writes() { abandon_time_ = context_.runtime.get_time(); }
  void set_moved_owner(uint64_t owner, bool is_standby) {
    attach_.set_moved_owner(owner, is_standby);
  }
  // Drops the requests without their callbacks, and detaches in the background.
  void release();
  // Fails the current and all later requests, and stops using the network.
  void close(Error error);

  void apply_route(const proto::Route& route);
  // Pings the primary if its link is idle, which replaces a connection that has been dropped.
  void probe_primary() {
    if (route_ && route_->get_primary() != nullptr) route_->get_primary()->probe_server();
  }
  // Tells the primary of an idle standby or reader, whose client the log does not record. The
  // reply, or that of the buddy, reveals a newer epoch.
  void announce_client();
  // Returns whether the session still needs ticks.
  bool handle_tick(MonotonicTime now);

  VolumeInfo get_info() const {
    return {volume_,
            size_bytes_,
            is_closed(),
            attach_.get_owner(),
            throttle_.get_operations_per_second(),
            throttle_.get_bytes_per_second()};
  }
  const std::string& get_name() const { return name_; }
  uint64_t get_generation() const { return attach_.get_generation(); }
  uint32_t get_idle_flags() const { return idle_flag_; }
  bool is_closed() const { return close_reason_.has_value(); }
  bool is_detaching() const { return is_detaching_; }
  // Whether a detach still waits for earlier requests.
  bool is_draining() {
    return is_detaching_ && !queue_.is_empty() &&
           queue_.get_oldest()->operation != Operation::kDetach;
  }

 private:
  using PartIterator = std::vector<RequestPart>::iterator;

  void handle_reply(ServerLink& link, const ClientReply& reply, Buffer payload) override;
  void handle_link_change(ServerLink& link) override;
  void handle_notice(const ReconnectNotice& notice) override;
  void handle_health_change() override;

  void update_size(const proto::Route& route);
  Result<> validate_range(const VolumeRequest& request) const;
  Result<> validate_request(const VolumeRequest& request) const;
  void enqueue(VolumeRequest request, Duration timeout);
  void start_ticks();
  void start_ready_parts();
  bool can_add_part() const;
  std::optional<size_t> find_sendable_request();
  bool check_window(const VolumeRequest& request);
  bool is_throttled();
  bool is_abandoned(const VolumeRequest& request) const {
    return request.is_modification() && request.submit_time <= abandon_time_;
  }
  void send_part(RequestPart& part);
  void send_unsent_parts();
  void resend_in_new_epoch();
  void send_due_announcement();

  void reset_backoff(RequestPart& served_part);
  void handle_success(PartIterator part, const ClientReply& reply, Buffer payload);
  void handle_refusal(RequestPart& part, const ClientReply& reply);
  void defer_part(PartIterator part);
  void check_deferred_parts(MonotonicTime now);
  void resume_deferred_parts();
  void requeue_claim(PartIterator part);
  bool must_abandon_request(RequestList::iterator request, ReplyStatus refusal) const;
  void handle_final_error(const RequestPart& part, ReplyStatus status);
  void schedule_retry();
  bool measures_stall(const RequestPart& part) const;
  bool may_buddy_serve(ReplyStatus refusal) const;

  void finish_attempt(RequestPart& part, const ClientReply& reply = {});
  void abandon_attempt(RequestPart& part);
  void abandon_all_attempts();
  void finish_request(RequestList::iterator request);
  void fail_request(RequestList::iterator request, Error error);
  void fail_all_requests(const Error& error);
  void fail_attach(const Error& error);
  Error make_timeout_error() const;

  ClientContext& context_;
  ActiveList& active_list_;
  const VolumeId volume_;
  const std::string name_;
  uint64_t size_bytes_ = 0;
  // Of the last route with size_bytes_. Empty while only the primary has announced that size.
  std::optional<Epoch> size_epoch_;
  // Empty once closed.
  std::optional<VolumeRoute> route_;
  std::optional<Error> close_reason_;
  CompletionQueue<VolumeRequest>* completions_ = nullptr;

  std::function<void()> on_reconnect_;

  AttachState attach_;
  MonotonicTime next_contest_report_time_{};
  uint64_t connection_number_;
  Sequence acknowledged_sequence_ = 0;  // See ClientRequest.
  // A standby has queued the attach that precedes its first write.
  bool is_taking_over_ = false;
  MonotonicTime abandon_time_ = MonotonicTime::min();
  bool is_detaching_ = false;
  // This epoch's primary may not know the standby or reader. A reader may have been fenced without
  // noticing, so this applies to one that is the holder too.
  bool is_announcement_due_ = false;
  // The latest submitted request's kIdleFlag and kNoWriterFlag, which a new primary must learn too.
  uint32_t idle_flag_ = 0;

  RequestQueue queue_;
  // The parts in flight: sent, or waiting for the link, flow_control_ or retry_timer_.
  std::vector<RequestPart> parts_;
  uint64_t bytes_in_flight_ = 0;
  // The parts that wait for spare space, outside the limits of parts_. They are repeated one at a
  // time until one gets another reply.
  std::list<RequestPart> deferred_parts_;
  size_t resumable_part_count_ = 0;
  MonotonicTime next_resume_time_{};
  FlowControl flow_control_;
  bool is_resend_deferred_ = false;  // A part waits for flow_control_.
  VolumeThrottle throttle_;

  // Both are reset by a success or a new epoch.
  Duration retry_delay_{};
  ReplyStatus last_refusal_ = ReplyStatus::kOk;
  // Since the primary last served the oldest of parts_. Ticks omit a pause of this process.
  int64_t stalled_tick_count_ = 0;
  // Of the oldest request, in this epoch. It grows by ticks, which omit a pause of this process.
  Duration request_age_{};
  bool has_io_timed_out_ = false;  // During those ticks.
  // They run only after a refusal and while a rate limit is reached.
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<Timer> throttle_timer_;
};

}  // namespace buddy
