#include "cli/cluster/rack_cells.h"

#include <fmt/ranges.h>

#include "cli/cluster/local_topology.h"
#include "config/config_fixture.h"

namespace buddy {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class RackCellsTest : public ConfigFixture {
 protected:
  Result<Topology> load_text(const std::string& text) const {
    return load_topology(write_file("topology.toml", text), /*are_servers_independent=*/false);
  }

  // Each rack's name begins with its zone. Returns "RACK=CELL" for each, or the error.
  std::string assign(uint32_t cell_count, const std::vector<std::string>& rack_names,
                     const std::string& last_keys = "") {
    std::string text =
        fmt::format("cell_count = {}\n[[controller]]\nhost = 'c'\nzone = 'a'\n", cell_count);
    for (const std::string& rack : rack_names)
      text += fmt::format("[[server]]\nhost = '{0}'\nzone = '{1}'\nrack = '{0}'\n", rack, rack[0]);
    Result<Topology> topology = load_text(root_keys + text + last_keys);
    RackCells next_racks = racks;
    const Result<> result = topology ? assign_racks(*topology, next_racks) : Result<>();
    if (!topology || !result) return (topology ? result.error() : topology.error()).message;
    racks = next_racks;
    std::vector<std::string> cells;
    for (const ProcessSpecification* server : topology->get_processes(Role::kServer))
      cells.push_back(fmt::format("{}={}", server->rack, server->cell.value()));
    return fmt::to_string(fmt::join(cells, " "));
  }

  std::vector<std::string> describe_control_processes(const std::string& text) const {
    const Result<Topology> topology =
        load_text(text +
                  "[[server]]\nhost = 's'\nzone = 'a'\nrack = 'a'\n[[server]]\nhost = 't'\n"
                  "zone = 'a'\nrack = 'a'\n");
    if (!topology) return {topology.error().message};
    std::vector<std::string> lines;
    for (const ProcessSpecification& process : topology->processes) {
      if (process.role != Role::kServer)
        lines.push_back(fmt::format("{} {}", process.name, process.get_address()));
    }
    return lines;
  }

  RackCells racks;
  std::string root_keys;
};

TEST_F(RackCellsTest, ReorderedAddedAndRemovedRacksKeepTheirCells) {
  EXPECT_EQ(assign(1, {"a1", "b1"}), "a1=0 b1=0");
  EXPECT_EQ(assign(2, {"a2", "b2", "a1", "b1"}), "a2=1 b2=1 a1=0 b1=0");
  EXPECT_EQ(assign(2, {"a3", "b2", "a1", "b1"}), "a3=1 b2=1 a1=0 b1=0");
  EXPECT_EQ(assign(2, {"a4", "a2", "a3", "b2", "a1", "b1"}), "a4=0 a2=1 a3=1 b2=1 a1=0 b1=0");
  const auto path = write_file("cells.txt", "");
  ASSERT_TRUE(write_rack_cells(path, racks));
  EXPECT_EQ(read_rack_cells(path).value(), racks);
}

TEST_F(RackCellsTest, RefusesWhatWouldMoveOrWeakenACell) {
  EXPECT_EQ(assign(1, {"a1", "b1"}), "a1=0 b1=0");
  EXPECT_THAT(assign(2, {"a1", "b1", "a2"}), HasSubstr("cell 1 would have no server in zone b"));
  EXPECT_THAT(assign(2, {"a2", "b2", "a1", "b1"}, "cell = 1"), HasSubstr("b/b1 is in cell 0"));
  EXPECT_THAT(assign(2, {"a1", "b1", "a2", "b2"}, "physical_host = 'b1'"),
              HasSubstr("would be in two cells"));
  EXPECT_EQ(assign(2, {"a1", "b1", "a2", "b2"}), "a1=0 b1=0 a2=1 b2=1");
  EXPECT_THAT(assign(1, {"a1", "b1"}), HasSubstr("cannot lose cells"));
  for (const char* text : {"a/a1", "a1 0", "a/a1 256", "a/a1 -1", "a/a1 0 0", "a/a1 0\na/a1 1"})
    EXPECT_THAT(get_error_message(read_rack_cells(write_file("cells.txt", text))),
                HasSubstr("expected ZONE/RACK"));
}

TEST_F(RackCellsTest, RemovedCellGetsNoRack) {
  EXPECT_EQ(assign(2, {"a1", "b1", "a2", "b2"}), "a1=0 b1=0 a2=1 b2=1");
  root_keys = "removed_cells = [1]\n";
  EXPECT_THAT(assign(2, {"a1", "b1", "a2"}), HasSubstr("is in the removed cell 1"));
  EXPECT_EQ(assign(3, {"a1", "b1", "a3", "b3"}), "a1=0 b1=0 a3=2 b3=2");
}

TEST_F(RackCellsTest, EachControllerEntryServesItsCells) {
  const std::string text = "cell_count = 3\n[[controller]]\nhost = 'c'\nzone = 'a'\n";
  EXPECT_THAT(describe_control_processes(text),
              ElementsAre("etcd-1 c:7020", "etcd-1-cell-1 c:17003", "etcd-1-cell-2 c:17009",
                          "controller-1 c:7000", "controller-1-cell-1 c:17000",
                          "controller-1-cell-2 c:17006"));
  const std::string other = "[[controller]]\nhost = 'd'\nzone = 'a'\nname = 'x'\n";
  EXPECT_THAT(describe_control_processes(text + other + "cells = [1]\ncell_port = 9000\n"),
              ElementsAre("etcd-1 c:7020", "etcd-1-cell-1 d:9003", "etcd-1-cell-2 c:17009",
                          "controller-1 c:7000", "x-cell-1 d:9000", "controller-1-cell-2 c:17006"));
  EXPECT_THAT(describe_control_processes(text + other)[0], HasSubstr("entries for cell 0"));
  EXPECT_THAT(describe_control_processes(text + other + "cells = [3]\n")[0],
              HasSubstr("integers from 0 to 2"));
}

TEST_F(RackCellsTest, LocalClusterGainsACellWithItsOwnRacks) {
  LocalTopologyOptions options{.server_count = 3, .network_namespace_directory = "/run/netns"};
  std::string text = format_local_topology(options).value();
  for (const uint32_t cell_count : {2, 3}) {
    Topology topology = load_text(text).value();
    options.cell_count = cell_count;
    EXPECT_THAT(get_error_message(extend_local_topology(text, topology, options)),
                HasSubstr("expected 3 more"));
    options.server_count = 3 * cell_count;
    text = extend_local_topology(text, topology, options).value();
  }
  const Topology topology = load_text(text).value();
  const auto servers = topology.get_processes(Role::kServer, CellId{2});
  ASSERT_EQ(servers.size(), 3U);
  EXPECT_EQ(servers[1]->name + " " + servers[1]->rack, "server-8 rack-2-3");
  EXPECT_EQ(topology.get_processes(Role::kEtcd, CellId{2}).size(), 3U);
}

}  // namespace
}  // namespace buddy
