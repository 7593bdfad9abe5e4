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

#include "client/chain_detector.h"
#include "client/client_context.h"
#include "client/client_wait.h"
#include "client/completion_queue.h"
#include "client/flow_control.h"
#include "client/request_queue.h"
#include "client/volume_route.h"
#include "client/volume_throttle.h"
#include "common/slot_allocator.h"

namespace buddy {

// A handle's part of its session.
struct SessionUser {
  explicit SessionUser(Runtime& runtime, std::optional<VolumeAccess> view_access = {})
      : access(view_access), completions(runtime, run_callback) {}

  bool is_unattached_reader() const { return access && access->generation == 0; }

  const std::optional<VolumeAccess> access;  // Only a view has one.
  CompletionQueue<VolumeRequest> completions;
  size_t request_count = 0;  // In the session's queue.
  DeliveredRange delivered{.start = {access ? access->generation : 0}};
  std::optional<Error> close_reason;
  std::optional<MonotonicTime> detach_time;
  RequestList detaches;  // They finish once request_count is 0.
};

class VolumeSession final : public ServerLink::User,
                            public boost::intrusive::list_base_hook<
                                boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // The sessions that need ticks: those with requests, and those that have just been closed.
  using ActiveList =
      boost::intrusive::list<VolumeSession, boost::intrusive::constant_time_size<false>>;

  VolumeSession(ClientContext& context, ActiveList& active_list, const proto::Route& route);

  void add_user(const SessionUser& user);
  // Drops the user's requests. The session closes with its last user.
  void remove_user(SessionUser& user);
  void submit(SessionUser& user, VolumeRequest request);
  // Refuses the user's later requests, and calls `callback` once the earlier ones have finished.
  void detach_user(SessionUser& user, AttachedVolume::Callback<void> callback);
  // These two are as in AttachedVolume.
  uint64_t allocate_write_number() { return context_.allocate_number(); }
  void confirm_delivery(SessionUser& user, DeliveredRange delivered, bool needs_notice);
  void set_reconnect_handler(std::function<void()> handler) { on_reconnect_ = std::move(handler); }
  // Fails the current and all later requests, and stops using the network.
  void close(Error error);

  void apply_route(const proto::Route& route);
  // Pings the primary if its link is idle, which replaces a connection that has been dropped.
  void probe_primary() {
    if (route_ && route_->get_primary() != nullptr) route_->get_primary()->probe_server();
  }
  // Tells the primary of the readers without attachments, which the log does not record. The reply,
  // or that of the buddy, reveals a newer epoch.
  void announce_readers();
  // Returns whether the session still needs ticks.
  bool handle_tick(MonotonicTime now);

  VolumeInfo get_info() const {
    return {volume_,
            cluster_id_,
            size_bytes_,
            is_closed(),
            throttle_.get_operations_per_second(),
            throttle_.get_bytes_per_second(),
            throttle_.get_throttled_time(context_.runtime)};
  }
  const Acknowledgement& get_acknowledgement() const { return acknowledgement_; }
  void add_acknowledgement(const Acknowledgement& other) { acknowledgement_.merge(other); }
  const std::string& get_name() const { return name_; }
  const std::optional<VolumeRoute>& get_route() const { return route_; }
  bool is_closed() const { return close_reason_.has_value(); }

 private:
  using PartIterator = std::vector<RequestPart>::iterator;

  void handle_reply(ServerLink& link, const ClientReply& reply, Buffer payload) override;
  void handle_link_change(ServerLink& link) override;
  void handle_notice(const ReconnectNotice& notice) override;
  void handle_health_change() override;

  void raise_size(uint64_t primary_size_bytes);
  void update_size(const proto::Route& route);
  Result<> validate_range(const VolumeRequest& request) const;
  Result<> validate_request(const SessionUser& user, const VolumeRequest& request) const;
  void enqueue(VolumeRequest request);
  void start_ticks();
  void start_ready_parts();
  bool can_add_part() const;
  std::optional<size_t> find_sendable_request();
  bool check_window(const VolumeRequest& request);
  bool is_throttled();
  // For the next attempt of a write or a zeroing.
  WriteIdentity identify_attempt(RequestPart& part);
  void send_part(RequestPart& part);
  void send_unsent_parts();
  void resend_in_new_epoch();
  void send_due_announcement();
  // Awaits no reply, and so may be lost.
  void send_announcement(const SessionUser& user);

  void record_acknowledgement(const RequestPart& part, const ClientReply& reply);
  void reset_backoff(RequestPart& served_part);
  void handle_success(PartIterator part, Buffer payload);
  void send_remainder(PartIterator part, const Buffer& payload);
  void handle_refusal(RequestPart& part, const ClientReply& reply, const Buffer& payload);
  // Returns whether the version in `payload` is another than the known one.
  bool record_change_result(const Buffer& payload);
  void defer_part(PartIterator part);
  void check_deferred_parts(MonotonicTime now);
  void resume_deferred_parts();
  // Whether a detach has waited too long for `request`.
  bool is_delaying_detach(const VolumeRequest& request) const;
  void handle_final_error(const RequestPart& part, ReplyStatus status, const Buffer& payload);
  void schedule_retry();
  bool measures_stall(const RequestPart& part) const;
  bool may_buddy_serve(ReplyStatus refusal) const;

  void finish_attempt(RequestPart& part, const ClientReply& reply = {});
  void abandon_attempt(RequestPart& part);
  void abandon_all_attempts();
  void finish_request(RequestList::iterator request);
  void fail_request(RequestList::iterator request, Error error);
  void fail_user_requests(SessionUser* user, const Error& error);
  void complete_requests(RequestList& finished);
  void expire_requests(MonotonicTime now);
  Error make_timeout_error() const;

  ClientContext& context_;
  ActiveList& active_list_;
  const VolumeId volume_;
  const std::string name_;
  const uint64_t cluster_id_;
  uint64_t size_bytes_ = 0;
  // Of the last route with size_bytes_. Empty while only the primary has announced that size.
  std::optional<Epoch> size_epoch_;
  // Empty once closed.
  std::optional<VolumeRoute> route_;
  std::optional<Error> close_reason_;

  size_t user_count_ = 0;
  size_t view_count_ = 0;
  size_t reader_count_ = 0;         // Of the views without an attachment.
  uint64_t reader_size_bytes_ = 0;  // None of those has seen a smaller size since the last notice.
  // It has opened the volume for I/O, unlike an operator's command.
  bool is_data_client_ = false;
  // This epoch's primary may not know of those readers.
  bool is_announcement_due_ = false;
  bool is_announcing_ = false;
  std::function<void()> on_reconnect_;

  uint64_t connection_number_;
  Acknowledgement acknowledgement_;
  uint64_t read_count_ = 0;     // The highest of this epoch's replies.
  uint64_t table_version_ = 0;  // The latest known one, which the next change expects.
  ClientWait client_wait_;      // Of the oldest control request.
  MonotonicTime next_contest_report_time_{};

  RequestQueue queue_;
  SlotAllocator write_slots_;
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
  ChainDetector chain_detector_;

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
