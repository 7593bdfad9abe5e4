#include "client/route_directory.h"

#include "client/client_fixture.h"

namespace buddy::test {
namespace {

using RouteDirectoryTest = ClientFixture;

// A standby that has just taken over would answer twice, because the new session repeats the
// request. The second answer would then be taken for that of a later request.
TEST_F(RouteDirectoryTest, SendsStandbysOnlySubscriptions) {
  ScriptedController first{world.add_host("first")};
  ScriptedController second{world.add_host("second")};
  RouteDirectory directory(client_host, {.controller_addresses = {"first:1", "second:1"}},
                           {.on_address = [](const proto::DiskAddress&) {}});
  world.run_for(50ms);
  directory.subscribe(VolumeId{7});
  directory.look_up("disk", [](const auto&) {});
  directory.list_names([](const auto&) {});
  deliver_messages();
  const std::array requests{first.requests.at(0), second.requests.at(0)};
  EXPECT_EQ(std::ranges::count(requests, 1, &proto::RouteRequest::volumes_size), 2);
  EXPECT_EQ(std::ranges::count(requests, 1, &proto::RouteRequest::names_size), 1);
  EXPECT_EQ(std::ranges::count_if(requests, &proto::RouteRequest::has_list_names_after), 1);
}

}  // namespace
}  // namespace buddy::test
