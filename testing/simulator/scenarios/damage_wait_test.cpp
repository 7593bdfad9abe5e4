// What one damaged or unreadable block makes other requests wait for.

#include <gmock/gmock.h>

#include "admin/snapshot_requests.h"
#include "health/stall_bound.h"
#include "replication/lineage/rollback.h"
#include "simulator/known_miss.h"
#include "simulator/scenarios/damage_fixture.h"
#include "simulator/scenarios/new_client.h"

namespace buddy {
namespace {

using testing::HasSubstr;

class DamageWaitTest : public DamageTest {
 protected:
  void SetUp() override { start_without_scrub(/*wait_seconds=*/900); }

  // Whether a new client attaches `name` by force and reads `block` within 30 s.
  bool can_read(const std::string& name, uint64_t block) {
    return read_as_new_client(*cluster, name, block)
        .value_or(make_error(ErrorCode::kTimeout, "no reply"))
        .has_value();
  }
  bool can_read_intact_block() { return can_read(get_name(), 0); }

  bool is_read_damaged(const std::string& name, uint64_t block) {
    const auto result = read_as_new_client(*cluster, name, block);
    return result && !*result && is_damage(result->error().code);
  }

  proto::VolumeDescription show_volume(const std::string& name) {
    proto::AdminRequest request;
    request.mutable_show_volume()->set_name(name);
    return cluster->execute_request(request).value().volume();
  }
  std::string get_name() { return cluster->get_volume(volume).name; }

  std::string create_snapshot() {
    std::string path = get_name() + "@first";
    EXPECT_TRUE(cluster->execute_request(make_create_snapshot_request(path, {}).value()));
    cluster->run_for(3s);
    return path;
  }

  // The snapshot's `block` is corrupt on old_primary. Its rollback rewrites every prefilled block.
  std::string create_damaged_snapshot(uint64_t block) {
    std::string path = create_snapshot();
    EXPECT_TRUE(cluster->execute_io(volume, VolumeHistory::Kind::kZero, 0,
                                    kPrefilledBlocks * kSectorsPerBlock));
    damage_block(*old_primary, block, /*is_unreadable=*/false);
    return path;
  }

  // Returns without waiting for `rollback_reply_`.
  void start_rollback(const std::string& path) {
    get_client().detach_volume(volume);
    cluster->run_for(30s);
    submit_rollback(path);
  }

  void submit_rollback(const std::string& path) {
    reserve_volume(cluster->get_control_client(), *make_rollback_request(path),
                   [this](const Result<proto::AdminRequest>& request) {
                     cluster->get_administrator().submit_request(
                         request.value(), [this](const auto& reply) { rollback_reply_ = reply; });
                   });
  }

  std::string get_rollback_error() const {
    return rollback_reply_ && !*rollback_reply_ ? rollback_reply_->error().message : "";
  }

  // For a block that has been zeroed since the snapshot.
  bool is_rolled_back(uint64_t block) {
    const Buffer data = read_as_new_client(*cluster, get_name(), block).value().value();
    return std::ranges::count(data.span(), std::byte{}) != kBlockBytes;
  }

  // Leaves kBlock in the tails of an incomplete pair, which consists of the result and old_buddy.
  // The isolated old_primary has all other data.
  SimulatedServer& create_incomplete_pair() {
    EXPECT_TRUE(cluster->execute_request(make_budget_request(0)));
    SimulatedServer& new_buddy = replace_buddy();
    cluster->run_for(2s);
    EXPECT_TRUE(cluster->write_blocks(volume, kBlock));
    get_network().heal_partitions();
    cluster->isolate_process(*old_primary);
    cluster->run_for(5s);
    EXPECT_TRUE(is_member(new_buddy) && is_member(*old_buddy));
    return new_buddy;
  }

  static void restart_with_damaged_tail(SimulatedServer& server) {
    server.lose_power();
    damage_block(server, kBlock);
    server.start();
  }

  std::optional<Result<proto::AdminReply>> rollback_reply_;
};

TEST_F(DamageWaitTest, ReadOutlastsABriefReadErrorOfTheOnlyIntactCopy) {
  damage_block(*old_primary, kBlock, /*is_unreadable=*/false);
  damage_block(*old_buddy, kBlock);
  expect_loss_of_block();
  cluster->get_world().schedule(300ms, [this] { get_store_file(*old_buddy).clear_bad_sectors(); });
  EXPECT_TRUE(read_block(kBlock));
}

TEST_F(DamageWaitTest, ReadOutlastsABriefReadErrorOfThePrimary) {
  damage_block(*old_primary, kBlock);
  damage_block(*old_buddy, kBlock, /*is_unreadable=*/false);
  expect_loss_of_block();
  cluster->get_world().schedule(300ms,
                                [this] { get_store_file(*old_primary).clear_bad_sectors(); });
  EXPECT_TRUE(read_block(kBlock));
  cluster->run_for(1s);
  EXPECT_TRUE(read_block(kBlock));
}

TEST_F(DamageWaitTest, CloneCopiesABlockAfterItsReadErrorsHaveEnded) {
  const std::string path = create_snapshot();
  expect_loss_of_block();
  damage_block(*old_primary, kBlock, /*is_unreadable=*/false);
  damage_block(*old_buddy, kBlock);
  ASSERT_TRUE(cluster->execute_request(make_clone_request(path, "clone").value()));
  cluster->run_for(1min);
  EXPECT_THAT(show_volume("clone").reason(), HasSubstr("has damaged blocks"));
  get_store_file(*old_buddy).clear_bad_sectors();
  ASSERT_TRUE(cluster->run_until([&] { return cluster->get_state().clones.empty(); }, 10min));
  const auto data = read_as_new_client(*cluster, "clone", kBlock);
  ASSERT_TRUE(data && *data);
  EXPECT_NE(identify_sector((*data)->span(), kBlock * kSectorsPerBlock).value_or(WriteId{}),
            WriteId{});
}

TEST_F(DamageWaitTest, ClonePassesABlockThatNoCopyOfItsParentHolds) {
  const std::string path = create_snapshot();
  expect_loss_of_block();
  for (SimulatedServer* member : {old_primary, old_buddy})
    damage_block(*member, kBlock, /*is_unreadable=*/false);
  ASSERT_TRUE(cluster->execute_request(make_clone_request(path, "clone").value()));
  EXPECT_TRUE(cluster->run_until([&] { return cluster->get_state().clones.empty(); }, 5min));
  EXPECT_TRUE(can_read("clone", kBlock + 1));
  EXPECT_TRUE(is_read_damaged("clone", kBlock));
}

TEST_F(DamageWaitTest, CloneWaitsForAnAbsentCopyOfItsParentsBlock) {
  start_without_scrub();
  const std::string path = create_snapshot();
  damage_block(*old_primary, kBlock, /*is_unreadable=*/false);
  cluster->crash_server(*old_buddy);
  ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy) && is_pair_complete(); }));
  ASSERT_TRUE(cluster->execute_request(make_clone_request(path, "clone").value()));
  cluster->run_for(2min);
  old_buddy->start();
  ASSERT_TRUE(cluster->run_until([&] { return cluster->get_state().clones.empty(); }, 10min));
  EXPECT_TRUE(can_read("clone", kBlock));
}

TEST_F(DamageWaitTest, RollbackThatLacksABlockDoesNotBlockAttaches) {
  const std::string path = create_damaged_snapshot(kBlock);
  replace_buddy();
  start_rollback(path);
  ASSERT_TRUE(
      cluster->run_until([&] { return cluster->get_volume(volume).get_lineage().has_rollback(); }));
  cluster->run_for(30min);
  EXPECT_TRUE(can_read_intact_block());
  get_network().heal_partitions();
  EXPECT_TRUE(cluster->run_until([&] { return rollback_reply_.has_value(); }, 5min));
  EXPECT_THAT(get_rollback_error(), HasSubstr("is unchanged"));
  EXPECT_FALSE(is_rolled_back(0));
}

// The read errors of kLastBlock's only intact copy begin after the rollback's first write.
class RollbackReadErrorTest : public DamageWaitTest {
 protected:
  static constexpr uint64_t kLastBlock = 64 * kPrefilledBlocks - 1;

  void SetUp() override {
    DamageWaitTest::SetUp();
    for (uint64_t block = kPrefilledBlocks; block < kLastBlock; block += kPrefilledBlocks)
      ASSERT_TRUE(cluster->write_blocks(volume, block, kPrefilledBlocks));
    path_ = create_snapshot();
    ASSERT_TRUE(cluster->execute_io(volume, VolumeHistory::Kind::kZero, 0,
                                    (kLastBlock + 1) * kSectorsPerBlock));
    cluster->set_sample_probabilities(0, 0);
    cluster->get_observations().destroyed_blocks.emplace(volume, kLastBlock);
    damage_block(*old_buddy, kLastBlock, /*is_unreadable=*/false);
    start_rollback(path_);
    ASSERT_TRUE(wait_for_entry(*old_primary, EntryKind::kWrite));
    damage_block(*old_primary, kLastBlock);
  }

  [[nodiscard]] bool wait_for_entry(const SimulatedServer& server, EntryKind kind) {
    const auto has_entry = [&] {
      const auto& tail = server.list_stores().front()->find_copy(volume)->tail;
      return std::ranges::count(tail, kind, &LogEntry::kind) > 0;
    };
    return cluster->run_until(has_entry, 2 * Rollback::kReadTimeout);
  }

  [[nodiscard]] bool wait_for_reply() {
    return cluster->run_until([&] { return rollback_reply_.has_value(); },
                              2 * Rollback::kReadTimeout);
  }

  void expect_completion_without_read_errors() {
    get_store_file(*old_primary).clear_bad_sectors();
    ASSERT_TRUE(wait_for_reply());
    EXPECT_EQ(get_rollback_error(), "");
    EXPECT_TRUE(is_rolled_back(0));
    EXPECT_TRUE(is_rolled_back(kLastBlock));
  }

  void expect_one_damaged_block() {
    ASSERT_TRUE(wait_for_reply());
    EXPECT_THAT(get_rollback_error(), HasSubstr("only partly rolled back"));
    EXPECT_TRUE(is_rolled_back(0));
    EXPECT_TRUE(is_rolled_back(kLastBlock - 1));
    EXPECT_TRUE(is_read_damaged(get_name(), kLastBlock));
  }

  std::string path_;
};

TEST_F(RollbackReadErrorTest, BriefErrorsLeaveNoMixture) {
  cluster->run_for(5s);
  expect_completion_without_read_errors();
}

TEST_F(RollbackReadErrorTest, LastingErrorsFailOneBlockUntilTheRollbackIsRepeated) {
  expect_one_damaged_block();
  cluster->run_for(1min);
  EXPECT_EQ(show_volume(get_name()).damaged_exports_size(), 2);
  get_store_file(*old_primary).clear_bad_sectors();
  rollback_reply_.reset();
  submit_rollback(path_);
  expect_completion_without_read_errors();
}

TEST_F(RollbackReadErrorTest, MarkerInTheTailSurvivesAPowerLossOfBothMembers) {
  ASSERT_TRUE(wait_for_entry(*old_buddy, EntryKind::kDamaged));
  const Store& store = *old_buddy->list_stores().front();
  ASSERT_TRUE(
      cluster->run_until([&] { return store.get_durable_position() == store.get_position(); }));
  for (SimulatedServer* member : {old_primary, old_buddy}) cluster->crash_server(*member);
  old_buddy->start();
  cluster->run_for(1s);
  ASSERT_TRUE(wait_for_entry(*old_buddy, EntryKind::kDamaged));
  old_primary->start();
  expect_one_damaged_block();
}

TEST_F(DamageWaitTest, DetachDoesNotWaitBehindAPartialWriteOfADamagedBlock) {
  damage_block(*old_primary, kBlock);
  replace_buddy();
  get_client().submit_request(volume, VolumeHistory::Kind::kWrite, kBlock * kSectorsPerBlock, 1);
  cluster->run_for(2s);
  ASSERT_EQ(get_client().get_attachments().at(volume).submission_times.size(), 1U);
  get_client().detach_volume(volume);
  const auto is_detached = [&] { return get_client().get_attachments().empty(); };
  EXPECT_TRUE(cluster->run_until(is_detached, kStallBound));
  get_network().heal_partitions();
  EXPECT_TRUE(cluster->run_until(is_detached));
}

TEST_F(DamageWaitTest, VouchedMemberWithDamagedTailServesItsOtherBlocks) {
  ASSERT_TRUE(cluster->write_blocks(volume, kBlock, 2));
  get_client().kill();
  cluster->crash_server(*old_buddy);
  restart_with_damaged_tail(*old_primary);
  cluster->run_for(5s);
  const proto::WaitingDisks disks = list_waiting_disks();
  ASSERT_EQ(disks.disks_size(), 1);
  ASSERT_TRUE(vouch_for_disks(disks));
  check_known_failure(can_read_intact_block(), "a damaged tail entry stops the whole volume");
  EXPECT_THAT(show_volume(get_name()).waiting_for(), HasSubstr("damaged entry"));
  old_buddy->start();
  EXPECT_TRUE(can_read_intact_block());
}

TEST_F(DamageWaitTest, IncompletePairServesWhileRecopyIsPaused) {
  create_incomplete_pair();
  get_client().kill();
  check_known_failure(can_read_intact_block(),
                      "a member serves only after a fill has completed it");
  EXPECT_THAT(show_volume(get_name()).waiting_for(), HasSubstr("a budget of 0"));
  ASSERT_TRUE(cluster->execute_request(make_budget_request(100 * kMiB)));
  EXPECT_TRUE(can_read_intact_block());
}

TEST_F(DamageWaitTest, StatusNamesTheBudgetOnlyWhileItStopsAVolume) {
  create_incomplete_pair();
  EXPECT_THAT(get_finding("volumes_unavailable"), HasSubstr("a budget of 0"));
  EXPECT_THAT(get_finding("volumes_wait_for_budget"), HasSubstr("buddy budget set"));
  // No budget helps without the source of the fill.
  cluster->isolate_process(*old_buddy);
  cluster->run_for(5s);
  EXPECT_NE(get_finding("volumes_unavailable"), "");
  EXPECT_EQ(get_finding("volumes_wait_for_budget"), "");
  EXPECT_EQ(cluster->get_fill_bytes(), 0U);
}

TEST_F(DamageWaitTest, RetainedCopyServesIfBothTailsOfAnIncompletePairAreDamaged) {
  SimulatedServer& new_buddy = create_incomplete_pair();
  get_client().kill();
  restart_with_damaged_tail(new_buddy);
  restart_with_damaged_tail(*old_buddy);
  cluster->run_for(5s);
  get_network().heal_partitions();
  check_known_failure(can_read_intact_block(),
                      "the volume waits for a fill of entries that the retained copy has");
  EXPECT_THAT(show_volume(get_name()).waiting_for(), HasSubstr("a budget of 0"));
  ASSERT_TRUE(cluster->execute_request(make_budget_request(100 * kMiB)));
  EXPECT_TRUE(can_read_intact_block());
}

TEST_F(DamageWaitTest, RetainedCopyServesIfTheIntactTailReachesNoController) {
  SimulatedServer& new_buddy = create_incomplete_pair();
  get_client().kill();
  isolate_from_controllers(*old_buddy);
  restart_with_damaged_tail(new_buddy);
  cluster->run_for(5s);
  get_network().heal_partitions();
  isolate_from_controllers(*old_buddy);
  EXPECT_TRUE(can_read_intact_block());
  get_network().heal_partitions();
  EXPECT_TRUE(can_read_intact_block());
}

}  // namespace
}  // namespace buddy
