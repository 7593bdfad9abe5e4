// A change that a serving volume does not need, while the control log fails.

#include "simulator/known_miss.h"
#include "simulator/scenarios/stall_fixture.h"

namespace buddy {
namespace {

class OptionalChangeTest : public StallTest {
 protected:
  // Drains the primary, and cuts every controller from the log once a message of `step` is sent.
  Duration measure_stall_after_log_failure(ProtocolStep step) {
    start_cluster(make_stall_options(/*server_count=*/4));
    EXPECT_TRUE(set_mode(*old_primary, proto::MODE_DRAINING));
    EXPECT_TRUE(cluster->run_until_step(step));
    cluster->record_fault("log_outage", "all");
    set_log_reachable(false);
    cluster->run_for(2s);
    const Duration stall = measure_stall();
    set_log_reachable(true);
    EXPECT_TRUE(cluster->run_until([this] { return find_copy(*old_primary) == nullptr; }));
    return stall;
  }

  void set_log_reachable(bool is_reachable) {
    for (const SimulatedController& controller : cluster->get_controllers())
      cluster->get_log().set_reachable(controller.get_host(), is_reachable);
  }
};

TEST_F(OptionalChangeTest, VolumeServesIfTheLogFailsBeforeTheGrant) {
  EXPECT_LT(measure_stall_after_log_failure(ProtocolStep::kDirective) / 1ms, 100);
}

TEST_F(OptionalChangeTest, VolumeServesIfTheLogFailsBetweenTheGrantAndTheCommit) {
  const Duration stall = measure_stall_after_log_failure(ProtocolStep::kGrant);
  check_known_failure(stall <= kStallBound, "a pair cannot resume while its commit is uncertain");
}

}  // namespace
}  // namespace buddy
