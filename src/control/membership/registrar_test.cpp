#include <gmock/gmock.h>

#include "control/testing/fake_cluster.h"

namespace buddy::control_testing {
namespace {

class RegistrationTest : public testing::Test, public SingleVolumeCluster {
 protected:
  proto::RegistrationOutcome restart(FakeServer& server, uint64_t position) {
    server.stop();
    server.heartbeat.set_durable_position(position);
    server.start();
    wait_until([&] { return server.reply.has_value(); });
    return server.reply.value_or(proto::RegisterReply()).outcome();
  }

  bool is_lost(DiskId disk) { return get_state().disks.find(disk)->is_lost; }
};

TEST_F(RegistrationTest, RetiresDiskBehindHeartbeatPositionAfterAllControllersRestart) {
  buddy.heartbeat.set_durable_position(50);
  world.run_for(1s);
  buddy.stop();
  for (uint32_t index = 0; index < controllers.size(); ++index) start_controller_at(index);
  EXPECT_EQ(restart(buddy, 49), proto::REGISTRATION_DISK_RETIRED);
  EXPECT_EQ(get_volume().find_copy(buddy.get_disk()), nullptr);
  EXPECT_EQ(restart(buddy, 49), proto::REGISTRATION_DISK_RETIRED);
  EXPECT_EQ(restart(buddy, 50), proto::REGISTRATION_ACCEPTED);
  EXPECT_TRUE(get_volume().is_complete(buddy.get_disk()));
}

TEST_F(RegistrationTest, AcceptsRestartAtRecordedPosition) {
  buddy.heartbeat.set_durable_position(50);
  world.run_for(1s);
  buddy.views.clear();
  EXPECT_EQ(restart(buddy, 50), proto::REGISTRATION_ACCEPTED);
  EXPECT_TRUE(buddy.views.contains(1));
  EXPECT_EQ(call("get_status <>").status().volumes().unavailable(), 1U);
}

TEST_F(RegistrationTest, IgnoresPositionThatAStandbyHeardFromAnEarlierProcess) {
  world.get_network().block_link(buddy.host, *controller_hosts[get_leader()]);
  buddy.heartbeat.set_durable_position(50);
  world.run_for(2 * kHeartbeatInterval);
  world.get_network().reset_connections(buddy.host);
  buddy.stop();
  world.get_network().heal_partitions();
  ASSERT_EQ(restart(buddy, 40), proto::REGISTRATION_ACCEPTED);
  replace_leader();
  EXPECT_EQ(restart(buddy, 45), proto::REGISTRATION_ACCEPTED);
}

TEST_F(RegistrationTest, PositionOfCommitInFlightRevealsOldDisk) {
  const proto::Grant grant = request_grant(primary, kRenewal);
  log.set_conditions({.minimum_latency = 100ms, .maximum_latency = 100ms});
  ASSERT_FALSE(commit(primary, grant, 5, "buddy_position: 9"));
  EXPECT_EQ(restart(buddy, 8), proto::REGISTRATION_DISK_RETIRED);
}

TEST_F(RegistrationTest, NewDiskUnderOldNameRetiresOldDisk) {
  const DiskId old_disk = buddy.get_disk();
  buddy.format_disk();
  EXPECT_EQ(restart(buddy, 0), proto::REGISTRATION_ACCEPTED);
  EXPECT_TRUE(is_lost(old_disk));
  world.run_for(10ms);
  EXPECT_TRUE(primary.views.at(1).is_partner_lost());
}

TEST_F(RegistrationTest, NewDiskDoesNotRetireTheLastCopy) {
  buddy.format_disk();
  ASSERT_EQ(restart(buddy, 0), proto::REGISTRATION_ACCEPTED);
  const DiskId last_copy = primary.get_disk();
  primary.format_disk();
  EXPECT_EQ(restart(primary, 0), proto::REGISTRATION_REFUSED);
  EXPECT_FALSE(is_lost(last_copy));
}

TEST_F(RegistrationTest, RefusesNewDiskAboveTheRecordedMountPoint) {
  buddy.description.set_mount_point("/srv/disk1");
  ASSERT_EQ(restart(buddy, 0), proto::REGISTRATION_ACCEPTED);
  const DiskId old_disk = buddy.get_disk();
  buddy.format_disk();
  for (const char* mount_point : {"/", "/srv"}) {
    buddy.description.set_mount_point(mount_point);
    EXPECT_EQ(restart(buddy, 0), proto::REGISTRATION_REFUSED);
  }
  EXPECT_FALSE(is_lost(old_disk));
  buddy.description.set_mount_point("/srv/disk");
  EXPECT_EQ(restart(buddy, 0), proto::REGISTRATION_ACCEPTED);
}

TEST_F(RegistrationTest, OutdatedDuplicateAtAnotherAddressDoesNotRetireTheOriginal) {
  buddy.heartbeat.set_durable_position(50);
  world.run_for(1s);
  const std::string address = buddy.description.address();
  buddy.description.set_address("elsewhere:1");
  EXPECT_EQ(restart(buddy, 49), proto::REGISTRATION_REFUSED);
  EXPECT_FALSE(is_lost(buddy.get_disk()));
  buddy.description.set_address(address);
  EXPECT_EQ(restart(buddy, 50), proto::REGISTRATION_ACCEPTED);
}

TEST_F(RegistrationTest, RefusesDuplicateOfLiveDiskAndStoreOfAnotherLoop) {
  FakeServer& duplicate = add_server("zone-0");
  duplicate.stop();
  duplicate.description.set_name(buddy.description.name());
  duplicate.heartbeat.set_disk(buddy.heartbeat.disk());
  EXPECT_EQ(restart(duplicate, 0), proto::REGISTRATION_REFUSED);
  EXPECT_THAT(call("get_status <>").status().warnings(),
              testing::Contains(testing::HasSubstr("is a duplicate of disk")));
  duplicate.stop();

  buddy.description.set_loop_count(2);
  buddy.description.set_loop_index(1);
  EXPECT_EQ(restart(buddy, 0), proto::REGISTRATION_REFUSED);
  EXPECT_FALSE(is_lost(buddy.get_disk()));
}

TEST_F(RegistrationTest, LostDiskReturnsAsFurtherLoopBesideItsReplacement) {
  const DiskId old_disk = buddy.get_disk();
  buddy.format_disk();
  ASSERT_EQ(restart(buddy, 0), proto::REGISTRATION_ACCEPTED);
  FakeServer& second_loop = add_server("zone-0");
  second_loop.stop();
  second_loop.description = buddy.description;
  second_loop.description.set_loop_count(2);
  second_loop.description.set_loop_index(1);
  second_loop.heartbeat.set_disk(to_integer(old_disk));
  EXPECT_EQ(restart(second_loop, 0), proto::REGISTRATION_ACCEPTED);
  EXPECT_TRUE(get_volume().is_complete(old_disk));
  EXPECT_FALSE(is_lost(buddy.get_disk()));
}

TEST_F(RegistrationTest, RetiresForkThatIsAheadOfTheRecordedPosition) {
  const uint64_t first_incarnation = buddy.heartbeat.incarnation();
  buddy.registration.set_stored_incarnation(first_incarnation);
  ASSERT_EQ(restart(buddy, 50), proto::REGISTRATION_ACCEPTED);
  // That process has changed nothing, so the store need not name it.
  ASSERT_EQ(restart(buddy, 50), proto::REGISTRATION_ACCEPTED);
  buddy.heartbeat.set_durable_position(60);
  world.run_for(1s);
  EXPECT_EQ(restart(buddy, 70), proto::REGISTRATION_DISK_RETIRED);
}

TEST_F(RegistrationTest, RefusesNameOfLiveServerOtherClusterAndInvalidName) {
  FakeServer& other = add_server("zone-0");
  other.description.set_name(buddy.description.name());
  EXPECT_EQ(restart(other, 0), proto::REGISTRATION_REFUSED);
  EXPECT_FALSE(is_lost(buddy.get_disk()));
  other.description.set_name("bad name");
  EXPECT_EQ(restart(other, 0), proto::REGISTRATION_REFUSED);
  other.description.set_name("other");
  other.registration.set_cluster_id(2);
  EXPECT_EQ(restart(other, 0), proto::REGISTRATION_REFUSED);
}

TEST_F(RegistrationTest, DelayedRegistrationOfEarlierProcessDoesNotRetireDisk) {
  // The earlier process connects first, and its registration for the disk arrives last.
  FakeServer& earlier = add_server("zone-0");
  world.run_for(100ms);
  ASSERT_EQ(restart(buddy, 50), proto::REGISTRATION_ACCEPTED);
  buddy.stop();
  world.run_for(10ms);
  send(earlier,
       "registration <is_first: true description {{ {} }}> heartbeat <disk: {} incarnation: 7>",
       buddy.description.ShortDebugString(), buddy.get_disk());
  EXPECT_FALSE(is_lost(buddy.get_disk()));
}

TEST_F(RegistrationTest, DelayedRegistrationDoesNotReadmitQuarantinedDisk) {
  FakeServer& server = add_server("zone-0");
  world.run_for(100ms);
  call("set_server_mode <name: '{}' mode: MODE_REMOVED>", server.host.get_name());
  // This connection follows the disk's loss and precedes its quarantine.
  FakeServer& earlier = add_server("zone-0");
  world.run_for(100ms);
  ASSERT_EQ(restart(server, 0), proto::REGISTRATION_DISK_RETIRED);
  server.stop();
  call("set_server_mode <name: '{}' mode: MODE_ACTIVE>", server.host.get_name());
  send(earlier,
       "registration <is_first: true description {{ {} }}> heartbeat <disk: {} incarnation: 7>",
       server.description.ShortDebugString(), server.get_disk());
  world.run_for(100ms);
  EXPECT_TRUE(is_lost(server.get_disk()));
}

TEST_F(RegistrationTest, RemovedServerIsReplaceableOnlyIfItWasAbsent) {
  FakeServer& live = add_server("zone-0");
  FakeServer& destroyed = add_server("zone-1");
  world.run_for(100ms);
  destroyed.stop();
  world.run_for(10ms);
  for (FakeServer* server : {&live, &destroyed}) {
    call("set_server_mode <name: '{}' mode: MODE_REMOVED>", server->host.get_name());
    EXPECT_EQ(restart(*server, 0), proto::REGISTRATION_DISK_RETIRED);
    server->format_disk();
  }
  EXPECT_EQ(restart(destroyed, 0), proto::REGISTRATION_ACCEPTED);
  EXPECT_EQ(restart(live, 0), proto::REGISTRATION_REFUSED);
  call("set_server_mode <name: '{}' mode: MODE_ACTIVE>", live.host.get_name());
  EXPECT_EQ(restart(live, 0), proto::REGISTRATION_ACCEPTED);
}

TEST_F(RegistrationTest, AnnouncesChangedAddress) {
  buddy.description.set_address("elsewhere:1");
  primary.received.Clear();
  restart(buddy, 0);
  world.run_for(10ms);
  ASSERT_EQ(primary.received.addresses_size(), 1);
  EXPECT_EQ(primary.received.addresses(0).address(), "elsewhere:1");
}

}  // namespace
}  // namespace buddy::control_testing
