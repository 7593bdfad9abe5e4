#include "etcd/launcher/member_peers.h"

#include <thread>

#include "runtime/event_loop_fixture.h"

namespace buddy {
namespace {

class MemberPeersTest : public EventLoopFixture {};

TEST_F(MemberPeersTest, ReachesALauncherOnABusyHost) {
  ASSERT_TRUE(generate_tls_files(get_path("tls")));
  const EtcdMemberOptions options{.name = "a",
                                  .members = {{"a", reserve_address(), reserve_address()},
                                              {"b", reserve_address(), reserve_address()}},
                                  .tls = get_tls_files(get_path("tls"))};
  const auto responder =
      HttpsResponder::create(options.tls, options.members[1].peer_address, [](const HttpRequest&) {
        std::this_thread::sleep_for(700ms);
        return encode_launcher_report({.state = MemberState::kEmptyAuthorized});
      });
  MemberPeers peers = MemberPeers::create(options, options.members[0]).value();
  EXPECT_TRUE(
      run_until([&] { return peers.fetch_reports()[0].state == MemberState::kEmptyAuthorized; }));
}

}  // namespace
}  // namespace buddy
