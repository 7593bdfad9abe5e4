#pragma once

#include <optional>

#include "rpc/client_messages.h"

namespace buddy {

// In descending order of evidence that the client is alive.
enum class ClientPresence {
  kConnected,
  kUnconfirmed,        // Its channel is idle, and a probe is not overdue yet.
  kRecentlyConnected,  // It may be reconnecting.
  kAbsent,
};

// In descending order of evidence that a client's writes reach this server.
enum class ClientPath {
  kConfirmed,
  kActive,  // Bytes still arrive, so the answer to the probe may only be queued.
  kSilent,
  kClosed,  // The client has no channel.
};

// The clients that have a channel to this server.
class ClientDirectory {
 public:
  // Returns what is known, and asks the client for a frame, so kUnconfirmed never lasts.
  virtual ClientPresence probe_client(ClientId client) = 0;
  // Confirmed once the client has echoed a padded probe at or after `start_time`, which proves both
  // directions. With `accepts_write`, any frame of at least a block suffices. The replica of
  // `waiter` is polled when such a frame arrives.
  virtual ClientPath probe_path(ClientId client, MonotonicTime start_time, bool accepts_write,
                                std::optional<VolumeId> waiter) = 0;
  virtual void send_notice(ClientId client, const ReconnectNotice& notice) = 0;
  // Whether the notice that was sent at `send_time` has arrived. If unknown, probes its channel.
  virtual bool confirm_notice(ClientId client, MonotonicTime send_time) = 0;

 protected:
  ~ClientDirectory() = default;
};

}  // namespace buddy
