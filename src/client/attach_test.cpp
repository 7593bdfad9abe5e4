// Lookups, attaching and detaching.

#include <gmock/gmock.h>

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

TEST_F(ClientAttachTest, LearnsGenerationAndWaitsForPreviousHolder) {
  start_attach(/*is_forced=*/true);
  take_request(primary).reply({.status = ReplyStatus::kGenerationMismatch, .attach_generation = 5});
  take_request(primary).reply({.status = ReplyStatus::kUnavailable, .attach_generation = 5});
  const ReceivedRequest request = take_request(primary);
  EXPECT_EQ(request.attach_generation, 5);
  EXPECT_EQ(request.flags, kForceFlag);
  request.reply({.attach_generation = 6});
  deliver_messages();
  attach.get_value()->read(0, 1, {});
  EXPECT_EQ(take_request(primary).attach_generation, 6);
}

TEST_F(ClientAttachTest, ReportsOtherHolderWithoutRetry) {
  start_attach();
  take_request(primary).reply({.status = ReplyStatus::kAttachedElsewhere});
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
  EXPECT_EQ(take_request(primary).operation, Operation::kAttach);
}

TEST_F(ClientAttachTest, UndoesTimedOutAttach) {
  start_attach();
  const ReceivedRequest abandoned = take_request(primary);
  const ReceivedRequest first_detach = take_request(primary, 6s);
  EXPECT_GT(first_detach.connection_number, abandoned.connection_number);
  first_detach.reply({.attach_generation = 1});
  EXPECT_EQ(attach.get_error_code(), ErrorCode::kTimeout);
  const ReceivedRequest detach = take_request(primary);
  EXPECT_EQ(detach.operation, Operation::kDetach);
  EXPECT_EQ(detach.attach_generation, 1);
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
  EXPECT_EQ(take_request(primary, 1s).operation, Operation::kDetach);
}

TEST_F(ClientAttachTest, ReattachOvertakesUnansweredDetach) {
  attach_volume();
  volume.reset();
  take_request(primary);
  start_attach();
  // Expecting generation 1 makes generation 2, which the delayed detach cannot affect.
  EXPECT_EQ(take_request(primary).attach_generation, 1);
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
  primary.on_request = [](const ReceivedRequest& request) { request.reply(); };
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
