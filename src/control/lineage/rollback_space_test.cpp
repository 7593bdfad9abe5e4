#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/testing/fake_cluster.h"

namespace buddy::control_testing {
namespace {

// "v0" has a requested rollback that its primary has yet to measure.
class RollbackSpaceTest : public ::testing::Test, protected SingleVolumeCluster {
 protected:
  RollbackSpaceTest() {
    admin->send(parse_message<proto::AdminRequest>(
        "request_id: 1 create_snapshot <volume: 'v0' name: 's'>"));
    world.run_for(100ms);
    send_report("snapshot_sequence: 5 snapshot_request_id: 1");
    for (FakeServer* member : {&primary, &buddy})
      send(*member, "stored_lineages <volume: {} decided_sequence: 5>", get_volume().id);
    admin->send(parse_message<proto::AdminRequest>(
        "request_id: 2 roll_back_volume <volume: 'v0' name: 's' reservation <volume: {} number: "
        "{}>>",
        get_volume().id, get_volume().get_lineage().decided_reservation() + 1));
    wait_until([&] { return get_volume().get_lineage().has_rollback(); });
  }

  void send_report(const std::string& fields) {
    send(primary, "lineage_reports <volume: {} epoch: {} {}>", get_volume().id, get_volume().epoch,
         fields);
  }

  void fill_primary_disk() {
    primary.heartbeat.set_condition(proto::CONDITION_FULL_DISK);
    world.run_for(1s);
  }
};

TEST_F(RollbackSpaceTest, FullMemberCausesRefusal) {
  fill_primary_disk();
  send_report("measured_rollback_id: 2 rollback_bytes: 4096");
  EXPECT_FALSE(get_volume().get_lineage().has_rollback());
  EXPECT_THAT(admin->reply.value_or(proto::AdminReply()).error_message(),
              ::testing::HasSubstr("disk is full"));
}

TEST_F(RollbackSpaceTest, LaterShortageIsReported) {
  send_report("measured_rollback_id: 2 rollback_bytes: 4096");
  fill_primary_disk();
  const proto::VolumeDescription volume = call("show_volume <name: 'v0'>").volume();
  EXPECT_EQ(volume.state(), proto::VOLUME_UNAVAILABLE);
  EXPECT_THAT(volume.reason(), ::testing::HasSubstr("rollback waits"));
  EXPECT_THAT(volume.waiting_for(), ::testing::HasSubstr("free space"));
}

}  // namespace
}  // namespace buddy::control_testing
