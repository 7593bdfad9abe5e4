#include "server/link_table.h"

#include <algorithm>

#include "rpc/timing.h"

namespace buddy {
namespace {

// How long a server that hears no peer leaves the initiative to its partners.
constexpr Duration kSelfDoubtDuration = 2 * kFailureTimeout;
// A timer that is later than this means that the process was paused or starved.
constexpr Duration kPauseThreshold = 50ms;

}  // namespace

LinkTable::LinkTable(LinkContext context, const AddressBook& addresses)
    : context_(std::move(context)),
      addresses_(addresses),
      detection_timer_(context_.runtime.create_timer([this] { detect_failures(); })),
      next_detection_time_(MonotonicTime::max()) {}

std::shared_ptr<Link> LinkTable::get_link(DiskId peer) {
  std::shared_ptr<Link>& link = links_[peer];
  if (!link) {
    link = std::make_shared<Link>(context_, peer);
    link->maintain(addresses_.get(peer).address(), true);
  }
  return link;
}

void LinkTable::set_partners(const google::protobuf::RepeatedField<uint64_t>& partners) {
  partners_.clear();
  for (const uint64_t partner : partners) partners_.push_back(get_link(DiskId{partner}));
}

void LinkTable::set_condition(proto::ServerCondition condition) {
  context_.condition = condition;
  for (const auto& [peer, link] : links_) link->send_heartbeat(false);
}

void LinkTable::accept_connection(std::unique_ptr<Connection> connection,
                                  const Frame& first_frame) {
  PeerHello hello;
  if (!first_frame.decode_header(hello) || hello.receiver != context_.disk ||
      hello.sender == context_.disk) {
    return;
  }
  std::shared_ptr<Link>& link = links_[hello.sender];
  if (!link) link = std::make_shared<Link>(context_, hello.sender);
  link->adopt_connection(std::move(connection));
}

void LinkTable::maintain() {
  detect_failures();
  const MonotonicTime now = context_.runtime.get_time();
  for (const auto& [peer, link] : links_) {
    link->maintain(addresses_.get(peer).address(), link.use_count() > 1);
  }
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

bool LinkTable::is_congested(DiskId peer) const {
  const auto found = links_.find(peer);
  return found != links_.end() && found->second->is_congested();
}

bool LinkTable::is_isolated(DiskId partner) const {
  const MonotonicTime now = context_.runtime.get_time();
  if (now < isolation_end_) return true;
  if (!is_every_link_congested_) return false;
  // Congestion does not explain a long silence, and a server without a link may be fast.
  const auto found = links_.find(partner);
  return found != links_.end() && now < found->second->get_suspicion_time() + kSelfDoubtDuration;
}

// Runs at every maintain(), and in between exactly when a link's timeout ends.
void LinkTable::detect_failures() {
  const MonotonicTime now = context_.runtime.get_time();
  const Duration pause = now > next_detection_time_ ? now - next_detection_time_ : 0s;
  MonotonicTime earliest_suspicion = MonotonicTime::max();
  size_t timely_count = 0;
  size_t congested_count = 0;
  for (const auto& [peer, link] : links_) {
    if (pause > kPauseThreshold && link->is_reachable()) link->discount_pause(pause);
    link->update_reachability();
    if (link->get_session() != 0)
      latest_suspicion_ = std::max(latest_suspicion_, link->get_suspicion_time());
    if (link->get_last_congestion_time() > now - kSelfDoubtDuration) {
      ++congested_count;
    } else if (link->is_reachable() && link->get_session() != 0) {
      ++timely_count;
    }
    if (link->is_reachable()) {
      earliest_suspicion = std::min(earliest_suspicion, link->get_suspicion_time());
    }
  }
  // Links that break together time out up to a heartbeat interval apart.
  const bool are_all_silent = links_.size() > 2 && latest_suspicion_ < now + kHeartbeatInterval;
  isolation_end_ = are_all_silent ? latest_suspicion_ + kSelfDoubtDuration : MonotonicTime::min();
  // No other partner would be faster, and the prepares would lengthen the network's queues.
  is_every_link_congested_ = congested_count > 2 && timely_count == 0;

  next_detection_time_ = std::min(earliest_suspicion, now + kHeartbeatInterval);
  if (earliest_suspicion == next_detection_time_) {
    detection_timer_->start(std::max(earliest_suspicion - now, Duration::zero()));
  }
}

}  // namespace buddy
