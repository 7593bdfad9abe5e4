#include "client/shared_routes.h"

#include "client/client_fixture.h"
#include "client/completion_queue.h"

namespace buddy::test {
namespace {

class SharedRoutesTest : public ClientFixture {
 protected:
  struct Subscriber {
    std::unique_ptr<RouteSource> source;
    std::map<uint64_t, std::string> addresses;
    uint64_t epoch = 0;
    bool is_deleted = false;
  };

  SharedRoutesTest() {
    client.reset();
    connect_subscriber(first);
    connect_subscriber(second);
  }

  void connect_subscriber(Subscriber& subscriber, const std::string& zone = "zone-1") {
    subscriber.source = routes.create_source(
        client_host, {.controller_addresses = {"controller:1"}, .zone = zone},
        {.on_address =
             [&](const auto& entry) { subscriber.addresses[entry.disk()] = entry.address(); },
         .on_route = [&](const proto::Route& update) { subscriber.epoch = update.epoch(); },
         .on_deleted = [&](VolumeId) { subscriber.is_deleted = true; }});
    deliver_messages();
  }

  bool has_unsubscribed() const {
    return std::ranges::any_of(controller.requests, [](const proto::RouteRequest& request) {
      return !request.unsubscribed_volumes().empty();
    });
  }

  const VolumeId volume_id{route.volume()};
  CompletionQueue<std::function<void()>> posted_callbacks{
      client_host, [](std::function<void()>& callback) { callback(); }};
  SharedRoutes routes{client_host, [this](Runtime&, std::function<void()> callback) {
                        posted_callbacks.push(std::move(callback));
                      }};
  Subscriber first;
  Subscriber second;
};

TEST_F(SharedRoutesTest, OpensOneConnectionPerZone) {
  const size_t accepted_count = controller.get_accepted_count();
  Subscriber third;
  connect_subscriber(third);
  EXPECT_EQ(controller.get_accepted_count(), accepted_count);
  connect_subscriber(third, /*zone=*/"");
  EXPECT_EQ(controller.get_accepted_count(), accepted_count + 1);
}

TEST_F(SharedRoutesTest, KeepsSubscriptionUntilLastSubscriberEnds) {
  first.source->subscribe(volume_id);
  second.source->subscribe(volume_id);
  first.source->unsubscribe(volume_id);
  deliver_messages();
  set_configuration(/*epoch=*/11, /*primary_disk=*/2, /*buddy_disk=*/3);
  proto::RouteUpdate deletion;
  deletion.add_deleted_volumes(route.volume());
  controller.push_update(deletion);
  deliver_messages();
  EXPECT_EQ(first.epoch, 0);
  EXPECT_FALSE(first.is_deleted);
  EXPECT_EQ(second.epoch, 11);
  EXPECT_TRUE(second.is_deleted);
  EXPECT_FALSE(has_unsubscribed());

  second.source.reset();
  deliver_messages();
  EXPECT_TRUE(has_unsubscribed());
}

TEST_F(SharedRoutesTest, LaterSubscriberGetsEarlierAddresses) {
  first.source->subscribe(volume_id);
  deliver_messages();
  Subscriber third;
  connect_subscriber(third);
  EXPECT_EQ(third.addresses[1], "server-1:1");
}

TEST_F(SharedRoutesTest, DestroyingSourceCancelsOnlyItsOwnCallbacks) {
  Outcome<proto::Route> cancelled_lookup;
  Outcome<proto::Route> lookup;
  Outcome<std::vector<std::string>> listing;
  first.source->look_up("disk", kRootCell, cancelled_lookup.make_callback());
  second.source->look_up("disk", kRootCell, lookup.make_callback());
  second.source->list_names(listing.make_callback());
  first.source.reset();
  deliver_messages();
  EXPECT_TRUE(cancelled_lookup.is_pending());
  EXPECT_EQ(lookup.get_value().volume(), route.volume());
  EXPECT_EQ(listing.get_value(), std::vector<std::string>{"disk"});
}

}  // namespace
}  // namespace buddy::test
