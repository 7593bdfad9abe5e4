// A path becomes longer, and has no queue. See journal/decisions/queue-or-path.md.

#include <iostream>

#include "simulator/scenarios/stall_fixture.h"

namespace buddy {
namespace {

class LongerPathTest : public StallTest {
 protected:
  // Keeps `queue_depth` writes of `request_bytes` outstanding.
  void start_writer(uint64_t queue_depth, uint64_t request_bytes) {
    start_cluster(make_stall_options(/*server_count=*/3));
    cluster->set_sample_probabilities(0, 0);
    is_writing = true;
    for (uint64_t index = 0; index < queue_depth; ++index)
      submit_writes(index * request_bytes, request_bytes);
  }

  void submit_writes(uint64_t offset_bytes, uint64_t size_bytes) {
    ++outstanding_count;
    get_client().submit_request(
        volume, VolumeHistory::Kind::kWrite, offset_bytes / kSectorBytes, size_bytes / kSectorBytes,
        [=, this, start_time = cluster->get_world().get_time()](const Result<>& result) {
          EXPECT_TRUE(result);
          --outstanding_count;
          max_latency = std::max(max_latency, cluster->get_world().get_time() - start_time);
          if (is_writing) submit_writes(offset_bytes, size_bytes);
        });
  }

  // Applies to the links between `process` and all servers.
  void set_round_trip(const SimulatedProcess& process, Duration round_trip) {
    cluster->record_fault("delay", process.get_name());
    const LinkConditions conditions{.minimum_delay = round_trip / 2,
                                    .maximum_delay = round_trip / 2 + 200us};
    for (const SimulatedServer& server : cluster->get_servers()) {
      get_network().get_link(process.get_host(), server.get_host()).conditions = conditions;
      get_network().get_link(server.get_host(), process.get_host()).conditions = conditions;
    }
  }

  // Returns the longest latency since start_writer.
  Duration stop_writer(std::string_view label) {
    is_writing = false;
    EXPECT_TRUE(cluster->run_until([this] { return outstanding_count == 0; }, 10min));
    std::cout << fmt::format("{} max_ms={}\n", label, max_latency / 1ms);
    return std::exchange(max_latency, 0s);
  }

  bool is_writing = false;
  uint64_t outstanding_count = 0;
  Duration max_latency{};
};

TEST_F(LongerPathTest, SmallWritesTakeAFewRoundTrips) {
  for (const Duration round_trip : {300ms, 900ms, 1100ms, 2500ms}) {
    start_writer(/*queue_depth=*/64, kBlockBytes);
    set_round_trip(get_client(), 20ms);
    cluster->run_for(1s);
    set_round_trip(get_client(), round_trip);
    cluster->run_for(30 * round_trip);
    // On the longest path, the first replies rise as in a queue, and count as lost.
    const int max_round_trips = round_trip < kMaxDetectionTime ? 5 : 10;
    EXPECT_LT(stop_writer(fmt::format("round_trip_{}", round_trip / 1ms)),
              max_round_trips * round_trip);
  }
}

// TCP needs two round trips at first. That looks like a queue which then drains.
TEST_F(LongerPathTest, GuestWithFewRequestsKeepsUpAfterAnInitialDelay) {
  for (const Duration interval : {500ms, 200ms, 50ms}) {
    start_writer(/*queue_depth=*/0, kBlockBytes);
    is_writing = false;
    for (int64_t index = 0; index < 40s / interval; ++index) {
      if (index == 0) set_round_trip(get_client(), 2200ms);
      if (index == 5s / interval) set_round_trip(get_client(), 1100ms);
      submit_writes(index * kBlockBytes, kBlockBytes);
      cluster->run_for(interval);
    }
    check_known_miss(stop_writer(fmt::format("interval_{}", interval / 1ms)), kStallBound,
                     /*max_ratio=*/2,
                     "the probe and the growth after a loss take several round trips");
  }
}

TEST_F(LongerPathTest, SmallWritesRecoverWhileARoundTripOfOverASecondVaries) {
  start_writer(/*queue_depth=*/64, kBlockBytes);
  set_round_trip(get_client(), 20ms);
  cluster->run_for(1s);
  Random& random = cluster->get_world().get_random();
  for (int count = 0; count < 60; ++count) {
    set_round_trip(get_client(), random.generate_between(1100ms, 1800ms));
    cluster->run_for(random.generate_between(200ms, 2s));
  }
  check_known_miss(stop_writer("varying"), kStallBound, /*max_ratio=*/8,
                   "the client probes only a steady delay");
}

// As on a host that is short of processor time.
TEST_F(LongerPathTest, SmallWritesFitTheStallBoundWhileTheRoundTripVaries) {
  start_writer(/*queue_depth=*/128, kBlockBytes);
  set_round_trip(get_client(), 20ms);
  cluster->run_for(1s);
  Random& random = cluster->get_world().get_random();
  for (int count = 0; count < 40; ++count) {
    set_round_trip(get_client(), random.generate_between(200ms, 900ms));
    cluster->run_for(random.generate_between(200ms, 2s));
  }
  EXPECT_LT(stop_writer("varying"), kStallBound);
}

TEST_F(LongerPathTest, LargeWritesFitTheStallBoundAfterTheRoundTripRises) {
  for (const Duration round_trip : {10ms, 50ms, 200ms}) {
    start_writer(/*queue_depth=*/16, 128 * kKiB);
    get_network().add_uplink({&get_client().get_host()}, 20 * kMiB);
    cluster->run_for(1s);
    set_round_trip(get_client(), round_trip);
    cluster->run_for(10s);
    check_known_stall(stop_writer(fmt::format("round_trip_{}", round_trip / 1ms)),
                      "the base delay of a bulk window expires only after 5 to 10 s");
  }
}

TEST_F(LongerPathTest, LargeWritesFitTheStallBoundInAFailoverToADistantBuddy) {
  for (const Duration round_trip : {5ms, 20ms}) {
    start_writer(/*queue_depth=*/16, 256 * kKiB);
    get_network().add_uplink({&get_client().get_host()}, 20 * kMiB);
    for (const SimulatedServer& server : cluster->get_servers()) {
      if (!is_member(server)) set_round_trip(server, round_trip);
    }
    cluster->run_for(1s);
    cluster->crash_server(*old_buddy);
    cluster->run_for(10s);
    EXPECT_LT(stop_writer(fmt::format("round_trip_{}", round_trip / 1ms)), kStallBound / 2);
  }
}

TEST_F(LongerPathTest, LargeWriteFitsTheStallBoundInAFailoverOnLongLinks) {
  for (const auto& [round_trip, size_bytes] :
       {std::pair{100ms, 2 * kMiB}, {200ms, kMiB}, {150ms, kMiB}}) {
    start_writer(/*queue_depth=*/0, size_bytes);
    is_writing = false;
    for (const int divisor : {16, 8, 4, 2, 1}) {
      get_network().set_conditions({round_trip / 2 / divisor, round_trip / 2 / divisor});
      cluster->run_for(1200ms);
      ASSERT_TRUE(cluster->write_blocks(volume, 0));
    }
    partition_processes(get_client(), *old_primary);
    submit_writes(0, size_bytes);
    EXPECT_LT(stop_writer(fmt::format("round_trip_{}", round_trip / 1ms)), kStallBound);
  }
}

}  // namespace
}  // namespace buddy
