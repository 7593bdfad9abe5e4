#pragma once

// The start of `buddy gateway --replace`, until the running gateway has left its listeners and its
// state files. It blocks, because nothing else runs yet.

#include "frontend/gateway.h"
#include "frontend/replacement/replacement_link.h"

namespace buddy {

// Where a gateway waits for its successor.
std::string get_replacement_address(const GatewayOptions& options);

struct Predecessor {
  FileDescriptor socket;
  // The announced groups, and the handshakes that it has sent so far.
  std::vector<ReplacementRecord> records;
};

// Makes `loop` inherit the listeners. The running gateway is unchanged if this process cannot join
// the cluster, or cannot listen on one of `listen_addresses`.
Result<Predecessor> relieve_predecessor(EventLoop& loop, const ClientOptions& client,
                                        const std::string& replacement_address,
                                        const std::vector<std::string>& listen_addresses);

}  // namespace buddy
