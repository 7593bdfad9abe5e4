// Faults in which a running holder can lose its volume to a client that does not use force.

#include "rpc/client_messages.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

// Its clients have no history, so they never write, and no checker judges their errors.
class LiveHolderTest : public ScenarioTest {
 protected:
  struct LibraryClient {
    SimulatedHost& host;
    std::unique_ptr<Client> client;
  };

  // Holds the result of an asynchronous call.
  template <typename Value>
  struct PendingResult {
    auto make_callback() const {
      return [result = result](Result<Value> value) { *result = std::move(value); };
    }

    std::shared_ptr<std::optional<Result<Value>>> result =
        std::make_shared<std::optional<Result<Value>>>();
  };

  void SetUp() override {
    start_cluster();
    volume = cluster->create_volume();
    name = cluster->get_volume(volume).name;
    holder.emplace(start_client("holder"));
    other.emplace(start_client("other"));
    cluster->run_for(5s);
  }

  LibraryClient start_client(const std::string& host_name) {
    SimulatedHost& host = cluster->get_world().add_host(host_name);
    ClientOptions options = cluster->get_client_options();
    options.io_timeout = 30s;
    return {host, create_client(host, options)};
  }

  template <typename Value>
  Result<Value> wait_for_result(const PendingResult<Value>& pending) {
    EXPECT_TRUE(cluster->run_until([&] { return pending.result->has_value(); }));
    return pending.result->value();
  }

  // Passes a callback to `start_call`, and returns its result.
  template <typename Value>
  Result<Value> call_and_wait(const auto& start_call) {
    const PendingResult<Value> pending;
    start_call(pending.make_callback());
    return wait_for_result(pending);
  }

  PendingResult<std::shared_ptr<AttachedVolume>> start_attach(const LibraryClient& library) {
    PendingResult<std::shared_ptr<AttachedVolume>> pending;
    library.client->attach_volume(name, /*is_forced=*/false, pending.make_callback());
    return pending;
  }

  bool is_fenced(AttachedVolume& handle) {
    const Result<Buffer> data =
        call_and_wait<Buffer>([&](auto callback) { handle.read(0, kBlockBytes, callback); });
    EXPECT_TRUE(data || data.error().code == ErrorCode::kFenced);
    return !data;
  }

  void isolate_holder_from_controllers() {
    for (const SimulatedController& controller : cluster->get_controllers()) {
      get_network().partition_hosts(holder->host, controller.get_host());
    }
  }

  // Drops the holder's connection to the primary without a reset, and attaches the other client.
  void attach_after_dropped_connection() {
    get_network().block_connections(holder->host, get_primary().get_host());
    const auto other_handle = wait_for_result(start_attach(*other));
    ASSERT_TRUE(other_handle || other_handle.error().code == ErrorCode::kAttachedElsewhere);
  }

  // The other client attaches while the holder cannot reach the primary. Before that wait ends, the
  // holder is cut off for 600 ms, and then returns. Returns whether the holder is fenced.
  bool is_fenced_after_short_partition(bool has_failover) {
    const auto handle = wait_for_result(start_attach(*holder)).value();
    cluster->run_for(5s);
    get_network().partition_hosts(holder->host, get_primary().get_host());
    const auto attach = start_attach(*other);
    cluster->run_for(has_failover ? kClientPresenceTimeout - 300ms : 1s);
    EXPECT_FALSE(attach.result->has_value());
    if (has_failover) {
      const Epoch epoch = get_epoch();
      get_primary().kill();
      EXPECT_TRUE(cluster->run_until([&] { return get_epoch() != epoch; }, 900ms));
    }
    get_network().reset_connections(holder->host);
    get_network().isolate_host(holder->host);
    cluster->run_for(600ms);
    get_network().heal_partitions();
    const auto result = wait_for_result(attach);
    EXPECT_TRUE(!result && result.error().code == ErrorCode::kAttachedElsewhere);
    return is_fenced(*handle);
  }

  std::string name;
  std::optional<LibraryClient> holder;
  std::optional<LibraryClient> other;
};

TEST_F(LiveHolderTest, HolderKeepsVolumeInAShortPartition) {
  EXPECT_FALSE(is_fenced_after_short_partition(/*has_failover=*/false));
}

TEST_F(LiveHolderTest, HolderKeepsVolumeInAShortPartitionDuringAFailover) {
  EXPECT_FALSE(is_fenced_after_short_partition(/*has_failover=*/true));
}

TEST_F(LiveHolderTest, IdleHolderWithoutRoutesKeepsVolumeAfterFirewallDropsItsConnection) {
  const auto handle = wait_for_result(start_attach(*holder)).value();
  isolate_holder_from_controllers();
  cluster->run_for(5s);
  attach_after_dropped_connection();
  EXPECT_FALSE(is_fenced(*handle));
}

TEST_F(LiveHolderTest, IdleHolderKeepsVolumeAfterFirewallAlsoDropsItsControllerConnections) {
  const auto handle = wait_for_result(start_attach(*holder)).value();
  for (Duration idle_duration = 5s; idle_duration < 6s; idle_duration += 100ms) {
    cluster->run_for(idle_duration);
    for (const SimulatedController& controller : cluster->get_controllers()) {
      get_network().block_connections(holder->host, controller.get_host());
    }
    attach_after_dropped_connection();
  }
  EXPECT_FALSE(is_fenced(*handle));
}

TEST_F(LiveHolderTest, IdleHolderKeepsVolumeAfterADroppedConnectionToAPrimaryWithoutALeader) {
  const auto handle = wait_for_result(start_attach(*holder)).value();
  isolate_from_controllers(get_primary());
  cluster->run_for(5s);
  attach_after_dropped_connection();
  EXPECT_FALSE(is_fenced(*handle));
}

TEST_F(LiveHolderTest, SuccessorThatHasNotWrittenDoesNotFenceASilentHolder) {
  const auto handle = wait_for_result(start_attach(*holder)).value();
  ASSERT_TRUE(cluster->change_attachments(volume, make_permit(10min)));
  get_network().isolate_host(holder->host);
  cluster->run_for(1min);
  const auto successor = wait_for_result(start_attach(*other)).value();
  get_network().heal_partitions();
  EXPECT_FALSE(is_fenced(*handle));
}

TEST_F(LiveHolderTest, NewEpochDoesNotRestartTheWaitForAnAbsentHolder) {
  const auto handle = wait_for_result(start_attach(*holder)).value();
  cluster->run_for(5s);
  get_network().isolate_host(holder->host);
  const auto attach = start_attach(*other);
  cluster->run_for(kClientPresenceTimeout - 500ms);
  const Epoch epoch = get_epoch();
  get_primary().kill();
  ASSERT_TRUE(cluster->run_until([&] { return get_epoch() != epoch; }));
  EXPECT_TRUE(cluster->run_until([&] { return attach.result->has_value(); }, 1500ms));
  EXPECT_TRUE(wait_for_result(attach));
}

TEST_F(LiveHolderTest, StandbyWhoseAttachIsDelayedPastItsPermitDoesNotFenceTheHolder) {
  constexpr auto kPermitTimeout = 2s;
  const auto handle = wait_for_result(start_attach(*holder)).value();
  ASSERT_TRUE(cluster->change_attachments(volume, make_permit(kPermitTimeout)));
  get_network().isolate_host(holder->host);
  get_network().isolate_host(other->host);
  const auto attach = start_attach(*other);
  cluster->run_for(2 * kPermitTimeout);
  get_network().heal_partitions();
  get_network().isolate_host(holder->host);
  const auto standby_handle = wait_for_result(attach);
  get_network().heal_partitions();
  EXPECT_FALSE(is_fenced(*handle));
  ASSERT_FALSE(standby_handle);
  EXPECT_EQ(standby_handle.error().code, ErrorCode::kTimeout);
}

}  // namespace
}  // namespace buddy
