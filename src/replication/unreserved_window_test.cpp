#include "replication/unreserved_window.h"

#include <array>
#include <optional>
#include <vector>

#include <gtest/gtest.h>

#include "simulator/simulated_world.h"

namespace buddy {
namespace {

// Flow 0 fills the window, and the others wait in order.
class UnreservedWindowTest : public testing::Test {
 protected:
  UnreservedWindowTest() {
    for (size_t index = 0; index < flows.size(); ++index) {
      flows[index].emplace(window, [this, index] { try_send(index); });
      try_send(index);
    }
  }

  void try_send(size_t index) {
    if (!flows[index]->check_turn(kMaxRequestBytes)) return;
    flows[index]->set_bytes_in_flight(kMaxRequestBytes);
    senders.push_back(index);
  }

  // That flow at once requests another turn.
  void acknowledge_last_sender() {
    flows[senders.back()]->set_bytes_in_flight(0);
    try_send(senders.back());
    world.run_for(1ms);
  }

  void expect_senders(const std::vector<size_t>& expected) {
    world.run_for(1ms);
    EXPECT_EQ(senders, expected);
  }

  SimulatedWorld world;
  UnreservedWindow window{world.add_host("server")};
  std::array<std::optional<UnreservedWindow::Flow>, 3> flows;
  std::vector<size_t> senders;
};

TEST_F(UnreservedWindowTest, AcknowledgedFlowWaitsBehindTheOthers) {
  expect_senders({0});
  flows[0]->set_bytes_in_flight(0);
  try_send(0);
  expect_senders({0, 1});
  flows[1]->set_bytes_in_flight(0);
  expect_senders({0, 1, 2});
  flows[2]->set_bytes_in_flight(0);
  expect_senders({0, 1, 2, 0});
}

TEST_F(UnreservedWindowTest, QuietFlowDoesNotWaitBehindEveryBusyFlow) {
  bool has_turn = false;
  UnreservedWindow::Flow quiet_flow(window, [&] { has_turn = quiet_flow.check_turn(kBlockBytes); });
  for (size_t turn = 1; turn < 10; ++turn) {
    has_turn = quiet_flow.check_turn(kBlockBytes);
    acknowledge_last_sender();
    EXPECT_TRUE(has_turn) << "turn " << turn;
    EXPECT_EQ(senders.back(), turn % flows.size());
  }
}

TEST_F(UnreservedWindowTest, FlowOfSmallRequestsDoesNotStarveTheOthers) {
  size_t request_count = 0;
  UnreservedWindow::Flow small_flow(window, [&] {
    if (!small_flow.check_turn(kBlockBytes)) return;
    small_flow.set_bytes_in_flight(kBlockBytes);
    ++request_count;
  });
  ASSERT_FALSE(small_flow.check_turn(kBlockBytes));
  flows[0]->set_bytes_in_flight(0);
  for (int step = 0; step < 1000 && senders.size() == 1; ++step) {
    world.run_for(1ms);
    ASSERT_FALSE(small_flow.check_turn(kBlockBytes));
    small_flow.set_bytes_in_flight(0);
  }
  EXPECT_EQ(senders.size(), 2);
  EXPECT_LE(request_count * kBlockBytes, kMaxRequestBytes);
}

TEST_F(UnreservedWindowTest, DestroyedFlowsLeaveTheWindowAndTheQueue) {
  flows[0].reset();
  flows[1].reset();
  expect_senders({0, 2});
}

TEST_F(UnreservedWindowTest, HigherLimitAdmitsWaitingFlows) {
  window.set_limit(2 * kMaxRequestBytes);
  expect_senders({0, 1});
}

TEST_F(UnreservedWindowTest, LimitOfZeroAdmitsAnUnalignedRequest) {
  window.set_limit(0);
  for (auto& flow : flows) flow.reset();
  EXPECT_TRUE(UnreservedWindow::Flow(window).check_turn(kMaxRequestBytes + kBlockBytes));
}

}  // namespace
}  // namespace buddy
