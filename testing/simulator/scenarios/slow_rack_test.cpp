// The leader hears every server of a cell of the recommended size, while many links are impaired.
// See journal/bugs/recovery/slow-rack-opens-every-link.md.

#include "simulator/scenarios/stall_fixture.h"

namespace buddy {
namespace {

class SlowRackTest : public StallTest {
 protected:
  static constexpr uint32_t kServerCount = 252;
  static constexpr size_t kVolumeCount = 200;

  SlowRackTest() {
    start_cluster(make_stall_options(kServerCount));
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

  // Writes to each volume twice in 2 s, and returns whether all writes finish in the stall bound.
  bool run_load() {
    for (size_t index = 0; index < 2 * kVolumeCount; ++index) {
      get_client().submit_request(volumes[index % kVolumeCount], VolumeHistory::Kind::kWrite,
                                  index * kSectorsPerBlock, kSectorsPerBlock,
                                  [this](const Result<>& result) {
                                    EXPECT_TRUE(result);
                                    ++finished_count;
                                  });
      cluster->run_for(5ms);
    }
    return cluster->run_until([this] { return finished_count == 2 * kVolumeCount; },
                              kStallBound - 2s);
  }

  std::vector<VolumeId> volumes;
  std::set<uint64_t> new_connections;
  size_t finished_count = 0;
};

TEST_F(SlowRackTest, MembersWithALinkedCandidateOpenFewConnections) {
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

}  // namespace
}  // namespace buddy
