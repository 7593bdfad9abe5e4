// Failures reported for similar systems: storms, needless full copies and recovery that never ends.

#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

using RecoveryLoadTest = ScenarioTest;

constexpr std::array kCatchUpSteps = {ProtocolStep::kDirective,     ProtocolStep::kGrant,
                                      ProtocolStep::kPrepare,       ProtocolStep::kPrepareReply,
                                      ProtocolStep::kCommitRequest, ProtocolStep::kView,
                                      ProtocolStep::kFillOrder,     ProtocolStep::kFillData,
                                      ProtocolStep::kFillResult,    ProtocolStep::kRelease};

TEST_F(RecoveryLoadTest, CrashLoopKeepsCopyProgressAndRecoveryCanBePaused) {
  start_cluster(make_options(kShortWaitSeconds));
  SimulatedServer& target = replace_buddy();
  ASSERT_TRUE(wait_for_fill_bytes(kPrefilledBytes / 4));
  for (SimulatedServer* server : {old_primary, &target, old_primary, &target}) {
    cluster->crash_server(*server);
    server->start();
    cluster->run_for(1s);
  }
  ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
  cluster->run_for(5s);
  const uint64_t paused_bytes = cluster->get_fill_bytes();
  cluster->run_for(20s);
  EXPECT_EQ(cluster->get_fill_bytes(), paused_bytes);

  ASSERT_TRUE(cluster->execute_request(make_budget_request(kSlowBudget)));
  ASSERT_TRUE(wait_until_synchronized());
  EXPECT_LT(cluster->get_fill_bytes(), kPrefilledBytes * 5 / 4);
}

TEST_F(RecoveryLoadTest, IdleServersWithNoisyDisksCopyFarAboveTheFloor) {
  ClusterOptions options = make_options(/*wait_seconds=*/10);
  options.settings.set_server_bytes_per_second(100 * kMiB);
  start_cluster(options);
  replace_buddy();
  for (const SimulatedServer& server : cluster->get_servers()) {
    set_disk_conditions(server, {.minimum_latency = 100us, .maximum_latency = 12ms});
  }
  ASSERT_TRUE(wait_for_fill_bytes(kBlockBytes));
  // The floor would take over a minute.
  EXPECT_TRUE(wait_until_synchronized(5s));
}

TEST_F(RecoveryLoadTest, SmallReplayEndsSoonAlthoughAnotherCauseHasRaisedAllDelays) {
  ClusterOptions options = make_options(900, /*server_count=*/3);
  options.settings.set_server_bytes_per_second(100 * kMiB);
  start_cluster(options);
  cluster->set_sample_probabilities(0, 0);
  replace_buddy();
  for (uint64_t index = 0; index < 2; ++index)
    ASSERT_TRUE(cluster->write_blocks(volume, index * kPrefilledBlocks, kPrefilledBlocks));
  const auto write_for = [&](Duration duration) {
    for (; duration > 0s; duration -= 10ms) {
      submit_write(0);
      cluster->run_for(10ms);
    }
  };
  write_for(10s);
  // This makes the primary the source, which has a write latency to compare with.
  ASSERT_TRUE(set_mode(get_buddy(), proto::MODE_MAINTENANCE));
  for (const SimulatedServer& server : cluster->get_servers())
    set_disk_conditions(server, {.minimum_latency = 100us, .maximum_latency = 6ms});
  get_network().heal_partitions();
  // 16 KiB/s would take over two minutes.
  write_for(20s);
  EXPECT_TRUE(cluster->is_synchronized(volume));
}

// A shared network gives the rebuild 2% more than the reader, and one run's noise is about as
// large.
TEST_F(RecoveryLoadTest, RebuildGetsOneBusyVolumesShareOfTheBottleneck) {
  constexpr uint64_t kCapacity = 10 * kMiB;
  constexpr uint64_t kReadBytes = 128 * kKiB;
  std::map<bool, int64_t> excess_fill_bytes;  // By is_disk_limited.
  for (const auto& [is_disk_limited, seed] :
       {std::pair{false, 1U}, {false, 2U}, {false, 3U}, {false, 4U}, {true, 1U}}) {
    SCOPED_TRACE(fmt::format("is_disk_limited={} seed={}", is_disk_limited, seed));
    start_cluster({.server_count = 3, .seed = seed, .io_timeout = 1min});
    cluster->set_sample_probabilities(0, 0);
    for (uint64_t index = 1; index < 64; ++index) {
      ASSERT_TRUE(cluster->write_blocks(volume, index * kPrefilledBlocks, kPrefilledBlocks));
    }
    // The primary learns a low write latency.
    for (int count = 0; count < 500; ++count) {
      submit_write(0);
      cluster->run_for(10ms);
    }
    if (is_disk_limited) {
      set_disk_conditions(*old_primary, {.bytes_per_second = kCapacity});
    } else {
      get_network().set_conditions({.bytes_per_second = kCapacity, .is_queue_shared = true});
    }
    uint64_t read_bytes = 0;
    int reader_count = 0;
    bool is_reading = true;
    const std::function<void()> read_repeatedly = [&] {
      ++reader_count;
      get_client().submit_request(volume, VolumeHistory::Kind::kRead, 0, kReadBytes / kSectorBytes,
                                  [&](const Result<>&) {
                                    --reader_count;
                                    read_bytes += kReadBytes;
                                    if (is_reading) read_repeatedly();
                                  });
    };
    while (reader_count < 4) read_repeatedly();
    cluster->wipe_server(*old_buddy);
    EXPECT_TRUE(set_mode(*old_buddy, proto::MODE_REMOVED));
    cluster->run_for(8s);
    read_bytes = 0;
    const uint64_t initial_fill_bytes = cluster->get_fill_bytes();
    const Epoch epoch = get_epoch();
    cluster->run_for(6s);
    excess_fill_bytes[is_disk_limited] +=
        static_cast<int64_t>(cluster->get_fill_bytes() - initial_fill_bytes - read_bytes);
    EXPECT_GT(read_bytes, 6 * kCapacity / 4);
    EXPECT_EQ(get_epoch(), epoch);
    is_reading = false;
    EXPECT_TRUE(cluster->run_until([&] { return reader_count == 0; }));
  }
  EXPECT_GE(excess_fill_bytes[false], 0);
  EXPECT_GE(excess_fill_bytes[true], 0);
}

TEST_F(RecoveryLoadTest, ReplayIsNotDelayedByEarlierReconfigurations) {
  start_cluster();
  for (int round = 0; round < 14; ++round) {
    replace_buddy();
    get_network().heal_partitions();
    ASSERT_TRUE(wait_until_synchronized(8s)) << "round " << round;
  }
}

// The leader hears both members throughout, so only the volume is held down.
TEST_F(RecoveryLoadTest, VolumeStopsReturningToAFlappingLink) {
  start_cluster({});
  int failover_count = 0;
  for (int round = 0; round < 30; ++round) {
    const Epoch epoch = get_epoch();
    partition_processes(*old_primary, *old_buddy);
    submit_write(3);
    cluster->run_for(2800ms);
    failover_count += get_epoch() != epoch ? 1 : 0;
    get_network().heal_partitions();
    cluster->run_for(5s);
  }
  // The hold-downs are 1, 10, 20 and then 40 s.
  EXPECT_LE(failover_count, 8);
  EXPECT_TRUE(wait_until_synchronized(65s));
}

// A pause causes a failover, but none is long enough for the leader to miss the server.
TEST_F(RecoveryLoadTest, VolumeIsHeldDownBeforeItReturnsToABrieflyPausedServer) {
  start_cluster({});
  for (const auto& [pause_count, hold_down] : {std::pair(1, 1s), {3, 10s}, {3, 20s}}) {
    // Long enough for the failure detection timeouts to fall to their minimum.
    cluster->run_for(2min);
    const uint64_t initial_count = get_counter("control.configuration");
    for (int index = 0; index < pause_count; ++index) {
      cluster->record_fault("pause", old_buddy->get_name());
      old_buddy->get_host().pause();
      submit_write(3);
      cluster->run_for(400ms);
      old_buddy->get_host().resume();
      cluster->run_for(index + 1 < pause_count ? 1100ms : 0ms);
    }
    // Only the failover happens until 100 ms before a hold-down from the first pause would end.
    cluster->run_for(hold_down - (pause_count - 1) * 1500ms - 500ms);
    EXPECT_EQ(get_counter("control.configuration") - initial_count, 1U);
    EXPECT_FALSE(is_member(*old_buddy));
    ASSERT_TRUE(wait_until_synchronized(3s));
    ASSERT_TRUE(is_member(*old_buddy));
  }
}

TEST_F(RecoveryLoadTest, RejoinFollowsALongLinkFailureWithinOneBackOff) {
  start_cluster({});
  partition_processes(*old_primary, *old_buddy);
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  cluster->run_for(8min + 20s);
  get_network().heal_partitions();
  EXPECT_TRUE(wait_until_synchronized(30s));
}

TEST_F(RecoveryLoadTest, HoldDownAppliesIfTheFailoverPrecededTheAbsence) {
  start_cluster({});
  cluster->run_for(2s);
  replace_buddy();
  cluster->run_for(1s);
  get_network().heal_partitions();
  EXPECT_FALSE(cluster->run_until([&] { return is_member(*old_buddy); }, 1s));
  EXPECT_TRUE(wait_until_synchronized(3s));
}

TEST_F(RecoveryLoadTest, RejoinsOfOneServerArePacedOnlyOnBusyProcessors) {
  for (const auto& [has_requests, is_busy] :
       {std::pair{false, false}, {true, false}, {true, true}}) {
    SCOPED_TRACE(fmt::format("has_requests={} is_busy={}", has_requests, is_busy));
    start_cluster({.server_count = 3});
    cluster->set_sample_probabilities(0, 0);
    std::map<VolumeId, DiskId> primaries;
    while (primaries.size() < 90) {
      const VolumeId id = cluster->create_volume();
      ASSERT_TRUE(cluster->write_blocks(id, 0));
      primaries[id] = cluster->get_volume(id).primary;
    }
    cluster->isolate_process(*old_buddy);
    for (const auto& [id, primary] : primaries) ASSERT_TRUE(cluster->write_blocks(id, 0));
    get_network().heal_partitions();
    // The hold-down takes 5 s of these.
    for (Duration time{}; time < 8s; time += 100ms) {
      if (has_requests) submit_write(3);
      for (SimulatedServer& server : cluster->get_servers())
        cluster->get_world().occupy_group(server.get_host().get_event_group(),
                                          is_busy ? 40ms : 0ms);
      cluster->run_for(100ms);
    }
    const bool is_restored = std::ranges::all_of(primaries, [&](const auto& entry) {
      return cluster->is_synchronized(entry.first) &&
             cluster->get_volume(entry.first).primary == entry.second;
    });
    EXPECT_EQ(is_restored, !is_busy);
  }
}

TEST_F(RecoveryLoadTest, StatusWarnsIfTwoZonesCouldNotCarryTheLoad) {
  for (const std::string resource : {"disks", "event loops"}) {
    SCOPED_TRACE(resource);
    start_cluster({.server_count = 3});
    cluster->set_sample_probabilities(0, 0);
    // Two primaries per server, so that none is saturated before the mean reaches the threshold.
    std::vector volumes = {volume};
    std::map<DiskId, int> primary_counts = {{cluster->get_volume(volume).primary, 1}};
    while (volumes.size() < 6) {
      const VolumeId id = cluster->create_volume();
      ASSERT_TRUE(cluster->write_blocks(id, 0));
      if (++primary_counts[cluster->get_volume(id).primary] <= 2) volumes.push_back(id);
    }
    for (SimulatedServer& server : cluster->get_servers()) {
      if (resource == "disks") {
        set_disk_conditions(
            server,
            {.minimum_latency = 1ms, .maximum_latency = 1ms, .operations_per_second = 1000});
      } else {
        server.get_host().get_event_group().set_event_time(100us);
      }
    }
    const auto get_busy_seconds = [&] {
      Duration sum{};
      for (SimulatedServer& server : cluster->get_servers()) {
        sum += server.get_host().get_disk().get_counters().busy_time +
               server.get_host().get_event_group().get_busy_time();
      }
      return to_seconds(sum) / 3;
    };
    // Raises the load until the warning appears.
    double utilization = 0;
    bool has_warning = false;
    for (Duration interval = 1ms; !has_warning && utilization < 0.9; interval = interval * 5 / 6) {
      const double initial_seconds = get_busy_seconds();
      Random& random = cluster->get_world().get_random();
      for (int64_t count = 11s / interval; count > 0; --count) {
        get_client().submit_request(volumes[random.generate() % volumes.size()],
                                    VolumeHistory::Kind::kRead, 0, 1);
        cluster->run_for(random.generate_between(0s, 2 * interval));
      }
      utilization = (get_busy_seconds() - initial_seconds) / 11;
      proto::AdminRequest request;
      request.mutable_get_status();
      has_warning = cluster->execute_request(request).value().DebugString().find(
                        "the " + resource + " are") != std::string::npos;
    }
    EXPECT_NEAR(utilization, 0.75, 0.14);
  }
}

TEST_F(RecoveryLoadTest, SaturatedLinkCausesBackPressureAndNoReconfiguration) {
  start_cluster();
  const Epoch epoch = get_epoch();
  get_network().get_link(old_primary->get_host(), old_buddy->get_host()).conditions = {
      .bytes_per_second = 50'000'000 / 8};
  for (uint64_t index = 0; index < 16; ++index) {
    get_client().submit_request(volume, VolumeHistory::Kind::kWrite, index * kMiB / kSectorBytes,
                                kMiB / kSectorBytes);
  }
  ASSERT_TRUE(cluster->write_blocks(volume, 16 * kMiB / kBlockBytes - 1));
  EXPECT_EQ(get_counter("client.error"), 0U);
  EXPECT_EQ(get_epoch(), epoch);
}

TEST_F(RecoveryLoadTest, RepeatedlyPausedServerDoesNotEvictItsPeer) {
  start_cluster();
  const uint64_t initial_count = get_counter("control.configuration");
  for (int round = 0; round < 20; ++round) {
    cluster->record_fault("pause", old_buddy->get_name());
    old_buddy->get_host().pause();
    ASSERT_TRUE(cluster->write_blocks(volume, round));
    cluster->run_for(900ms);
    old_buddy->get_host().resume();
    cluster->run_for(300ms);
    ASSERT_TRUE(is_member(*old_primary));
  }
  EXPECT_LE(get_counter("control.configuration") - initial_count, 12U);
  expect_convergence();
}

TEST_F(RecoveryLoadTest, CatchUpConvergesAfterCrashAtEveryStep) {
  for (const ProtocolStep step : kCatchUpSteps) {
    for (const bool is_source : {true, false}) {
      SCOPED_TRACE(fmt::format("step {}, source {}", step, is_source));
      start_cluster();
      replace_buddy();
      get_network().heal_partitions();
      ASSERT_TRUE(cluster->run_until_step(step));
      cluster->crash_server(is_source ? *old_primary : *old_buddy);
      cluster->run_for(1s);
      expect_convergence();
      EXPECT_LE(get_counter("control.configuration"), 8U);
    }
  }
}

TEST_F(RecoveryLoadTest, FailingDiskIsNoTargetAndVolumeHealsElsewhere) {
  start_cluster(make_options(kShortWaitSeconds));
  set_disk_conditions(*old_buddy, {.error_probability = 1});
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  ASSERT_TRUE(wait_until_synchronized());
  const Epoch epoch = get_epoch();
  cluster->run_for(2min);
  EXPECT_FALSE(is_member(*old_buddy));
  EXPECT_EQ(get_epoch(), epoch);
}

TEST_F(RecoveryLoadTest, RepairDrainAndRebalanceTogetherComeToRest) {
  ClusterOptions options = make_options(kShortWaitSeconds, /*server_count=*/6);
  options.settings.set_is_rebalance_enabled(true);
  start_cluster(options);
  for (int count = 0; count < 8; ++count) {
    ASSERT_TRUE(cluster->write_blocks(cluster->create_volume(500 * kGiB), 0, 4));
  }
  replace_buddy();
  ASSERT_TRUE(set_mode(*old_primary, proto::MODE_DRAINING));
  cluster->add_server();
  cluster->run_for(20s);
  expect_convergence();
  cluster->run_for(4min);
  const uint64_t change_count = get_counter("control.volume_change");
  cluster->run_for(2min);
  EXPECT_EQ(get_counter("control.volume_change"), change_count);
  EXPECT_EQ(find_copy(*old_primary), nullptr);
}

TEST_F(RecoveryLoadTest, BuddyThatReturnsMidCopyIsUsedIfCheaper) {
  for (const uint64_t percent : {1, 50, 99}) {
    SCOPED_TRACE(percent);
    start_cluster(make_options(kShortWaitSeconds));
    replace_buddy();
    ASSERT_TRUE(wait_for_fill_bytes(kPrefilledBytes * percent / 100));
    expect_convergence();
    // The copy continues through the reconnection and the hold-down.
    EXPECT_LE(cluster->get_fill_bytes(), std::min(kPrefilledBytes * percent / 100 + 4 * kSlowBudget,
                                                  kPrefilledBytes * 11 / 10));
  }
}

TEST_F(RecoveryLoadTest, OutageJustOverTheWaitCausesNoCliff) {
  constexpr uint32_t kWaitSeconds = 20;
  const auto measure_outage = [&](Duration duration, bool is_announced) {
    start_cluster(make_options(kWaitSeconds));
    EXPECT_TRUE(!is_announced || set_mode(*old_buddy, proto::MODE_MAINTENANCE));
    cluster->isolate_process(*old_buddy);
    submit_write(3);
    cluster->run_for(duration);
    get_network().heal_partitions();
    cluster->run_for(5s);
    EXPECT_TRUE(set_mode(*old_buddy, proto::MODE_ACTIVE));
    expect_convergence();
    return cluster->get_fill_bytes();
  };
  EXPECT_LT(measure_outage(18s, /*is_announced=*/false), kPrefilledBytes / 4);
  EXPECT_LT(measure_outage(22s, /*is_announced=*/false), kPrefilledBytes * 3 / 4);
  EXPECT_LT(measure_outage(60s, /*is_announced=*/false), kPrefilledBytes * 11 / 10);
  EXPECT_LT(measure_outage(60s, /*is_announced=*/true), kPrefilledBytes / 4);
}

TEST_F(RecoveryLoadTest, CatchUpResumesAfterPowerLossOfSourceAndTarget) {
  constexpr uint64_t kChangedBytes = kPrefilledBytes / 2;
  start_cluster();
  replace_buddy();
  ASSERT_TRUE(cluster->write_blocks(volume, 0, kChangedBytes / kBlockBytes));
  get_network().heal_partitions();
  for (SimulatedServer* server : {old_primary, old_buddy}) {
    ASSERT_TRUE(wait_for_fill_bytes(cluster->get_fill_bytes() + kChangedBytes / 3));
    cluster->crash_server(*server);
    server->start();
  }
  expect_convergence();
  EXPECT_LT(cluster->get_fill_bytes(), kChangedBytes * 5 / 4);
}

TEST_F(RecoveryLoadTest, ReturningBuddyRestoresTwoCopiesBeforeDrainFinishes) {
  start_cluster(make_options(900, /*server_count=*/5));
  replace_buddy();
  ASSERT_TRUE(set_mode(*old_primary, proto::MODE_DRAINING));
  cluster->run_for(1s);
  get_network().heal_partitions();
  ASSERT_TRUE(cluster->run_until([&] {
    const Copy* copy = find_copy(*old_buddy);
    return copy != nullptr && copy->coverage.is_complete();
  }));
  EXPECT_NE(find_copy(*old_primary), nullptr);
  EXPECT_TRUE(cluster->run_until([&] { return find_copy(*old_primary) == nullptr; }));
  expect_convergence();
}

TEST_F(RecoveryLoadTest, CopyFinishesDespiteConnectionResets) {
  start_cluster(make_options(kShortWaitSeconds));
  const SimulatedServer& target = replace_buddy();
  for (int round = 0; round < 30 && !cluster->is_synchronized(volume); ++round) {
    get_network().reset_connections(old_primary->get_host(), &target.get_host());
    cluster->run_for(2s);
  }
  EXPECT_TRUE(cluster->is_synchronized(volume));
  EXPECT_LT(cluster->get_fill_bytes(), kPrefilledBytes * 5 / 4);
}

TEST_F(RecoveryLoadTest, BudgetIsNotGrantedTwiceAcrossLeaderChanges) {
  start_cluster(make_options(kShortWaitSeconds));
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(cluster->write_blocks(cluster->create_volume(), 0, kPrefilledBlocks));
  }
  replace_buddy();
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(wait_for_fill_bytes(cluster->get_fill_bytes() + kPrefilledBytes / 4));
    SimulatedController* leader = cluster->find_leader();
    ASSERT_NE(leader, nullptr);
    leader->kill();
    cluster->run_for(1s);
    leader->start();
  }
  EXPECT_TRUE(wait_until_synchronized());
  expect_convergence();
}

TEST_F(RecoveryLoadTest, BudgetOfDeadSourceIsGrantedToAnother) {
  ClusterOptions options = make_options(kShortWaitSeconds, /*server_count=*/6);
  options.settings.set_zone_bytes_per_second(kSlowBudget);
  start_cluster(options);
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_DRAINING));
  ASSERT_TRUE(wait_for_fill_bytes(kPrefilledBytes / 4));
  SimulatedServer* source = nullptr;
  cluster->add_step_trigger(ProtocolStep::kFillData, 0s, [&](SimulatedHost& sender, auto&) {
    source = cluster->find_server(sender);
  });
  ASSERT_TRUE(cluster->run_until([&] { return source != nullptr; }));
  cluster->crash_server(*source);
  cluster->find_leader()->kill();
  EXPECT_TRUE(cluster->run_until(
      [&] { return !is_member(*source) && find_copy(get_buddy())->coverage.is_complete(); }));
  expect_convergence();
}

TEST_F(RecoveryLoadTest, ManyCopiesFinishAfterTheirResultsAreLost) {
  constexpr uint64_t kVolumeCount = 40;
  start_cluster(make_options(900, /*server_count=*/3), kPrefilledBytes);
  std::vector volumes = {volume};
  while (volumes.size() < kVolumeCount) {
    ASSERT_TRUE(cluster->write_blocks(volumes.emplace_back(cluster->create_volume(kMiB)), 0));
  }
  cluster->run_for(2s);
  cluster->isolate_process(*old_buddy);
  for (const VolumeId id : volumes) ASSERT_TRUE(cluster->write_blocks(id, 0, 8));
  get_network().heal_partitions();
  for (int round = 0; round < 5; ++round) {
    ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kFillResult));
    get_network().reset_connections(old_buddy->get_host());
  }
  expect_convergence();
  proto::AdminRequest request;
  request.mutable_get_status();
  const auto reply = cluster->execute_request(request);
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->status().volumes().healthy(), kVolumeCount);
  EXPECT_EQ(reply->status().recopy().running_fill_count(), 0U);
  EXPECT_EQ(reply->status().recopy().queued_fill_count(), 0U);
}

TEST_F(RecoveryLoadTest, CopyFinishesAfterItsFinalMessagesAreLost) {
  start_cluster(make_options(kShortWaitSeconds));
  const SimulatedServer& target = replace_buddy();
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kFillResult));
    get_network().reset_connections(target.get_host());
  }
  EXPECT_TRUE(wait_until_synchronized());
  EXPECT_LT(cluster->get_fill_bytes(), kPrefilledBytes * 11 / 10);
  expect_convergence();
}

TEST_F(RecoveryLoadTest, QueuedCopyIsPlannedAgainWhenItsTargetDies) {
  start_cluster(make_options(kShortWaitSeconds));
  ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
  SimulatedServer& target = replace_buddy();
  cluster->run_for(10s);
  cluster->crash_server(target);
  ASSERT_TRUE(cluster->execute_request(make_budget_request(kSlowBudget)));
  EXPECT_TRUE(wait_until_synchronized());
  EXPECT_FALSE(is_member(target));
}

TEST_F(RecoveryLoadTest, RepeatedDrainRequestsSelectOneTarget) {
  start_cluster(make_options(900, /*server_count=*/6));
  for (int round = 0; round < 6; ++round) {
    ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_DRAINING));
    if (round == 3) cluster->find_leader()->kill();
    cluster->run_for(500ms);
    EXPECT_LE(cluster->get_volume(volume).copies.size(), 3U);
  }
  EXPECT_TRUE(cluster->run_until([&] { return find_copy(*old_buddy) == nullptr; }));
  EXPECT_LT(cluster->get_fill_bytes(), kPrefilledBytes * 5 / 4);
}

TEST_F(RecoveryLoadTest, RepairStartsWhenCapacityIsAddedLater) {
  start_cluster(make_options(kShortWaitSeconds, /*server_count=*/2));
  cluster->crash_server(*old_buddy);
  EXPECT_FALSE(cluster->write_blocks(volume, 3));
  cluster->run_for(2min);
  const SimulatedServer& added = cluster->add_server();
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  EXPECT_TRUE(wait_until_synchronized());
  EXPECT_TRUE(is_member(added));
}

}  // namespace
}  // namespace buddy
