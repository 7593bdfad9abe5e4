#include "control/routing/subscription_table.h"

#include "rpc/validation.h"

namespace buddy {
namespace {

// A standby may not know a volume yet. Beyond this many volumes, a subscriber can add only those
// that exist, which bounds its memory.
constexpr size_t kMaxUncheckedVolumeCount = 200'000;

}  // namespace

void SubscriptionTable::handle_request(ConnectionId connection,
                                       const proto::RouteRequest& request) {
  Subscriber& subscriber = subscribers_[connection];
  if (validate_name("zone", request.zone())) subscriber.zone = request.zone();
  for (const uint64_t id : request.volumes()) {
    if (subscriber.volumes.size() < kMaxUncheckedVolumeCount ||
        state_.volumes.find(VolumeId{id}) != nullptr) {
      subscribe(connection, VolumeId{id});
    }
  }
  for (const uint64_t id : request.unsubscribed_volumes()) unsubscribe(connection, VolumeId{id});
}

void SubscriptionTable::handle_closed_connection(ConnectionId connection) {
  const Subscriber* subscriber = subscribers_.find(connection);
  if (subscriber == nullptr) return;
  for (const VolumeId volume : subscriber->volumes) remove_connection(volume, connection);
  subscribers_.erase(connection);
}

void SubscriptionTable::subscribe(ConnectionId connection, VolumeId volume) {
  if (subscribers_[connection].volumes.insert(volume).second)
    connections_[volume].push_back(connection);
}

void SubscriptionTable::unsubscribe(ConnectionId connection, VolumeId volume) {
  if (subscribers_[connection].volumes.erase(volume) != 0) remove_connection(volume, connection);
}

std::span<const ConnectionId> SubscriptionTable::get_connections(VolumeId volume) const {
  const auto entry = connections_.find(volume);
  if (entry == connections_.end()) return {};
  return {entry->second.data(), entry->second.size()};
}

std::string_view SubscriptionTable::get_client_zone(VolumeId volume) const {
  const std::span<const ConnectionId> connections = get_connections(volume);
  return connections.empty() ? std::string_view() : subscribers_.find(connections.front())->zone;
}

void SubscriptionTable::remove_connection(VolumeId volume, ConnectionId connection) {
  auto& connections = connections_[volume];
  connections.erase(std::ranges::find(connections, connection));
  if (connections.empty()) connections_.erase(volume);
}

}  // namespace buddy
