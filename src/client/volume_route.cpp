#include "client/volume_route.h"

#include "common/seeded_bug.h"
#include "health/stall_bound.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

// Routes are pushed, so a refresh is only a fallback. It must stay cheap for the controller when
// 100,000 volumes are refused at once.
constexpr Duration kRefreshInterval = 4s;
constexpr Duration kStallReportInterval = 1s;
// Each is drawn from its upper half. The rest of kClientPresenceTimeout is for a reconnect.
constexpr Duration kMaxProbeDelay = kClientPresenceTimeout / 2;
constexpr Duration kMaxBuddyLinkDelay = 4s;
// After a swap of the roles, a route arrives or the buddy answers as the primary within this time.
constexpr Duration kSuccessorTimeout = 1s;

bool is_usable(const ServerLink* link) {
  return link != nullptr && link->is_ready() && !link->is_unreachable();
}

bool is_blocked(const ServerLink* link) {
  return !is_usable(link) || link->get_health() == Health::kBlocked;
}

}  // namespace

VolumeRoute::VolumeRoute(ClientContext& context, VolumeId volume, ServerLink::User& user)
    : context_(context),
      volume_(volume),
      user_(user),
      probe_timer_(context.runtime.create_timer([this] { primary_->probe_server(); })),
      buddy_timer_(context.runtime.create_timer([this] { acquire_buddy_link(); })) {
  context_.directory->subscribe(volume_);
}

VolumeRoute::~VolumeRoute() {
  release_links();
  context_.directory->unsubscribe(volume_);
}

void VolumeRoute::update(Epoch epoch, DiskId primary, DiskId buddy) {
  if (epoch < epoch_ || epoch == Epoch{}) return;
  // An epoch has one primary, so only the guessed buddy can change within it.
  if (epoch == epoch_ && primary != primary_->get_disk()) return;
  if (primary == DiskId{}) return;
  // The leader repeats a route after a takeover, and while the primary misses a writer.
  if (epoch == epoch_ && buddy == buddy_disk_) return schedule_primary_probe();
  release_links();
  const bool is_first_route = std::exchange(epoch_, epoch) == Epoch{};
  next_handover_time_ = {};
  primary_ = acquire_link(primary);
  schedule_primary_probe();
  buddy_disk_ = buddy == primary ? DiskId{} : buddy;
  if (buddy_disk_ == DiskId{}) return;
  if (is_first_route || context_.links.contains(buddy) || context_.try_admit_idle_traffic())
    return acquire_buddy_link();
  buddy_timer_->start(add_jitter(context_.runtime, kMaxBuddyLinkDelay));
}

void VolumeRoute::follow_primary(Epoch epoch, DiskId primary) {
  update(epoch, primary, primary == primary_->get_disk() ? buddy_disk_ : primary_->get_disk());
}

// A primary without a channel from this client would count it as absent.
void VolumeRoute::schedule_primary_probe() {
  if (!primary_->is_idle()) return;
  if (context_.try_admit_idle_traffic()) return primary_->probe_server();
  if (!probe_timer_->is_started())
    probe_timer_->start(add_jitter(context_.runtime, kMaxProbeDelay));
}

void VolumeRoute::acquire_buddy_link() {
  buddy_timer_->stop();
  buddy_ = acquire_link(buddy_disk_);
}

void VolumeRoute::request_handover(bool is_refusing, Duration request_age, bool has_views) {
  const MonotonicTime now = context_.runtime.get_time();
  if (buddy_timer_->is_started() && (is_refusing || primary_->get_health() != Health::kHealthy))
    acquire_buddy_link();
  // An operator's command has no view, and its host need not reach the servers.
  if (request_age >= kMaxDetectionTime && has_views) report_unreachable_members(now);
  ClientRequest request{.volume = volume_,
                        .epoch = epoch_,
                        .offset_bytes = static_cast<uint64_t>(request_age / 1ms),
                        .operation = Operation::kHandover};
  if (!is_usable(buddy_)) {
    next_handover_time_ = {};  // The last request may have been lost with its channel.
    if (request_age < kMaxDetectionTime || now < next_backlog_report_time_ || !is_usable(primary_))
      return;
    // The primary cannot see the requests that wait for this client's window.
    next_backlog_report_time_ = now + kHandoverInterval;
    request.request_id = context_.allocate_number();
    primary_->send_request(request, {}, user_);
    return primary_->cancel_request(request.request_id);
  }
  // The pings that would show a degradation wait in the same growing queue as the requests.
  const bool is_slow = request_age >= kMaxDetectionTime &&
                       primary_->get_round_trip() > kMaxRoundTrip &&
                       buddy_->get_round_trip() <= kMaxRoundTrip &&
                       !is_bug_seeded("client_backlog_awaits_degradation");
  const Health health =
      std::max({primary_->get_health(), is_refusing ? Health::kBlocked : Health::kHealthy,
                is_slow ? Health::kDegraded : Health::kHealthy});
  const bool is_queue_shared = health == Health::kDegraded && primary_->is_queue_shared(*buddy_);
  // Handshakes queue when many clients attach at once. The controller would await this time anyway.
  const bool may_be_handshake = primary_->is_opening() &&
                                now < primary_->get_health_change_time() + kReportWindow &&
                                !is_bug_seeded("slow_handshake_is_a_complaint");
  const bool is_complaint = health > buddy_->get_health() && !is_queue_shared &&
                            !may_be_handshake && !is_timeout_premature(now) &&
                            (health != Health::kDegraded || is_slow ||
                             is_worth_moving(primary_->get_round_trip(), buddy_->get_round_trip()));
  if (!is_complaint && request_age < kMaxDetectionTime) return;
  // The buddy's answer rules out this client's own network, and the second connection a lost
  // packet.
  const bool is_confirmed = is_complaint && primary_->is_path_cut() &&
                            buddy_->get_health_change_time() < primary_->get_health_change_time() &&
                            buddy_->get_last_receive_time() > primary_->get_health_change_time();
  MonotonicTime& next_send_time = is_complaint ? next_handover_time_ : next_backlog_report_time_;
  if (std::exchange(is_cut_reported_, is_confirmed) == is_confirmed && now < next_send_time) return;
  // When this client's own network returns, the links recover in any order.
  const Duration age =
      now - std::max(primary_->get_health_change_time(), buddy_->get_health_change_time()) +
      (is_confirmed ? kReportWindow : 0s);
  next_send_time = now + kHandoverInterval;
  ++context_.counters.handover_request_count;
  buddy_->cancel_request(handover_request_id_);
  handover_request_id_ = context_.allocate_number();
  request.request_id = handover_request_id_;
  request.length_bytes = is_complaint ? static_cast<uint64_t>(age / 1ms) : 0;
  request.flags = encode_health(is_complaint ? health : Health::kHealthy);
  buddy_->send_request(request, {}, user_);
}

void VolumeRoute::handle_lost_role(Epoch epoch) {
  if (epoch <= epoch_ || !is_usable(primary_)) return;
  const MonotonicTime now = context_.runtime.get_time();
  if (std::exchange(lost_role_epoch_, epoch) != epoch) lost_role_time_ = now;
  if (now < lost_role_time_ + kSuccessorTimeout) return;
  ++context_.counters.handover_request_count;
  ClientRequest request{.volume = volume_, .epoch = epoch, .operation = Operation::kHandover};
  request.request_id = context_.allocate_number();
  request.length_bytes = static_cast<uint64_t>((now - lost_role_time_) / 1ms);
  request.flags = encode_health(Health::kBlocked);
  primary_->send_request(request, {}, user_);
  primary_->cancel_request(request.request_id);
}

// A delay of this client that begins suddenly is measured only after its links have timed out. They
// then recover in any order.
bool VolumeRoute::is_timeout_premature(MonotonicTime now) const {
  const Duration delay = std::max(context_.shared_delay.get_delay(), buddy_->get_round_trip());
  return primary_->is_unreachable() && delay > kMaxRoundTrip &&
         now < primary_->get_health_change_time() + HealthEstimator::kTimeoutFactor * delay;
}

void VolumeRoute::report_unreachable_members(MonotonicTime now) {
  if (now < next_stall_report_time_ || !is_blocked(primary_) || !is_blocked(buddy_)) return;
  next_stall_report_time_ = now + kStallReportInterval;
  context_.directory->report_stalled_volume(volume_);
}

void VolumeRoute::refresh(MonotonicTime now) {
  if (now < next_refresh_time_) return;
  next_refresh_time_ = now + add_jitter(context_.runtime, kRefreshInterval);
  context_.directory->subscribe(volume_);
}

void VolumeRoute::release_links() {
  if (primary_ != nullptr) primary_->remove_user(volume_);
  buddy_timer_->stop();
  if (buddy_ == nullptr) return;
  buddy_->cancel_request(handover_request_id_);
  std::exchange(buddy_, nullptr)->remove_user(volume_);
}

ServerLink* VolumeRoute::acquire_link(DiskId disk) {
  ServerLink& link = context_.get_link(disk);
  link.add_user(volume_, user_);
  return &link;
}

}  // namespace buddy
