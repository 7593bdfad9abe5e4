#pragma once

#include <functional>
#include <map>
#include <memory>

#include "common/result.h"
#include "runtime/async_descriptor.h"
#include "runtime/file_descriptor.h"
#include "runtime/runtime.h"

namespace buddy {

// Listening sockets, by get_listener_key of their addresses.
using ListenerSockets = std::map<std::string, FileDescriptor>;

// The production runtime. Create, run and destroy it on one thread, and destroy every object that
// it created first. Only `stop` and `post` may be called from other threads.
class EventLoop : public Runtime, public DescriptorLoop {
 public:
  // Runs callbacks until stop(). May be called again afterwards.
  virtual void run() = 0;
  // Makes run() return at the end of the current iteration, or the next run() after its first.
  virtual void stop() = 0;
  // Runs `callback` on the loop's thread. Callbacks still queued at destruction are discarded.
  virtual void post(std::function<void()> callback) = 0;
  // Runs `callback` on the loop for each SIGTERM or SIGINT, which then no longer end the process.
  // At most one loop of a process may have a handler.
  virtual void set_termination_handler(std::function<void()> callback) = 0;

  // These two move an accepted connection to another loop. `stream` is one of this loop's, and
  // paused. The result is closed while the stream still sends or receives.
  virtual FileDescriptor try_release_socket(Stream& stream) = 0;
  virtual std::unique_ptr<Stream> adopt_socket(FileDescriptor socket) = 0;
  // Like try_release_socket, but the stream stops sending for good, and its unsent bytes move to
  // `output`. So it does not depend on the peer.
  virtual FileDescriptor try_seize_socket(Stream& stream, std::string& output) = 0;

  // These three pass this loop's listeners to another process.
  virtual Result<ListenerSockets> duplicate_listeners() const = 0;
  // The listeners stop accepting, and their sockets and socket files outlast them. A connection
  // that the kernel has already accepted still reaches its handler.
  virtual void release_listeners() = 0;
  // `listen` uses these instead of binding. The unused ones of an earlier call are closed.
  virtual void inherit_listeners(ListenerSockets sockets) = 0;
};

// The address, with the canonical path if it is that of a Unix socket.
std::string get_listener_key(const std::string& address);

// Also raises the process's soft limit on open files to the hard limit.
Result<std::unique_ptr<EventLoop>> create_event_loop();

}  // namespace buddy
