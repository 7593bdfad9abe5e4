#include "simulator/schedule/faults.h"

namespace buddy {
namespace {

// Applies `stop` to a gateway, and starts it again at the repair.
template <void (*stop)(SimulatedGateway&)>
FaultRepair interrupt_gateway(const FaultTarget& target) {
  SimulatedGateway& gateway = target.random.select_element(target.cluster.get_gateways());
  stop(gateway);
  return [&gateway] {
    gateway.kill();
    gateway.start();
  };
}

void shut_down_gateway(SimulatedGateway& gateway) {
  gateway.shut_down();
}

void kill_gateway(SimulatedGateway& gateway) {
  gateway.kill();
}

void cut_gateway_power(SimulatedGateway& gateway) {
  gateway.lose_power();
}

FaultRepair pause_gateway(const FaultTarget& target) {
  SimulatedHost& host = target.random.select_element(target.cluster.get_gateways()).get_host();
  host.pause();
  return [&host] { host.resume(); };
}

FaultRepair request_reconnect(const FaultTarget& target) {
  if (const Volume* volume = select_volume(target)) {
    target.cluster.get_control_client().request_reconnect(volume->name, /*expected_id=*/{},
                                                          [](const Result<>&) {});
  }
  return {};
}

FaultRepair start_competing_guest(const FaultTarget& target) {
  const Volume* volume = select_volume(target);
  if (volume == nullptr || !volume->has_started()) return {};
  for (SimulatedClient& client : target.cluster.get_clients()) {
    if (client.is_guest() && client.is_responsive() &&
        !client.get_attachments().contains(volume->id)) {
      client.attach_volume(volume->id, volume->name, /*is_forced=*/false);
    }
  }
  return {};
}

FaultRepair start_readers(const FaultTarget& target) {
  const Volume* volume = select_volume(target);
  if (volume == nullptr || !volume->has_started()) return {};
  for (SimulatedClient& client : target.cluster.get_clients()) {
    if (client.is_guest() && client.is_responsive()) client.start_reader(volume->id, volume->name);
  }
  return {};
}

// None of them can stall a native client.
constexpr FaultKind kFaults[] = {
    {"gateway_stop", 2, interrupt_gateway<shut_down_gateway>, false},
    {"gateway_kill", 3, interrupt_gateway<kill_gateway>, false},
    {"gateway_power_loss", 2, interrupt_gateway<cut_gateway_power>, false},
    {"gateway_pause", 3, pause_gateway, false},
    {"competing_guest", 5, start_competing_guest, false},
    {"readers", 5, start_readers, false},
    {"reconnect_request", 1, request_reconnect, false},
};

}  // namespace

std::span<const FaultKind> list_gateway_faults() {
  return kFaults;
}

}  // namespace buddy
