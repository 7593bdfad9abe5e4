#include "etcd/launcher/received_database.h"

#include <atomic>
#include <filesystem>

#include "etcd/etcd_cluster_fixture.h"
#include "runtime/file_system.h"

namespace buddy {
namespace {

using ReceivedDatabaseTest = EtcdClusterFixture;

// Each probe of a silent leader, and each sleep, would delay every commit.
TEST_F(ReceivedDatabaseTest, MemberWhoseVoteIsNeededWaitsOnlyOnce) {
  const EtcdMemberOptions options = get_options(0);
  const auto client = HttpsClient::create(options.tls, {members_[1].client_address}).value();
  Result<std::string> database;
  ASSERT_TRUE(run_until([&] { return (database = download_database(*client, 30s)).has_value(); }));
  for (size_t index = 0; index < 3; ++index) kill_member(index);
  log_.reset();  // Its watchdog sends requests.
  std::atomic<int> request_count = 0;
  std::vector<std::unique_ptr<HttpsResponder>> responders;
  for (const std::string& address : {members_[1].client_address, members_[1].peer_address}) {
    responders.push_back(HttpsResponder::create(options.tls, address, [&](const HttpRequest&) {
                           ++request_count;
                           return HttpsResponse{503};
                         }).value());
  }
  MonotonicTime time{};
  ReceivedDatabaseVerifier verifier(
      options, members_[0], {[&] { return time; }, [&](Duration duration) { time += duration; }});
  const auto is_accepted = [&](const std::string& content) {
    const std::string path = get_data_path(0) + "/etcd/member/snap/tmp1";
    EXPECT_TRUE(replace_file(path, content));
    EXPECT_TRUE(verifier.remove_unverified_databases());
    return std::filesystem::exists(path);
  };
  ASSERT_TRUE(is_accepted(*database));

  // The next leader sends its own file, which is first seen incomplete.
  request_count = 0;
  const std::string incomplete_database = database->substr(0, 100);
  EXPECT_FALSE(is_accepted(incomplete_database));
  EXPECT_TRUE(is_accepted(*database));
  EXPECT_EQ(request_count, 0);
  EXPECT_EQ(time, MonotonicTime());

  // Repeated refusals are paced, and the peers are probed again.
  EXPECT_TRUE(run_until([&] { return !is_accepted(incomplete_database) && request_count > 0; }));
  EXPECT_GT(time, MonotonicTime());
}

}  // namespace
}  // namespace buddy
