#pragma once

#include <gmock/gmock.h>

#include "attachment/attachment_rules.h"
#include "control/restore/restore_guards.h"
#include "rpc/cells.pb.h"
#include "simulator/simulated_cells.h"

namespace buddy {

template <typename Value>
std::string get_error_message(const Result<Value>& result) {
  return result ? "" : result.error().message;
}

// Three cells of three servers, with every checker.
class CellTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_EQ(get_error_message(cells.get_verdict()), ""); }

  Result<proto::AdminReply> create(uint32_t cell, const std::string& name, uint64_t size = kMiB) {
    return cells.get_cell(cell).execute_request(make_create_request(name, size));
  }

  Result<proto::AdminReply> remove(uint32_t cell, const std::string& name) {
    SimulatedCluster& cluster = cells.get_cell(cell);
    return cluster
        .wait_for_result<proto::AdminRequest>([&](auto callback) {
          reserve_volume(cluster.get_control_client(), make_delete_request(name), callback);
        })
        .and_then([&](const auto& request) { return cluster.execute_request(request); });
  }

  VolumeId create_written_volume(uint32_t cell, const std::string& name) {
    EXPECT_EQ(get_error_message(create(cell, name)), "");
    const VolumeId volume = cells.get_cell(cell).get_state().volume_ids.at(name);
    EXPECT_TRUE(cells.get_cell(cell).write_blocks(volume, 0));
    cells.get_cell(cell).get_clients().front().detach_volume(volume);
    cells.run_for(100ms);
    return volume;
  }

  bool uses_name(uint32_t cell, const std::string& name) {
    const ClusterState& state = cells.get_cell(cell).get_state();
    return state.volume_ids.contains(name) && is_name_confirmed(state, name);
  }

  bool has_inherited_lock(uint32_t cell, const std::string& name) {
    SimulatedCluster& cluster = cells.get_cell(cell);
    const Volume& volume = cluster.get_volume(cluster.get_state().volume_ids.at(name));
    return volume.get_lineage().inherited_table() == make_locked_table();
  }

  // The root's answer to a client: "cell N", "any cell", "route", "unknown", "refused" or "no
  // answer".
  std::string look_up(const std::string& name) {
    return look_up(name, cells.get_root().get_controller_addresses());
  }

  std::string look_up(const std::string& name, const std::vector<std::string>& controllers) {
    std::string answer = "no answer";
    proto::RouteRequest request;
    request.add_names(name);
    std::unique_ptr<ControllerConnection> connection;
    const auto handle_frame = [&](Frame& frame) {
      proto::RouteUpdate update;
      ASSERT_TRUE(frame.decode_message(update));
      answer = update.routes().empty() ? "unknown" : "route";
      for (const proto::NameReferral& referral : update.referrals())
        answer = !referral.refusal().empty() ? "refused"
                 : referral.has_cell()       ? fmt::format("cell {}", referral.cell())
                                             : "any cell";
    };
    connection = connect_controllers(
        client_host, controllers, Deployment::get_credential(),
        {.on_session_started =
             [&] { connection->send_to_leader(FrameType::kRouteRequest, request); },
         .on_frame = handle_frame});
    static_cast<void>(cells.run_until([&] { return answer != "no answer"; }, 2s));
    return answer;
  }

  std::string list_findings(uint32_t cell) {
    proto::AdminRequest request;
    request.mutable_get_status();
    const proto::AdminReply reply = cells.get_cell(cell).execute_request(request).value();
    std::string codes;
    for (const proto::Finding& finding : reply.status().findings()) codes += finding.code() + " ";
    return codes;
  }

  // Sends `report` to the root's leader over a new connection, as a delayed one would arrive.
  void replay_report(const proto::CellReport& report) {
    std::unique_ptr<ControllerConnection> connection;
    connection = connect_controllers(
        client_host, cells.get_root().get_controller_addresses(), Deployment::get_credential(),
        {.on_session_started = [&] { connection->send_to_leader(FrameType::kCellReport, report); },
         .on_frame = [](Frame&) {}});
    cells.run_for(500ms);
  }

  // Returns the report with which cell 1 has released a name that it now has again.
  proto::CellReport recreate_volume(const std::string& name) {
    const auto release = std::make_shared<proto::CellReport>();
    cells.get_cell(1).get_frame_monitor().add_observer([release](const ObservedFrame& frame) {
      if (frame.type != FrameType::kCellReport) return;
      const auto report = frame.decode_message<proto::CellReport>();
      if (!report.released_names().empty()) *release = report;
    });
    EXPECT_TRUE(create(1, name) && remove(1, name) && create(1, name));
    EXPECT_EQ(release->released_names_size(), 1);
    return *release;
  }

  void replace_leader(uint32_t cell) {
    const uint64_t term = cells.get_cell(cell).get_state().term;
    SimulatedController& leader = *cells.get_cell(cell).find_leader();
    leader.kill();
    leader.start();
    ASSERT_TRUE(cells.run_until([&] { return cells.get_cell(cell).get_state().term > term; }));
  }

  void cut_links(const SimulatedProcess& process, const auto& peers) {
    for (const SimulatedProcess& peer : peers) {
      if (&peer == &process) continue;
      cells.get_world().get_network().block_link(process.get_host(), peer.get_host());
      cells.get_world().get_network().block_link(peer.get_host(), process.get_host());
    }
  }

  void stop_controllers(uint32_t cell) {
    cells.get_cell(cell).record_fault("power_loss", "controllers");
    for (SimulatedController& controller : cells.get_cell(cell).get_controllers())
      controller.lose_power();
  }

  void start_controllers(uint32_t cell) {
    for (SimulatedController& controller : cells.get_cell(cell).get_controllers())
      controller.start();
  }

  // Returns the request that restores it.
  proto::AdminRequest take_backup(uint32_t cell) {
    proto::AdminRequest request;
    request.mutable_read_backup();
    const proto::AdminReply reply = cells.get_cell(cell).execute_request(request).value();
    *request.mutable_restore_backup() = reply.backup_chunk();
    return request;
  }

  void restore(uint32_t cell, const proto::AdminRequest& backup) {
    cells.get_cell(cell).record_fault("control_plane_loss", "all");
    cells.get_cell(cell).wipe_control_plane();
    cells.run_for(1s);
    ASSERT_EQ(get_error_message(cells.get_cell(cell).execute_request(backup)), "");
    cells.run_for(10s);
  }

  void confirm_restore(uint32_t cell) {
    proto::AdminRequest request;
    for (const SimulatedServer& server : cells.get_cell(cell).get_servers())
      request.mutable_confirm_restore()->add_expected_servers(server.get_name());
    ASSERT_EQ(get_error_message(cells.get_cell(cell).execute_request(request)), "");
  }

  SimulatedCells cells{
      {.server_count = 3, .is_verbose = std::getenv("BUDDY_SIMULATOR_VERBOSE") != nullptr}, 3};
  SimulatedHost& client_host = cells.get_world().add_host("lookup-client");
};

}  // namespace buddy
