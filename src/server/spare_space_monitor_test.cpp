#include "server/spare_space_monitor.h"

#include "server/testing/mock_host.h"
#include "storage/testing/store_fixture.h"

namespace buddy {
namespace {

// Many idle copies, none of which has a reservation.
class SpareSpaceMonitorTest : public storage::StoreTestBase {
 protected:
  static constexpr size_t kScanCount = SpareSpaceMonitor::kScannedCopiesPerUpdate;
  static constexpr size_t kUpdatesPerPass = 8;

  SpareSpaceMonitorTest() {
    for (uint64_t id = 2; id <= kUpdatesPerPass * kScanCount; ++id)
      store->record_promise(VolumeId{id}, Epoch{1}, {});
    run_pass();
  }

  void run_pass() {
    for (size_t index = 0; index < kUpdatesPerPass; ++index)
      EXPECT_LE(monitor.update(), kScanCount);
  }

  void fill_store(bool is_recorded) {
    const uint64_t block_count = store->get_space_usage().capacity_bytes / kBlockBytes * 99 / 100;
    for (uint64_t block = 0; block < block_count; block += 8) {
      if (is_recorded) monitor.record_write(kVolume, 8 * kBlockBytes);
      ASSERT_NE(write_blocks(kVolume, block, 8), 0);
    }
  }

  testing::NiceMock<MockHost> replica_host;
  ReplicaTable replicas{replica_host};
  SpareSpaceMonitor monitor{*store, replicas, [] {}};
};

TEST_F(SpareSpaceMonitorTest, BoundedUpdatesFindUnrecordedChanges) {
  fill_store(/*is_recorded=*/false);
  run_pass();
  EXPECT_EQ(monitor.get_shortage(), SpaceShortage::kTemporary);
  store->release_copy(kVolume, Epoch{2});
  run_pass();
  EXPECT_EQ(monitor.get_shortage(), SpaceShortage::kNone);
}

TEST_F(SpareSpaceMonitorTest, RecordedChangesNeedNoPass) {
  fill_store(/*is_recorded=*/true);
  EXPECT_EQ(monitor.get_shortage(), SpaceShortage::kTemporary);
  store->release_copy(kVolume, Epoch{2});
  monitor.record_change(kVolume);
  EXPECT_LE(monitor.update(), kScanCount + 1);
  EXPECT_EQ(monitor.get_shortage(), SpaceShortage::kNone);
}

}  // namespace
}  // namespace buddy
