#include "server/link_table.h"

#include <algorithm>

#include "common/seeded_bug.h"
#include "rpc/pair_report.h"

namespace buddy {

LinkTable::LinkTable(LinkContext context, const AddressBook& addresses)
    : context_(std::move(context)), addresses_(addresses) {
  context_.count_links = [this] { return get_link_count(); };
  // The fault may affect idle links too, and a failover is about to choose among them.
  context_.on_impaired = [this] {
    if (context_.is_network_slow) return;
    for (const auto& [peer, link] : links_) link->probe_peer();
  };
}

bool LinkTable::is_queue_shared(const Link& link) const {
  size_t reachable_count = 0;
  size_t late_count = 0;
  for (const auto& [peer, other] : links_) {
    if (other.get() == &link || !other->is_reachable()) continue;
    if (!link.get_monitor().is_delay_similar(other->get_monitor())) return false;
    ++reachable_count;
    if (other->get_monitor().was_recently_late()) ++late_count;
  }
  return late_count > 0 && 2 * late_count >= reachable_count;
}

bool LinkTable::has_only_shared_queue() const {
  bool has_lagging_link = false;
  for (const auto& [peer, link] : links_) {
    if (!link->is_reachable()) continue;
    if (link->get_condition() != proto::CONDITION_HEALTHY) return false;
    if (link->is_lagging() && !is_queue_shared(*link)) return false;
    has_lagging_link |= link->is_lagging();
  }
  return has_lagging_link;
}

bool LinkTable::is_own_queue_long(Duration leader_round_trip) const {
  // A link also passes the queue at its peer's end, which may be longer.
  const Duration explained_round_trip = kCongestionFactor * leader_round_trip;
  if (explained_round_trip <= kMaxRoundTrip) return false;
  const auto is_explained = [&](const auto& entry) {
    const Link& link = *entry.second;
    if (!link.is_reachable()) return leader_round_trip > kMaxRoundTrip;
    return link.is_lagging() && link.get_round_trip() <= explained_round_trip;
  };
  return 2 * std::ranges::count_if(links_, is_explained) > std::ssize(links_);
}

Duration LinkTable::find_min_round_trip() const {
  Duration min_round_trip = Duration::max();
  for (const auto& [peer, link] : links_) {
    if (link->get_monitor().was_recently_late()) return 0s;
    if (link->get_round_trip() > 0s)
      min_round_trip = std::min(min_round_trip, link->get_round_trip());
  }
  return min_round_trip == Duration::max() ? 0s : min_round_trip;
}

std::shared_ptr<PeerLink> LinkTable::get_link(DiskId peer) {
  if (const auto entry = links_.find(peer); entry != links_.end())
    return entry->second->acquire_handle();
  // On a slow network, the shortest timeout would fail every candidate during its handshake.
  const Duration expected_round_trip = find_min_round_trip();
  const auto& link = links_[peer] = std::make_unique<Link>(context_, peer, expected_round_trip);
  std::shared_ptr<PeerLink> handle = link->acquire_handle();
  link->update_connection(addresses_.get(peer).address());
  return handle;
}

void LinkTable::set_partners(const google::protobuf::RepeatedField<uint64_t>& partners) {
  partners_.clear();
  for (const uint64_t partner : partners) partners_.push_back(get_link(DiskId{partner}));
}

void LinkTable::set_condition(proto::ServerCondition condition) {
  context_.condition = condition;
  for (const auto& [peer, link] : links_) link->send_heartbeat();
}

void LinkTable::set_space_shortage(SpaceShortage shortage) {
  context_.space_shortage = shortage;
  for (const auto& [peer, link] : links_) link->send_heartbeat();
}

// A heartbeat can be overdue 25 ms after a fault, so even a recent echo may precede that fault.
void LinkTable::probe_peer(DiskId peer) {
  if (const auto link = links_.find(peer); link != links_.end()) link->second->probe_peer(0s);
}

void LinkTable::suspect_peer(DiskId peer, size_t controller_index) {
  if (const auto link = links_.find(peer); link != links_.end())
    link->second->suspect_peer(controller_index);
}

DiskId LinkTable::send_test_ping(DiskId previous_peer) {
  if (links_.empty()) return {};
  auto entry = links_.upper_bound(previous_peer);
  if (entry == links_.end()) entry = links_.begin();
  if (entry->second->is_reachable()) entry->second->send_test_ping();
  return entry->first;
}

std::vector<LinkSample> LinkTable::take_samples() const {
  std::vector<LinkSample> samples;
  for (const auto& [peer, link] : links_) {
    if (const std::optional<LinkSample> sample = link->take_sample()) samples.push_back(*sample);
  }
  return samples;
}

void LinkTable::accept_connection(std::unique_ptr<Connection> connection,
                                  const Frame& first_frame) {
  PeerHello hello;
  if (!first_frame.decode_header(hello) || hello.receiver != context_.disk ||
      hello.sender == context_.disk) {
    return;
  }
  std::unique_ptr<Link>& link = links_[hello.sender];
  if (!link) link = std::make_unique<Link>(context_, hello.sender);
  link->adopt_connection(std::move(connection), hello);
}

void LinkTable::update_connections(Duration leader_round_trip) {
  const MonotonicTime now = context_.runtime.get_time();
  if (is_own_queue_long(leader_round_trip) && !is_bug_seeded("slow_network_is_ignored"))
    slow_network_end_time_ = now + kStallBound;
  // The links recover later than the path to the leader, because they have a backlog.
  const auto is_impaired = [](const auto& entry) {
    return entry.second->is_lagging() || !entry.second->is_reachable();
  };
  context_.is_network_slow = now < slow_network_end_time_ &&
                             2 * std::ranges::count_if(links_, is_impaired) > std::ssize(links_);
  for (const auto& [peer, link] : links_) link->update_connection(addresses_.get(peer).address());
  std::erase_if(links_, [now](const auto& entry) { return entry.second->is_unused(now); });
}

std::vector<DiskId> LinkTable::list_linked_peers() const {
  std::vector<DiskId> peers;
  for (const auto& [peer, link] : links_) {
    if (link->is_reachable() && link->get_session() != 0) peers.push_back(peer);
  }
  return peers;
}

std::vector<DiskId> LinkTable::list_unreachable_peers() const {
  std::vector<DiskId> peers;
  for (const auto& [peer, link] : links_) {
    if (!link->is_reachable()) peers.push_back(peer);
  }
  return peers;
}

void LinkTable::report_link_health(proto::ServerMessage& message) const {
  // A timely sample of a shared queue is chance, and a failover would only lengthen that queue. A
  // stalled pair must still try every link.
  const auto is_stalled = [](const proto::PartnerRequest& request) {
    return decode_report(request).is_stalled();
  };
  const bool are_all_lagging = std::ranges::none_of(message.partner_requests(), is_stalled) &&
                               (context_.is_network_slow || has_only_shared_queue()) &&
                               !is_bug_seeded("pair_leaves_shared_queue");
  for (const auto& [peer, link] : links_) {
    if (!link->is_reachable()) {
      message.add_unreachable_peers(to_integer(peer));
    } else if (!link->is_connecting()) {
      proto::LinkReport& report = *message.add_links();
      report.set_peer(to_integer(peer));
      report.set_round_trip_microseconds(static_cast<uint32_t>(link->get_round_trip() / 1us));
      report.set_is_lagging(are_all_lagging || link->is_lagging() ||
                            link->get_monitor().has_just_recovered());
    }
  }
}

}  // namespace buddy
