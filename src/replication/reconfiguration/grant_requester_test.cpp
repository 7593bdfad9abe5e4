#include "replication/reconfiguration/grant_requester.h"

#include <gtest/gtest.h>

#include "rpc/client_messages.h"
#include "rpc/timing.h"
#include "simulator/simulated_world.h"

namespace buddy {
namespace {

class GrantRequesterTest : public testing::Test, ControlSender {
 protected:
  // Reports a lost partner in a new session. Returns PartnerRequest::is_idle, if one is sent.
  std::optional<bool> send_report(Demand demand, Health client_health = Health::kHealthy) {
    ++session_;
    return repeat_report(demand, client_health);
  }
  // The same in the current session.
  std::optional<bool> repeat_report(Demand demand, Health client_health = Health::kHealthy) {
    batch_.Clear();
    requester_.send_request_if_due(
        {.partner_health = Health::kUnreachable, .client_health = client_health}, Epoch{1}, demand);
    if (batch_.partner_requests().empty()) return std::nullopt;
    return batch_.partner_requests(0).is_idle();
  }

  SimulatedWorld world_;
  bool is_mass_failover_ = false;

 private:
  Runtime& get_runtime() override { return host_; }
  proto::ServerMessage& get_control_batch() override { return batch_; }
  uint64_t get_control_session() const override { return session_; }
  bool is_mass_failover() const override { return is_mass_failover_; }

  SimulatedHost& host_ = world_.add_host("server");
  proto::ServerMessage batch_;
  uint64_t session_ = 0;
  GrantRequester requester_{*this, VolumeId{1}};
};

TEST_F(GrantRequesterTest, IdlePrimaryReportsAtOnceOnlyInAMassFailover) {
  EXPECT_EQ(send_report(Demand::kNone), std::nullopt);
  is_mass_failover_ = true;
  EXPECT_EQ(send_report(Demand::kNone), true);
  EXPECT_EQ(send_report(Demand::kWaiting), false);
}

TEST_F(GrantRequesterTest, UnansweredReportIsRepeatedOnlyAfterAMassFailover) {
  is_mass_failover_ = true;
  EXPECT_EQ(send_report(Demand::kWaiting), false);
  world_.run_for(kAttemptTimeout);
  EXPECT_EQ(repeat_report(Demand::kWaiting), std::nullopt);
  is_mass_failover_ = false;
  EXPECT_EQ(repeat_report(Demand::kWaiting), false);
}

TEST_F(GrantRequesterTest, BuddyIsIdleOnceAClientHasHadTimeToComplain) {
  EXPECT_EQ(send_report(Demand::kUnknown), false);
  world_.run_for(2 * kHandoverInterval);
  EXPECT_EQ(send_report(Demand::kUnknown), true);
  EXPECT_EQ(send_report(Demand::kUnknown, Health::kUnreachable), false);
}

}  // namespace
}  // namespace buddy
