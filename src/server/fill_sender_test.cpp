#include "server/fill_sender.h"

#include "replication/lineage/snapshot_list.h"
#include "replication/repair/block_repairer.h"
#include "server/testing/mock_host.h"
#include "storage/testing/store_fixture.h"

namespace buddy {
namespace {

// The sender has orders 5 and 6 for one volume, to different targets.
class FillSenderTest : public storage::StoreTestBase {
 protected:
  FillSenderTest() {
    write_blocks(kVolume, 0, 1);
    for (const uint64_t number : {5, 6}) {
      proto::FillOrder order;
      order.set_volume(to_integer(kVolume));
      order.set_number(number);
      order.set_target(100 + number);
      sender.add_order(order);
    }
  }

  ReplicaHost& configure_host() {
    ON_CALL(replica_host, get_runtime).WillByDefault(testing::ReturnRef(host));
    ON_CALL(replica_host, get_store).WillByDefault(testing::ReturnRef(*store));
    ON_CALL(replica_host, get_repairer)
        .WillByDefault(testing::ReturnRef(repairer.emplace(replica_host)));
    return replica_host;
  }

  testing::NiceMock<MockHost> replica_host;
  std::optional<BlockRepairer> repairer;
  AddressBook addresses;
  TrafficStatistics statistics{MonotonicTime{}};
  ForegroundBaseline baseline;
  FillSender sender{{configure_host(), {}, addresses, statistics, baseline}};
};

TEST_F(FillSenderTest, CancellationDropsOnlyItsOrder) {
  sender.cancel_order(Epoch{6});
  EXPECT_TRUE(sender.has_orders());
  sender.cancel_order(Epoch{5});
  EXPECT_FALSE(sender.has_orders());
}

TEST_F(FillSenderTest, ReleaseDropsEveryOrderOfItsVolume) {
  sender.cancel_volume_orders(VolumeId{2});
  EXPECT_TRUE(sender.has_orders());
  sender.cancel_volume_orders(kVolume);
  EXPECT_FALSE(sender.has_orders());
}

TEST_F(FillSenderTest, ParentIsCopiedOnlyOnceItsSnapshotIsApplied) {
  const Sequence snapshot = store->find_copy(kVolume)->get_last_sequence() + 2;
  store->append_entry(kVolume, storage::make_write(snapshot - 1, 0, 1));
  store->append_entry(kVolume, {snapshot, EntryKind::kSnapshot});
  ASSERT_TRUE(merge_snapshots(*store, kVolume, {{snapshot}, snapshot}));
  proto::FillOrder order;
  order.set_volume(2);
  order.set_number(7);
  order.mutable_parent()->set_volume(to_integer(kVolume));
  order.mutable_parent()->set_sequence(snapshot);
  EXPECT_FALSE(FillSource::accept_order(replica_host, order));
  store->advance_watermark(kVolume, snapshot);
  EXPECT_TRUE(FillSource::accept_order(replica_host, order));
}

}  // namespace
}  // namespace buddy
