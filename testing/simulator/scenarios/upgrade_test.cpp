// Upgrades to kTestVersion, and from the previous release. VersionChecker requires that nothing
// uses a version before its finalization.

#include <gmock/gmock.h>

#include "simulator/scenarios/scenario_fixture.h"
#include "storage/format.h"

namespace buddy {
namespace {

using testing::HasSubstr;

class UpgradeTest : public ScenarioTest {
 protected:
  void SetUp() override { start_cluster(); }

  void install_release(SimulatedProcess& process, VersionRange versions) {
    cluster->record_fault("install_release", process.get_name());
    process.install_release(versions);
    cluster->run_for(3s);
    EXPECT_TRUE(wait_until_synchronized());
  }

  void install_everywhere(VersionRange versions, const SimulatedProcess* exception = nullptr) {
    for (SimulatedProcess* process : cluster->list_processes()) {
      if (process == exception) continue;
      install_release(*process, versions);
      EXPECT_TRUE(cluster->write_blocks(volume, ++block_));
    }
  }

  // Returns the error message, or nothing on success.
  std::string finalize_upgrade(bool is_forced = false) {
    const auto reply = cluster->execute_request(make_finalize_request(is_forced));
    cluster->run_for(3s);
    return reply ? "" : reply.error().message;
  }

  ClusterVersion get_cluster_version() { return cluster->get_state().cluster_version; }

  SimulatedServer& find_spare_server() {
    return *std::ranges::find_if(cluster->get_servers(),
                                 [&](const SimulatedServer& server) { return !is_member(server); });
  }

  void restore_backup(const proto::BackupChunk& backup) {
    cluster->record_fault("control_plane_loss", "all");
    cluster->wipe_control_plane();
    proto::AdminRequest request;
    *request.mutable_restore_backup() = backup;
    restore_result_ = cluster->execute_request(request);
    cluster->run_for(10s);
  }

  proto::BackupChunk read_backup() {
    proto::AdminRequest request;
    request.mutable_read_backup();
    return cluster->execute_request(request).value().backup_chunk();
  }

  Result<proto::AdminReply> restore_result_;
  uint64_t block_ = 0;
};

TEST_F(UpgradeTest, IsTakenBackAndRepeatedAndFinalized) {
  EXPECT_EQ(finalize_upgrade(), "");
  install_everywhere(kTestReleaseVersions);
  install_everywhere(kReleaseVersions);
  expect_convergence();
  install_everywhere(kTestReleaseVersions);
  ASSERT_EQ(get_cluster_version(), kReleaseVersions.max);

  EXPECT_EQ(finalize_upgrade(), "");
  EXPECT_EQ(get_cluster_version(), kTestVersion);
  EXPECT_EQ(cluster->get_state().test_report_disks.size(), cluster->get_servers().size());
  install_everywhere(kTestReleaseVersions);
  expect_convergence();
}

TEST_F(UpgradeTest, AnyRunningProcessOfThePreviousReleasePreventsFinalization) {
  install_everywhere(kTestReleaseVersions);
  const std::vector<std::pair<SimulatedProcess*, std::string>> cases = {
      {&cluster->get_controllers().back(), "not supported by controller-2"},
      {&cluster->get_servers().back(), "not supported by server-3"},
      {&get_client(), "1 connection(s)"}};
  for (const auto& [process, expected] : cases) {
    install_release(*process, kReleaseVersions);
    EXPECT_TRUE(cluster->write_blocks(volume, 0));
    EXPECT_THAT(finalize_upgrade(/*is_forced=*/true), HasSubstr(expected));
    install_release(*process, kTestReleaseVersions);
  }
  EXPECT_EQ(get_cluster_version(), kReleaseVersions.max);
}

TEST_F(UpgradeTest, AbsentServerNeedsForceAndThenTheNewRelease) {
  SimulatedServer& absent = find_spare_server();
  absent.kill();
  install_everywhere(kTestReleaseVersions, &absent);
  EXPECT_THAT(finalize_upgrade(), HasSubstr("the absent " + absent.get_name()));
  EXPECT_EQ(finalize_upgrade(/*is_forced=*/true), "");

  absent.start();
  cluster->run_for(5s);
  EXPECT_THAT(get_finding("incompatible_peer"), HasSubstr("cannot be taken back"));
  EXPECT_THAT(get_finding("servers_down"), HasSubstr(absent.get_name()));
  install_release(absent, kTestReleaseVersions);
  EXPECT_EQ(get_finding("servers_down"), "");
  expect_convergence();
}

TEST_F(UpgradeTest, PreviousReleaseNeitherServesNorLeadsAfterFinalization) {
  install_everywhere(kTestReleaseVersions);
  ASSERT_EQ(finalize_upgrade(), "");
  SimulatedServer& server = find_spare_server();
  install_release(server, kReleaseVersions);
  EXPECT_TRUE(server.list_stores().empty());

  cluster->record_fault("downgrade", "controllers");
  for (SimulatedController& controller : cluster->get_controllers())
    controller.install_release(kReleaseVersions);
  cluster->run_for(1s);
  const uint64_t log_index = cluster->get_state().log_index;
  cluster->run_for(20s);
  EXPECT_EQ(cluster->get_state().log_index, log_index);

  for (SimulatedProcess* process : cluster->list_processes())
    process->install_release(kTestReleaseVersions);
  expect_convergence();
}

// As in the upgrade from a release without cluster versions.
TEST_F(UpgradeTest, ReleaseWithoutTheClusterVersionConvertsTheLogOnlyWithMostServers) {
  constexpr VersionRange kLaterVersions{.max = kTestVersion, .min = kTestVersion};
  cluster->run_for(1s);
  cluster->record_fault("full_stop", "all");
  for (SimulatedProcess* process : cluster->list_processes()) process->kill();
  for (SimulatedProcess* process : cluster->list_processes())
    process->install_release(kLaterVersions);
  cluster->run_for(1s);
  const uint64_t log_index = cluster->get_state().log_index;
  for (SimulatedController& controller : cluster->get_controllers()) controller.start();
  for (const size_t index : {0, 1}) cluster->get_servers()[index].start();
  cluster->run_for(20s);
  EXPECT_EQ(cluster->get_state().log_index, log_index);

  cluster->get_servers()[2].start();
  EXPECT_TRUE(cluster->run_until([&] { return get_cluster_version() == kTestVersion; }, 5s));
  expect_convergence();
}

TEST_F(UpgradeTest, RestoreOfAnEarlierBackupKeepsTheVersion) {
  const proto::BackupChunk backup = read_backup();
  install_everywhere(kTestReleaseVersions);
  ASSERT_EQ(finalize_upgrade(), "");
  restore_backup(backup);
  ASSERT_TRUE(restore_result_);
  EXPECT_EQ(get_cluster_version(), kTestVersion);
  EXPECT_EQ(confirm_restore(), "");
  expect_convergence();
}

TEST_F(UpgradeTest, PreviousReleaseRestoresNoLaterBackupAndAdmitsNoConvertedServer) {
  const proto::BackupChunk earlier_backup = read_backup();
  install_everywhere(kTestReleaseVersions);
  ASSERT_EQ(finalize_upgrade(), "");
  const proto::BackupChunk later_backup = read_backup();
  for (SimulatedController& controller : cluster->get_controllers())
    controller.install_release(kReleaseVersions);

  restore_backup(later_backup);
  ASSERT_FALSE(restore_result_);
  EXPECT_THAT(restore_result_.error().message, HasSubstr("supports at most"));
  restore_backup(earlier_backup);
  EXPECT_THAT(get_finding("server_refused"), HasSubstr("upgrade the controllers"));
}

class PreviousReleaseUpgradeTest : public UpgradeTest {
 protected:
  void SetUp() override {
    ClusterOptions options = make_options();
    options.versions = kPreviousReleaseVersions;
    start_cluster(options);
  }

  void expect_store_format(uint32_t expected) {
    for (const SimulatedServer& server : cluster->get_servers())
      EXPECT_EQ(server.list_stores().at(0)->get_format_version(), expected) << server.get_name();
  }
};

TEST_F(PreviousReleaseUpgradeTest, IsTakenBackAndRepeatedAndFinalized) {
  install_everywhere(kReleaseVersions);
  install_everywhere(kPreviousReleaseVersions);
  expect_convergence();
  install_everywhere(kReleaseVersions);
  ASSERT_EQ(get_cluster_version(), 7);
  expect_store_format(5);

  EXPECT_EQ(finalize_upgrade(), "");
  EXPECT_EQ(get_cluster_version(), 8);
  expect_store_format(6);
  install_everywhere(kReleaseVersions);
  expect_convergence();
}

}  // namespace
}  // namespace buddy
