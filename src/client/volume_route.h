#pragma once

#include "client/client_context.h"

namespace buddy {

// The newest known configuration of one volume, its subscription, and the links to both members.
// The buddy's link is open so that a failover needs no handshake. The epoch never decreases.
//
// A zone outage changes thousands of routes at once, and the packets for their idle links would
// delay the waiting requests. So beyond a small budget, the ping of a primary and the handshake
// with a new buddy are spread over the following seconds.
class VolumeRoute {
 public:
  VolumeRoute(ClientContext& context, VolumeId volume, ServerLink::User& user);
  VolumeRoute(const VolumeRoute&) = delete;
  VolumeRoute& operator=(const VolumeRoute&) = delete;
  ~VolumeRoute();

  // Ignores an older epoch. If `epoch` is newer, cancel the requests to the primary first.
  void update(Epoch epoch, DiskId primary, DiskId buddy);
  // Records a server's claim to be the primary in a newer epoch. Its buddy is a guess.
  void follow_primary(Epoch epoch, DiskId primary);

  // 0 until the volume has started. The links are null until then.
  Epoch get_epoch() const { return epoch_; }
  ServerLink* get_primary() const { return primary_; }
  ServerLink* get_buddy() const { return buddy_; }
  bool are_links_healthy() const {
    return buddy_ != nullptr &&
           std::max(primary_->get_health(), buddy_->get_health()) == Health::kHealthy;
  }

  // Tells the buddy if its link is better than the primary's, unless it was told recently. A
  // primary that `is_refusing` counts as blocked. A `request_age` of kMaxDetectionTime is reported
  // even without a better link.
  void request_handover(bool is_refusing, Duration request_age, bool has_views);
  // The primary has refused a request with kNotPrimary in `epoch`. Without that epoch's route, this
  // client may not know the successor. It then complains to that server, which takes its role back
  // if it is now the buddy.
  void handle_lost_role(Epoch epoch);
  // For a waiting request. The buddy's idle path may be faster than all busy ones.
  void measure_shared_delay() {
    if (buddy_ != nullptr) buddy_->measure_shared_delay();
  }
  // Asks the controller for the route, unless it was asked recently.
  void refresh(MonotonicTime now);

 private:
  bool is_timeout_premature(MonotonicTime now) const;
  // For an overdue request. Tells the leader if both links are blocked, since no member can.
  void report_unreachable_members(MonotonicTime now);
  void schedule_primary_probe();
  void acquire_buddy_link();
  void release_links();
  ServerLink* acquire_link(DiskId disk);

  ClientContext& context_;
  const VolumeId volume_;
  ServerLink::User& user_;
  Epoch epoch_{};
  ServerLink* primary_ = nullptr;
  ServerLink* buddy_ = nullptr;  // Null also while buddy_timer_ runs.
  DiskId buddy_disk_{};
  std::unique_ptr<Timer> probe_timer_;
  std::unique_ptr<Timer> buddy_timer_;
  uint64_t handover_request_id_ = 0;
  bool is_cut_reported_ = false;
  MonotonicTime next_handover_time_{};
  MonotonicTime next_backlog_report_time_{};
  // The latest epoch of handle_lost_role, and its first call.
  Epoch lost_role_epoch_{};
  MonotonicTime lost_role_time_{};
  MonotonicTime next_stall_report_time_{};
  MonotonicTime next_refresh_time_{};
};

}  // namespace buddy
