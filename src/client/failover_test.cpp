// Retries, route changes and failure detection.

#include "client/client_fixture.h"
#include "health/channel_monitor.h"

namespace buddy::test {
namespace {

// Starts with one unanswered write.
class ClientFailoverTest : public ClientFixture {
 protected:
  ClientFailoverTest() {
    attach_volume();
    world.run_for(2s);
    write_block(0, write);
    first_attempt = take_request(primary);
  }

  Outcome<> write;
  ReceivedRequest first_attempt;
};

TEST_F(ClientFailoverTest, ResendsAtOnceOnNewRoute) {
  set_configuration(11, /*primary_disk=*/2, /*buddy_disk=*/3);
  const ReceivedRequest retry = take_request(buddy, kDeliveryTime);
  EXPECT_EQ(retry.epoch, Epoch{11});
  EXPECT_GT(retry.connection_number, first_attempt.connection_number);

  first_attempt.reply();
  deliver_messages();
  EXPECT_TRUE(write.is_pending());
  retry.reply();
  deliver_messages();
  EXPECT_TRUE(write.has_succeeded());
}

TEST_F(ClientFailoverTest, FollowsWrongEpochAndIgnoresOlderRoute) {
  first_attempt.reply({.status = ReplyStatus::kWrongEpoch, .epoch = Epoch{12}});
  const ReceivedRequest retry = take_request(primary, kDeliveryTime);
  EXPECT_EQ(retry.epoch, Epoch{12});
  set_configuration(11, /*primary_disk=*/2, /*buddy_disk=*/1);
  retry.reply({.status = ReplyStatus::kUnavailable});
  EXPECT_EQ(take_request(primary).epoch, Epoch{12});
  EXPECT_TRUE(buddy.requests.empty());
}

TEST_F(ClientFailoverTest, LeavesOldAddressThatRefusesTheEpoch) {
  controller.moved_disks[1] = "server-3:1";
  set_configuration(11, /*primary_disk=*/1, /*buddy_disk=*/2);
  take_request(primary).reply({.status = ReplyStatus::kWrongEpoch, .epoch = Epoch{10}});
  EXPECT_EQ(take_request(spare).operation, Operation::kWrite);
}

TEST_F(ClientFailoverTest, LeavesOldAddressThatAnswersHandoverAsEarlierPrimary) {
  controller.moved_disks[2] = "server-3:1";
  controller.push_route("disk");
  primary.stop();
  take_request(buddy, 1s).reply({.epoch = Epoch{9}});
  EXPECT_EQ(take_request(spare, 1s).operation, Operation::kHandover);
}

TEST_F(ClientFailoverTest, KeepsOldAddressThatServes) {
  controller.moved_disks[1] = "server-3:1";
  controller.push_route("disk");
  deliver_messages();
  first_attempt.reply({.epoch = Epoch{10}});
  deliver_messages();
  EXPECT_TRUE(write.has_succeeded());
  EXPECT_EQ(spare.get_accepted_count(), 0U);
}

TEST_F(ClientFailoverTest, BacksOffAndTimesOutWithinIoTimeout) {
  size_t attempt_count = 0;
  primary.on_request = [&](const ReceivedRequest& request) {
    ++attempt_count;
    request.reply({.status = ReplyStatus::kWrongEpoch, .epoch = Epoch{9}});
  };
  first_attempt.reply({.status = ReplyStatus::kNotPrimary, .epoch = Epoch{15}});
  world.run_for(4800ms);
  EXPECT_TRUE(write.is_pending());
  world.run_for(200ms);
  EXPECT_EQ(write.get_error_code(), ErrorCode::kTimeout);
  EXPECT_GE(attempt_count, 25);
  EXPECT_LE(attempt_count, 55);
}

TEST_F(ClientFailoverTest, SendsNoDataUntilARefusingServerIsThePrimary) {
  first_attempt.reply({.status = ReplyStatus::kNotPrimary});
  for (const ReplyStatus status : {ReplyStatus::kNotPrimary, ReplyStatus::kWrongEpoch}) {
    const ReceivedRequest probe = take_request(primary, 1s);
    EXPECT_TRUE(probe.payload.empty());
    EXPECT_EQ(probe.epoch, Epoch{});
    probe.reply({.status = status, .epoch = first_attempt.epoch});
  }
  const ReceivedRequest retry = take_request(primary);
  EXPECT_EQ(retry.operation, Operation::kWrite);
  EXPECT_EQ(retry.payload.size(), first_attempt.payload.size());
  EXPECT_TRUE(write.is_pending());
  retry.reply();
  deliver_messages();
  EXPECT_TRUE(write.has_succeeded());
}

TEST_F(ClientFailoverTest, ResendsAllRequestsAfterConnectionReset) {
  for (uint64_t block = 100; block < 108; ++block) {
    volume->write(block * kBlockBytes, Buffer::allocate_zeroed(kBlockBytes), {});
  }
  deliver_messages();
  primary.requests.clear();
  network.reset_connections(client_host, &primary_host);
  EXPECT_EQ(take_request(primary, 1s).offset_bytes, first_attempt.offset_bytes);
  deliver_messages();
  EXPECT_EQ(primary.requests.size(), 8U);
}

TEST_F(ClientFailoverTest, RefreshesRouteWhileRefused) {
  primary.on_request = [](const ReceivedRequest& request) {
    request.reply({.status = ReplyStatus::kNotPrimary});
  };
  primary.on_request(first_attempt);
  route.set_epoch(11);
  route.set_primary(3);
  EXPECT_EQ(take_request(spare, 1s).epoch, Epoch{11});
}

TEST_F(ClientFailoverTest, KeepsWaitingForSlowServerThatAnswersPings) {
  world.run_for(4s);
  EXPECT_EQ(primary.get_accepted_count(), 1);
  EXPECT_TRUE(primary.requests.empty());
  for (const ReceivedRequest& request : buddy.requests) {
    EXPECT_EQ(request.operation, Operation::kHandover);
  }
  first_attempt.reply();
  deliver_messages();
  EXPECT_TRUE(write.has_succeeded());
}

TEST_F(ClientFailoverTest, PingsLessOftenWhileThePrimaryHoldsARequest) {
  size_t segment_count = 0;
  network.set_send_observer([&](const StreamIdentity& stream, ByteSpan) {
    if (&stream.destination == &primary_host) ++segment_count;
  });
  world.run_for(1s);
  network.set_send_observer({});
  EXPECT_EQ(segment_count, 4U);
}

TEST_F(ClientFailoverTest, BurstOfRoutesDefersTheLinksToNewBuddiesUntilThePrimaryFails) {
  for (uint64_t disk = 10; disk < 20; ++disk) set_configuration(disk + 1, /*primary_disk=*/1, disk);
  set_configuration(30, /*primary_disk=*/1, /*buddy_disk=*/3);
  world.run_for(1s);
  EXPECT_EQ(spare.get_accepted_count(), 0U);
  primary.stop();
  EXPECT_EQ(take_request(spare, 200ms).operation, Operation::kHandover);
}

TEST_F(ClientFailoverTest, OpensADeferredLinkWithinFourSeconds) {
  for (uint64_t disk = 10; disk < 20; ++disk) set_configuration(disk + 1, /*primary_disk=*/1, disk);
  set_configuration(30, /*primary_disk=*/1, /*buddy_disk=*/3);
  world.run_for(4100ms);
  EXPECT_EQ(spare.get_accepted_count(), 1U);
}

TEST_F(ClientFailoverTest, SupersedesTimedOutWrite) {
  world.run_for(5s);
  EXPECT_EQ(write.get_error_code(), ErrorCode::kTimeout);
  volume->read(0, 512, {});
  EXPECT_GT(take_request(primary).connection_number, first_attempt.connection_number);
}

TEST_F(ClientFailoverTest, SupersedesUnansweredWriteAcrossReattach) {
  volume.reset();
  take_request(primary).reply_with_generation(2);
  attach_volume();
  volume->read(0, 512, {});
  EXPECT_GT(take_request(primary).connection_number, first_attempt.connection_number);
  EXPECT_TRUE(write.is_pending());
}

TEST_F(ClientFailoverTest, ResendsAfterConnectionReset) {
  network.reset_connections(client_host, &primary_host);
  EXPECT_GT(take_request(primary, 150ms).connection_number, first_attempt.connection_number);
}

TEST_F(ClientFailoverTest, ReopensSilentChannel) {
  network.partition_hosts(client_host, primary_host);
  world.run_for(2s);
  network.heal_partitions();
  const ReceivedRequest retry = take_request(primary, 2s);
  EXPECT_NE(retry.channel, first_attempt.channel);
  EXPECT_GT(retry.connection_number, first_attempt.connection_number);
}

TEST_F(ClientFailoverTest, RequestsHandoverFromPrimaryThatHoldsTheOldestRequest) {
  world.run_for(kMaxDetectionTime - 200ms);
  Outcome<> later_write;
  write_block(1, later_write);
  take_request(primary).reply();
  EXPECT_TRUE(buddy.requests.empty());
  const ReceivedRequest handover = take_request(buddy, 210ms);
  EXPECT_EQ(handover.operation, Operation::kHandover);
  EXPECT_EQ(decode_health(handover.flags), Health::kBlocked);
}

TEST_F(ClientFailoverTest, BacklogOfAnEarlierEpochIsNotReportedAtOnce) {
  world.run_for(kMaxDetectionTime + 100ms);
  set_configuration(11, /*primary_disk=*/2, /*buddy_disk=*/3);
  world.run_for(kMaxDetectionTime - 200ms);
  EXPECT_TRUE(spare.requests.empty());
  EXPECT_EQ(take_request(spare, 300ms).operation, Operation::kHandover);
}

TEST_F(ClientFailoverTest, OwnPauseIsNoStallOfThePrimary) {
  client_host.pause();
  world.run_for(2 * kMaxDetectionTime);
  client_host.resume();
  world.run_for(500ms);
  EXPECT_TRUE(buddy.requests.empty());
}

TEST_F(ClientFailoverTest, RequestsHandoverAndFollowsBuddyWithoutController) {
  controller.stop();
  network.partition_hosts(client_host, primary_host);
  world.run_for(ChannelMonitor::kLimits.min_timeout / 2);
  EXPECT_TRUE(buddy.requests.empty());
  const ReceivedRequest handover = take_request(buddy, ChannelMonitor::kLimits.min_timeout);
  EXPECT_EQ(handover.operation, Operation::kHandover);
  handover.reply({.status = ReplyStatus::kUnavailable});

  take_request(buddy, 1s).reply({.epoch = Epoch{11}});
  const ReceivedRequest retry = take_request(buddy, kDeliveryTime);
  EXPECT_EQ(retry.operation, Operation::kWrite);
  EXPECT_EQ(retry.epoch, Epoch{11});
}

TEST_F(ClientFailoverTest, PathThatDropsLargePacketsStaysUnreachableAfterReconnect) {
  network.get_link(primary_host, client_host).conditions.max_segment_bytes = 1500;
  network.reset_connections(client_host, &primary_host);
  EXPECT_EQ(take_request(buddy, 1s).operation, Operation::kHandover);
}

TEST_F(ClientFailoverTest, OwnPauseCausesNoHandoverOrReconnect) {
  client_host.pause();
  world.run_for(3s);
  client_host.resume();
  world.run_for(1s);
  EXPECT_TRUE(buddy.requests.empty());
  EXPECT_EQ(primary.get_accepted_count(), 1);
}

TEST_F(ClientFailoverTest, HandoverOmitsTheTimeInWhichBothMembersWereUnreachable) {
  network.isolate_host(client_host);
  world.run_for(3s);
  network.heal_partitions();
  network.partition_hosts(client_host, primary_host);
  // The first may have been sent before the buddy's link failed.
  for (int count = 0; count < 2; ++count) {
    const ReceivedRequest handover = take_request(buddy, 3s);
    EXPECT_EQ(handover.operation, Operation::kHandover);
    EXPECT_LT(1ms * handover.length_bytes, 2 * kHandoverInterval);
  }
}

TEST_F(ClientFailoverTest, ResubscribesInNewSession) {
  controller.stop();
  set_configuration(11, /*primary_disk=*/3, /*buddy_disk=*/2);
  controller.start();
  EXPECT_EQ(take_request(spare, 2s).epoch, Epoch{11});
}

TEST_F(ClientFailoverTest, FencingFailsCurrentAndLaterRequests) {
  Outcome<> queued;
  write_block(0, queued);
  first_attempt.reply({.status = ReplyStatus::kFenced});
  deliver_messages();
  Outcome<> later;
  write_block(1, later);
  deliver_messages();
  for (const auto* outcome : {&write, &queued, &later}) {
    EXPECT_EQ(outcome->get_error_code(), ErrorCode::kFenced);
  }
  EXPECT_TRUE(volume->get_info().is_closed);
  EXPECT_TRUE(primary.requests.empty());
}

TEST_F(ClientFailoverTest, DeletionFailsRequests) {
  proto::RouteUpdate update;
  update.add_deleted_volumes(route.volume());
  controller.push_update(update);
  deliver_messages();
  ASSERT_EQ(write.get_error_code(), ErrorCode::kNotFound);
  EXPECT_EQ(write.result.value().error().message, "volume 'disk' has been deleted");
}

using SubmitDelayTest = ClientFixture;

TEST_F(SubmitDelayTest, CountsTowardsTheTimeoutUpToHalfOfIt) {
  for (const auto& [delay, remaining_time] : {std::pair{1s, 3s}, {10s, 2s}}) {
    volume.reset();
    client = create_client(client_host, {.controller_addresses = {"controller:1"},
                                         .io_timeout = 4s,
                                         .get_submit_delay = [delay = delay] { return delay; }});
    attach_volume();
    Outcome<> write;
    write_block(0, write);
    world.run_for(remaining_time - 200ms);
    EXPECT_TRUE(write.is_pending());
    world.run_for(200ms);
    ASSERT_EQ(write.get_error_code(), ErrorCode::kTimeout);
    deliver_messages();
    primary.requests.clear();
  }
}

// A gateway's volume, which starts with one unanswered read.
class UnansweredReadTest : public ClientFixture {
 protected:
  static constexpr Duration kIoTimeout = kMaxDetectionTime * 3 / 4;

  UnansweredReadTest() {
    client = create_client(client_host,
                           {.controller_addresses = {"controller:1"}, .io_timeout = kIoTimeout});
    primary.on_request = [](const ReceivedRequest& request) {
      if (request.operation != Operation::kRead) request.reply();
    };
    Outcome<std::shared_ptr<OpenVolume>> open;
    client->open_volume("disk", open.make_callback());
    world.run_for(2s);
    open_volume = open.get_value();
    volume = open_volume->create_view({.generation = 1});
    volume->read(0, kBlockBytes, read.make_callback());
  }

  std::shared_ptr<OpenVolume> open_volume;
  Outcome<Buffer> read;
};

TEST_F(UnansweredReadTest, DelaysNeitherAChangeNorOtherBlocks) {
  Outcome<> blocked_write;
  Outcome<proto::AttachmentResult> change;
  Outcome<> write;
  write_block(0, blocked_write);
  open_volume->change_attachments({}, change.make_callback());
  write_block(1, write);
  world.run_for(100ms);
  EXPECT_TRUE(change.has_succeeded());
  EXPECT_TRUE(write.has_succeeded());
  EXPECT_TRUE(read.is_pending() && blocked_write.is_pending());
}

TEST_F(UnansweredReadTest, BlocksAnotherViewUntilItsOwnIsDestroyed) {
  Outcome<> dropped_write;
  write_block(0, dropped_write);
  std::shared_ptr<AttachedVolume> view =
      std::exchange(volume, open_volume->create_view({.generation = 2}));
  Outcome<> write;
  write_block(0, write);
  world.run_for(100ms);
  EXPECT_TRUE(write.is_pending());
  view.reset();
  world.run_for(100ms);
  EXPECT_TRUE(write.has_succeeded());
  EXPECT_TRUE(dropped_write.is_pending());
}

TEST_F(UnansweredReadTest, FencingClosesOnlyOneView) {
  primary.on_request = [](const ReceivedRequest& request) {
    request.reply({.status = request.generation == 1 ? ReplyStatus::kFenced : ReplyStatus::kOk});
  };
  Outcome<> fenced_write;
  write_block(1, fenced_write);
  const auto fenced_view = std::exchange(volume, open_volume->create_view({.generation = 2}));
  Outcome<> write;
  write_block(0, write);
  world.run_for(100ms);
  EXPECT_EQ(read.get_error_code(), ErrorCode::kFenced);
  EXPECT_TRUE(fenced_view->get_info().is_closed);
  EXPECT_TRUE(write.has_succeeded());
}

TEST_F(UnansweredReadTest, StallOutlastsATimeoutAndAChange) {
  world.run_for(kIoTimeout + 100ms);
  ASSERT_EQ(read.get_error_code(), ErrorCode::kTimeout);
  ASSERT_TRUE(buddy.requests.empty());
  open_volume->change_attachments({}, [](const auto&) {});
  volume->read(0, kBlockBytes, [](const Result<Buffer>&) {});
  EXPECT_EQ(take_request(buddy, kMaxDetectionTime / 2).operation, Operation::kHandover);
}

}  // namespace
}  // namespace buddy::test
