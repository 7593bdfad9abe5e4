// Clones read their parent from both of its members. See docs/snapshots.md.

#include <set>

#include "admin/snapshot_requests.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

// No re-copy runs, so the clone stays dependent, and a new buddy of its parent stays incomplete.
class CloneReadTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kBlockCount = 64;

  void SetUp() override {
    start_cluster(make_options(900, /*server_count=*/6));
    const std::string path = cluster->get_volume(volume).name + "@base";
    ASSERT_TRUE(cluster->execute_request(*make_create_snapshot_request(path, {})));
    old_primary->list_stores().front()->read_blocks(
        volume, 0, kBlockCount, [this](ReadResult result) { expected_ = std::move(result.data); });
    ASSERT_TRUE(cluster->run_until([&] { return !expected_.empty(); }));
    ASSERT_TRUE(cluster->write_blocks(volume, 0, kBlockCount / 2));
    ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
    ASSERT_TRUE(cluster->execute_request(*make_clone_request(path, "clone")));
    client_ = create_client(cluster->get_world().add_host("guest"), cluster->get_client_options());
    clone_ = cluster
                 ->wait_for_result<std::shared_ptr<AttachedVolume>>([&](auto callback) {
                   client_->attach_volume("clone", /*is_forced=*/false, callback);
                 })
                 .value();
    clone_id = cluster->get_state().volume_ids.at("clone");
    const ServerPair pair = cluster->get_pair(clone_id);
    ASSERT_FALSE(is_member(pair.primary) || is_member(pair.buddy));
    clone_primary = &pair.primary;
    verify_clone();
  }

  // Reads an unaligned part of each block with `depth` requests in flight. Returns the duration.
  Duration verify_clone(uint64_t depth = 8) {
    constexpr uint64_t kLengthBytes = kBlockBytes - kSectorBytes;
    const Duration start_time = cluster->get_world().get_time();
    uint64_t started_count = 0;
    uint64_t finished_count = 0;
    std::function<void()> start_read = [&] {
      if (started_count == kBlockCount) return;
      const uint64_t offset_bytes = started_count++ * kBlockBytes + kSectorBytes;
      clone_->read(offset_bytes, kLengthBytes, [&, offset_bytes](const Result<Buffer>& data) {
        EXPECT_TRUE(data && std::ranges::equal(
                                data->span(), expected_.span().subspan(offset_bytes, kLengthBytes)))
            << "offset_bytes=" << offset_bytes;
        ++finished_count;
        start_read();
      });
    };
    for (uint64_t count = 0; count < depth; ++count) start_read();
    EXPECT_TRUE(cluster->run_until([&] { return finished_count == kBlockCount; }));
    return cluster->get_world().get_time() - start_time;
  }

  // Of the blocks that verify_clone reads, the share that `server` answers.
  double measure_share(const SimulatedServer& server, uint64_t depth = 8) {
    const double initial_count = server.get_metric("buddy_server_reads_total");
    verify_clone(depth);
    return (server.get_metric("buddy_server_reads_total") - initial_count) / kBlockCount;
  }

  VolumeId clone_id{};
  SimulatedServer* clone_primary = nullptr;

 private:
  Buffer expected_;
  std::unique_ptr<Client> client_;
  std::shared_ptr<AttachedVolume> clone_;
};

TEST_F(CloneReadTest, BothMembersAnswerHalfOfTheReads) {
  EXPECT_NEAR(measure_share(*old_buddy), 0.5, 0.1);
}

TEST_F(CloneReadTest, LoneReadsStayOnOneMemberThatDiffersBetweenProcesses) {
  std::set<double> shares;
  for (int count = 0; count < 16 && shares.size() < 2; ++count) {
    SimulatedServer& server = cluster->get_pair(clone_id).primary;
    server.kill();
    server.start();
    cluster->run_for(10s);
    verify_clone();
    shares.insert(measure_share(*old_buddy, /*depth=*/1));
  }
  EXPECT_EQ(shares, (std::set<double>{0, 1}));
}

TEST_F(CloneReadTest, SlowerMemberGetsFewerReads) {
  set_disk_conditions(*old_buddy, {.minimum_latency = 20ms, .maximum_latency = 20ms});
  EXPECT_LT(measure_share(*old_buddy), 0.2);
}

TEST_F(CloneReadTest, IncompleteBuddyAnswersNothing) {
  replace_buddy();
  cluster->run_for(2s);
  EXPECT_EQ(measure_share(*old_primary), 1);

  // It has all of the snapshot, but lacks the write since.
  get_network().heal_partitions();
  ASSERT_TRUE(cluster->run_until([&] { return is_member(*old_buddy); }));
  cluster->run_for(2s);
  EXPECT_EQ(measure_share(*old_primary), 1);
}

TEST_F(CloneReadTest, PrimaryAnswersInPlaceOfAnUnreachableBuddy) {
  const Epoch epoch = get_epoch();
  partition_processes(*clone_primary, *old_buddy);
  EXPECT_LT(verify_clone(), 1200ms);
  EXPECT_EQ(get_epoch(), epoch);
}

TEST_F(CloneReadTest, DamagedBlocksOfTheBuddyAreNeverReturned) {
  cluster->add_bad_sectors(*old_buddy, 10'000);
  verify_clone();
}

TEST_F(CloneReadTest, ReadsContinueWhileTheBuddyBecomesThePrimary) {
  old_primary->shut_down();
  for (int count = 0; count < 50; ++count) EXPECT_LT(verify_clone(), 500ms);
  EXPECT_EQ(&get_primary(), old_buddy);
}

}  // namespace
}  // namespace buddy
