// Lookups, attaching and detaching.

#include <gmock/gmock.h>

#include "attachment/endpoint.h"
#include "client/client_fixture.h"

namespace buddy::test {
namespace {

using testing::ElementsAre;

class ClientAttachTest : public ClientFixture {
 protected:
  void start_attach(bool is_forced = false) {
    client->attach_volume("disk", is_forced, attach.make_callback());
  }

  Outcome<std::shared_ptr<AttachedVolume>> attach;
};

TEST_F(ClientAttachTest, RepeatsTheChangeWithTheTableVersionAndTheSameIdentifier) {
  start_attach(/*is_forced=*/true);
  const ReceivedRequest first = take_request(primary);
  first.reply_with_generation(5, ReplyStatus::kVersionMismatch);
  take_request(primary).reply({.status = ReplyStatus::kWaitingForClient});
  const ReceivedRequest request = take_request(primary);
  EXPECT_EQ(request.decode_change().expected_version(), 5);
  EXPECT_EQ(request.decode_change().id(), first.decode_change().id());
  EXPECT_TRUE(request.decode_change().open_library().is_forced());
  request.reply_with_generation(6);
  deliver_messages();
  attach.get_value()->read(0, 1, {});
  EXPECT_EQ(take_request(primary).generation, 6);
}

TEST_F(ClientAttachTest, OpensAnEndpointOnlyOfItsOwnVolume) {
  Endpoint endpoint{"disk", VolumeId{route.volume() + 1}, std::string(kTokenBytes, 't')};
  client->attach_volume(format_endpoint(endpoint), /*is_forced=*/false, attach.make_callback());
  deliver_messages();
  EXPECT_EQ(attach.get_error_code(), ErrorCode::kNotFound);
  endpoint.volume = VolumeId{route.volume()};
  client->attach_volume(format_endpoint(endpoint), /*is_forced=*/false, [](const auto&) {});
  EXPECT_EQ(take_request(primary).decode_change().open_token().token(), endpoint.token);
}

TEST_F(ClientAttachTest, ReportsOtherWriterWithoutRetry) {
  start_attach();
  proto::AttachmentResult refusal;
  refusal.set_error_code(to_integer(ErrorCode::kAttachedElsewhere));
  take_request(primary).reply_with_result(refusal);
  world.run_for(1s);
  EXPECT_EQ(attach.get_error_code(), ErrorCode::kAttachedElsewhere);
  EXPECT_TRUE(primary.requests.empty());
}

TEST_F(ClientAttachTest, RefusesSecondAttachInSameClient) {
  attach_volume();
  start_attach();
  deliver_messages();
  EXPECT_EQ(attach.get_error_code(), ErrorCode::kAttachedElsewhere);
  EXPECT_FALSE(volume->get_info().is_closed);
}

TEST_F(ClientAttachTest, WaitsForNewVolumeToStart) {
  route.set_epoch(0);
  start_attach();
  world.run_for(1s);
  EXPECT_TRUE(primary.requests.empty());
  set_configuration(10, 1, 2);
  EXPECT_TRUE(take_request(primary).decode_change().has_open_library());
}

TEST_F(ClientAttachTest, UndoesTimedOutAttach) {
  start_attach();
  const ReceivedRequest abandoned = take_request(primary);
  const ReceivedRequest inspection = take_request(primary, 6s);
  EXPECT_GT(inspection.connection_number, abandoned.connection_number);
  proto::AttachmentResult result;
  proto::Attachment& attachment = *result.mutable_table()->add_attachments();
  attachment.set_kind(proto::Attachment::LIBRARY);
  attachment.set_client(to_integer(primary.last_client));
  attachment.set_generation(1);
  inspection.reply_with_result(result);
  EXPECT_EQ(attach.get_error_code(), ErrorCode::kTimeout);
  EXPECT_EQ(take_request(primary).decode_change().release().generation(), 1);
}

TEST_F(ClientAttachTest, DetachWaitsForRequestsThenReleasesResources) {
  attach_volume();
  Outcome<> write;
  Outcome<> detach;
  write_block(0, write);
  volume->detach(detach.make_callback());
  deliver_messages();
  ASSERT_EQ(primary.requests.size(), 1);
  take_request(primary).reply();
  take_request(primary).reply();
  deliver_messages();
  volume.reset();
  world.run_for(6s);
  EXPECT_TRUE(write.has_succeeded());
  EXPECT_TRUE(detach.has_succeeded());
  EXPECT_THAT(controller.requests.back().unsubscribed_volumes(), ElementsAre(route.volume()));
  const size_t ping_count = primary.ping_count;
  world.run_for(3s);
  EXPECT_EQ(primary.ping_count, ping_count);
}

TEST_F(ClientAttachTest, BackgroundDetachOutlastsIoTimeout) {
  attach_volume();
  primary.stop();
  volume.reset();
  world.run_for(20s);
  primary.start();
  EXPECT_TRUE(take_request(primary, 1s).decode_change().has_release());
}

TEST_F(ClientAttachTest, ReattachFollowsBackgroundRelease) {
  attach_volume();
  volume.reset();
  const ReceivedRequest release = take_request(primary);
  start_attach();
  deliver_messages();
  EXPECT_TRUE(primary.requests.empty());
  release.reply_with_generation(2);
  EXPECT_EQ(take_request(primary).decode_change().expected_version(), 2);
}

TEST_F(ClientAttachTest, SendsKeepalivesWhileIdle) {
  attach_volume();
  for (int index = 0; index < 10; ++index) {
    const size_t ping_count = primary.ping_count;
    world.run_for(kClientKeepaliveInterval);
    EXPECT_GT(primary.ping_count, ping_count);
  }
}

TEST_F(ClientAttachTest, RunsNoTicksWhileIdle) {
  attach_volume();
  world.run_for(100ms);
  const uint64_t event_count = world.get_event_count();
  // The controller's next announcement is later.
  world.run_for(800ms);
  EXPECT_EQ(world.get_event_count(), event_count);
}

TEST_F(ClientAttachTest, SendsNoPingPerRequest) {
  attach_volume();
  primary.on_request = [](const ReceivedRequest& request) { request.reply(); };
  const size_t ping_count = primary.ping_count;
  for (int index = 0; index < 50; ++index) {
    volume->write(0, Buffer::allocate_zeroed(kBlockBytes), [](const Result<>&) {});
    world.run_for(100ms);
  }
  // Only those that sample the round trip.
  EXPECT_LE(primary.ping_count - ping_count, 17U);
}

TEST_F(ClientAttachTest, BatchesLookupsAndSharesChannels) {
  primary.on_request = [](const ReceivedRequest& request) { request.reply_with_generation(1); };
  std::deque<Outcome<std::shared_ptr<AttachedVolume>>> attaches(500);
  for (size_t index = 0; index < attaches.size(); ++index) {
    const std::string name = fmt::format("disk-{}", index);
    (controller.routes[name] = route).set_volume(100 + index);
    client->attach_volume(name, /*is_forced=*/false, attaches[index].make_callback());
  }
  world.run_for(1s);
  EXPECT_TRUE(std::ranges::all_of(attaches, [](auto& each) { return each.has_succeeded(); }));
  EXPECT_LE(controller.requests.size(), 3);
  EXPECT_EQ(primary.get_accepted_count(), 1);
}

TEST_F(ClientAttachTest, LookupDistinguishesUnknownNameFromOutage) {
  Outcome<VolumeInfo> unknown;
  Outcome<VolumeInfo> invalid;
  client->look_up_volume("other", unknown.make_callback());
  client->look_up_volume("\xff", invalid.make_callback());
  deliver_messages();
  EXPECT_EQ(unknown.get_error_code(), ErrorCode::kNotFound);
  EXPECT_EQ(invalid.get_error_code(), ErrorCode::kNotFound);

  controller.stop();
  Outcome<VolumeInfo> unanswered;
  client->look_up_volume("disk", unanswered.make_callback());
  world.run_for(5s);
  EXPECT_EQ(unanswered.get_error_code(), ErrorCode::kTimeout);
}

TEST_F(ClientAttachTest, LookupIgnoresLateAnswerToExpiredLookup) {
  client =
      create_client(client_host, {.controller_addresses = {"controller:1"}, .io_timeout = 500ms});
  world.run_for(50ms);
  network.block_link(controller_host, client_host);
  Outcome<VolumeInfo> expired;
  client->look_up_volume("disk", expired.make_callback());
  world.run_for(600ms);
  ASSERT_EQ(expired.get_error_code(), ErrorCode::kTimeout);

  route.set_volume(8);
  Outcome<VolumeInfo> current;
  client->look_up_volume("disk", current.make_callback());
  network.heal_partitions();
  world.run_for(500ms);
  EXPECT_EQ(current.get_value().id, VolumeId{8});
}

TEST_F(ClientAttachTest, ListsAllPages) {
  for (const char* name : {"a", "b", "e", "f"}) controller.routes[name] = route;
  std::array<Outcome<std::vector<std::string>>, 2> listings;
  for (auto& listing : listings) client->list_volumes(listing.make_callback());
  world.run_for(1s);
  for (auto& listing : listings) {
    EXPECT_THAT(listing.get_value(), ElementsAre("a", "b", "disk", "e", "f"));
  }
}

}  // namespace
}  // namespace buddy::test
