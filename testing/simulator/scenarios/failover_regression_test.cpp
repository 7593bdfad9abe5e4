// Regressions that delayed or prevented a failover.

#include "health/channel_monitor.h"
#include "rpc/timing.h"
#include "simulator/scenarios/regression_fixture.h"

namespace buddy {
namespace {

TEST_F(RegressionTest, RetainedCopyOnDrainingServerIsCandidateOfLastResort) {
  start_cluster(make_options(900, /*server_count=*/3));
  ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_DRAINING));
  SimulatedServer& new_buddy = replace_buddy();
  get_network().heal_partitions();
  cluster->crash_server(new_buddy);
  EXPECT_TRUE(cluster->write_blocks(volume, 4));
}

TEST_F(RegressionTest, SlowDiskIsCandidateOfLastResort) {
  start_cluster_with_slow_spare();
  cluster->crash_server(get_buddy());
  EXPECT_TRUE(cluster->write_blocks(volume, 4));
}

TEST_F(RegressionTest, SlowDiskReplacesHungBuddy) {
  start_cluster_with_slow_spare();
  set_disk_conditions(get_buddy(), {.is_hung = true});
  EXPECT_TRUE(cluster->write_blocks(volume, 4));
}

TEST_F(RegressionTest, RetainedCopyReplacesHungPrimaryDuringAGap) {
  ClusterOptions options = make_options(900, /*server_count=*/3);
  options.settings.set_hold_down_seconds(60);
  options.settings.set_max_hold_down_seconds(60);
  start_cluster(options);
  replace_buddy();
  get_network().heal_partitions();
  cluster->run_for(2s);
  set_disk_conditions(*old_primary, {.is_hung = true});
  EXPECT_LT(measure_write(4), 5s);
}

TEST_F(RegressionTest, VolumeIsUnavailableWhileItsOnlyCompleteDiskHangs) {
  start_cluster(make_options(900, /*server_count=*/3));
  replace_buddy();
  set_disk_conditions(*old_primary, {.is_hung = true});
  submit_write(4);
  cluster->run_for(4s);
  proto::AdminRequest request;
  request.mutable_show_volume()->set_name(cluster->get_volume(volume).name);
  EXPECT_EQ(cluster->execute_request(request).value().volume().state(), proto::VOLUME_UNAVAILABLE);
  EXPECT_TRUE(is_member(*old_primary));
}

TEST_F(RegressionTest, SlowDiskReplacesHungBuddyThatIsStopping) {
  start_cluster_with_slow_spare();
  cluster->run_for(500ms);
  set_disk_conditions(get_buddy(), {.is_hung = true});
  get_buddy().shut_down();
  EXPECT_LT(measure_write(4), 2700ms);
}

// Seed 93036227.
TEST_F(RegressionTest, SlowDiskReplacesStoppingPrimary) {
  ClusterOptions options = make_options(/*wait_seconds=*/1);
  options.settings.set_server_bytes_per_second(kPrefilledBytes);
  start_cluster_with_slow_spare(options);
  ASSERT_TRUE(wait_until_synchronized(6s));
  partition_processes(get_client(), *old_primary);
  old_primary->shut_down();
  EXPECT_LT(measure_write(4), 2s);
}

// Seed 93010415.
TEST_F(RegressionTest, RecoveredPrimaryReplacesSlowBuddyThatBlocksWrites) {
  start_cluster(make_options(900, /*server_count=*/3));
  for (SimulatedServer& server : cluster->get_servers()) {
    if (!is_member(server)) cluster->isolate_process(server);
  }
  cluster->run_for(2s);
  // Without a candidate the pair stays while both disks hang.
  set_disk_conditions(*old_primary, {.is_hung = true});
  set_disk_conditions(*old_buddy, {.is_hung = true});
  submit_write(3);
  cluster->run_for(2s);
  set_disk_conditions(*old_primary, {});
  set_disk_conditions(*old_buddy, {});
  ASSERT_TRUE(cluster->write_blocks(volume, 4));
  cluster->run_for(1s);
  get_network().heal_partitions();
  cluster->run_for(3s);
  ASSERT_TRUE(is_member(*old_primary) && is_member(*old_buddy));

  const SimulatedServer& slow_buddy = get_buddy();
  set_disk_conditions(slow_buddy, {.minimum_latency = 1400ms, .maximum_latency = 1400ms});
  EXPECT_LT(measure_write(5), 1350ms);
  EXPECT_FALSE(is_member(slow_buddy));
}

TEST_F(RegressionTest, SlowDiskReplacesFullBuddy) {
  start_cluster_with_slow_spare();
  const SimulatedServer& full = get_buddy();
  set_disk_conditions(full, {.is_full = true});
  const Duration start_time = cluster->get_world().get_time();
  for (int count = 0; count < 64 && is_member(full); ++count) {
    ASSERT_TRUE(cluster->write_blocks(volume, 0, kPrefilledBlocks));
  }
  EXPECT_EQ(&get_buddy(), old_buddy);
  EXPECT_LT(cluster->get_world().get_time() - start_time, 3s);
}

TEST_F(RegressionTest, HungLoopIsNotReplacedByOtherLoopOfItsServer) {
  // The only other server shares the survivor's zone, so its separation is worse.
  ClusterOptions options = make_options(900, /*server_count=*/3);
  options.zone_count = 2;
  options.loop_count = 2;
  start_cluster(options);
  const SimulatedServer& hung = cluster->get_servers()[1];
  ASSERT_TRUE(is_member(hung));
  cluster->run_for(3s);  // The other loop becomes idle, so only its probe notices the fault.
  set_disk_conditions(hung, {.is_hung = true});
  EXPECT_LT(measure_write(3), 1300ms);
  EXPECT_FALSE(is_member(hung));
}

// Seed 30030819.
TEST_F(RegressionTest, HungCandidateIsAbandonedTogetherWithItsOtherLoop) {
  ClusterOptions options = make_options();
  options.loop_count = 2;
  for (options.seed = 1; options.seed <= 4; ++options.seed) {
    start_cluster(options);
    cluster->add_step_trigger(ProtocolStep::kPrepare, 0s, [&](auto&, SimulatedHost& candidate) {
      set_disk_conditions(*cluster->find_server(candidate), {.is_hung = true});
    });
    cluster->crash_server(*old_buddy);
    EXPECT_LT(measure_write(3), 1500ms);
  }
}

TEST_F(RegressionTest, OtherLoopsOfUnreachableServerAreNotTried) {
  ClusterOptions options = make_options();
  options.zone_count = 1;
  options.loop_count = 6;
  options.settings.set_partner_count(2);
  for (const size_t unreachable_index : {0, 1}) {
    start_cluster(options);
    const std::vector<const SimulatedServer*> spares = list_spare_servers();
    // Only the penalty for a failing server outweighs that for a draining one.
    ASSERT_TRUE(set_mode(*spares[1 - unreachable_index], proto::MODE_DRAINING));
    cluster->run_for(1s);
    partition_processes(*old_primary, *spares[unreachable_index]);
    cluster->crash_server(*old_buddy);
    // The buddy and one candidate may time out.
    EXPECT_LT(measure_write(3), 3 * ChannelMonitor::kLimits.min_timeout);
  }
}

TEST_F(RegressionTest, CandidateWhoseConnectionTimesOutDuringIsolationIsNotRetried) {
  ClusterOptions options = make_options(900, /*server_count=*/6);
  options.zone_count = 1;
  options.settings.set_partner_count(2);
  for (const size_t reachable_index : {0, 1}) {
    start_cluster(options);
    const std::vector<DiskId> partners = list_primary_partners();
    // The candidates are two servers to which the primary has no link.
    std::vector<const SimulatedServer*> candidates;
    for (const SimulatedServer* spare : list_spare_servers()) {
      const bool is_partner = std::ranges::any_of(
          partners, [&](DiskId disk) { return &cluster->get_server(disk) == spare; });
      if (!is_partner && candidates.size() < 2) {
        candidates.push_back(spare);
      } else {
        ASSERT_TRUE(set_mode(*spare, proto::MODE_DRAINING));
      }
    }
    ASSERT_EQ(candidates.size(), 2U);
    cluster->crash_server(*old_buddy);
    ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kGrant));
    for (const SimulatedServer* spare : list_spare_servers()) {
      if (spare != candidates[reachable_index]) partition_processes(*old_primary, *spare);
    }
    EXPECT_LT(measure_write(3), 2400ms);
  }
}

// Seed 30030819.
TEST_F(RegressionTest, RefusedDirectiveDoesNotDelayFailover) {
  start_cluster();
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_DRAINING));
  ASSERT_TRUE(wait_for_fill_bytes(kPrefilledBytes / 2));
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kDirective));
  const Epoch epoch = get_epoch();
  // The leader learns of the kill before the request arrives.
  get_network().get_link(old_primary->get_host(), cluster->find_leader()->get_host()).conditions = {
      .minimum_delay = 2ms, .maximum_delay = 2ms};
  for (SimulatedServer& server : cluster->get_servers()) {
    if (!is_member(server) && find_copy(server) != nullptr) server.kill();
  }
  cluster->run_for(10ms);
  ASSERT_EQ(get_epoch(), epoch);
  cluster->crash_server(*old_buddy);
  EXPECT_LT(measure_write(3), 800ms);
}

TEST_F(RegressionTest, PeerWhoseUnneededLinkDiedIsStillCandidate) {
  ClusterOptions options = make_options(900, /*server_count=*/5);
  options.zone_count = 1;
  options.settings.set_partner_count(2);
  start_cluster(options);
  // Of the other servers only one remains, to which the primary keeps no partner link.
  const ClusterState& state = cluster->get_state();
  const std::vector<DiskId> partners = list_primary_partners();
  SimulatedServer* spare = nullptr;
  for (const auto& [id, disk] : state.disks) {
    SimulatedServer& server = cluster->get_server(id);
    if (is_member(server)) continue;
    if (spare == nullptr && std::ranges::count(partners, id) == 0) {
      spare = &server;
    } else {
      cluster->crash_server(server);
    }
  }
  ASSERT_EQ(&replace_buddy(), spare);
  get_network().heal_partitions();
  ASSERT_TRUE(cluster->run_until([&] { return find_copy(*spare) == nullptr; }));
  ASSERT_EQ(&get_primary(), old_primary);
  cluster->run_for(500ms);
  cluster->crash_server(*spare);
  spare->start();
  cluster->run_for(1s);
  cluster->crash_server(get_buddy());
  EXPECT_LT(measure_write(3), 2s);
}

// Seeds 30136155 and 102037400. The primary reaches only the spare server. Unless that is one of
// its partners, it hears no peer.
TEST_F(RegressionTest, ProposerFindsTheOnlyReachableServerInThreeAttempts) {
  ClusterOptions options = make_options();
  options.zone_count = 1;
  options.settings.set_partner_count(2);
  for (const auto& [server_count, loop_count] : {std::pair(6, 1), {6, 2}, {6, 3}, {14, 1}}) {
    options.server_count = server_count;
    options.loop_count = loop_count;
    for (size_t spare_index = 0; spare_index < options.server_count; ++spare_index) {
      SCOPED_TRACE(fmt::format("{} loops, spare {}", options.loop_count, spare_index));
      start_cluster(options);
      const SimulatedServer& spare = cluster->get_servers()[spare_index];
      if (is_member(spare)) continue;
      cluster->run_for(1s);
      cluster->crash_server(*old_buddy);
      for (const SimulatedServer& server : cluster->get_servers()) {
        if (&server != &spare && &server != old_primary) partition_processes(*old_primary, server);
      }
      EXPECT_LT(measure_write(3), 3500ms);
    }
  }
}

// Seed 30285519. The controller hears of the hung disk later than the primary does.
TEST_F(RegressionTest, HungMemberIsNotPreparedWhileItsReportIsDelayed) {
  start_cluster_with_slow_spare();
  const SimulatedServer& hung = get_buddy();
  get_network().get_link(hung.get_host(), cluster->find_leader()->get_host()).conditions = {
      .minimum_delay = 15ms, .maximum_delay = 15ms};
  set_disk_conditions(hung, {.is_hung = true});
  EXPECT_LT(measure_write(4), 2300ms);
}

TEST_F(RegressionTest, MemberThatHangsDuringItsPrepareIsAbandoned) {
  start_cluster();
  set_disk_conditions(*old_primary, {.is_hung = true});
  submit_write(3);
  cluster->run_for(1ms);
  // The handover begins before the disk counts as hung.
  partition_processes(get_client(), *old_primary);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kPrepare, 1400ms));
  EXPECT_TRUE(cluster->run_until([&] { return !is_member(*old_primary); }, 1s));
}

// Seed 102029194.
TEST_F(RegressionTest, BuddyThatBecomesCompleteReplacesHungIncompletePrimary) {
  start_cluster();
  cluster->isolate_process(*old_buddy);
  ASSERT_TRUE(cluster->write_blocks(volume, 0, kPrefilledBlocks));
  const SimulatedServer& incomplete = get_buddy();
  cluster->crash_server(*old_primary);
  get_network().heal_partitions();
  ASSERT_TRUE(cluster->run_until([&] { return is_member(*old_buddy); }));
  ASSERT_EQ(&get_primary(), &incomplete);
  // The fill's data has left the primary's disk when that hangs.
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kFillResult, 30s));
  set_disk_conditions(incomplete, {.is_hung = true});
  isolate_from_controllers(*old_buddy);
  cluster->run_for(3s);
  // No replacement is reachable until the buddy has learned that it is complete.
  get_network().heal_partitions();
  for (const SimulatedServer* spare : list_spare_servers()) partition_processes(*old_buddy, *spare);
  cluster->run_for(1500ms);
  get_network().heal_partitions();
  EXPECT_LT(measure_write(3), 3s);
  EXPECT_FALSE(is_member(incomplete));
}

// Seed 102033357.
TEST_F(RegressionTest, CandidateThatIsReachableAgainIsPreferredToSlowDisk) {
  start_cluster();
  std::vector<const SimulatedServer*> spares = list_spare_servers();
  set_disk_conditions(*spares[0], {.minimum_latency = 1400ms, .maximum_latency = 1400ms});
  cluster->run_for(4s);
  cluster->crash_server(*old_buddy);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kGrant));
  partition_processes(*old_primary, *spares[1]);
  // The candidate fails and returns before the next request reaches a controller.
  cluster->run_for(100ms);
  for (SimulatedController& controller : cluster->get_controllers()) controller.kill();
  cluster->run_for(700ms);
  get_network().heal_partitions();
  // The candidate registers with the new leader before the primary does.
  isolate_from_controllers(*old_primary);
  for (SimulatedController& controller : cluster->get_controllers()) controller.start();
  cluster->run_for(1500ms);
  get_network().heal_partitions();
  ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy); }));
  EXPECT_EQ(&get_buddy(), spares[1]);
}

TEST_F(RegressionTest, HungDiskTakesNoGrant) {
  start_cluster_with_hung_primary();
  cluster->crash_server(*old_buddy);
  EXPECT_FALSE(cluster->run_until_step(ProtocolStep::kGrant));
  set_disk_conditions(*old_primary, {});
  EXPECT_TRUE(cluster->write_blocks(volume, 4));
}

TEST_F(RegressionTest, HungDiskOfStoppingServerTakesNoGrant) {
  start_cluster_with_hung_primary();
  old_primary->shut_down();
  // The restart ends the epoch, so a stopping member with a working disk would ask to renew it.
  old_buddy->kill();
  old_buddy->start();
  EXPECT_FALSE(cluster->run_until_step(ProtocolStep::kGrant, 3s));
}

TEST_F(RegressionTest, OnlyCandidateIsRetriedSoonAfterItHung) {
  start_cluster(make_options(900, /*server_count=*/3));
  const SimulatedServer& spare = *list_spare_servers().front();
  cluster->crash_server(*old_buddy);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kGrant));
  set_disk_conditions(spare, {.is_hung = true});
  cluster->run_for(2s);
  set_disk_conditions(spare, {});
  EXPECT_LT(measure_write(3), 1s);
}

TEST_F(RegressionTest, OnlyCandidateIsRetriedSoonAfterItWasUnreachable) {
  start_cluster(make_options(900, /*server_count=*/3));
  cluster->crash_server(*old_buddy);
  submit_write(3);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kGrant));
  cluster->isolate_process(*old_primary);
  get_network().unblock_link(cluster->find_leader()->get_host(), old_primary->get_host());
  cluster->run_for(1s);
  get_network().heal_partitions();
  EXPECT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy); }, 3s));
}

// Seed 101126823.
TEST_F(RegressionTest, FailedCandidateIsRetriedBeforeMemberThatRefusedLater) {
  start_cluster(make_options(900, /*server_count=*/3));
  // The only spare server hangs in its prepare. The full member then refuses to renew the pair,
  // and cannot renew it itself, because it has restarted with a shorter log.
  const SimulatedServer& spare = *list_spare_servers().front();
  set_disk_conditions(spare, {.is_hung = true});
  cluster->run_for(1s);
  set_disk_conditions(*old_buddy, {.is_full = true});
  bool has_prepared = false;
  cluster->add_step_trigger(ProtocolStep::kPrepare, 0s, [&](auto&, auto&) { has_prepared = true; });
  for (int count = 0; count < 64 && !has_prepared; ++count) {
    get_client().submit_request(volume, VolumeHistory::Kind::kWrite, 0, 64 * kSectorsPerBlock);
    cluster->run_for(50ms);
  }
  ASSERT_TRUE(has_prepared);
  old_buddy->kill();
  old_buddy->start();
  cluster->run_for(2s);
  set_disk_conditions(spare, {});
  EXPECT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy); }, 2500ms));
}

// Seed 101093014.
TEST_F(RegressionTest, PeerThatOpenedTheLinkIsCandidateAfterItsRestart) {
  ClusterOptions options = make_options(900, /*server_count=*/3);
  options.zone_count = 2;
  start_cluster(options);
  // The spare server shares a zone with one member, so neither is told the other's address.
  SimulatedServer& lone = cluster->get_servers()[1];
  ASSERT_TRUE(is_member(lone));
  SimulatedServer& member = &lone == old_primary ? *old_buddy : *old_primary;
  const VolumeId own_volume = volume;
  do {
    volume = cluster->create_volume(kGiB);
  } while (is_member(member));
  SimulatedServer& spare = &lone == &get_primary() ? get_buddy() : get_primary();
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  // The member accepts a prepare of the other volume, which keeps its link to the spare needed.
  cluster->add_step_trigger(ProtocolStep::kPrepareReply, 0s, [&](auto&, auto&) { spare.kill(); });
  isolate_from_controllers(member);
  cluster->crash_server(lone);
  submit_write(3);
  cluster->run_for(3s);
  spare.start();
  get_network().heal_partitions();
  volume = own_volume;
  EXPECT_LT(measure_write(3), 1500ms);
}

// Seed 101078533.
TEST_F(RegressionTest, RestartedMemberThatLearnsOfItsCommitLateReplacesItsPartner) {
  start_cluster();
  restart_buddy_with_slow_disk(1ms);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kPrepare));
  const Epoch epoch = get_epoch();
  isolate_from_controllers(*old_buddy);
  ASSERT_TRUE(cluster->run_until([&] { return get_epoch() != epoch; }));
  ASSERT_EQ(&get_buddy(), old_buddy);
  // It accepts one more prepare, which never commits.
  cluster->run_for(1s);
  old_primary->kill();
  old_primary->start();
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kPrepareReply));
  cluster->crash_server(*old_primary);
  get_network().heal_partitions();
  EXPECT_TRUE(cluster->write_blocks(volume, 3));
}

TEST_F(RegressionTest, RestartedMemberWhosePromiseDidNotCommitKeepsItsPartner) {
  start_cluster();
  // Otherwise the primary would propose first.
  isolate_from_controllers(*old_primary);
  restart_buddy_with_slow_disk(1ms);
  cluster->crash_server(*old_primary);
  // The next leader repeats the view of the epoch that the previous process had promised.
  cluster->find_leader()->kill();
  EXPECT_FALSE(cluster->run_until([&] { return !is_member(*old_primary); }, 10s));
}

TEST_F(RegressionTest, SlowPrimaryReplacesHungBuddy) {
  start_cluster();
  for (const SimulatedServer* server : {old_primary, old_buddy})
    set_disk_conditions(*server, {.is_hung = true});
  isolate_from_controllers(*old_primary);
  isolate_from_controllers(*old_buddy);
  submit_write(3);
  cluster->run_for(2s);
  set_disk_conditions(*old_primary, kSlowDisk);
  cluster->run_for(300ms);
  get_network().heal_partitions();
  EXPECT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy); }, 3s));
}

// Seed 30333348.
TEST_F(RegressionTest, SlowPrimaryReplacesFullBuddy) {
  start_cluster_with_hung_primary();
  set_disk_conditions(*old_primary, kSlowDisk);
  set_disk_conditions(*old_buddy, {.is_full = true});
  const Duration start_time = cluster->get_world().get_time();
  // Until the buddy is full, the time depends on the growth of the client's window.
  const auto full_time = std::make_shared<std::optional<Duration>>();
  cluster->get_frame_monitor().add_observer([this, full_time](const ObservedFrame&) {
    if (!*full_time && old_buddy->list_stores().at(0)->get_space_usage().is_full)
      *full_time = cluster->get_world().get_time();
  });
  for (int count = 0; count < 64 && is_member(*old_buddy); ++count) {
    ASSERT_TRUE(cluster->write_blocks(volume, 0, kPrefilledBlocks));
  }
  EXPECT_FALSE(is_member(*old_buddy));
  EXPECT_LT(cluster->get_world().get_time() - full_time->value(), 6 * kSlowDisk.maximum_latency);
  EXPECT_LT(cluster->get_world().get_time() - start_time, 3500ms);
}

TEST_F(RegressionTest, PairWithSlowMemberIsRenewedAfterItsReplacementFails) {
  start_cluster(make_options(900, /*server_count=*/3));
  set_disk_conditions(*old_buddy, {.is_hung = true});
  submit_write(3);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kPrepare));
  for (SimulatedServer& server : cluster->get_servers()) {
    if (!is_member(server)) cluster->crash_server(server);
  }
  // Both members become slow, so neither prefers the other.
  set_disk_conditions(*old_primary, {.is_hung = true});
  for (const SimulatedServer* server : {old_primary, old_buddy}) isolate_from_controllers(*server);
  cluster->run_for(2s);
  for (const SimulatedServer* server : {old_primary, old_buddy})
    set_disk_conditions(*server, kSlowDisk);
  cluster->run_for(2s);
  get_network().heal_partitions();
  EXPECT_LT(measure_write(4), 3s);
}

// Seed 90017236.
TEST_F(RegressionTest, MemberWithSlowPrepareIsReplacedAfterLeaderChangeVoidsTheGrant) {
  for (const Duration latency : {900ms, 1200ms, 1500ms}) {
    SCOPED_TRACE(fmt::format("latency={} ms", latency / 1ms));
    start_cluster();
    restart_buddy_with_slow_disk(latency);
    cluster->add_step_trigger(ProtocolStep::kPrepare, 0s,
                              [&](auto&, auto&) { cluster->find_leader()->kill(); });
    EXPECT_LT(measure_write(4), latency + 400ms);
    EXPECT_FALSE(is_member(*old_buddy));
  }
}

// Seed 90017236.
TEST_F(RegressionTest, MemberWithSlowPrepareAwaitsTheCommitBeforeItProposes) {
  start_cluster();
  restart_buddy_with_slow_disk(1350ms);
  get_network().get_link(old_buddy->get_host(), old_primary->get_host()).conditions = {
      .minimum_delay = 250ms, .maximum_delay = 250ms};
  EXPECT_LT(measure_write(4), 3500ms);
  EXPECT_EQ(&get_primary(), old_primary);
}

// Seed 92012521.
TEST_F(RegressionTest, MemberThatBecomesSlowDuringItsPrepareIsAbandoned) {
  start_cluster();
  set_disk_conditions(*old_primary, {.minimum_latency = 1400ms, .maximum_latency = 1400ms});
  submit_write(3);
  cluster->run_for(1ms);
  // The handover begins before the disk counts as slow.
  partition_processes(get_client(), *old_primary);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kPrepare, 1400ms));
  EXPECT_LT(measure_write(4), 1s);
  EXPECT_FALSE(is_member(*old_primary));
}

TEST_F(RegressionTest, PairWithLinkSlowerThanLeaseReplacesOneMember) {
  start_cluster();
  LinkConditions& conditions =
      get_network().get_link(old_buddy->get_host(), old_primary->get_host()).conditions;
  // The delay grows gradually, so the buddy is never silent for a failure timeout.
  for (Duration delay = 100ms; delay <= 900ms; delay += 100ms) {
    conditions = {.minimum_delay = delay, .maximum_delay = delay};
    cluster->run_for(1s);
  }
  EXPECT_LT(measure_write(3), 100ms);
  EXPECT_NE(is_member(*old_primary), is_member(*old_buddy));
}

// Seed 90016864.
TEST_F(RegressionTest, BuddyBehindSlowLinkIsReplacedAfterLeaderChangeVoidsTheGrant) {
  size_t replaced_buddy_count = 0;
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ClusterOptions options = make_options();
    options.seed = seed;
    start_cluster(options);
    // The sudden delay makes the buddy unreachable until the first delayed heartbeat arrives.
    get_network().get_link(old_buddy->get_host(), old_primary->get_host()).conditions = {
        .minimum_delay = 900ms, .maximum_delay = 900ms};
    cluster->add_step_trigger(ProtocolStep::kPrepare, 0s, [&](auto&, auto&) {
      cluster->get_log().set_reachable(cluster->find_leader()->get_host(), false);
    });
    EXPECT_LT(measure_write(3), 4s);
    // Either member's report may be the first to reach the new leader.
    EXPECT_NE(is_member(*old_buddy), is_member(*old_primary));
    if (!is_member(*old_buddy)) ++replaced_buddy_count;
  }
  EXPECT_GT(replaced_buddy_count, 0U);
}

// Seed 93003374.
TEST_F(RegressionTest, RecoveredCandidateIsPreferredToSlowOne) {
  for (uint64_t seed = 900; seed < 906; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    start_cluster(make_options(seed, /*server_count=*/4));
    const auto replace_hung_buddy = [&](Duration later_latency) {
      const SimulatedServer& buddy = get_buddy();
      set_disk_conditions(buddy, {.is_hung = true});
      ASSERT_TRUE(cluster->write_blocks(volume, 3));
      set_disk_conditions(buddy,
                          {.minimum_latency = later_latency, .maximum_latency = later_latency});
      cluster->run_for(1s);
    };
    // Both spare disks have then been hung, but the first has recovered.
    replace_hung_buddy(100us);
    replace_hung_buddy(900ms);
    set_disk_conditions(get_buddy(), {.is_hung = true});
    EXPECT_LT(measure_write(4), 3s);
    EXPECT_TRUE(is_member(*old_buddy));
  }
}

// Seed 93003374.
TEST_F(RegressionTest, SlowMemberDoesNotInterruptItsReplacement) {
  start_cluster();
  delay_primary_reconfiguration();
  set_disk_conditions(*old_buddy, {.is_hung = true});
  submit_write(3);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kPrepare));
  set_disk_conditions(*old_buddy, {.minimum_latency = 500ms, .maximum_latency = 500ms});
  cluster->run_for(2s);
  EXPECT_FALSE(is_member(*old_buddy));
  EXPECT_EQ(&get_primary(), old_primary);
}

// Seed 93036835.
TEST_F(RegressionTest, BuddyTakesOverFromPrimaryWhoseGrantExpires) {
  start_cluster();
  delay_primary_reconfiguration(kAttemptTimeout);
  partition_processes(*old_primary, *old_buddy);
  isolate_from_controllers(*old_buddy);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kPrepare));
  // The buddy reaches the primary before a controller, so it asks to renew the pair.
  get_network().heal_partitions();
  isolate_from_controllers(*old_buddy);
  cluster->run_for(500ms);
  get_network().heal_partitions();
  EXPECT_LT(measure_write(3), 2s);
  EXPECT_EQ(&get_primary(), old_buddy);
}

TEST_F(RegressionTest, BuddyTakesOverFromPrimaryThatMissedItsCommit) {
  start_cluster();
  partition_processes(get_client(), *old_primary);
  submit_write(3);
  const Epoch epoch = get_epoch();
  ASSERT_TRUE(cluster->run_until([&] { return get_epoch() != epoch; }));
  get_network().heal_partitions();
  isolate_from_controllers(get_primary());
  EXPECT_TRUE(cluster->write_blocks(volume, 3));
}

// Seed 30659074. No third server can replace the slow member.
TEST_F(RegressionTest, SlowMemberDoesNotPreventClientHandover) {
  for (const bool is_primary_slow : {true, false}) {
    start_cluster(make_options(900, /*server_count=*/2));
    const SimulatedServer& slow = is_primary_slow ? *old_primary : *old_buddy;
    set_disk_conditions(slow, {.is_hung = true});
    submit_write(3);
    cluster->run_for(1700ms);  // The client would ask for a handover after 2 s.
    set_disk_conditions(slow, kSlowDisk);
    ASSERT_TRUE(cluster->write_blocks(volume, 4));
    ASSERT_TRUE(is_reported_slow(slow));
    ASSERT_EQ(&get_primary(), old_primary);
    partition_processes(get_client(), *old_primary);
    EXPECT_LT(measure_write(5), 2s) << "is_primary_slow=" << is_primary_slow;
  }
}

}  // namespace
}  // namespace buddy
