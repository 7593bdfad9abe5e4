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

}  // namespace
}  // namespace buddy
