// The work that a fault and its heal cause on servers with many copies. See
// journal/decisions/heal-cost.md.

#include <gmock/gmock.h>

#include "rpc/timing.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class DenseServerTest : public ScenarioTest {
 protected:
  // With default settings. Every volume has a client and one written block.
  void start_volumes(uint32_t server_count, size_t volume_count) {
    start_cluster({.server_count = server_count});
    cluster->set_sample_probabilities(0, 0);
    volumes = {volume};
    while (volumes.size() < volume_count)
      ASSERT_TRUE(cluster->write_blocks(volumes.emplace_back(cluster->create_volume()), 0));
    cluster->run_for(1s);
  }

  proto::ClusterStatus get_status() {
    proto::AdminRequest request;
    request.mutable_get_status();
    return cluster->execute_request(request).value().status();
  }

  double count_active_replicas() {
    double count = 0;
    for (const SimulatedServer& server : cluster->get_servers())
      count += server.get_metric("buddy_server_active_replicas");
    return count;
  }

  size_t count_synchronized_volumes() {
    return std::ranges::count_if(volumes,
                                 [&](VolumeId id) { return cluster->is_synchronized(id); });
  }

  void set_event_time(Duration event_time) {
    for (SimulatedServer& server : cluster->get_servers())
      server.get_host().get_event_group().set_event_time(event_time);
  }

  // Writes to the volumes in turn, without waiting for the replies.
  void run_load(Duration duration, Duration interval) {
    for (int64_t count = duration / interval; count > 0 && cluster->get_verdict(); --count) {
      volume = volumes[write_count++ % volumes.size()];
      submit_write(0);
      cluster->run_for(interval);
    }
  }

  std::vector<VolumeId> volumes;
  size_t write_count = 0;
};

TEST_F(DenseServerTest, OnlyCopiesWithEventsArePolled) {
  start_volumes(/*server_count=*/3, /*volume_count=*/30);
  EXPECT_EQ(count_active_replicas(), 0);
  ASSERT_TRUE(cluster->write_blocks(volume, 0));
  EXPECT_THAT(count_active_replicas(), testing::AllOf(testing::Ge(1), testing::Le(2)));

  // The copies of the server that is cut off wait for a leader.
  cluster->isolate_process(*old_buddy);
  cluster->run_for(2 * kStallBound);
  EXPECT_EQ(get_status().volumes().unavailable(), 0U);
  EXPECT_EQ(count_active_replicas(), 0);
}

TEST_F(DenseServerTest, OneVolumeReportsASilentLinkForAll) {
  constexpr size_t kVolumeCount = 200;
  start_volumes(/*server_count=*/2, kVolumeCount);
  partition_processes(*old_primary, *old_buddy);
  cluster->run_for(kStallBound);
  const uint64_t initial_count = get_status().control().partner_request_count();
  cluster->run_for(kStallBound);
  const proto::ClusterStatus status = get_status();
  // Each server has no candidate, and may ask again after kHeartbeatInterval.
  EXPECT_LE(status.control().partner_request_count() - initial_count,
            2 * (kStallBound / kHeartbeatInterval + 1));
  EXPECT_EQ(status.volumes().unavailable(), kVolumeCount);

  cluster->add_server();
  EXPECT_LE(measure_write(0), 1s);
  cluster->run_for(2s);
  EXPECT_EQ(get_status().volumes().unavailable(), 0U);
}

TEST_F(DenseServerTest, AttachOverASlowHandshakeAsksForNoPartner) {
  start_cluster({.client_count = 2});
  const uint64_t initial_count = get_status().control().partner_request_count();
  get_network().get_link(old_primary->get_host(), get_client(1).get_host()).conditions = {150ms,
                                                                                          150ms};
  ASSERT_TRUE(cluster->attach_volume(volume, /*client_index=*/1));
  EXPECT_EQ(get_status().control().partner_request_count(), initial_count);
}

TEST_F(DenseServerTest, HealOnSaturatedProcessorsNeedsFewRequestsAndKeepsTheStallBound) {
  start_volumes(/*server_count=*/6, /*volume_count=*/240);
  const proto::ControlStatus initial = get_status().control();
  set_event_time(2ms);
  run_load(2s, 20ms);
  for (const size_t index : {0, 3}) cluster->isolate_process(cluster->get_servers()[index]);
  run_load(6s, 20ms);
  ASSERT_LE(count_synchronized_volumes(), volumes.size() / 2);
  get_network().heal_partitions();
  for (int round = 0; round < 60 && count_synchronized_volumes() < volumes.size(); ++round)
    run_load(2s, 20ms);
  EXPECT_EQ(count_synchronized_volumes(), volumes.size());

  const proto::ControlStatus final = get_status().control();
  EXPECT_LE(final.partner_request_count() - initial.partner_request_count(),
            (final.commit_count() - initial.commit_count()) * 12 / 10);
  EXPECT_LE(cluster->get_longest_stall(), 2s);
}

}  // namespace
}  // namespace buddy
