#include "cli/cluster/topology.h"

#include <cstring>

#include "cli/cluster/local_topology.h"
#include "config/config_fixture.h"

namespace buddy {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kBaseText = R"(independent_servers = true
defaults.server.data_directory = "/srv/disk{number}"
defaults.server.loops = 2
[[controller]]
host = "a"
zone = "a"
[[server]]
host = "a"
zone = "a"
rack = "a1"
count = 2
)";

class TopologyTest : public ConfigFixture {
 protected:
  Result<Topology> load_text(const std::string& text) const {
    return load_topology(write_file("topology.toml", text));
  }

  static std::vector<std::string> describe_servers(const Result<Topology>& topology) {
    if (!topology) return {topology.error().message};
    std::vector<std::string> lines;
    for (const ProcessSpecification* server : topology->get_processes(Role::kServer)) {
      lines.push_back(fmt::format("{} {} {} {}", server->name, server->rack, server->get_address(),
                                  server->data_directory));
    }
    return lines;
  }
};

TEST_F(TopologyTest, NumbersTheServersOfAHostAcrossEntries) {
  const auto topology = load_text(std::string(kBaseText) + R"(
[[server]]
host = "b"
zone = "b"
rack = "b1"
[[server]]
host = "a"
zone = "a"
rack = "a1"
)");
  EXPECT_THAT(describe_servers(topology),
              ElementsAre("a-1 a1 a:7100 /srv/disk1", "a-2 a1 a:7105 /srv/disk2",
                          "b-1 b1 b:7100 /srv/disk1", "a-3 a1 a:7110 /srv/disk3"));
}

TEST_F(TopologyTest, ServersShareTheirHostUnlessTheyAreDeclaredIndependent) {
  const auto list_physical_hosts = [this](const std::string& text) {
    const Topology topology = load_text(text).value();
    std::string hosts;
    for (const ProcessSpecification* server : topology.get_processes(Role::kServer))
      hosts += server->tuning.at("physical_host");
    std::erase_if(hosts, [](char character) { return character == '"' || character == '\''; });
    return hosts;
  };
  EXPECT_EQ(list_physical_hosts(kBaseText), "a-1a-2");

  const std::string one_host = std::strchr(kBaseText, '\n');
  const std::string added = "[[server]]\nhost = 'b'\nzone = 'a'\nrack = 'a1'\n";
  EXPECT_EQ(list_physical_hosts(one_host + added), "aab");
  for (const std::string& text : {one_host, one_host + added + "physical_host = 'A'"})
    EXPECT_THAT(get_error_message(load_text(text)), HasSubstr("but a volume needs 2 hosts"));
  EXPECT_THAT(get_error_message(load_text(one_host + added + "physical_host = ''")),
              HasSubstr("invalid physical_host ''"));
}

TEST_F(TopologyTest, RejectsConflictsAndInvalidDaemonKeys) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"port = 7002", ":12: server.port: controller-1 and a-1 both use port 7002 on a"},
      {"data_directory = '/srv'", ":12: server.data_directory: two processes on a use '/srv'"},
      {"name = 'x'", ":12: server.name: not allowed with count above 1"},
      {"cache = '1K'", ":12: server.cache: 1 KiB is below the minimum"},
      {"io_timeout = '1s'", ":12: server.io_timeout: unknown key"},
      {"[[gateway]]\nhost = 'a'\nname = 'a-2'", ":14: gateway.name: two processes are named 'a-2'"},
      {"[[gateway]]\nhost = '../a'", ":13: gateway.host: invalid host '../a'"},
      {"[[gateway]]\nhost = 'a:10809'", ":13: gateway.host: invalid host 'a:10809'"},
      {"[[gateway]]\nhost = 'a'\n[[gateway]]\nhost = 'a'",
       ":14: gateway.listen: gateway-a-1 and gateway-a-2 both listen on unix:/run/buddy/nbd.sock"},
      {"[[gateway]]\nhost = 'a'\n[[gateway]]\nhost = 'a'\nlisten = ['unix:/run/./buddy//nbd.sock']",
       "both listen on unix:/run/buddy/nbd.sock"},
      {"[[gateway]]\nhost = 'a'\nlisten = ['0.0.0.0:10809']\n"
       "[[gateway]]\nhost = 'a'\nlisten = ['127.0.0.1:10809']",
       "both listen on 127.0.0.1:10809"},
      {"[[gateway]]\nhost = 'b'\nzone = 'A'", ":14: gateway.zone: 'A' and the earlier 'a' differ"},
      {"[[gateway]]\nhost = 'A'", ":13: gateway.host: 'A' and the earlier 'a' differ only in case"},
      {"[[server]]\nhost = 'b'\nzone = 'a'\nrack = 'A1'", ":15: server.rack: 'A1' and the earlier"},
      {"data_directory = '~/{name}'", ":12: server.data_directory: '~' in "},
      {"data_directory = '$HOME/{name}'", ":12: server.data_directory: '$' in "},
      {"[[gateway]]\nhost = 'a'\nlisten = ['unix:~/nbd.sock']", ":14: gateway.listen: '~' in "},
      {"[[controller]]\nhost = 'b'\nzone = 'b'", "found 2 [[controller]] entries"},
      {"[settings]\npartner_count = 1", ":13: settings.partner_count: "}};
  for (const auto& [addition, expected] : cases) {
    EXPECT_THAT(get_error_message(load_text(kBaseText + addition)), HasSubstr(expected));
  }
}

TEST_F(TopologyTest, LocalTopologyGrowsWithoutChangingExistingServers) {
  LocalTopologyOptions options{
      .server_count = 2, .servers_per_rack = 1, .network_namespace_directory = "/run/netns"};
  const std::string text = format_local_topology(options).value();
  options.server_count = 4;
  const auto extended_text = extend_local_topology(text, load_text(text).value(), options);
  EXPECT_THAT(describe_servers(load_text(extended_text.value())),
              ElementsAre("server-1 rack-1-1 10.1.1.1:7100 ../../data/server-1",
                          "server-2 rack-2-1 10.2.1.1:7100 ../../data/server-2",
                          "server-3 rack-3-1 10.3.1.1:7100 ../../data/server-3",
                          "server-4 rack-1-2 10.1.2.1:7100 ../../data/server-4"));
}

}  // namespace
}  // namespace buddy
