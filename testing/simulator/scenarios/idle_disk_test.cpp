// Faults of a disk that serves no volume.

#include "simulator/scenarios/regression_fixture.h"

namespace buddy {
namespace {

using IdleDiskTest = RegressionTest;

TEST_F(IdleDiskTest, DiskOnWhichOnlyWritesHangIsReported) {
  for (Duration idle_time = 30s; idle_time < 40s; idle_time += 2s) {
    start_cluster();
    cluster->run_for(idle_time);
    const SimulatedServer& spare = *list_spare_servers().front();
    proto::AdminRequest request;
    request.mutable_list_servers()->set_name(spare.get_name());
    const auto get_state = [&] {
      return cluster->execute_request(request).value().server_list().servers(0).state();
    };
    const std::string healthy_state = get_state();
    set_disk_conditions(spare, {.is_hung = true, .are_reads_exempt = true});
    int undetected_seconds = 0;
    for (; undetected_seconds < 60 && get_state() == healthy_state; ++undetected_seconds)
      cluster->run_for(1s);
    EXPECT_LE(undetected_seconds, 5);
  }
}

}  // namespace
}  // namespace buddy
