#include "server/path_prober.h"

#include "replication/role/attachment_log.h"

namespace buddy {
namespace {

constexpr Duration kCheckInterval = 25ms;
// It covers a client's reconnect, and a retransmission.
constexpr Duration kProbeTimeout = 1500ms;

}  // namespace

PathProber::PathProber(ReplicaHost& host, const ReplicaTable& replicas, LinkTable& links)
    : host_(host),
      replicas_(replicas),
      links_(links),
      timer_(host.get_runtime().create_timer([this] { check_probes(); })) {}

void PathProber::start_probes(const proto::PathQuery& query) {
  start_time_ = host_.get_runtime().get_time();
  report_.Clear();
  report_.set_number(query.number());
  unconfirmed_links_.clear();
  std::vector<DiskId> peers = links_.list_linked_peers();
  for (const uint64_t disk : query.further_peers()) peers.push_back(DiskId{disk});
  for (const DiskId peer : peers) unconfirmed_links_.push_back({links_.get_link(peer)});
  unconfirmed_clients_.clear();
  for (const auto& [volume, replica] : replicas_.get_replicas()) {
    const CopyState* copy = host_.get_store().find_copy(volume);
    if (copy == nullptr || !replica.get_view().has_member(host_.get_store().get_disk_id()))
      continue;
    const proto::AttachmentTable table =
        decode_table(get_newest_attachment_state(*copy).table).value();
    for (const proto::Attachment& attachment : table.attachments()) {
      if (attachment.generation() != 0 && attachment.role() != proto::Attachment::FENCED)
        unconfirmed_clients_.emplace_back(volume, ClientId{attachment.client()});
    }
  }
  check_probes();
}

void PathProber::check_probes() {
  for (LinkProbe& probe : unconfirmed_links_) {
    const uint64_t session = probe.link->get_session();
    if (std::exchange(probe.session, session) != session && session != 0)
      probe.ping_number = links_.send_test_ping_to(probe.link->get_peer());
  }
  std::erase_if(unconfirmed_links_, [&](const LinkProbe& probe) {
    const bool is_confirmed = probe.session != 0 && probe.link->is_reachable() &&
                              probe.link->get_echoed_number() >= probe.ping_number;
    if (is_confirmed) report_.add_reached_peers(to_integer(probe.link->get_peer()));
    return is_confirmed;
  });
  std::erase_if(unconfirmed_clients_, [&](const auto& entry) {
    return host_.get_clients().probe_path(entry.second, start_time_, /*accepts_write=*/false,
                                          std::nullopt) == ClientPath::kConfirmed;
  });
  if ((!unconfirmed_links_.empty() || !unconfirmed_clients_.empty()) &&
      host_.get_runtime().get_time() < start_time_ + kProbeTimeout) {
    return timer_->start(kCheckInterval);
  }
  timer_->stop();
  unconfirmed_links_.clear();
  for (const auto& [volume, client] : std::exchange(unconfirmed_clients_, {})) {
    proto::PathReport::UnreachedClient& unreached = *report_.add_unreached_clients();
    unreached.set_volume(to_integer(volume));
    unreached.set_client(to_integer(client));
  }
  *host_.get_control_batch().mutable_path_report() = report_;
}

}  // namespace buddy
