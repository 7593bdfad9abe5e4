#pragma once

#include <map>
#include <memory>
#include <string>

#include "runtime/io_uring_runtime.h"
#include "runtime/loop_context.h"

namespace buddy {

class SocketAcceptor;

// The listeners of one event loop.
class ListenerTable {
 public:
  // A Unix socket gets mode 0600, replaces a stale socket file, and is removed with the listener.
  Result<std::unique_ptr<Listener>> create_listener(LoopContext& context,
                                                    const std::string& address,
                                                    Runtime::AcceptHandler on_accept);

  // These three are as in EventLoop.
  Result<ListenerSockets> duplicate_sockets() const;
  void release_sockets();
  void inherit_sockets(ListenerSockets sockets) { inherited_sockets_ = std::move(sockets); }

 private:
  std::multimap<std::string, std::weak_ptr<SocketAcceptor>> acceptors_;  // By get_listener_key.
  ListenerSockets inherited_sockets_;
};

}  // namespace buddy
