#include "server/fill_sender.h"

#include "client/snapshot_client.h"
#include "replication/disk_scheduler.h"
#include "storage/testing/store_fixture.h"

namespace buddy {
namespace {

class MockHost : public ReplicaHost {
 public:
  MOCK_METHOD(uint64_t, get_incarnation, (), (const, override));
  MOCK_METHOD(SnapshotClient&, get_snapshot_client, (), (override));
  MOCK_METHOD(Runtime&, get_runtime, (), (override));
  MOCK_METHOD(Store&, get_store, (), (override));
  MOCK_METHOD(DiskScheduler&, get_disk_scheduler, (), (override));
  MOCK_METHOD(BlockRepairer&, get_repairer, (), (override));
  MOCK_METHOD(DamageTracker&, get_damage_tracker, (), (override));
  MOCK_METHOD(proto::ServerCondition, get_condition, (), (const, override));
  MOCK_METHOD(std::shared_ptr<PeerLink>, get_link, (DiskId), (override));
  MOCK_METHOD(proto::ServerMessage&, get_control_batch, (), (override));
  MOCK_METHOD(void, expedite_control_batch, (), (override));
  MOCK_METHOD(bool, is_mass_failover, (), (const, override));
  MOCK_METHOD(uint64_t, get_control_session, (), (const, override));
  MOCK_METHOD(void, notify_when_durable, (VolumeId), (override));
  MOCK_METHOD(void, notify_when_writable, (VolumeId), (override));
  MOCK_METHOD(void, retire_disk, (const std::string&), (override));
  MOCK_METHOD(void, send_reply, (const PendingRequest&, ClientReply, Buffer), (override));
  MOCK_METHOD(ClientDirectory&, get_clients, (), (override));
};

// The sender has orders 5 and 6 for one volume, to different targets.
class FillSenderTest : public storage::StoreTestBase {
 protected:
  FillSenderTest() {
    ON_CALL(replica_host, get_runtime).WillByDefault(testing::ReturnRef(host));
    ON_CALL(replica_host, get_store).WillByDefault(testing::ReturnRef(*store));
    write_blocks(kVolume, 0, 1);
    for (const uint64_t number : {5, 6}) {
      proto::FillOrder order;
      order.set_volume(to_integer(kVolume));
      order.set_number(number);
      order.set_target(100 + number);
      sender.add_order(order);
    }
  }

  testing::NiceMock<MockHost> replica_host;
  AddressBook addresses;
  TrafficStatistics statistics;
  ForegroundBaseline baseline;
  FillSender sender{{replica_host, {}, addresses, statistics, baseline}};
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

}  // namespace
}  // namespace buddy
