// One server's links keep answering, but carry only a part of the writes, while every other latency
// is near its limit. StallChecker bounds each request.

#include "simulator/scenarios/stall_fixture.h"

namespace buddy {
namespace {

class LowBandwidthTest : public StallTest {
 protected:
  static constexpr uint64_t kSeedCount = 6;

  void start_loaded_cluster(uint64_t seed, uint32_t server_count, bool is_overloaded = false) {
    ClusterOptions options{.server_count = server_count, .seed = seed};
    options.settings.set_is_rebalance_enabled(false);
    options.io_timeout = 30min;
    start_cluster(options);
    cluster->set_sample_probabilities(0, 0);
    for (volumes.clear(); volumes.size() < size_t{2} * server_count;) {
      volumes.push_back(cluster->create_volume());
      EXPECT_TRUE(cluster->write_blocks(volumes.back(), 0));
    }
    write_count = 0;
    run_load(2s);
    if (is_overloaded) {
      // The leader remembers that every link was slow.
      for (const LinkConditions& conditions : {LinkConditions{230ms, 230ms}, LinkConditions{}}) {
        get_network().set_conditions(conditions);
        run_load(4s);
      }
    }
    for (const SimulatedServer& server : cluster->get_servers())
      set_disk_conditions(server, {50ms, 95ms});
    get_network().set_conditions({100ms, 195ms});
    run_load(3s);
  }

  // Each volume writes ten blocks per second.
  void run_load(Duration duration) {
    const Duration interval = 100ms / std::ssize(volumes);
    for (Duration time{}; time < duration && cluster->get_verdict();
         time += interval, ++write_count) {
      get_client().submit_request(volumes[write_count % volumes.size()],
                                  VolumeHistory::Kind::kWrite, write_count * kSectorsPerBlock,
                                  kSectorsPerBlock);
      cluster->run_for(interval);
    }
  }

  void limit_bandwidth(const SimulatedProcess& source, const SimulatedProcess& destination,
                       uint64_t bytes_per_second) {
    cluster->record_fault("bandwidth", source.get_name());
    get_network().get_link(source.get_host(), destination.get_host()).conditions = {
        .bytes_per_second = bytes_per_second};
  }

  void limit_peer_bandwidth(const SimulatedServer& server, uint64_t bytes_per_second) {
    for (const SimulatedServer& peer : cluster->get_servers()) {
      limit_bandwidth(server, peer, bytes_per_second);
      limit_bandwidth(peer, server, bytes_per_second);
    }
  }

  std::vector<VolumeId> volumes;
  uint64_t write_count = 0;
};

// After the hold-down the idle links are timely, and the prepare of a rejoin times out on them.
TEST_F(LowBandwidthTest, FailoverAndFailedRejoinFitTheStallBound) {
  for (const uint32_t server_count : {3U, 9U}) {
    for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
      SCOPED_TRACE(fmt::format("server_count={} seed={}", server_count, seed));
      start_loaded_cluster(seed, server_count);
      limit_peer_bandwidth(cluster->get_servers()[0], 15'000);
      run_load(20s);
      expect_no_violation();
    }
  }
}

TEST_F(LowBandwidthTest, FailoverDirectlyAfterAnOverloadFitsTheStallBound) {
  for (uint64_t seed = 41; seed <= 60; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    start_loaded_cluster(seed, /*server_count=*/9, /*is_overloaded=*/true);
    limit_peer_bandwidth(cluster->get_servers()[0], 15'000);
    run_load(10s);
    expect_no_violation();
  }
}

// Otherwise the primary would repeat a refused report only after a second.
TEST_F(LowBandwidthTest, PrimaryReportsItsOwnBacklog) {
  start_loaded_cluster(/*seed=*/1, /*server_count=*/9);
  bool is_reported = false;
  cluster->get_frame_monitor().add_observer([&](const ObservedFrame& frame) {
    if (frame.type != FrameType::kServerMessage) return;
    const auto message = frame.decode_message<proto::ServerMessage>();
    for (const proto::PartnerRequest& request : message.partner_requests()) {
      const Volume& record = cluster->get_volume(VolumeId{request.volume()});
      is_reported |= request.has_client_backlog() && Epoch{request.known_epoch()} == record.epoch &&
                     &cluster->get_server(record.primary).get_host() == &frame.stream.source;
    }
  });
  limit_peer_bandwidth(cluster->get_servers()[0], 15'000);
  run_load(4s);
  EXPECT_TRUE(is_reported);
}

TEST_F(LowBandwidthTest, HandoverFromACutLinkOfAClientFitsTheStallBound) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    start_loaded_cluster(seed, /*server_count=*/3, /*is_overloaded=*/seed % 2 == 0);
    partition_processes(get_client(), cluster->get_servers()[0]);
    run_load(10s);
    expect_no_violation();
  }
}

TEST_F(LowBandwidthTest, HandoverFromTheLinkOfAClientFitsTheStallBound) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    start_loaded_cluster(seed, /*server_count=*/3, /*is_overloaded=*/seed % 2 == 0);
    limit_bandwidth(get_client(), cluster->get_servers()[0], 20'000);
    run_load(10s);
    expect_no_violation();
  }
}

}  // namespace
}  // namespace buddy
