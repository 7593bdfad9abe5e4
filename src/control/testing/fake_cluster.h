#pragma once

#include <deque>

#include <google/protobuf/text_format.h>

#include "common/check.h"
#include "control/controller.h"
#include "control/testing/fake_peers.h"
#include "simulator/simulated_log.h"

namespace buddy::control_testing {

template <typename Message, typename... Arguments>
Message parse_message(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  Message message;
  CHECK(google::protobuf::TextFormat::ParseFromString(
      fmt::format(format, std::forward<Arguments>(arguments)...), &message));
  return message;
}

// Three real controllers and scripted servers on the simulated runtime.
class FakeCluster {
 public:
  explicit FakeCluster(size_t server_count = 6, size_t zone_count = 3) {
    options.position_path = "position";
    options.initial_settings.set_is_rebalance_enabled(false);
    for (uint32_t index = 0; index < controllers.size(); ++index) {
      controller_hosts[index] = &world.add_host(fmt::format("controller-{}", index));
      addresses.push_back(controller_hosts[index]->get_name() + ":1");
    }
    for (uint32_t index = 0; index < controllers.size(); ++index) start_controller_at(index);
    admin.emplace(world.add_host("admin"), addresses, Credential{});
    for (size_t index = 0; index < server_count; ++index) {
      add_server(fmt::format("zone-{}", index % zone_count));
    }
    wait_until([&] { return find_leader() && get_state().disks.size() == server_count; });
    world.run_for(500ms);
  }

  void start_controller_at(uint32_t index) {
    controllers[index].reset();
    options.name = controller_hosts[index]->get_name();
    options.index = index;
    options.controller_addresses = addresses;
    options.listen_address = addresses[index];
    controllers[index] = start_controller(*controller_hosts[index], options,
                                          log.create_client(*controller_hosts[index]))
                             .value();
  }

  FakeServer& add_server(const std::string& zone) {
    servers.emplace_back(world.add_host(fmt::format("server-{}", servers.size())), addresses, zone)
        .start();
    return servers.back();
  }

  // The index of the leader with the highest term.
  std::optional<uint32_t> find_leader() const {
    std::optional<uint32_t> leader;
    for (uint32_t index = 0; index < controllers.size(); ++index) {
      if (!controllers[index] || !controllers[index]->is_leader()) continue;
      if (!leader ||
          controllers[index]->get_state().term > controllers[*leader]->get_state().term) {
        leader = index;
      }
    }
    return leader;
  }

  uint32_t get_leader() const {
    const std::optional<uint32_t> leader = find_leader();
    CHECK(leader.has_value());
    return leader.value_or(0);
  }

  const ClusterState& get_state() const { return controllers[get_leader()]->get_state(); }

  void wait_until(const std::function<bool()>& condition, Duration timeout = 20s) {
    CHECK(world.run_until(condition, timeout));
  }

  // Restarts the leader after another controller has taken over.
  void replace_leader() {
    const uint32_t old_leader = get_leader();
    controllers[old_leader].reset();
    wait_until([&] { return find_leader().has_value(); });
    start_controller_at(old_leader);
    world.run_for(100ms);
  }

  proto::AdminReply call(proto::AdminRequest request) {
    if (request.request_id() == 0) request.set_request_id(++last_id_);
    admin->send(request);
    wait_until([&] { return admin->reply.has_value(); });
    return admin->reply.value_or(proto::AdminReply());
  }

  // `format` is an AdminRequest in text format, with angle brackets.
  template <typename... Arguments>
  proto::AdminReply call(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    return call(parse_message<proto::AdminRequest>(format, std::forward<Arguments>(arguments)...));
  }

  // The volumes are named "PREFIX0", "PREFIX1" and so on.
  proto::AdminReply create_volumes(const std::string& prefix, size_t count,
                                   uint64_t size_bytes = kGiB) {
    proto::AdminRequest request;
    for (size_t index = 0; index < count; ++index) {
      proto::VolumeSpecification& volume = *request.mutable_create_volumes()->add_volumes();
      volume.set_name(fmt::format("{}{}", prefix, index));
      volume.set_size_bytes(size_bytes);
    }
    return call(request);
  }

  const Volume& get_volume(const std::string& name = "v0") const {
    return *get_state().volumes.find(get_state().volume_ids.at(name));
  }

  FakeServer& get_server(DiskId disk) {
    return *std::ranges::find(servers, disk, &FakeServer::get_disk);
  }

  // Sends a ServerMessage in text format, and waits until its effects are durable.
  template <typename... Arguments>
  void send(FakeServer& server, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    server.received.Clear();
    server.send(parse_message<proto::ServerMessage>(format, std::forward<Arguments>(arguments)...));
    world.run_for(30ms);
  }

  // Reports whose fault is too old for any wait for the other member's report.
  static constexpr const char* kUnreachablePartner = "partner_health: 3 age_milliseconds: 5000";
  static constexpr const char* kRenewal = "has_epoch_ended: true age_milliseconds: 5000";

  // Sends a report on "v0". `fields` extends the PartnerRequest. Without a grant, the epoch of
  // the result is 0.
  proto::Grant request_grant(FakeServer& server, const std::string& fields = kUnreachablePartner) {
    send(server, "partner_requests <volume: {} known_epoch: {} attempt: {} {}>", get_volume().id,
         get_volume().epoch, ++last_id_, fields);
    return server.received.grants().empty() ? proto::Grant() : server.received.grants(0);
  }

  // Returns whether the grant's epoch is then the current one.
  bool commit(FakeServer& server, const proto::Grant& grant, Sequence start_sequence,
              const std::string& fields = "") {
    send(server, "commit_requests <volume: {} attempt: {} epoch: {} start_sequence: {} {}>",
         grant.volume(), grant.attempt(), grant.epoch(), start_sequence, fields);
    return get_volume().epoch == Epoch{grant.epoch()};
  }

  SimulatedWorld world;
  SimulatedLog log{world};
  ControllerOptions options;
  std::vector<std::string> addresses;
  std::array<SimulatedHost*, 3> controller_hosts{};
  std::array<std::unique_ptr<Controller>, 3> controllers;
  std::deque<FakeServer> servers;
  std::optional<FakeClient> admin;

 private:
  uint64_t last_id_ = 100;
};

// A cluster with one started volume, "v0".
class SingleVolumeCluster : public FakeCluster {
 public:
  SingleVolumeCluster()
      : primary(get_server((create_volumes("v", 1), get_volume().primary))),
        buddy(get_server(get_volume().buddy)) {}

  // Stops the buddy and replaces it from `start_sequence` on. Returns the new buddy.
  FakeServer& replace_buddy(Sequence start_sequence) {
    get_server(get_volume().buddy).stop();
    world.run_for(10ms);
    CHECK(commit(primary, request_grant(primary), start_sequence));
    return get_server(get_volume().buddy);
  }

  FakeServer& primary;
  FakeServer& buddy;
};

}  // namespace buddy::control_testing
