#include "control/key_throttle.h"

#include <algorithm>

#include "rpc/rights.h"

namespace buddy {
namespace {

// Costs are in volumes, as in WorkQueue. A key gets 250,000 per second, 5,000 of them at once.
constexpr Duration kTimePerVolume = 4us;
constexpr Duration kMaxBurst = 20ms;
constexpr size_t kFrameCost = 8;
constexpr size_t kPayloadBytesPerVolume = 256;
constexpr Duration kDeliveryInterval = 5ms;

// Failover depends on the other keys, and a whole fleet may share one of those.
bool is_limited(const Principal& peer) {
  return !has_right(peer, Right::kUseAnyVolume);
}

}  // namespace

KeyThrottle::KeyThrottle(Runtime& runtime, Handlers handlers)
    : runtime_(runtime),
      handlers_(std::move(handlers)),
      timer_(runtime.create_timer([this] { deliver_held_frames(); })) {}

void KeyThrottle::handle_frame(ConnectionId connection, const Principal& peer, Frame& frame) {
  if (!is_limited(peer)) return handlers_.deliver_frame(connection, frame);
  Account& account = accounts_[peer.name];
  if (account.held_frames.empty() && !is_exhausted(account))
    return deliver_frame(account, connection, frame);
  // No frame to a controller has a header.
  account.held_frames.emplace_back(connection, Frame{frame.type, {}, std::move(frame.payload)});
  if (account.paused_connections.insert(connection).second)
    handlers_.set_receive_paused(connection, true);
  if (!timer_->is_started()) timer_->start(kDeliveryInterval);
}

void KeyThrottle::add_cost(const Principal& peer, size_t volume_count) {
  if (is_limited(peer)) charge_account(accounts_[peer.name], volume_count);
}

bool KeyThrottle::is_throttled(const Principal& peer) const {
  const auto entry = accounts_.find(peer.name);
  return entry != accounts_.end() && is_exhausted(entry->second);
}

void KeyThrottle::charge_account(Account& account, size_t volume_count) {
  account.work_end_time = std::max(account.work_end_time, runtime_.get_time()) +
                          kTimePerVolume * static_cast<int64_t>(volume_count);
}

bool KeyThrottle::is_exhausted(const Account& account) const {
  return account.work_end_time > runtime_.get_time() + kMaxBurst;
}

void KeyThrottle::deliver_frame(Account& account, ConnectionId connection, Frame& frame) {
  charge_account(account, kFrameCost + frame.payload.size() / kPayloadBytesPerVolume);
  handlers_.deliver_frame(connection, frame);
}

void KeyThrottle::deliver_held_frames() {
  for (auto& [name, account] : accounts_) {
    while (!account.held_frames.empty() && !is_exhausted(account)) {
      auto [connection, frame] = std::move(account.held_frames.front());
      account.held_frames.pop_front();
      deliver_frame(account, connection, frame);
    }
    if (!account.held_frames.empty()) {
      timer_->start(kDeliveryInterval);
      continue;
    }
    for (const ConnectionId connection : std::exchange(account.paused_connections, {}))
      handlers_.set_receive_paused(connection, false);
  }
}

}  // namespace buddy
