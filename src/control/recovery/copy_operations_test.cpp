#include <gtest/gtest.h>

#include "control/testing/fake_cluster.h"

namespace buddy::control_testing {
namespace {

class CopyOperationsTest : public testing::Test, public SingleVolumeCluster {};

TEST_F(CopyOperationsTest, ReleaseOfRetainedCopyVoidsGrantThatNamesIt) {
  call("update_settings <server_wait_seconds: 0 outage_wait_seconds: 0>");
  FakeServer& target = replace_buddy(900);
  wait_until([&] { return !primary.received.fill_orders().empty(); });
  const uint64_t fill_number = primary.received.fill_orders(0).number();
  buddy.start();
  world.run_for(100ms);
  const proto::Grant grant = request_grant(primary);
  ASSERT_EQ(DiskId{grant.candidate()}, buddy.get_disk());

  send(target, "fill_results <volume: 1 number: {}>", fill_number);
  wait_until([&] { return !buddy.received.releases().empty(); });
  EXPECT_FALSE(commit(primary, grant, 950));
}

}  // namespace
}  // namespace buddy::control_testing
