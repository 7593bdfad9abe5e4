#include "simulator/simulated_world.h"

#include <algorithm>
#include <optional>
#include <set>

#include <gtest/gtest.h>

#include "simulator/simulated_log.h"

namespace buddy {
namespace {

// One end of a stream that records what it receives.
struct RecordingEnd {
  void adopt_stream(std::unique_ptr<Stream> new_stream) {
    stream = std::move(new_stream);
    stream->set_handlers({
        .on_data =
            [this](ByteSpan bytes) {
              received.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
            },
        .on_closed = [this](const Error&) { is_closed = true; },
    });
  }
  void send_text(const std::string& text) const {
    stream->send_copy(std::as_bytes(std::span(text)));
  }

  std::unique_ptr<Stream> stream;
  std::string received;
  bool is_closed = false;
};

class SimulatedNetworkTest : public testing::Test {
 protected:
  SimulatedNetworkTest() {
    listener = *server_host.listen("0.0.0.0:1",
                                   [this](auto stream) { server.adopt_stream(std::move(stream)); });
    client.adopt_stream(client_host.connect("server:1"));
    world.run_for(10ms);
  }

  SimulatedWorld world;
  SimulatedNetwork& network = world.get_network();
  SimulatedHost& client_host = world.add_host("client");
  SimulatedHost& server_host = world.add_host("server");
  std::unique_ptr<Listener> listener;
  RecordingEnd client;
  RecordingEnd server;
};

TEST_F(SimulatedNetworkTest, AppliesBackPressureAndKeepsOrder) {
  std::string text;
  while (text.size() < 2 * kMiB) text += std::to_string(text.size());
  server.stream->set_receive_paused(true);
  client.send_text(text);
  world.run_for(1s);
  EXPECT_GT(client.stream->get_unsent_bytes(), kMiB);

  server.stream->set_receive_paused(false);
  world.run_for(1s);
  EXPECT_TRUE(server.received == text);
  EXPECT_EQ(network.get_link(client_host, server_host).bytes_by_port["1"], text.size());
}

TEST_F(SimulatedNetworkTest, LimitsBandwidth) {
  network.set_conditions({.bytes_per_second = kMiB});
  client.send_text(std::string(2 * kMiB, 'x'));
  world.run_for(1s);
  EXPECT_NEAR(server.received.size(), kMiB, 64 * kKiB);
}

TEST_F(SimulatedNetworkTest, SlowestUplinkLimitsEachDirection) {
  network.add_uplink({&client_host}, kMiB).inbound.bytes_per_second = 4 * kMiB;
  network.add_uplink({&server_host}, 2 * kMiB);
  for (const RecordingEnd* end : {&client, &server}) end->send_text(std::string(4 * kMiB, 'x'));
  world.run_for(1s);
  EXPECT_NEAR(server.received.size(), kMiB, 64 * kKiB);
  EXPECT_NEAR(client.received.size(), 2 * kMiB, 64 * kKiB);
}

TEST_F(SimulatedNetworkTest, DeliversBytesOfClosedStreamAfterHeal) {
  network.block_link(client_host, server_host);
  client.send_text("late");
  server.send_text("reverse");
  world.run_for(5s);
  client.stream.reset();
  EXPECT_EQ(server.received, "");
  EXPECT_EQ(client.received, "reverse");

  network.heal_partitions();
  world.run_for(1s);
  EXPECT_EQ(server.received, "late");
  EXPECT_TRUE(server.is_closed);
}

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilPeerSendsToRestoredHost) {
  server_host.lose_power();
  server.stream.reset();
  client.send_text("lost");
  world.run_for(5s);
  EXPECT_FALSE(client.is_closed);

  server_host.restore_power();
  world.run_for(1s);
  EXPECT_TRUE(client.is_closed);
}

TEST_F(SimulatedNetworkTest, ZeroWindowProbeDetectsRestoredHost) {
  server_host.pause();
  client.send_text(std::string(2 * kMiB, 'x'));
  world.run_for(1s);
  server_host.lose_power();
  server.stream.reset();
  world.run_for(5s);
  EXPECT_FALSE(client.is_closed);

  server_host.restore_power();
  world.run_for(1s);
  EXPECT_TRUE(client.is_closed);
}

TEST_F(SimulatedNetworkTest, RefusesUnknownHostAndPort) {
  for (const char* address : {"server:2", "unknown:1"}) {
    RecordingEnd end;
    end.adopt_stream(client_host.connect(address));
    EXPECT_TRUE(world.run_until([&] { return end.is_closed; }, 1s));
  }
}

TEST_F(SimulatedNetworkTest, PausedHostReceivesAfterResume) {
  server_host.pause();
  client.send_text("deferred");
  world.run_for(1s);
  EXPECT_EQ(server.received, "");
  server_host.resume();
  world.run_for(1ms);
  EXPECT_EQ(server.received, "deferred");
}

TEST(SimulatedHostTest, TimerFollowsDriftingClock) {
  SimulatedWorld world;
  SimulatedHost& host = world.add_host("host");
  host.set_clock_drift(-40'000);
  const MonotonicTime start_time = host.get_time();
  const auto timer = host.create_timer([] {});
  timer->start(960ms);
  ASSERT_TRUE(world.run_until([&] { return !timer->is_started(); }, 2s));
  EXPECT_GE(host.get_time() - start_time, 960ms);
  EXPECT_NEAR(to_seconds(world.get_time()), 1.0, 1e-6);
}

// Returns how many of a block's 8 sectors survive a power loss after one completed write.
int count_surviving_sectors(uint64_t seed, bool is_durable, bool is_synced) {
  SimulatedWorld world(seed);
  SimulatedHost& host = world.add_host("host");
  const auto file = *host.open_file("file");
  const Buffer block = Buffer::allocate_aligned(kBlockBytes);
  std::ranges::fill(block.span(), std::byte{1});
  file->write(0, {block}, is_durable, [&](const Result<>&) {
    if (is_synced) file->sync([](const Result<>&) {});
  });
  world.run_for(1s);
  host.lose_power();
  host.get_disk().find_file("file")->read(0, block.span());
  return static_cast<int>(std::ranges::count(block.span(), std::byte{1}) / 512);
}

TEST(SimulatedDiskTest, PowerLossKeepsLosesOrTearsOnlyUnsyncedWrites) {
  std::set<int> unsynced_counts;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    EXPECT_EQ(count_surviving_sectors(seed, /*is_durable=*/true, /*is_synced=*/false), 8);
    EXPECT_EQ(count_surviving_sectors(seed, /*is_durable=*/false, /*is_synced=*/true), 8);
    unsynced_counts.insert(count_surviving_sectors(seed, false, false));
  }
  EXPECT_TRUE(unsynced_counts.contains(0));
  EXPECT_TRUE(unsynced_counts.contains(4));
  EXPECT_TRUE(unsynced_counts.contains(8));
}

TEST(SimulatedDiskTest, FullDiskAcceptsOnlyAllocatedRanges) {
  SimulatedWorld world;
  SimulatedHost& host = world.add_host("host");
  const auto file = *host.open_file("file");
  file->allocate(0, kBlockBytes, [](const Result<>&) {});
  world.run_for(1s);
  host.get_disk().set_conditions({.is_full = true, .is_hung = true});

  const Buffer block = Buffer::allocate_aligned(kBlockBytes);
  std::ranges::fill(block.span(), std::byte{1});
  std::optional<Result<>> inside;
  std::optional<Result<>> outside;
  file->write(0, {block}, true, [&](Result<> result) { inside = std::move(result); });
  file->write(kBlockBytes, {block}, true, [&](Result<> result) { outside = std::move(result); });
  world.run_for(1s);
  EXPECT_FALSE(inside || outside);

  host.get_disk().set_conditions({.is_full = true});
  world.run_for(1s);
  EXPECT_TRUE(inside && inside->has_value());
  EXPECT_TRUE(outside && !*outside && outside->error().code == ErrorCode::kNoSpace);
}

TEST(SimulatedLogTest, AppliesFailedAppendLate) {
  SimulatedWorld world;
  SimulatedLog log(world);
  log.set_conditions({.error_probability = 1, .late_apply_probability = 1});
  const auto client = log.create_client(world.add_host("controller"));
  bool has_failed = false;
  client->append({}, 1, "record", [&](const Result<bool>& result) { has_failed = !result; });
  world.run_for(2s);
  EXPECT_TRUE(has_failed);
  EXPECT_EQ(log.get_state().head, (LogHead{.term = 1, .last_index = 1}));
}

TEST(SimulatedLogTest, NeedsMajorityOfMembers) {
  SimulatedWorld world;
  SimulatedLog log(world);
  SimulatedHost& first = world.add_host("first");
  SimulatedHost& second = world.add_host("second");
  log.set_member_hosts({&first, &second, &world.add_host("third")});
  world.get_network().isolate_host(first);
  EXPECT_FALSE(log.is_available(second));
  world.run_for(1s);
  EXPECT_TRUE(log.is_available(second));
  EXPECT_FALSE(log.is_available(first));
}

}  // namespace
}  // namespace buddy
