#include <gmock/gmock.h>

#include "control/testing/fake_cluster.h"

namespace buddy::control_testing {
namespace {

class VerdictTest : public testing::Test, public SingleVolumeCluster {
 protected:
  proto::VolumeState get_volume_state() {
    return call("show_volume <name: 'v0'>").volume().state();
  }

  bool has_finding(std::string_view code) {
    return std::ranges::count(call("get_status <>").status().findings(), code,
                              &proto::Finding::code) > 0;
  }

  void report_utilization(double primary_utilization, double other_utilization) {
    for (int second = 0; second < 10; ++second) {
      for (FakeServer& server : servers) {
        send(server, "statistics <event_loop_utilization: {}>",
             &server == &primary ? primary_utilization : other_utilization);
      }
      world.run_for(800ms);
    }
  }
};

TEST_F(VerdictTest, ReportedStallMakesVolumeUnavailableUntilReportsEnd) {
  for (const char* fields :
       {kUnreachablePartner, kRenewal, "client_health: 2 age_milliseconds: 5000"}) {
    request_grant(buddy, fields);
    EXPECT_EQ(get_volume_state(), proto::VOLUME_UNAVAILABLE) << fields;
    EXPECT_TRUE(has_finding("volumes_unavailable")) << fields;
    world.run_for(kStallBound);
    EXPECT_EQ(get_volume_state(), proto::VOLUME_HEALTHY) << fields;
  }
}

TEST_F(VerdictTest, NewConfigurationEndsStall) {
  ASSERT_TRUE(commit(primary, request_grant(primary, kRenewal), 0));
  EXPECT_EQ(get_volume_state(), proto::VOLUME_HEALTHY);
}

TEST_F(VerdictTest, BriefSilenceAndSlowPartnerAreNoStall) {
  request_grant(primary, "partner_health: 3 age_milliseconds: 100");
  request_grant(buddy, "partner_health: 1 client_health: 2 age_milliseconds: 5000");
  EXPECT_EQ(get_volume_state(), proto::VOLUME_HEALTHY);
}

TEST_F(VerdictTest, SlowLogHasFindingUntilItRecovers) {
  log.set_conditions({.minimum_latency = 100ms, .maximum_latency = 100ms});
  world.run_for(2 * kStallBound);
  EXPECT_FALSE(has_finding("etcd_slow"));
  log.set_conditions({.minimum_latency = 200ms, .maximum_latency = 200ms});
  world.run_for(4 * kStallBound);
  EXPECT_TRUE(has_finding("etcd_slow"));
  log.set_conditions({});
  world.run_for(1s);
  EXPECT_FALSE(has_finding("etcd_slow"));
}

TEST_F(VerdictTest, OneBusyServerRaisesLoadHigh) {
  report_utilization(0.6, 0.6);
  EXPECT_FALSE(has_finding("load_high"));
  report_utilization(0.95, 0.3);
  EXPECT_TRUE(has_finding("load_high"));
}

TEST_F(VerdictTest, LinkThatCannotCarryAZoneOutageRaisesLoadHigh) {
  for (int second = 0; second < 10; ++second) {
    for (FakeServer& server : servers) send(server, "statistics <received_bytes: 1000>");
    world.run_for(800ms);
  }
  EXPECT_FALSE(has_finding("load_high"));
  call("update_settings <host_link_bytes_per_second: 1600>");
  EXPECT_FALSE(has_finding("load_high"));
  call("update_settings <host_link_bytes_per_second: 1400>");
  EXPECT_TRUE(has_finding("load_high"));
  // Each zone has several hosts.
  call("update_settings <host_link_bytes_per_second: 0 zone_link_bytes_per_second: 1600>");
  EXPECT_TRUE(has_finding("load_high"));
}

}  // namespace
}  // namespace buddy::control_testing
