// Expected failures: long waits and late or needless reactions that docs/known-issues.md lists.

#include "health/health.h"
#include "simulator/scenarios/stall_fixture.h"

namespace buddy {
namespace {

class KnownStallTest : public StallTest {
 protected:
  void isolate_zone(size_t zone_index) {
    cluster->record_fault("zone_outage", std::to_string(zone_index));
    for (SimulatedServer& server : cluster->get_servers()) {
      if (get_zone_index(server) != zone_index) continue;
      for (SimulatedProcess* peer : cluster->list_processes()) {
        const SimulatedServer* peer_server = cluster->find_server(peer->get_host());
        if (peer_server == nullptr || get_zone_index(*peer_server) != zone_index)
          get_network().partition_hosts(server.get_host(), peer->get_host());
      }
    }
  }

  size_t get_zone_index(const SimulatedServer& server) {
    return cluster->get_state().disks.find(server.get_latest_disks().at(0))->server->zone_index;
  }

  // `depth` writes are outstanding for as long as the result exists.
  [[nodiscard]] std::shared_ptr<std::function<void()>> start_saturating_writes(size_t depth) {
    auto submit = std::make_shared<std::function<void()>>();
    *submit = [this, weak_submit = std::weak_ptr(submit), count = uint64_t{0}]() mutable {
      get_client().submit_request(volume, VolumeHistory::Kind::kWrite,
                                  count++ % kPrefilledBlocks * kSectorsPerBlock, kSectorsPerBlock,
                                  [weak_submit](const Result<>&) {
                                    if (const auto next = weak_submit.lock()) (*next)();
                                  });
    };
    for (size_t index = 0; index < depth; ++index) (*submit)();
    return submit;
  }
};

TEST_F(KnownStallTest, ServerThatRestartsBesideAnAbsentPartnerServesItsWriter) {
  start_cluster(make_stall_options(4));
  cluster->crash_server(*old_buddy);
  cluster->crash_server(*old_primary);
  old_primary->start();
  check_known_stall(measure_stall(), "a restarted member cannot prove that its disk is current");
}

TEST_F(KnownStallTest, VolumeSurvivesTheZoneOfItsPrimaryAfterATemporaryBuddyWasChosenThere) {
  start_cluster(make_stall_options(6));
  const size_t primary_zone = get_zone_index(*old_primary);
  for (size_t zone = 0; zone < 3; ++zone) {
    if (zone != primary_zone) isolate_zone(zone);
  }
  ASSERT_TRUE(cluster->write_blocks(volume, 0));
  ASSERT_EQ(get_zone_index(get_buddy()), primary_zone);
  // The third zone returns, and could hold the temporary buddy from now on.
  get_network().heal_partitions();
  isolate_zone(get_zone_index(*old_buddy));
  cluster->run_for(2s);
  ASSERT_TRUE(cluster->write_blocks(volume, 0, kPrefilledBlocks));
  get_network().heal_partitions();
  ASSERT_TRUE(cluster->run_until([&] { return is_member(*old_buddy); }));
  isolate_zone(primary_zone);
  check_known_stall(measure_stall(), "every copy of the latest writes is in the primary's zone");
}

TEST_F(KnownStallTest, InterruptedDeletionDoesNotBlockTheNextClient) {
  start_cluster(make_stall_options(4));
  get_client().detach_volume(volume);
  cluster->run_for(1s);
  ASSERT_TRUE(cluster->wait_for_result<proto::AdminRequest>([&](auto callback) {
    reserve_volume(cluster->get_control_client(),
                   make_delete_request(cluster->get_volume(volume).name), callback);
  }));
  const Duration start_time = cluster->get_world().get_time();
  const auto get_wait = [&] { return cluster->get_world().get_time() - start_time; };
  while (!cluster->attach_volume(volume) && cluster->get_verdict() && get_wait() < 20s)
    cluster->run_for(100ms);
  check_known_stall(get_wait(), "the reservation of a deletion ends only at its timeout");
}

TEST_F(KnownStallTest, ControllersWithLittleProcessorTimeNoticeAnAbsentServer) {
  start_cluster(make_stall_options(4));
  cluster->run_for(2s);
  const SimulatedServer& spare = *list_spare_servers().at(0);
  cluster->record_fault("pause", spare.get_name());
  spare.get_host().pause();
  // Each controller reads the other servers' heartbeats in each period.
  for (int period_count = 0; period_count < 7; ++period_count) {
    for (const auto& controller : cluster->get_controllers()) controller.get_host().pause();
    cluster->run_for(270ms);
    for (const auto& controller : cluster->get_controllers()) controller.get_host().resume();
    cluster->run_for(30ms);
  }
  proto::AdminRequest request;
  request.mutable_list_servers()->set_name(spare.get_name());
  const auto get_state = [&] {
    return cluster->execute_request(request).value().server_list().servers(0).state();
  };
  check_known_failure(get_state() == "down", "the leader discounts all lateness of its timer");
  cluster->run_for(2s);
  EXPECT_EQ(get_state(), "down");
}

TEST_F(KnownStallTest, BuddyIgnoresAComplaintAboutAnEarlierEpoch) {
  start_cluster(make_stall_options(4));
  cluster->run_for(2s);
  const SimulatedHost& client = get_client().get_host();
  const auto is_delayed = std::make_shared<bool>(false);
  cluster->get_frame_monitor().add_observer([this, is_delayed, &client](const auto& frame) {
    const auto request = frame.template decode_header<ClientRequest>();
    if (request && request->operation == Operation::kHandover &&
        decode_health(request->flags) != Health::kHealthy && !std::exchange(*is_delayed, true)) {
      get_network().block_link(client, old_buddy->get_host());
    }
  });
  cluster->record_fault("partition", old_primary->get_name());
  get_network().block_link(client, old_primary->get_host());
  submit_write(3);
  ASSERT_TRUE(cluster->run_until([&] { return *is_delayed; }));
  get_network().unblock_link(client, old_primary->get_host());
  ASSERT_TRUE(cluster->write_blocks(volume, 4));

  const Epoch complaint_epoch = get_epoch();
  cluster->record_fault("pause", old_buddy->get_name());
  old_buddy->get_host().pause();
  ASSERT_TRUE(cluster->write_blocks(volume, 5));
  old_buddy->get_host().resume();
  ASSERT_TRUE(wait_until_synchronized());
  cluster->run_for(1s);
  ASSERT_GT(get_epoch(), complaint_epoch);
  ASSERT_EQ(&get_buddy(), old_buddy);
  get_network().unblock_link(client, old_buddy->get_host());
  check_known_failure(!cluster->run_until_step(ProtocolStep::kPartnerRequest, 2s),
                      "the buddy does not compare a complaint's epoch");
}

TEST_F(KnownStallTest, ReplayOfASaturatedVolumeGetsAThirdOfTheLink) {
  constexpr uint64_t kChangedBytes = 16 * kMiB;
  constexpr uint64_t kLinkBytesPerSecond = kMiB;
  ClusterOptions options = make_stall_options(3);
  options.settings.set_server_bytes_per_second(100 * kMiB);
  start_cluster(options);
  cluster->set_sample_probabilities(0, 0);
  replace_buddy();
  for (uint64_t block = 0; block < kChangedBytes / kBlockBytes; block += kPrefilledBlocks)
    ASSERT_TRUE(cluster->write_blocks(volume, block, kPrefilledBlocks));
  for (const SimulatedServer& server : cluster->get_servers())
    get_network().add_uplink({&server.get_host()}, kLinkBytesPerSecond);
  const auto writes = start_saturating_writes(/*depth=*/64);
  cluster->run_for(5s);
  get_network().heal_partitions();
  ASSERT_TRUE(wait_for_fill_bytes(kBlockBytes));
  cluster->run_for(20s);
  check_known_failure(cluster->get_fill_bytes() >= 20 * kLinkBytesPerSecond / 3,
                      "the latency feedback keeps the replay at its minimum rate");
}

}  // namespace
}  // namespace buddy
