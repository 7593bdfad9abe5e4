#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "rpc/channel.h"

namespace buddy {

enum class ConnectionId : uint64_t;

// Bounds the rate of the work that one limited key causes on a controller, over all of its
// connections. Frames beyond that rate wait in order, and their connections are not read meanwhile.
class KeyThrottle {
 public:
  struct Handlers {
    // The connection may have closed.
    std::function<void(ConnectionId, Frame&)> deliver_frame;
    std::function<void(ConnectionId, bool)> set_receive_paused;
  };

  KeyThrottle(Runtime& runtime, Handlers handlers);

  void handle_frame(ConnectionId connection, const Principal& peer, Frame& frame);
  // For work that the size of a frame does not show.
  void add_cost(const Principal& peer, size_t volume_count);
  bool is_throttled(const Principal& peer) const;

 private:
  struct Account {
    // A leaky bucket of the work, as the time at which it is empty.
    MonotonicTime work_end_time{};
    std::deque<std::pair<ConnectionId, Frame>> held_frames;
    std::set<ConnectionId> paused_connections;
  };

  void charge_account(Account& account, size_t volume_count);
  bool is_exhausted(const Account& account) const;
  void deliver_frame(Account& account, ConnectionId connection, Frame& frame);
  void deliver_held_frames();

  Runtime& runtime_;
  const Handlers handlers_;
  std::map<std::string, Account> accounts_;  // By key name.
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
