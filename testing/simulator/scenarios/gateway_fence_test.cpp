// The fence of a gateway, when the leaders' lists of its volumes are outdated or absent.

#include "admin/gateway_fence.h"

#include "simulator/known_miss.h"
#include "simulator/scenarios/cell_fixture.h"
#include "simulator/scenarios/simulated_command.h"

namespace buddy {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class GatewayFenceTest : public CellTest {
 protected:
  VolumeId create_volume(uint32_t cell, const std::string& name) {
    EXPECT_TRUE(create(cell, name));
    return cells.get_cell(cell).get_state().volume_ids.at(name);
  }

  SimulatedCluster& get_cell_of(VolumeId volume) {
    return cells.get_cell(to_integer(get_cell(volume)));
  }

  void attach_volume(VolumeId volume, const std::string& gateway) {
    proto::AttachmentChange change = make_attach("at-" + gateway);
    change.mutable_attach()->set_gateway(gateway);
    change.mutable_attach()->set_is_shared(true);
    EXPECT_TRUE(get_cell_of(volume).change_attachments(volume, change));
  }

  std::vector<std::string> list_gateways(VolumeId volume) {
    const auto result = get_cell_of(volume).change_attachments(volume, make_inspection()).value();
    std::vector<std::string> gateways;
    for (const auto& attachment : result.table().attachments())
      gateways.push_back(attachment.gateway());
    return gateways;
  }

  FenceReport fence_gateway() {
    SimulatedCommand<GatewayFence, FenceReport> command(cells);
    command.operation.emplace(command.admin.get_cells(), "dead",
                              [&](FenceReport report) { command.outcome = std::move(report); });
    EXPECT_TRUE(cells.run_until([&] { return command.outcome.has_value(); }, 30s));
    return command.outcome.value();
  }

  static std::string get_failure(const FenceReport& report) {
    return get_error_message(report.check_complete("dead"));
  }
};

TEST_F(GatewayFenceTest, DetachesOnlyThatGatewayInEveryCellRightAfterTakeovers) {
  const std::array volumes = {create_volume(0, "a"), create_volume(1, "b"), create_volume(2, "c")};
  attach_volume(create_volume(1, "other"), "live");
  for (const VolumeId volume : volumes) {
    attach_volume(volume, "live");
    attach_volume(volume, "dead");
  }
  for (const uint32_t cell : {0, 1, 2}) replace_leader(cell);
  const FenceReport report = fence_gateway();
  EXPECT_EQ(get_failure(report), "");
  EXPECT_THAT(report.fenced_volumes, ElementsAre("a", "b", "c"));
  for (const VolumeId volume : volumes) EXPECT_THAT(list_gateways(volume), ElementsAre("live"));
  EXPECT_THAT(fence_gateway().fenced_volumes, ElementsAre());
}

TEST_F(GatewayFenceTest, FindsAnAttachmentThatThePrimaryCouldNotReport) {
  const VolumeId volume = create_volume(1, "disk");
  cells.run_for(5s);
  cut_links(cells.get_cell(1).get_pair(volume).primary, cells.get_cell(1).get_controllers());
  attach_volume(volume, "dead");
  EXPECT_EQ(get_failure(fence_gateway()), "");
  EXPECT_THAT(list_gateways(volume), ElementsAre());
}

TEST_F(GatewayFenceTest, AttachThatIsRepeatedInALaterEpochIsListedAtOnce) {
  const VolumeId volume = create_volume(1, "disk");
  SimulatedCluster& cell = cells.get_cell(1);
  cells.run_for(5s);
  cut_links(cell.get_pair(volume).primary, cell.get_controllers());
  attach_volume(volume, "host");
  cell.crash_server(cell.get_pair(volume).primary);
  attach_volume(volume, "host");
  cells.run_for(100ms);
  proto::AdminRequest request;
  request.mutable_list_volumes()->set_gateway("host");
  EXPECT_EQ(cell.execute_request(request).value().volume_page().volumes_size(), 1);
}

TEST_F(GatewayFenceTest, AttachIsListedAlthoughThePrimaryFailsBeforeItsReport) {
  const VolumeId volume = create_volume(1, "disk");
  SimulatedCluster& cell = cells.get_cell(1);
  cells.run_for(5s);
  cut_links(cell.get_pair(volume).primary, cell.get_controllers());
  attach_volume(volume, "host");
  cell.crash_server(cell.get_pair(volume).primary);
  cells.run_for(2s);
  proto::AdminRequest request;
  request.mutable_list_volumes()->set_gateway("host");
  const proto::VolumePage page = cell.execute_request(request).value().volume_page();
  check_known_failure(!page.volumes().empty() || page.unreported_count() > 0,
                      "the leader keeps the failed primary's last report");
  EXPECT_THAT(list_gateways(volume), ElementsAre("host"));
}

TEST_F(GatewayFenceTest, WaitsForAFailover) {
  const VolumeId volume = create_volume(1, "disk");
  attach_volume(volume, "dead");
  cells.get_cell(1).crash_server(cells.get_cell(1).get_pair(volume).primary);
  EXPECT_EQ(get_failure(fence_gateway()), "");
  EXPECT_THAT(list_gateways(volume), ElementsAre());
}

TEST_F(GatewayFenceTest, NamesAnUnavailableVolumeAndASilentCell) {
  const std::array volumes = {create_volume(0, "a"), create_volume(1, "b"), create_volume(2, "c")};
  for (const VolumeId volume : volumes) attach_volume(volume, "dead");
  cells.run_for(1s);
  for (SimulatedServer& server : cells.get_cell(1).get_servers())
    cells.get_cell(1).isolate_process(server);
  stop_controllers(2);
  const FenceReport report = fence_gateway();
  EXPECT_THAT(report.fenced_volumes, ElementsAre("a"));
  EXPECT_THAT(get_failure(report), HasSubstr("detach of b, which were attached there; cell 2 may"));

  cells.get_world().get_network().heal_partitions();
  start_controllers(2);
  EXPECT_EQ(get_failure(fence_gateway()), "");
  for (const VolumeId volume : volumes) EXPECT_THAT(list_gateways(volume), ElementsAre());
}

TEST_F(GatewayFenceTest, DoesNotSucceedWhileARestoreIsUnconfirmed) {
  const proto::AdminRequest backup = take_backup(1);
  const VolumeId volume = create_written_volume(1, "disk");
  attach_volume(volume, "dead");
  restore(1, backup);
  EXPECT_THAT(get_failure(fence_gateway()), HasSubstr("cell 1 may have further volumes"));
  confirm_restore(1);
  EXPECT_EQ(get_failure(fence_gateway()), "");
  EXPECT_THAT(list_gateways(volume), ElementsAre());
}

}  // namespace
}  // namespace buddy
