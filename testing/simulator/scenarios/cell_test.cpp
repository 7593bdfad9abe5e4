// Clusters of several cells: names, what the root decides, and restores.

#include "control/state/snapshot.h"
#include "simulator/scenarios/cell_fixture.h"

namespace buddy {
namespace {

using testing::HasSubstr;

TEST_F(CellTest, NameBelongsToOneCellUntilItsDeletion) {
  for (uint32_t cell = 0; cell < 3; ++cell) {
    EXPECT_EQ(look_up("a"), "unknown");
    EXPECT_EQ(get_cell(create_written_volume(cell, "a")), CellId{cell});
    EXPECT_EQ(look_up("a"), cell == 0 ? "route" : fmt::format("cell {}", cell));
    EXPECT_EQ(get_error_message(create((cell + 1) % 3, "a")),
              fmt::format("volume 'a' already exists in cell {}", cell));
    ASSERT_TRUE(remove(cell, "a"));
  }
  ASSERT_TRUE(create(2, "a"));
  EXPECT_EQ(look_up("a@snapshot"), "cell 2");
  EXPECT_FALSE(cells.get_cell(2).get_state().is_deleted(make_volume_id(CellId{1}, 1)));
}

TEST_F(CellTest, FormerClientsMoveWithTheirName) {
  create_written_volume(1, "a");
  ASSERT_TRUE(cells.get_cell(1).execute_request(make_delete_request("a")));
  EXPECT_EQ(look_up("a"), "unknown");
  EXPECT_EQ(create(0, "a", 64 * kTiB).error().code, ErrorCode::kNoSpace);
  cells.run_for(3s);
  EXPECT_FALSE(cells.get_cell(1).get_state().former_clients.empty());
  ASSERT_TRUE(create(2, "a"));
  EXPECT_TRUE(has_inherited_lock(2, "a"));
  cells.run_for(3s);
  EXPECT_TRUE(cells.get_root().get_state().former_clients.empty());
  EXPECT_TRUE(cells.get_cell(1).get_state().former_clients.empty());
}

TEST_F(CellTest, FormerClientsSurviveARestoreOfTheRoot) {
  const proto::AdminRequest backup = take_backup(0);
  create_written_volume(1, "a");
  ASSERT_TRUE(cells.get_cell(1).execute_request(make_delete_request("a")));
  restore(0, backup);
  confirm_restore(0);
  ASSERT_TRUE(create(2, "a"));
  EXPECT_TRUE(has_inherited_lock(2, "a"));
}

// Cell 2 had the name "a", and has been stopped and removed.
class RemovedCellTest : public CellTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(create(2, "a"));
    stop_controllers(2);
    cells.run_for(6s);
    proto::AdminRequest removal;
    removal.mutable_remove_cell()->set_cell(2);
    ASSERT_TRUE(cells.get_root().execute_request(removal));
  }
};

TEST_F(RemovedCellTest, NameOfARemovedCellIsLocked) {
  const auto key = std::pair(std::string("a"), CellId{2});
  const Result<StateMachine> backup = load_snapshot(take_backup(0).restore_backup().data());
  EXPECT_TRUE(backup->get_state().directory.former_clients.contains(key));
  ASSERT_TRUE(create(1, "a"));
  EXPECT_TRUE(has_inherited_lock(1, "a"));
  cells.run_for(3s);
  EXPECT_FALSE(cells.get_root().get_state().directory.former_clients.contains(key));
}

TEST_F(RemovedCellTest, AnswersNoNameAfterARestartWithoutTheRoot) {
  stop_controllers(0);
  start_controllers(2);
  cells.run_for(10s);
  replace_leader(2);
  EXPECT_EQ(look_up("a", cells.get_cell(2).get_controller_addresses()), "no answer");
}

TEST_F(CellTest, CellAnswersWithoutTheRootUnlessAllItsControllersHaveStopped) {
  SimulatedCluster& cell = cells.get_cell(1);
  ASSERT_TRUE(create(1, "a"));
  stop_controllers(0);
  for (SimulatedController& controller : cell.get_controllers()) {
    cells.run_for(5s);
    controller.kill();
    controller.start();
  }
  cells.run_for(5s);
  EXPECT_EQ(look_up("a", cell.get_controller_addresses()), "route");

  stop_controllers(1);
  start_controllers(1);
  cells.run_for(10s);
  EXPECT_EQ(look_up("a", cell.get_controller_addresses()), "no answer");
  proto::AdminRequest request;
  request.mutable_confirm_restore()->mutable_names()->set_is_all(true);
  ASSERT_TRUE(cell.execute_request(request));
  EXPECT_EQ(look_up("a", cell.get_controller_addresses()), "route");
}

TEST_F(CellTest, FailedCreationFreesItsNamesBeforeItsReply) {
  EXPECT_EQ(create(1, "a", 64 * kTiB).error().code, ErrorCode::kNoSpace);
  EXPECT_TRUE(create(2, "a"));
  EXPECT_THAT(get_error_message(create(1, "superseded-7")), HasSubstr("is reserved"));
}

TEST_F(CellTest, ConcurrentCreationsWithALeaderFailureAtEachInstantLeaveOneVolume) {
  for (int index = 0; index < 24; ++index) {
    const std::string name = fmt::format("a-{}", index);
    int success_count = 0;
    for (const uint32_t cell : {1, 2}) {
      cells.get_cell(cell).get_administrator().submit_request(
          make_create_request(name, kMiB),
          [&](const auto& reply) { success_count += reply ? 1 : 0; });
    }
    cells.run_for(index / 2 * 4ms);
    SimulatedController& leader = *cells.get_cell(index % 2).find_leader();
    leader.kill();
    leader.start();
    ASSERT_TRUE(cells.run_until([&] {
      return cells.get_cell(1).get_administrator().is_idle() &&
             cells.get_cell(2).get_administrator().is_idle();
    }));
    EXPECT_EQ(success_count, uses_name(1, name) + uses_name(2, name));
    ASSERT_EQ(get_error_message(cells.verify_directory()), "");
    cells.run_for(3s);
  }
}

TEST_F(CellTest, GrantSurvivesANewSessionWhileItsVolumeIsNotYetLogged) {
  SimulatedCluster& cell = cells.get_cell(1);
  replace_leader(1);
  cells.run_for(300ms);
  cells.get_root().get_log().set_conditions({.minimum_latency = 50ms, .maximum_latency = 50ms});
  cell.get_administrator().submit_request(make_create_request("a", kMiB));
  ASSERT_TRUE(cells.run_until([&] {
    return cells.get_root().get_state().directory.names.contains({"a", CellId{1}});
  }));
  // A new leader delays a creation while a disk is absent.
  cell.get_servers().front().kill();
  cells.run_for(100ms);
  ASSERT_FALSE(uses_name(1, "a"));
  cell.get_network().reset_connections(cell.find_leader()->get_host(),
                                       &cells.get_root().find_leader()->get_host());
  ASSERT_TRUE(cells.run_until([&] { return cell.get_administrator().is_idle(); }));
  EXPECT_EQ(look_up("a"), "cell 1");
}

TEST_F(CellTest, DelayedReleaseFreesNoNameThatWasGrantedAgain) {
  replay_report(recreate_volume("a"));
  EXPECT_EQ(look_up("a"), "cell 1");
}

TEST_F(CellTest, ReleaseForAnEarlierLeaderOfTheRootFreesNoName) {
  const proto::CellReport release = recreate_volume("a");
  stop_controllers(1);
  replace_leader(0);
  cells.run_for(2s);
  replay_report(release);
  EXPECT_EQ(look_up("a"), "cell 1");
}

TEST_F(CellTest, DeposedLeaderListsNoNamesToANewLeaderOfTheRoot) {
  SimulatedCluster& cell = cells.get_cell(1);
  cells.run_for(3s);
  SimulatedController& deposed = *cell.find_leader();
  cut_links(deposed, cell.get_controllers());
  cut_links(deposed, cell.get_servers());
  deposed.get_host().freeze();
  ASSERT_TRUE(create(1, "a"));
  cut_links(*cell.find_leader(), cells.get_root().get_controllers());
  replace_leader(0);
  cells.run_for(2s);
  deposed.get_host().resume();
  cells.run_for(3s);
  EXPECT_EQ(look_up("a"), "cell 1");
}

TEST_F(CellTest, EmptyLogDoesNotPassForALostCell) {
  ASSERT_TRUE(create(1, "a"));
  stop_controllers(1);
  replace_leader(0);
  SimulatedLog empty_log(cells.get_world());
  SimulatedController controller(cells.get_world(), empty_log,
                                 {.name = "replacement",
                                  .controller_addresses = {"replacement:7000"},
                                  .cell = CellId{1},
                                  .cell_count = 3,
                                  .cells = cells.get_root().get_client_options().cells,
                                  .listen_address = "replacement:7000",
                                  .credential = Deployment::get_credential(),
                                  .position_path = "position"});
  controller.start();
  cells.run_for(10s);
  ASSERT_TRUE(controller.is_leader());
  EXPECT_EQ(look_up("a", {"replacement:7000"}), "no answer");
  EXPECT_EQ(look_up("a"), "cell 1");
  EXPECT_THAT(list_findings(0), HasSubstr("cell_silent"));
}

TEST_F(CellTest, EmptyRootDeniesNoName) {
  ASSERT_TRUE(create(1, "a"));
  SimulatedLog empty_log(cells.get_world());
  SimulatedController controller(cells.get_world(), empty_log,
                                 {.name = "replacement",
                                  .controller_addresses = {"replacement:7000"},
                                  .cell_count = 3,
                                  .listen_address = "replacement:7000",
                                  .credential = Deployment::get_credential(),
                                  .position_path = "position"});
  controller.start();
  cells.run_for(10s);
  ASSERT_TRUE(controller.is_leader());
  EXPECT_EQ(look_up("a", {"replacement:7000"}), "no answer");
}

TEST_F(CellTest, CellFailsOverAndDeletesWithoutTheRoot) {
  SimulatedCluster& cell = cells.get_cell(1);
  const VolumeId volume = create_written_volume(1, "a");
  ASSERT_TRUE(create(1, "b"));
  ASSERT_TRUE(cell.write_blocks(volume, 1));
  stop_controllers(0);
  cells.run_for(6s);

  for (const bool is_leader_lost : {false, true}) {
    SimulatedServer& primary = cell.get_pair(volume).primary;
    cell.crash_server(primary);
    if (is_leader_lost) cell.isolate_process(*cell.find_leader());
    const Duration start_time = cells.get_world().get_time();
    ASSERT_TRUE(cell.write_blocks(volume, 2));
    EXPECT_LT(cells.get_world().get_time() - start_time, 2s);
    primary.start();
    ASSERT_TRUE(cells.run_until([&] { return cell.is_synchronized(volume); }, 10min));
  }
  EXPECT_TRUE(remove(1, "b"));
  EXPECT_THAT(get_error_message(create(1, "c")), HasSubstr("cell 0 has not granted the name 'c'"));
  EXPECT_THAT(list_findings(1), HasSubstr("root_unreachable"));

  start_controllers(0);
  EXPECT_EQ(get_error_message(cells.verify_directory()), "");
  EXPECT_TRUE(create(2, "b"));
}

TEST_F(CellTest, ManyNamesAreListedInPagesAndSurviveASnapshot) {
  proto::AdminRequest request;
  for (int index = 0; index < 2100; ++index)
    request.MergeFrom(make_create_request(fmt::format("a-{}", index), kMiB));
  // No volume starts, which keeps the checkers cheap.
  for (SimulatedServer& server : cells.get_cell(1).get_servers()) server.get_host().pause();
  cells.get_cell(1).set_sample_probabilities(0, 0);
  cells.get_cell(1).get_administrator().submit_request(request);
  ASSERT_TRUE(cells.run_until([&] { return uses_name(1, "a-2099"); }));
  const proto::AdminRequest backup = take_backup(0);
  EXPECT_EQ(load_snapshot(backup.restore_backup().data())->get_state().directory.names,
            cells.get_root().get_state().directory.names);

  restore(0, backup);
  confirm_restore(0);
  EXPECT_EQ(get_error_message(cells.verify_directory()), "");
  EXPECT_EQ(look_up("a-999"), "cell 1");
}

TEST_F(CellTest, RackOfAnotherCellIsRefused) {
  ServerOptions options = cells.get_cell(1).get_servers().front().get_loop_options().front();
  options.name = "cell-2-misplaced";
  options.credential = Deployment::get_credential();
  options.controller_addresses = cells.get_cell(2).get_controller_addresses();
  SimulatedServer server(cells.get_world(), options);
  server.start();
  cells.run_for(3s);
  EXPECT_FALSE(cells.get_cell(2).get_state().servers.contains(options.name));
  EXPECT_THAT(list_findings(2), HasSubstr("server_refused"));
}

TEST_F(CellTest, RevocationAndSettingsReachEveryCellAndARevocationSurvivesARestoreOfTheRoot) {
  const proto::AdminRequest backup = take_backup(0);
  // The root's own servers would return the revocation too.
  for (SimulatedServer& server : cells.get_root().get_servers()) server.kill();
  proto::AdminRequest revocation;
  revocation.mutable_change_keys()->mutable_revoke()->set_name("stolen");
  ASSERT_TRUE(cells.get_root().execute_request(revocation));
  ASSERT_TRUE(cells.get_root().execute_request(make_budget_request(3 * kMiB)));
  EXPECT_THAT(get_error_message(cells.get_cell(1).execute_request(revocation)),
              HasSubstr("only cell 0 takes this request"));
  cells.run_for(3s);
  EXPECT_EQ(cells.get_cell(2).get_state().settings.server_bytes_per_second(), 3 * kMiB);
  EXPECT_NE(cells.get_cell(2).get_state().keys.find_key("stolen"), nullptr);

  restore(0, backup);
  EXPECT_NE(cells.get_root().get_state().keys.find_key("stolen"), nullptr);
}

TEST_F(CellTest, FinalizationNeedsEveryCell) {
  const auto upgrade = [&](uint32_t cell) {
    for (SimulatedProcess* process : cells.get_cell(cell).list_processes()) {
      cells.get_cell(cell).record_fault("upgrade", process->get_name());
      process->install_release(kTestReleaseVersions);
    }
    cells.run_for(15s);
  };
  const auto finalize = [&] {
    return get_error_message(cells.get_root().execute_request(make_finalize_request(true)));
  };
  upgrade(1);
  EXPECT_THAT(finalize(), HasSubstr("not supported by cell 0, cell 2"));
  upgrade(0);
  EXPECT_THAT(finalize(), HasSubstr("not supported by cell 2"));
  upgrade(2);
  stop_controllers(2);
  cells.run_for(6s);
  EXPECT_THAT(finalize(), HasSubstr("cell 2 has not recently reported"));
  start_controllers(2);
  cells.run_for(15s);
  EXPECT_EQ(finalize(), "");
  cells.run_for(3s);
  for (SimulatedCluster& cell : cells.get_cells())
    EXPECT_EQ(cell.get_state().cluster_version, kTestVersion);
}

TEST_F(CellTest, RestoredCellYieldsANameThatAnotherCellHasTaken) {
  const VolumeId deleted = create_written_volume(1, "a");
  const proto::AdminRequest backup = take_backup(1);
  ASSERT_TRUE(remove(1, "a"));
  create_written_volume(2, "a");
  create_written_volume(1, "later");
  EXPECT_THAT(get_error_message(cells.get_cell(1).execute_request(take_backup(2))),
              HasSubstr("a restore needs an empty log"));

  restore(1, backup);
  EXPECT_THAT(get_error_message(create(2, "later")), HasSubstr("already exists in cell 1"));
  confirm_restore(1);
  EXPECT_TRUE(uses_name(1, "later"));
  EXPECT_EQ(cells.get_cell(1).get_volume(deleted).name, fmt::format("superseded-{}", deleted));
  EXPECT_EQ(look_up("a"), "cell 2");
  EXPECT_EQ(look_up(fmt::format("superseded-{}", deleted)), "cell 1");
  EXPECT_EQ(get_cell(create_written_volume(1, "new")), CellId{1});
}

TEST_F(CellTest, RestoredVolumeDoesNotMeetTheFormerClientsOfALaterOne) {
  const VolumeId deleted = create_written_volume(1, "a");
  const proto::AdminRequest backup = take_backup(1);
  ASSERT_TRUE(remove(1, "a"));
  create_written_volume(2, "a");
  ASSERT_TRUE(cells.get_cell(2).execute_request(make_delete_request("a")));
  restore(1, backup);
  confirm_restore(1);
  EXPECT_EQ(cells.get_cell(1).get_volume(deleted).name, fmt::format("superseded-{}", deleted));
}

TEST_F(CellTest, UnconfirmedRestoreKeepsTheNamesOfAbsentServers) {
  const proto::AdminRequest backup = take_backup(1);
  create_written_volume(1, "a");
  for (SimulatedServer& server : cells.get_cell(1).get_servers())
    cells.get_cell(1).crash_server(server);
  restore(1, backup);
  EXPECT_THAT(get_error_message(create(2, "a")), HasSubstr("already exists in cell 1"));
}

TEST_F(CellTest, CellRefusesTheBackupOfAnother) {
  const proto::AdminRequest backup = take_backup(2);
  cells.get_cell(1).wipe_control_plane();
  EXPECT_THAT(get_error_message(cells.get_cell(1).execute_request(backup)),
              HasSubstr("the backup is that of cell 2"));
}

TEST_F(CellTest, RestoredRootGrantsNoNameUntilEveryCellHasListedItsOwnOrIsRemoved) {
  const proto::AdminRequest backup = take_backup(0);
  ASSERT_TRUE(create(1, "a"));
  ASSERT_TRUE(create(2, "b"));
  stop_controllers(2);
  restore(0, backup);
  EXPECT_EQ(look_up("a"), "cell 1");
  confirm_restore(0);
  EXPECT_EQ(look_up("b"), "any cell");
  EXPECT_THAT(get_error_message(create(1, "b")), HasSubstr("until it has all names of cell 2"));
  EXPECT_THAT(list_findings(0), HasSubstr("cell_silent name_directory_incomplete"));

  proto::AdminRequest removal;
  removal.mutable_remove_cell()->set_cell(1);
  EXPECT_THAT(get_error_message(cells.get_root().execute_request(removal)),
              HasSubstr("stop its controllers"));
  removal.mutable_remove_cell()->set_cell(2);
  ASSERT_TRUE(cells.get_root().execute_request(removal));
  EXPECT_EQ(look_up("b"), "unknown");
  EXPECT_TRUE(create(1, "c"));
  start_controllers(2);
  cells.run_for(5s);
  EXPECT_EQ(look_up("b", cells.get_cell(2).get_controller_addresses()), "no answer");
  EXPECT_THAT(get_error_message(create(2, "d")), HasSubstr("has not accepted the control log"));
}

TEST_F(CellTest, OperatorDecidesBetweenTwoRestoredCellsAfterTheLossOfAllLogs) {
  create_written_volume(0, "root");
  create_written_volume(1, "other");
  const VolumeId deleted = create_written_volume(1, "a");
  const std::array backups = {take_backup(0), take_backup(1), take_backup(2)};
  ASSERT_TRUE(remove(1, "a"));
  create_written_volume(2, "a");
  for (const uint32_t cell : {2, 1, 0}) restore(cell, backups[cell]);
  for (const uint32_t cell : {1, 0, 2}) confirm_restore(cell);
  cells.run_for(3s);
  EXPECT_TRUE(uses_name(0, "root") && uses_name(1, "other"));
  EXPECT_FALSE(uses_name(1, "a") || uses_name(2, "a"));
  EXPECT_EQ(look_up("a"), "refused");
  EXPECT_THAT(list_findings(2), HasSubstr("ambiguous_name"));

  proto::AdminRequest request;
  request.mutable_confirm_restore()->mutable_names()->add_names("a");
  ASSERT_TRUE(cells.get_cell(2).execute_request(request));
  EXPECT_EQ(get_error_message(cells.verify_directory()), "");
  EXPECT_EQ(look_up("a"), "cell 2");
  EXPECT_EQ(cells.get_cell(1).get_volume(deleted).name, fmt::format("superseded-{}", deleted));
}

}  // namespace
}  // namespace buddy
