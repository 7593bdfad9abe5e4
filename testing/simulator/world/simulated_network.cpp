#include "simulator/world/simulated_network.h"

#include <utility>

#include "common/check.h"
#include "simulator/world/simulated_connection.h"
#include "simulator/world/simulated_host.h"

namespace buddy {
namespace {

struct ParsedAddress {
  std::string host_name;  // Empty for the local host.
  std::string port;
};

ParsedAddress parse_address(const std::string& address) {
  const size_t colon = address.rfind(':');
  if (address.starts_with("unix:") || colon == std::string::npos) return {"", address};
  const std::string name = address.substr(0, colon);
  const bool is_local = name == "localhost" || name == "127.0.0.1" || name == "[::1]";
  return {is_local ? "" : name, address.substr(colon + 1)};
}

}  // namespace

class SimulatedNetwork::OpenListener final : public Listener {
 public:
  OpenListener(SimulatedNetwork& network, ListenerKey key)
      : network_(network), key_(std::move(key)) {}
  ~OpenListener() override { network_.listeners_.erase(key_); }

 private:
  SimulatedNetwork& network_;
  ListenerKey key_;
};

void SimulatedNetwork::set_conditions(const LinkConditions& conditions) {
  default_conditions_ = conditions;
  for (auto& [hosts, link] : links_) link.conditions = conditions;
}

SimulatedNetwork::Link& SimulatedNetwork::get_link(const SimulatedHost& source,
                                                   const SimulatedHost& destination) {
  const auto [iterator, is_new] = links_.try_emplace({source.get_index(), destination.get_index()});
  if (is_new) iterator->second.conditions = default_conditions_;
  return iterator->second;
}

SimulatedNetwork::Uplink& SimulatedNetwork::add_uplink(
    const std::vector<const SimulatedHost*>& hosts, uint64_t bytes_per_second) {
  Uplink& uplink = uplinks_.emplace_back(Uplink{{bytes_per_second}, {bytes_per_second}});
  for (const auto& [name, other] : hosts_) {
    if (std::ranges::count(hosts, other) > 0) continue;
    for (const SimulatedHost* host : hosts) {
      get_link(*host, *other).shared_queues.push_back(&uplink.outbound);
      get_link(*other, *host).shared_queues.push_back(&uplink.inbound);
    }
  }
  return uplink;
}

PacketProcessor& SimulatedNetwork::add_packet_processor(
    const std::vector<const SimulatedHost*>& hosts, Duration segment_time) {
  PacketProcessor& processor = processors_.emplace_back(PacketProcessor{segment_time});
  for (const auto& [name, other] : hosts_) {
    if (std::ranges::count(hosts, other) > 0) continue;
    for (const SimulatedHost* host : hosts) {
      get_link(*host, *other).processors.push_back(&processor);
      get_link(*other, *host).processors.push_back(&processor);
    }
  }
  return processor;
}

void SimulatedNetwork::block_link(const SimulatedHost& source, const SimulatedHost& destination) {
  ++get_link(source, destination).block_count;
}

void SimulatedNetwork::unblock_link(const SimulatedHost& source, const SimulatedHost& destination) {
  Link& link = get_link(source, destination);
  if (link.block_count > 0) --link.block_count;
}

void SimulatedNetwork::partition_hosts(const SimulatedHost& first, const SimulatedHost& second) {
  block_link(first, second);
  block_link(second, first);
}

void SimulatedNetwork::isolate_host(const SimulatedHost& host) {
  for (const auto& [name, other] : hosts_) {
    if (other != &host) partition_hosts(host, *other);
  }
}

void SimulatedNetwork::heal_partitions() {
  for (auto& [hosts, link] : links_) link.block_count = 0;
}

bool SimulatedNetwork::is_reachable(const SimulatedHost& source, const SimulatedHost& destination) {
  return source.is_powered() && destination.is_powered() &&
         get_link(source, destination).block_count == 0;
}

bool SimulatedNetwork::is_backing_off(const SimulatedHost& first,
                                      const SimulatedHost& second) const {
  return std::ranges::any_of(connections_, [&](const auto& entry) {
    return entry.second->is_between(first, &second) && entry.second->is_backing_off();
  });
}

bool SimulatedNetwork::has_undelivered_close(const SimulatedHost& client) const {
  return std::ranges::any_of(
      connections_, [&](const auto& entry) { return entry.second->has_undelivered_close(client); });
}

void SimulatedNetwork::reset_connections(const SimulatedHost& first, const SimulatedHost* second) {
  for (const auto& connection : list_connections()) {
    if (connection->is_between(first, second)) connection->reset();
  }
}

void SimulatedNetwork::block_connections(const SimulatedHost& first, const SimulatedHost& second) {
  for (const auto& connection : list_connections()) {
    if (connection->is_between(first, &second)) connection->block_packets();
  }
}

size_t SimulatedNetwork::add_host(SimulatedHost& host) {
  CHECK(hosts_.emplace(host.get_name(), &host).second);
  return hosts_.size() - 1;
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::listen(SimulatedHost& host,
                                                           const std::string& address,
                                                           Runtime::AcceptHandler on_accept) {
  ListenerKey key{host.get_index(), parse_address(address).port};
  if (!listeners_.emplace(key, std::move(on_accept)).second) {
    return make_error(ErrorCode::kAlreadyExists, "address {} is already in use", address);
  }
  return std::make_unique<OpenListener>(*this, std::move(key));
}

std::unique_ptr<Stream> SimulatedNetwork::connect(SimulatedHost& host, const std::string& address) {
  ParsedAddress parsed = parse_address(address);
  SimulatedHost* server = &host;
  if (const auto iterator = hosts_.find(parsed.host_name); iterator != hosts_.end()) {
    server = iterator->second;
  } else if (!parsed.host_name.empty()) {
    parsed.port.clear();  // Nothing listens there, so an unknown name is refused.
  }
  auto connection = std::make_shared<SimulatedConnection>(*this, ++connection_count_, host, *server,
                                                          std::move(parsed.port));
  connections_.emplace(connection_count_, connection);
  return connection->open();
}

void SimulatedNetwork::drop_connections(const SimulatedHost& host) {
  for (const auto& connection : list_connections()) connection->drop_ends_on(host);
}

std::vector<std::shared_ptr<SimulatedConnection>> SimulatedNetwork::list_connections() {
  std::vector<std::shared_ptr<SimulatedConnection>> connections;
  connections.reserve(connections_.size());
  for (const auto& [number, connection] : connections_) connections.push_back(connection);
  return connections;
}

}  // namespace buddy
