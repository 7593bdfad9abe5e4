#include "rpc/controller_connection.h"

#include <gmock/gmock.h>

#include "rpc/control.pb.h"
#include "simulator/simulated_world.h"

namespace buddy {
namespace {

using testing::ElementsAre;

// Announces its leadership on a new channel and once a second, and counts what it receives.
struct FakeController {
  explicit FakeController(SimulatedHost& host) : host(host) {
    listener = host.listen(host.get_name() + ":1",
                           [this](std::unique_ptr<Stream> stream) {
                             channel = accept_channel(
                                 this->host, std::move(stream), credential, Service::kController,
                                 {.on_frame = [this](Frame& frame) { handle_frame(frame); }});
                             send_leadership();
                           })
                   .value();
  }

  void handle_frame(const Frame& frame) {
    proto::Leadership reply;
    if (frame.type == FrameType::kLeadership && frame.decode_message(reply)) {
      followed_term = reply.followed_term();
    } else {
      ++received_count;
    }
  }

  void send_leadership() {
    channel->send_message(FrameType::kLeadership, leadership);
    timer->start(1s);
  }

  void set_leadership(bool is_leader, uint64_t term) {
    leadership.set_is_leader(is_leader);
    leadership.set_term(term);
    if (channel) send_leadership();
  }

  SimulatedHost& host;
  Credential credential;
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Channel> channel;
  std::unique_ptr<Timer> timer = host.create_timer([this] { send_leadership(); });
  proto::Leadership leadership;
  int received_count = 0;
  uint64_t followed_term = 0;  // From the answer to an outdated claim.
};

class ControllerConnectionTest : public testing::Test {
 protected:
  void connect(const Credential& credential = {}) {
    first_.set_leadership(true, 1);
    connection_ = connect_controllers(
        host_, {"first:1", "second:1"}, credential,
        {.on_session_started = [this] { session_terms_.push_back(connection_->get_term()); },
         .on_frame = [this](Frame&) { ++received_count_; }});
    world_.run_for(5s);
  }

  SimulatedWorld world_;
  SimulatedHost& host_ = world_.add_host("client");
  FakeController first_{world_.add_host("first")};
  FakeController second_{world_.add_host("second")};
  std::unique_ptr<ControllerConnection> connection_;
  std::vector<uint64_t> session_terms_;
  int received_count_ = 0;
};

TEST_F(ControllerConnectionTest, FollowsTheHighestTermAndIgnoresTheDeposedLeader) {
  connect();
  second_.set_leadership(true, 2);
  world_.run_for(5s);
  first_.channel->send_message(FrameType::kControllerMessage, proto::ControllerMessage());
  connection_->send_to_leader(FrameType::kServerMessage, proto::ServerMessage());
  world_.run_for(1s);
  EXPECT_EQ(received_count_, 0);
  EXPECT_EQ(first_.received_count, 0);
  EXPECT_EQ(first_.followed_term, 2U);
  EXPECT_EQ(second_.received_count, 1);

  second_.set_leadership(false, 2);
  world_.run_for(5s);
  EXPECT_FALSE(connection_->has_session());
  EXPECT_THAT(session_terms_, ElementsAre(1, 2));
}

TEST_F(ControllerConnectionTest, StartsANewSessionAfterAPartition) {
  connect();
  world_.get_network().isolate_host(host_);
  world_.run_for(4s);
  EXPECT_FALSE(connection_->has_session());
  world_.run_for(60s);
  world_.get_network().heal_partitions();
  EXPECT_TRUE(world_.run_until([&] { return connection_->has_session(); }, 5s));
  EXPECT_THAT(session_terms_, ElementsAre(1, 1));
}

TEST_F(ControllerConnectionTest, ReportsAWrongKey) {
  connect(Credential(make_shared_cluster_key({std::byte{1}})));
  EXPECT_EQ(connection_->get_last_error().code, ErrorCode::kUnauthenticated);
}

TEST_F(ControllerConnectionTest, ReportsTheRefusalOfAControllerThatMayLead) {
  first_.credential = Credential(make_shared_cluster_key({std::byte{1}}));
  connect();
  EXPECT_EQ(connection_->get_last_error().code, ErrorCode::kUnavailable);
  EXPECT_NE(connection_->get_last_error().message.find("first:1"), std::string::npos);
}

}  // namespace
}  // namespace buddy
