#include "replication/role/reconnect_notifier.h"

namespace buddy {

void ReconnectNotifier::record_reader(const PendingRequest& request,
                                      uint64_t reconnect_size_bytes) {
  const ClientId client = request.client;
  const ClientRequest& header = request.header;
  readers_.erase(client);
  if ((header.flags & kReaderFlag) == 0) return;
  if (header.length_bytes != 0 && header.length_bytes < reconnect_size_bytes)
    clients_.send_notice(client, {header.volume, reconnect_size_bytes});
  std::erase_if(readers_, [this](ClientId reader) {
    return clients_.probe_client(reader) > ClientPresence::kUnconfirmed;
  });
  readers_.insert(client);
}

ReplyStatus ReconnectNotifier::request_reconnect(const PendingRequest& request,
                                                 const proto::AttachmentTable& table) {
  const MonotonicTime now = runtime_.get_time();
  const uint64_t size_bytes = request.header.length_bytes;
  std::erase_if(requests_, [&](const auto& entry) {
    return entry.first == request.client
               ? entry.second.size_bytes != size_bytes
               : now > entry.second.start_time + 2 * kClientPresenceTimeout;
  });
  Progress& progress =
      requests_.try_emplace(request.client, Progress{size_bytes, now}).first->second;
  const ReplyStatus status = advance_request(request.header.volume, list_clients(table), progress);
  if (status != ReplyStatus::kWaitingForClient) requests_.erase(request.client);
  return status;
}

std::set<ClientId> ReconnectNotifier::list_clients(const proto::AttachmentTable& table) const {
  std::set<ClientId> clients = readers_;
  for (const proto::Attachment& attachment : table.attachments()) {
    const bool is_open = attachment.generation() != 0 && attachment.client() != 0;
    if (is_open && attachment.role() != proto::Attachment::FENCED)
      clients.insert(ClientId{attachment.client()});
  }
  return clients;
}

ReplyStatus ReconnectNotifier::advance_request(VolumeId volume, const std::set<ClientId>& clients,
                                               Progress& progress) {
  const MonotonicTime now = runtime_.get_time();
  if (!progress.is_sent) {
    bool are_all_reachable = now >= discovery_end_time_;
    for (const ClientId client : clients) {
      are_all_reachable &=
          clients_.probe_path(client, progress.start_time,
                              /*accepts_write=*/false, std::nullopt) == ClientPath::kConfirmed;
    }
    if (!are_all_reachable && now < progress.start_time + kClientPresenceTimeout)
      return ReplyStatus::kWaitingForClient;
    for (const ClientId client : clients)
      clients_.send_notice(client, {volume, progress.size_bytes});
    if (!are_all_reachable) return ReplyStatus::kClientUnreachable;
    progress = {progress.size_bytes, now, /*is_sent=*/true, clients};
  }
  std::erase_if(progress.unconfirmed_clients, [&](ClientId client) {
    return !clients.contains(client) || clients_.confirm_notice(client, progress.start_time);
  });
  if (progress.unconfirmed_clients.empty()) return ReplyStatus::kOk;
  return now < progress.start_time + kClientPresenceTimeout ? ReplyStatus::kWaitingForClient
                                                            : ReplyStatus::kClientUnreachable;
}

}  // namespace buddy
