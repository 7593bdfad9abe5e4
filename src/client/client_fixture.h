#pragma once

#include <gtest/gtest.h>

#include "client/client.h"
#include "client/scripted_cluster.h"
#include "simulator/simulated_world.h"

namespace buddy::test {

// Receives the result of one asynchronous call.
template <typename Value = void>
struct Outcome {
  auto make_callback() {
    return [this](Result<Value> value) {
      EXPECT_FALSE(result.has_value());
      result = std::move(value);
    };
  }
  bool is_pending() const { return !result.has_value(); }
  bool has_succeeded() const { return result.has_value() && result->has_value(); }
  std::optional<ErrorCode> get_error_code() const {
    if (!result.has_value() || result->has_value()) return std::nullopt;
    return result->error().code;
  }
  auto& get_value() { return result.value().value(); }

  std::optional<Result<Value>> result;
};

// A client, and the volume "disk" with its primary on server 1 and its buddy on server 2.
class ClientFixture : public testing::Test {
 protected:
  using ReceivedRequest = ScriptedServer::ReceivedRequest;
  static constexpr uint64_t kSizeBytes = 500 * kGiB;
  // Enough for any number of round trips, but shorter than every retry delay and timeout.
  static constexpr Duration kDeliveryTime = 2ms;

  ClientFixture() {
    route.set_volume(7);
    route.set_size_bytes(kSizeBytes);
    set_configuration(/*epoch=*/10, /*primary_disk=*/1, /*buddy_disk=*/2);
    world.run_for(50ms);
  }

  void set_configuration(uint64_t epoch, uint64_t primary_disk, uint64_t buddy_disk) {
    route.set_epoch(epoch);
    route.set_primary(primary_disk);
    route.set_buddy(buddy_disk);
    controller.push_route("disk");
  }

  void deliver_messages() { world.run_for(kDeliveryTime); }

  ReceivedRequest take_request(ScriptedServer& server, Duration timeout = 10ms) {
    if (!world.run_until([&] { return !server.requests.empty(); }, timeout)) {
      throw std::runtime_error("the server has received no request");
    }
    ReceivedRequest request = server.requests.front();
    server.requests.pop_front();
    return request;
  }

  // Attaches with generation 1.
  void attach_volume() {
    Outcome<std::shared_ptr<AttachedVolume>> attach;
    client->attach_volume("disk", /*is_forced=*/false, attach.make_callback());
    take_request(primary).reply_with_generation(1);
    deliver_messages();
    volume = attach.get_value();
  }

  void write_block(uint64_t block_index, Outcome<>& outcome) {
    volume->write(block_index * kBlockBytes, Buffer::allocate_zeroed(kBlockBytes),
                  outcome.make_callback());
  }

  SimulatedWorld world;
  SimulatedNetwork& network = world.get_network();
  SimulatedHost& client_host = world.add_host("client");
  SimulatedHost& primary_host = world.add_host("server-1");
  ScriptedServer primary{primary_host};
  ScriptedServer buddy{world.add_host("server-2")};
  ScriptedServer spare{world.add_host("server-3")};
  SimulatedHost& controller_host = world.add_host("controller");
  ScriptedController controller{controller_host};
  proto::Route& route = controller.routes["disk"];
  std::unique_ptr<Client> client =
      create_client(client_host, {.controller_addresses = {"controller:1"}});
  std::shared_ptr<AttachedVolume> volume;
};

}  // namespace buddy::test
