#include "control/routing/subscription_table.h"

#include "rpc/rights.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

// A standby may not know a volume yet. Beyond this many volumes, a subscriber can add only those
// that exist, which bounds its memory.
constexpr size_t kMaxUncheckedVolumeCount = 200'000;
// For a key that may not use every volume, over all of its connections.
constexpr size_t kMaxVolumeCountPerKey = 200'000;

}  // namespace

void SubscriptionTable::handle_request(ConnectionId connection, const Principal& peer,
                                       const proto::RouteRequest& request) {
  Subscriber& subscriber = subscribers_[connection];
  if (subscriber.key_volume_count == nullptr && !has_right(peer, Right::kUseAnyVolume))
    subscriber.key_volume_count = &key_volume_counts_[peer.name];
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
  if (subscriber->key_volume_count != nullptr)
    *subscriber->key_volume_count -= subscriber->volumes.size();
  subscribers_.erase(connection);
}

void SubscriptionTable::subscribe(ConnectionId connection, VolumeId volume) {
  Subscriber& subscriber = subscribers_[connection];
  size_t* const key_volume_count = subscriber.key_volume_count;
  if (key_volume_count != nullptr && *key_volume_count >= kMaxVolumeCountPerKey) return;
  if (!subscriber.volumes.insert(volume).second) return;
  if (key_volume_count != nullptr) ++*key_volume_count;
  connections_[volume].push_back(connection);
}

void SubscriptionTable::unsubscribe(ConnectionId connection, VolumeId volume) {
  Subscriber& subscriber = subscribers_[connection];
  if (subscriber.volumes.erase(volume) == 0) return;
  if (subscriber.key_volume_count != nullptr) --*subscriber.key_volume_count;
  remove_connection(volume, connection);
}

std::span<const ConnectionId> SubscriptionTable::get_connections(VolumeId volume) const {
  const auto entry = connections_.find(volume);
  if (entry == connections_.end()) return {};
  return {entry->second.data(), entry->second.size()};
}

void SubscriptionTable::remove_connection(VolumeId volume, ConnectionId connection) {
  auto& connections = connections_[volume];
  connections.erase(std::ranges::find(connections, connection));
  if (connections.empty()) connections_.erase(volume);
}

}  // namespace buddy
