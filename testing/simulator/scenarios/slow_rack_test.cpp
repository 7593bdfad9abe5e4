// The leader hears every server of a cell of the recommended size, while many links are impaired.
// See journal/bugs/recovery/slow-rack-opens-every-link.md.

#include "simulator/scenarios/stall_fixture.h"

namespace buddy {
namespace {

class SlowRackTest : public StallTest {
 protected:
  static constexpr uint32_t kServerCount = 252;
  static constexpr size_t kVolumeCount = 200;

  // With a `host_count` of 6, each rack is one host. With 0, each server is.
  void start_cell(uint32_t host_count) {
    ClusterOptions options = make_stall_options(kServerCount);
    options.host_count = host_count;
    start_cluster(options);
    cluster->set_sample_probabilities(0, 0);
    for (volumes = {volume}; volumes.size() < kVolumeCount;)
      EXPECT_TRUE(cluster->write_blocks(volumes.emplace_back(cluster->create_volume()), 0));
    cluster->run_for(1s);
    cluster->get_frame_monitor().add_observer([this](const ObservedFrame& frame) {
      if (frame.type == FrameType::kPeerHello)
        new_connections.insert(frame.stream.connection_number);
    });
  }

  static bool is_in_first_rack(const SimulatedServer& server) {
    const auto& options = server.get_loop_options().front();
    return options.zone == "zone-0" && options.rack == "rack-0";
  }

  // Writes to each volume once per second, and returns whether all writes finish 3 s afterwards.
  bool run_load(size_t second_count = 2) {
    const size_t write_count = second_count * kVolumeCount;
    for (size_t index = 0; index < write_count; ++index) {
      get_client().submit_request(volumes[index % kVolumeCount], VolumeHistory::Kind::kWrite,
                                  index * kSectorsPerBlock, kSectorsPerBlock,
                                  [this](const Result<>& result) {
                                    EXPECT_TRUE(result);
                                    ++finished_count;
                                  });
      cluster->run_for(5ms);
    }
    return cluster->run_until([&] { return finished_count == write_count; },
                              /*timeout=*/3s);
  }

  std::vector<VolumeId> volumes;
  std::set<uint64_t> new_connections;
  size_t finished_count = 0;
};

TEST_F(SlowRackTest, MembersWithALinkedCandidateOpenFewConnections) {
  start_cell(/*host_count=*/0);
  for (const SimulatedServer& inside : cluster->get_servers()) {
    for (const SimulatedServer& outside : cluster->get_servers()) {
      if (is_in_first_rack(inside) && !is_in_first_rack(outside))
        partition_processes(inside, outside);
    }
  }
  EXPECT_TRUE(run_load());
  // The members of the rack and their partners reconnect their silent links.
  EXPECT_LT(new_connections.size(), kServerCount);
}

TEST_F(SlowRackTest, MembersOfSingleHostRacksFindCandidatesInTheirZone) {
  start_cell(/*host_count=*/6);
  for (const SimulatedServer& first : cluster->get_servers()) {
    for (const SimulatedServer& second : cluster->get_servers()) {
      if (first.get_loop_options().front().zone < second.get_loop_options().front().zone)
        partition_processes(first, second);
    }
  }
  EXPECT_TRUE(run_load());
  EXPECT_LT(new_connections.size(), 8 * kServerCount);
}

TEST_F(SlowRackTest, MembersOfASlowHostOpenFewConnections) {
  start_cell(/*host_count=*/6);
  for (const SimulatedServer& first : cluster->get_servers()) {
    for (const SimulatedServer& second : cluster->get_servers()) {
      if (is_in_first_rack(first) != is_in_first_rack(second))
        get_network().get_link(first.get_host(), second.get_host()).conditions.mean_batch_interval =
            500ms;
    }
  }
  EXPECT_TRUE(run_load(/*second_count=*/6));
  check_known_miss(new_connections.size(), size_t{kServerCount}, /*max_ratio=*/3,
                   "a member without a timely link probes every server until its partner reports");
}

}  // namespace
}  // namespace buddy
