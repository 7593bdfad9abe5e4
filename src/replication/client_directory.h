#pragma once

#include <string>

#include "rpc/client_messages.h"

namespace buddy {

enum class ClientPresence {
  kConnected,
  kRecentlyConnected,  // It may be reconnecting.
  kAbsent,
};

// The clients that have a channel to this server.
class ClientDirectory {
 public:
  virtual ClientPresence get_presence(ClientId client) const = 0;
  // One line. A client without a channel is described by its identifier.
  virtual std::string describe_client(ClientId client) const = 0;
  virtual void send_notice(ClientId client, const ReconnectNotice& notice) = 0;

 protected:
  ~ClientDirectory() = default;
};

}  // namespace buddy
