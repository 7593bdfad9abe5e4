// A client that reaches only the standby controllers.

#include "simulator/scenarios/stall_fixture.h"

namespace buddy {
namespace {

using UnreachableLeaderTest = StallTest;

TEST_F(UnreachableLeaderTest, ClientFollowsTheFailoverOfItsPrimary) {
  start_cluster(make_stall_options(/*server_count=*/9));
  partition_processes(get_client(), *cluster->find_leader());
  cluster->run_for(2s);
  cluster->crash_server(*old_primary);
  EXPECT_LT(measure_stall(), kStallBound);
}

TEST_F(UnreachableLeaderTest, ClientFindsAPairWithoutAFormerMember) {
  start_cluster(make_stall_options(/*server_count=*/9));
  partition_processes(get_client(), *cluster->find_leader());
  cluster->crash_server(*old_primary);
  cluster->run_for(2s);
  ASSERT_TRUE(set_mode(*old_primary, proto::MODE_REMOVED));
  ASSERT_TRUE(wait_until_synchronized());
  cluster->crash_server(*old_buddy);
  EXPECT_LT(measure_stall(), kStallBound);
}

}  // namespace
}  // namespace buddy
