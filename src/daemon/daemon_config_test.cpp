#include "daemon/daemon_config.h"

#include <sys/resource.h>

#include <fmt/ranges.h>
#include <boost/algorithm/string/replace.hpp>

#include "config/config_fixture.h"
#include "rpc/key_file.h"

namespace buddy {
namespace {

using testing::HasSubstr;

constexpr const char* kServerText = R"([cluster]
controllers = ["control:7000"]
key_file = "../cluster.key"
[server]
name = "s1"
zone = "a"
rack = "a1"
address = "store1:7100"
data_directory = "data"
loops = 2
capacity = "10G"
)";

class DaemonConfigTest : public ConfigFixture {
 protected:
  DaemonConfigTest() {
    const Key key = make_shared_cluster_key(generate_secret());
    CHECK(save_key(directory_ / "cluster.key", key));
    CHECK(save_key(directory_ / "client.key", derive_key(key, make_shared_client_principal())));
  }

  Result<ServerConfig> load_edited(const std::string& original, const std::string& replacement) {
    const auto text = boost::replace_all_copy(std::string(kServerText), original, replacement);
    return load_server_config(write_file("server/s1.toml", text));
  }
};

TEST_F(DaemonConfigTest, GivesEachLoopItsOwnPortsStoreAndShare) {
  const auto loops = load_edited("", "").and_then(prepare_server_loops);
  ASSERT_TRUE(loops) << get_error_message(loops);
  ASSERT_EQ(loops->size(), 2);
  const ServerOptions& loop = loops->back();
  EXPECT_EQ(loop.address, "store1:7102");
  EXPECT_EQ(loop.fill_address, "store1:7103");
  EXPECT_THAT(loop.fill_listen_address, testing::AnyOf("[::]:7103", "0.0.0.0:7103"));
  EXPECT_EQ(loop.store_path, directory_ / "server/data/loop-1.store");
  EXPECT_EQ(loop.capacity_bytes, 5 * kGiB);
}

TEST_F(DaemonConfigTest, ListensOnlyOnALiteralAddress) {
  const auto loops = load_edited("store1", "[::1]").and_then(prepare_server_loops);
  ASSERT_TRUE(loops) << get_error_message(loops);
  EXPECT_EQ(loops->front().listen_address, "[::1]:7100");
}

TEST_F(DaemonConfigTest, RefusesACapacityAboveTheFileSystem) {
  EXPECT_THAT(get_error_message(load_edited("10G", "1000T").and_then(prepare_server_loops)),
              testing::HasSubstr("capacity 1000 TiB exceeds"));
  const auto loops =
      load_edited(R"("10G")", "\"1000T\"\nallow_overcommit = true").and_then(prepare_server_loops);
  ASSERT_TRUE(loops) << get_error_message(loops);
  EXPECT_EQ(loops->front().capacity_bytes, 500 * kTiB);
}

TEST_F(DaemonConfigTest, KeepsTheCapacityWithinTheLargestFile) {
  rlimit original{};
  getrlimit(RLIMIT_FSIZE, &original);
  const rlimit lowered{kGiB, original.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &lowered), 0);
  const auto configured = load_edited("", "").and_then(prepare_server_loops);
  const auto defaulted = load_edited(R"(capacity = "10G")", "").and_then(prepare_server_loops);
  setrlimit(RLIMIT_FSIZE, &original);
  EXPECT_THAT(get_error_message(configured), testing::HasSubstr("set loops to at least 10"));
  ASSERT_TRUE(defaulted) << get_error_message(defaulted);
  EXPECT_EQ(defaulted->front().capacity_bytes, kGiB);
}

TEST_F(DaemonConfigTest, RefusesToOrphanAStore) {
  write_file("server/data/loop-2.store", "");
  EXPECT_THAT(get_error_message(load_edited("", "").and_then(prepare_server_loops)),
              HasSubstr("set loops to at least 3"));
}

TEST_F(DaemonConfigTest, AcceptsWindowsLineEndingsAndAByteOrderMark) {
  EXPECT_TRUE(load_edited("\n", "\r\n"));
  EXPECT_TRUE(load_edited("[cluster]", "\xEF\xBB\xBF[cluster]"));
}

TEST_F(DaemonConfigTest, SmallGatewayBufferIsReportedByItsKey) {
  const auto path = write_file("gateway.toml", "[gateway]\ntotal_buffer = \"64M\"\n");
  EXPECT_THAT(
      get_error_message(load_gateway_config(path)),
      HasSubstr("gateway.toml:2: gateway.total_buffer: 64 MiB is below the minimum of 128 MiB"));
}

TEST_F(DaemonConfigTest, ErrorsNameFileLineAndKey) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"rack =", "rak =", "s1.toml:7: server.rak: unknown key"},
      {"rack = \"a1\"\n", "", "s1.toml:4: server.rack: required key is missing"},
      {"\"a\"", "1", "s1.toml:6: server.zone: expected a non-empty quoted string, found 1"},
      {"= 2", "= 0", "s1.toml:10: server.loops: expected an integer from 1 to 64, found 0"},
      {"10G", "10Q", "s1.toml:11: server.capacity: invalid size '10Q'"},
      {"\"10G\"", "10G", "s1.toml:11: invalid TOML"},
      {":7100", "", "s1.toml:8: server.address: "},
      {":7100", ":65534", "s1.toml:8: server.address: loops = 2 needs 4 consecutive ports"},
      {":7100", ":0", "s1.toml:8: server.address: invalid address 'store1:0'"},
      {"store1", "127.0.0.1 ", "s1.toml:8: server.address: invalid address '127.0.0.1 :7100'"},
      {"store1", "0.0.0.0", "s1.toml:8: server.address: other machines cannot connect to 0.0.0.0"},
      {"control:", " control:", "s1.toml:2: cluster.controllers: invalid address ' control:7000'"},
      {"\"data\"", R"("a\u0000b")", "s1.toml:9: server.data_directory: the path contains a NUL"},
      {"rack", fmt::to_string(fmt::join(std::vector(200'000, 'a'), ".")),
       "s1.toml:7: the line has"},
      {"\"s1\"", "\"../s1\"", "s1.toml:5: server.name: invalid name '../s1'"},
      {"[\"control:7000\"]", "[]", "s1.toml:2: cluster.controllers: expected a non-empty list"},
      {"cluster.key", "absent.key", "s1.toml:3: cluster.key_file: "},
      {"cluster.key", "client.key", "has the role shared-client"},
      {"[server]", "[gateway]", "s1.toml: no [server] table"}};
  for (const auto& [original, replacement, expected] : cases) {
    EXPECT_THAT(get_error_message(load_edited(original, replacement)), HasSubstr(expected));
  }
}

}  // namespace
}  // namespace buddy
