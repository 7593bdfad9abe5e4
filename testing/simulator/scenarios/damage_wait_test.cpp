// What one damaged or unreadable block makes other requests wait for.

#include "admin/snapshot_requests.h"
#include "health/stall_bound.h"
#include "simulator/known_miss.h"
#include "simulator/scenarios/damage_fixture.h"
#include "simulator/scenarios/new_client.h"

namespace buddy {
namespace {

class DamageWaitTest : public DamageTest {
 protected:
  void SetUp() override { start_without_scrub(/*wait_seconds=*/900); }

  // Whether a new client attaches `name` by force and reads `block` within 30 s.
  bool can_read(const std::string& name, uint64_t block) {
    return read_as_new_client(*cluster, name, block)
        .value_or(make_error(ErrorCode::kTimeout, "no reply"))
        .has_value();
  }
  bool can_read_intact_block() { return can_read(cluster->get_volume(volume).name, 0); }

  std::string create_snapshot() {
    std::string path = cluster->get_volume(volume).name + "@first";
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
    reserve_volume(cluster->get_control_client(), *make_rollback_request(path),
                   [this](const Result<proto::AdminRequest>& request) {
                     cluster->get_administrator().submit_request(
                         request.value(), [this](const auto& reply) { rollback_reply_ = reply; });
                   });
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
  check_known_failure(read_block(kBlock).has_value(), "the primary does not repeat its own read");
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
  check_known_failure(cluster->run_until([&] { return cluster->get_state().clones.empty(); }, 5min),
                      "the copy of a parent waits at a damaged block");
  EXPECT_TRUE(can_read("clone", kBlock + 1));
}

TEST_F(DamageWaitTest, RollbackThatLacksABlockDoesNotBlockAttaches) {
  const std::string path = create_damaged_snapshot(kBlock);
  replace_buddy();
  start_rollback(path);
  ASSERT_TRUE(
      cluster->run_until([&] { return cluster->get_volume(volume).get_lineage().has_rollback(); }));
  cluster->run_for(30min);
  check_known_failure(can_read_intact_block(), "a rollback waits for an absent copy without bound");
  get_network().heal_partitions();
  EXPECT_TRUE(cluster->run_until([&] { return rollback_reply_.has_value(); }, 5min));
}

// The read errors begin after the rollback has checked its blocks, and last 5 s.
TEST_F(DamageWaitTest, RollbackThatMeetsReadErrorsLeavesNoMixture) {
  constexpr uint64_t kLastBlock = 64 * kPrefilledBlocks - 1;
  for (uint64_t block = kPrefilledBlocks; block < kLastBlock; block += kPrefilledBlocks)
    ASSERT_TRUE(cluster->write_blocks(volume, block, kPrefilledBlocks));
  const std::string path = create_snapshot();
  ASSERT_TRUE(cluster->execute_io(volume, VolumeHistory::Kind::kZero, 0,
                                  (kLastBlock + 1) * kSectorsPerBlock));
  cluster->set_sample_probabilities(0, 0);
  cluster->get_observations().destroyed_blocks.emplace(volume, kLastBlock);
  damage_block(*old_buddy, kLastBlock, /*is_unreadable=*/false);
  start_rollback(path);
  ASSERT_TRUE(cluster->run_until([&] {
    const auto& tail = old_primary->list_stores().front()->find_copy(volume)->tail;
    return !tail.empty() && tail.back().kind == EntryKind::kWrite;
  }));
  damage_block(*old_primary, kLastBlock);
  cluster->run_for(5s);
  get_store_file(*old_primary).clear_bad_sectors();
  ASSERT_TRUE(cluster->run_until([&] { return rollback_reply_.has_value(); }));

  const auto is_rolled_back = [&](uint64_t block) {
    const Buffer data =
        read_as_new_client(*cluster, cluster->get_volume(volume).name, block).value().value();
    return std::ranges::count(data.span(), std::byte{}) != kBlockBytes;
  };
  const bool is_complete = is_rolled_back(kLastBlock);
  EXPECT_EQ(rollback_reply_->has_value(), is_complete);
  check_known_failure(is_rolled_back(0) == is_complete,
                      "a rollback skips a block that it cannot read after its first write");
}

TEST_F(DamageWaitTest, DetachDoesNotWaitBehindAPartialWriteOfADamagedBlock) {
  damage_block(*old_primary, kBlock);
  replace_buddy();
  get_client().submit_request(volume, VolumeHistory::Kind::kWrite, kBlock * kSectorsPerBlock, 1);
  cluster->run_for(2s);
  ASSERT_EQ(get_client().get_attachments().at(volume).submission_times.size(), 1U);
  get_client().detach_volume(volume);
  const auto is_detached = [&] { return get_client().get_attachments().empty(); };
  check_known_failure(cluster->run_until(is_detached, kStallBound),
                      "a detach waits for a write that needs an absent copy");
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
  old_buddy->start();
  EXPECT_TRUE(can_read_intact_block());
}

TEST_F(DamageWaitTest, IncompletePairServesWhileRecopyIsPaused) {
  create_incomplete_pair();
  get_client().kill();
  check_known_failure(can_read_intact_block(),
                      "a member serves only after a fill has completed it");
  ASSERT_TRUE(cluster->execute_request(make_budget_request(100 * kMiB)));
  EXPECT_TRUE(can_read_intact_block());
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
  check_known_failure(can_read_intact_block(), "only the member with the intact tail proposes");
  get_network().heal_partitions();
  EXPECT_TRUE(can_read_intact_block());
}

}  // namespace
}  // namespace buddy
