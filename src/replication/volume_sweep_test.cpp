#include "replication/volume_sweep.h"

#include <vector>

#include <gmock/gmock.h>

#include "simulator/simulated_world.h"

namespace buddy {
namespace {

using testing::ElementsAre;

// Each slice has one volume.
class VolumeSweepTest : public testing::Test {
 protected:
  static constexpr uint64_t kVolumeCount = 4;

  SimulatedWorld world_;
  std::vector<uint64_t> visited_;
  std::function<void()> on_visit_ = [] {};
  VolumeSweep sweep_{world_.add_host("server"), [this](VolumeId first) {
                       visited_.push_back(to_integer(first));
                       on_visit_();
                       const uint64_t next = to_integer(first) + 1;
                       return next < kVolumeCount ? std::optional(VolumeId{next}) : std::nullopt;
                     }};
};

TEST_F(VolumeSweepTest, VisitsOneSlicePerIterationAndIgnoresTicksMeanwhile) {
  sweep_.start_paced_sweep();
  sweep_.start_paced_sweep();
  EXPECT_THAT(visited_, ElementsAre(0));
  world_.run_for(1s);
  EXPECT_THAT(visited_, ElementsAre(0, 1, 2, 3));
  EXPECT_FALSE(sweep_.is_running());
}

TEST_F(VolumeSweepTest, RequestDuringASweepRevisitsOnlyTheEarlierVolumes) {
  on_visit_ = [&] {
    if (visited_.size() == 2) sweep_.request_sweep();
  };
  sweep_.start_paced_sweep();
  world_.run_for(1s);
  EXPECT_THAT(visited_, ElementsAre(0, 1, 2, 3, 0, 1));
}

TEST_F(VolumeSweepTest, RequestInEverySliceStarvesNoVolume) {
  on_visit_ = [&] {
    if (visited_.size() <= kVolumeCount) sweep_.request_sweep();
  };
  sweep_.request_sweep();
  world_.run_for(1s);
  EXPECT_THAT(visited_, ElementsAre(0, 1, 2, 3, 0, 1, 2, 3));
}

}  // namespace
}  // namespace buddy
