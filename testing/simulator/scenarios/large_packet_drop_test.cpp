// One member receives no large packets from the clients, and loses its link to the other one, which
// reaches a control leader only after a takeover. The first must not replace the second meanwhile.

#include "simulator/scenarios/stall_fixture.h"

namespace buddy {
namespace {

// The parameter is whether the impaired member is the primary.
class LargePacketDropTest : public StallTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr Duration kTakeoverTime = 3500ms;

  void SetUp() override {
    start_cluster(make_stall_options(/*server_count=*/6));
    impaired_member_ = GetParam() ? old_primary : old_buddy;
    intact_member_ = GetParam() ? old_buddy : old_primary;
    reader_host_ = &cluster->get_world().add_host("reader");
    cluster->run_for(3s);
  }

  void open_reader() {
    reader_client_ = create_client(*reader_host_, cluster->get_client_options());
    reader_client_->open_volume(cluster->get_volume(volume).name, [this](auto handle) {
      reader_ = (open_volume_ = handle.value())->create_view({});
    });
    ASSERT_TRUE(cluster->run_until([this] { return reader_ != nullptr; }));
    submit_read();
    cluster->run_for(1s);
    ASSERT_EQ(pending_read_count_, 0);
  }

  void submit_read() {
    ++pending_read_count_;
    reader_->read(0, kBlockBytes, [this](const Result<Buffer>& data) {
      if (data) --pending_read_count_;
    });
  }

  void start_fault() {
    for (const SimulatedHost* host : {&get_client().get_host(), reader_host_}) {
      get_network().get_link(*host, impaired_member_->get_host()).conditions = {.max_segment_bytes =
                                                                                    1500};
    }
    partition_processes(*impaired_member_, *intact_member_);
    isolate_from_controllers(*intact_member_);
  }

  void expect_failover_to_intact_member() {
    cluster->run_for(kTakeoverTime);
    for (const SimulatedController& controller : cluster->get_controllers()) {
      get_network().unblock_link(intact_member_->get_host(), controller.get_host());
      get_network().unblock_link(controller.get_host(), intact_member_->get_host());
    }
    get_network().reset_connections(intact_member_->get_host());
    cluster->run_for(kStallBound - kTakeoverTime);
    EXPECT_EQ(&get_primary(), intact_member_);
    EXPECT_EQ(pending_read_count_, 0);
  }

  SimulatedServer* impaired_member_ = nullptr;
  SimulatedServer* intact_member_ = nullptr;
  SimulatedHost* reader_host_ = nullptr;
  int pending_read_count_ = 0;
  std::unique_ptr<Client> reader_client_;
  std::shared_ptr<OpenVolume> open_volume_;
  std::shared_ptr<AttachedVolume> reader_;
};

TEST_P(LargePacketDropTest, WaitingReaderDoesNotShortenTheDelay) {
  open_reader();
  start_fault();
  submit_read();
  expect_failover_to_intact_member();
}

TEST_P(LargePacketDropTest, GuestThatHasOnlyReadKeepsAUsablePrimary) {
  get_client().detach_volume(volume);
  open_reader();
  proto::AttachmentChange change;
  change.mutable_open_name()->mutable_peer()->set_gateway("reader");
  const auto candidate = cluster->wait_for_result<proto::AttachmentResult>(
      [&](auto callback) { open_volume_->change_attachments(change, callback); });
  ASSERT_EQ(candidate.value().attachment().role(), proto::Attachment::CANDIDATE);
  reader_ = open_volume_->create_view(get_volume_access(*candidate));
  start_fault();
  submit_read();
  expect_failover_to_intact_member();
}

INSTANTIATE_TEST_SUITE_P(Roles, LargePacketDropTest, testing::Bool());

}  // namespace
}  // namespace buddy
