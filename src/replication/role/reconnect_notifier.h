#pragma once

#include <map>
#include <optional>
#include <set>

#include "attachment/attachment_table.h"
#include "replication/replica_host.h"

namespace buddy {

// Serves Operation::kRequestReconnect during one epoch.
//
// A notice is lost with its channel, so each client must prove that its channel works, before and
// after it. The notices are sent only once, because an unidentified guest survives only one broken
// connection. A client that the primary does not know, such as a gateway's next process or a reader
// that is cut off, learns of the request later from AttachmentTable.reconnect_size_bytes.
class ReconnectNotifier {
 public:
  // With `was_opened`, an earlier epoch may have had readers.
  ReconnectNotifier(Runtime& runtime, ClientDirectory& clients, bool was_opened)
      : runtime_(runtime),
        clients_(clients),
        discovery_end_time_(runtime.get_time() + (was_opened ? kClientPresenceTimeout : 0s)) {}

  // See Operation::kAnnounceReader. `reconnect_size_bytes` is that of the volume's last request.
  void record_reader(const PendingRequest& request, uint64_t reconnect_size_bytes);
  // The requester repeats the request while the result is kWaitingForClient.
  ReplyStatus request_reconnect(const PendingRequest& request, const proto::AttachmentTable& table);

 private:
  struct Progress {
    uint64_t size_bytes = 0;
    MonotonicTime start_time;  // Of the wait before the notice, or of that after it.
    bool is_sent = false;
    std::set<ClientId> unconfirmed_clients;  // The notice may not have reached them.
  };

  std::set<ClientId> list_clients(const proto::AttachmentTable& table) const;
  ReplyStatus advance_request(VolumeId volume, const std::set<ClientId>& clients,
                              Progress& progress);

  Runtime& runtime_;
  ClientDirectory& clients_;
  // The readers of earlier epochs have until then to announce themselves.
  const MonotonicTime discovery_end_time_;
  // Those without attachments. An absent one counts until another comes, because it may be cut off.
  std::set<ClientId> readers_;
  std::map<ClientId, Progress> requests_;  // By requester.
};

}  // namespace buddy
