#include "server/fill_receiver.h"

#include "replication/wire_codec.h"
#include "server/copy_checker.h"
#include "server/testing/mock_host.h"
#include "storage/testing/store_fixture.h"

namespace buddy {
namespace {

// The test is the source of a fill whose block 0 has two versions, one in each frame.
class FillReceiverTest : public storage::StoreTestBase {
 protected:
  static constexpr Epoch kNumber{5};
  static constexpr Sequence kSnapshot = 2;
  static constexpr Sequence kStartSequence = kSnapshot + 1;

  FillReceiverTest() {
    ON_CALL(replica_host_, get_runtime).WillByDefault(testing::ReturnRef(host));
    ON_CALL(replica_host_, get_store).WillByDefault(testing::ReturnRef(*store));
    ON_CALL(replica_host_, get_disk_scheduler).WillByDefault(testing::ReturnRef(scheduler_));
    ON_CALL(replica_host_, get_control_batch).WillByDefault(testing::ReturnRef(control_batch_));
    ON_CALL(replica_host_, get_condition).WillByDefault(testing::ReturnPointee(&condition));
    receiver_.emplace(replica_host_, replicas_, statistics_);
    receiver_->update_gate(/*is_budget_available=*/true);
    store->set_handlers({[this] { receiver_->handle_store_progress(); }, [](const Error&) {}});
  }

  // Returns the block at which the fill resumes.
  uint64_t open_fill(Epoch number, VolumeId volume = kVolume) {
    reply_.reset();
    channel_->send(FillOpen{volume, number, store->get_disk_id()},
                   encode_fill_payload(ranges_, {}));
    wait_until([this] { return reply_.has_value(); });
    EXPECT_EQ(reply_.value().is_refused, 0);
    return reply_.value().next_block;
  }

  // Returns whether the frame was stored.
  bool send_version(Sequence version, uint64_t next_block, Sequence source_watermark = 0) {
    reply_.reset();
    const Extent extent{ExtentKind::kData, 0, 1, version, storage::make_data(0, 1, version)};
    channel_->send(
        FillData{kVolume, kNumber, 0, next_block, /*range_count=*/1, 0, source_watermark},
        encode_fill_payload(ranges_, {extent}, {{kSnapshot}, kSnapshot}));
    wait_until([this] { return reply_.has_value(); });
    return reply_.value().is_refused == 0;
  }

  bool send_first_frame() { return send_version(kSnapshot - 1, /*next_block=*/0); }
  bool send_last_frame() { return send_version(kSnapshot + 1, /*next_block=*/1); }

  // Makes the target a restarted buddy whose log ends at kStartSequence.
  void become_member() {
    store->accept_prepare(kVolume, {.epoch = Epoch{4}, .start_sequence = kStartSequence});
    proto::ControllerMessage message;
    proto::VolumeView& view = *message.add_views();
    view.set_volume(to_integer(kVolume));
    view.set_epoch(4);
    view.set_buddy(to_integer(store->get_disk_id()));
    replicas_.handle_controller_message(message);
  }

  bool has_diverged(Sequence limit) {
    CopyChecker checker(replica_host_, "store");
    proto::CopyCheck check;
    check.set_volume(to_integer(kVolume));
    check.set_limit(limit);
    control_batch_.Clear();
    ON_CALL(replica_host_, get_control_session).WillByDefault(testing::Return(1));
    checker.check_copy(check);
    wait_until([&] {
      checker.send_durable_results();
      return !control_batch_.checked_copies().empty();
    });
    return control_batch_.checked_copies(0).has_diverged();
  }

  // Returns how many results the controller has got after a while.
  int count_results() {
    world.run_for(2 * FillResultBatcher::kInterval);
    return control_batch_.fill_results_size();
  }
  void update_sources() { receiver_->update_sources(); }

  proto::ServerCondition condition{};

 private:
  const SequenceRanges ranges_{{0, kSnapshot + 1}};
  std::optional<FillReply> reply_;
  proto::ServerMessage control_batch_;
  testing::NiceMock<MockHost> replica_host_;
  DiskScheduler scheduler_{host};
  ReplicaTable replicas_{replica_host_};
  TrafficStatistics statistics_{MonotonicTime{}};
  std::optional<FillReceiver> receiver_;
  KeyAdmission admission_;
  Acceptor acceptor_{
      host, {}, admission_, [this](std::unique_ptr<Connection> connection, Frame& frame) {
        receiver_->accept_connection(std::move(connection), frame);
      }};
  const std::unique_ptr<Listener> listener_ =
      host.listen("server:1", [this](auto stream) { acceptor_.accept(std::move(stream)); }).value();
  const std::unique_ptr<Channel> channel_ = connect_channel(
      world.add_host("source"), "server:1", {}, Service::kServer,
      {.on_frame = [this](Frame& frame) { ASSERT_TRUE(frame.decode_header(reply_.emplace())); },
       .on_closed = [](const Error& error) { ADD_FAILURE() << error.message; }});
};

TEST_F(FillReceiverTest, RefusedFrameEndsTheFillUntilItIsOpenedAgain) {
  open_fill(kNumber);
  condition = proto::CONDITION_FULL_DISK;
  EXPECT_FALSE(send_first_frame());
  condition = {};
  EXPECT_FALSE(send_last_frame());

  EXPECT_EQ(open_fill(kNumber), 0);
  EXPECT_TRUE(send_first_frame());
  EXPECT_TRUE(send_last_frame());
  EXPECT_EQ(open_fill(kNumber), 1);
}

TEST_F(FillReceiverTest, ResultOfTheLastFillIsSentAtOnce) {
  open_fill(kNumber);
  EXPECT_TRUE(send_version(kSnapshot, kMaxVolumeBlocks));
  EXPECT_EQ(count_results(), 1);
}

TEST_F(FillReceiverTest, ResultOfASmallFillWaitsForTheOtherFillsUntilTheNextUpdate) {
  open_fill(kNumber);
  open_fill(Epoch{6}, VolumeId{to_integer(kVolume) + 1});
  EXPECT_TRUE(send_version(kSnapshot, kMaxVolumeBlocks));
  EXPECT_EQ(count_results(), 0);
  update_sources();
  EXPECT_EQ(count_results(), 1);
}

TEST_F(FillReceiverTest, ReleaseAndPrepareBetweenTwoFramesEndTheFill) {
  open_fill(kNumber);
  EXPECT_TRUE(send_first_frame());
  store->release_copy(kVolume, Epoch{6});
  store->accept_prepare(kVolume, {.epoch = Epoch{7}, .start_sequence = kSnapshot + 1});
  EXPECT_FALSE(send_last_frame());
  EXPECT_EQ(open_fill(Epoch{8}), 0);
}

TEST_F(FillReceiverTest, CopyHasDivergedIfItsFillDependsOnALostEntry) {
  become_member();
  store->append_entry(kVolume,
                      {.sequence = kStartSequence + 1, .kind = EntryKind::kZero, .block_count = 1});
  open_fill(kNumber);
  ASSERT_TRUE(send_version(kStartSequence, /*next_block=*/1, kStartSequence + 1));
  EXPECT_FALSE(has_diverged(kStartSequence + 1));
  EXPECT_TRUE(has_diverged(kStartSequence));
}

TEST_F(FillReceiverTest, RestartedMemberRefusesAFillThatDependsOnEntriesBeyondItsLog) {
  become_member();
  open_fill(kNumber);
  EXPECT_TRUE(send_version(kStartSequence, /*next_block=*/0, kStartSequence));
  EXPECT_FALSE(send_version(kStartSequence, /*next_block=*/1, kStartSequence + 1));
}

}  // namespace
}  // namespace buddy
