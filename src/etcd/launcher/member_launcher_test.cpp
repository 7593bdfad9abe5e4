#include "etcd/launcher/member_launcher.h"

#include <sys/prctl.h>

#include "etcd/client/etcd_monitor.h"
#include "etcd/etcd_cluster_fixture.h"
#include "etcd/launcher/etcd_program.h"
#include "etcd/launcher/member_directory.h"
#include "runtime/daemon_log.h"

namespace buddy {
namespace {

namespace fs = std::filesystem;

TEST(EtcdMemberProcess, DISABLED_Launch) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  install_daemon_log(LogLevel::kInfo);
  FAIL() << execute_etcd_member(Json::parse(getenv(EtcdClusterFixture::kOptionsVariable))).message;
}

class MemberLauncherTest : public EtcdClusterFixture {
 protected:
  void save_disk(size_t index) {
    signal_member(index, SIGSTOP);
    fs::remove_all(get_path("saved"));
    // Copies the files sparsely, and keeps their times.
    const std::string command = fmt::format("cp -a {} {}", get_data_path(index), get_path("saved"));
    ASSERT_EQ(std::system(command.c_str()), 0);  // NOLINT(bugprone-command-processor)
    signal_member(index, SIGCONT);
  }

  void restore_disk(size_t index) {
    fs::remove_all(get_data_path(index));
    fs::rename(get_path("saved"), get_data_path(index));
  }

  // Overwrites the file, apart from its first bytes, for 1 MiB.
  void damage_file(size_t index, const std::string& name, size_t intact_bytes) {
    std::fstream file(get_data_path(index) + "/etcd/member/" + name);
    ASSERT_TRUE(file.seekp(intact_bytes) << std::string(kMiB, 'x'));
  }

  void kill_all_members() {
    for (size_t index = 0; index < 3; ++index) signal_member(index, SIGKILL);
    for (size_t index = 0; index < 3; ++index) kill_member(index);
  }

  void start_all_members() {
    for (size_t index = 0; index < 3; ++index) start_member(index);
    append_record("after a restart");
    wait_until_all_serve();
  }

  MemberState inspect_state(size_t index) {
    return MemberDirectory(get_data_path(index)).inspect().state;
  }

  std::string get_identity(size_t index) {
    return call_member(index, "maintenance/status").value()["header"]["member_id"];
  }
};

TEST_F(MemberLauncherTest, EmptyOldAndMovedMembersRejoinUnderNewIdentities) {
  const std::vector<std::function<void(size_t)>> faults = {
      [&](size_t index) { fs::remove_all(get_data_path(index)); },
      [&](size_t index) { restore_disk(index); },
      [&](size_t index) {
        fs::remove_all(get_data_path(index));
        members_[index] = {members_[index].name, reserve_address(), reserve_address()};
      }};
  for (size_t index = 0; index < faults.size(); ++index) {
    const std::string old_identity = get_identity(index);
    save_disk(index);
    append_record("before");
    kill_member(index);
    faults[index](index);
    append_record("during");
    start_member(index);
    wait_until_all_serve();
    EXPECT_NE(get_identity(index), old_identity);
    EXPECT_EQ(call_member(index, "cluster/member/list").value()["members"].size(), 3U);
  }
}

TEST_F(MemberLauncherTest, UnsupportedVersionChangesNeitherDiskNorMembership) {
  kill_member(0);
  const auto list_members = [&] {
    return call_member(1, "cluster/member/list").value()["members"];
  };
  const Json members = list_members();
  EtcdMemberOptions options = get_options(0);
  options.etcd_program = get_path("other etcd's");
  for (const std::string version :
       {"3.3.27", "3.4.9", "3.4.20", "3.5.0", "3.5.4", "3.6.0", "3.7.0-rc.1", "3.40.1", "4.0.0"}) {
    std::ofstream(options.etcd_program) << "#!/bin/sh\necho 'etcd Version: " << version << "'\n";
    fs::permissions(options.etcd_program, fs::perms::owner_all);
    start_member(0, options);
    const bool is_early_patch = version.starts_with("3.4.") || version.starts_with("3.5.");
    const char* reason = is_early_patch ? "which can lose" : "expected 3.4.21, 3.5.5";
    EXPECT_TRUE(wait_for_output(0, fmt::format("is etcd {}, {}", version, reason)));
    kill_member(0);
  }
  for (const char* version : {"3.4.21", "3.5.5", "3.5.16"}) {
    std::ofstream(options.etcd_program) << "#!/bin/sh\necho 'etcd Version: " << version << "'\n";
    EXPECT_TRUE(inspect_etcd_program(options.etcd_program)) << version;
  }
  EXPECT_EQ(list_members(), members);
  EXPECT_EQ(inspect_state(0), MemberState::kUnproven);
}

TEST(EtcdProgramTest, JoinsNoClusterOfALaterVersion) {
  EXPECT_TRUE(check_cluster_version({"etcd", "3.4.23"}, "3.0.0"));  // A new cluster's version.
  EXPECT_TRUE(check_cluster_version({"etcd", "3.4.23"}, "3.4.0"));
  EXPECT_TRUE(check_cluster_version({"etcd", "3.5.16"}, "3.4.0"));
  EXPECT_FALSE(check_cluster_version({"etcd", "3.4.23"}, "3.5.0"));
  EXPECT_FALSE(check_cluster_version({"etcd", "3.5.16"}, "3.6.0"));
}

TEST_F(MemberLauncherTest, OldDiskWaitsWhileTheLeaderIsDownAndTheThirdMemberLags) {
  const size_t leader = find_leader();
  const size_t old = (leader + 1) % 3;
  const size_t lagging = (leader + 2) % 3;
  save_disk(old);
  kill_member(lagging);
  append_record("on two disks");
  kill_all_members();
  restore_disk(old);

  start_member(lagging);
  start_member(old);
  ASSERT_TRUE(wait_for_output(old, "etcd_member_waiting"));
  const auto is_serving = [&] {
    return await_call<LogPage>([&](auto done) { log_->read(1, done); }).has_value();
  };
  EXPECT_FALSE(run_until(is_serving, 2s));
  start_member(leader);
  wait_until_all_serve();
}

TEST_F(MemberLauncherTest, RepeatedPowerLossWithOneDamagedDiskLosesNothing) {
  append_record("first");
  kill_all_members();
  damage_file(0, "wal/0000000000000000-0000000000000000.wal", 200);
  EXPECT_EQ(inspect_state(0), MemberState::kEmpty);
  start_all_members();

  kill_all_members();
  damage_file(1, "snap/db", 8192);
  EXPECT_EQ(inspect_state(1), MemberState::kEmpty);
  start_all_members();

  kill_all_members();
  start_all_members();
}

TEST_F(MemberLauncherTest, MemberRestartsWithoutTheThirdOnlyIfVouched) {
  append_record("first");
  kill_member(2);
  kill_member(1);

  const auto monitor = EtcdMonitor::create({.endpoints = {members_[1].client_address},
                                            .tls = get_tls_files(get_path("tls"))})
                           .value();
  LogMember member;
  const auto wait_for_new_incarnation = [&] {
    return run_until([&, previous_incarnation = member.incarnation] {
      for (const LogMember& polled : monitor->get_members()) member = polled;
      return member.incarnation != 0 && member.incarnation != previous_incarnation &&
             member.error.find("start c, or run `buddy vouch`") != std::string::npos;
    });
  };
  start_member(1);
  ASSERT_TRUE(wait_for_new_incarnation());
  EXPECT_EQ(member.name, "b");

  // The assertion does not cover a later start.
  kill_member(1);
  monitor->vouch_for_member(member.incarnation);
  start_member(1);
  ASSERT_TRUE(wait_for_new_incarnation());
  EXPECT_FALSE(run_until([&] { return monitor->get_members()[0].is_reachable; }, 1s));
  EXPECT_EQ(read_output(1).find("etcd_member_starting"), std::string::npos);

  monitor->vouch_for_member(member.incarnation);
  expect_all_records(*log_);
}

TEST_F(MemberLauncherTest, BootstrapIsNotRepeatedAndASoleSurvivorRebuildsTheCluster) {
  append_record("first");
  wait_until_all_serve();
  kill_all_members();
  EXPECT_FALSE(authorize_etcd_bootstrap(get_data_path(0)));
  for (const size_t index : {1, 2}) fs::remove_all(get_data_path(index) + "/etcd");
  ASSERT_TRUE(authorize_etcd_bootstrap(get_data_path(2)));
  for (const size_t index : {1, 2}) start_member(index);
  ASSERT_TRUE(wait_for_output(1, "needs a healthy majority"));
  ASSERT_TRUE(wait_for_output(2, "etcd_member_waiting"));

  EtcdMemberOptions options = get_options(0);
  options.is_sole_survivor = true;
  start_member(0, options);
  wait_until_all_serve();

  // Only a writer that knows of the truncation can append.
  const LogHead head = read_page(*log_, 1).head;
  EXPECT_EQ(head, (LogHead{.term = 1, .last_index = 1, .is_truncated = true}));
  EXPECT_FALSE(retry_call<bool>([&](auto done) { log_->append({1, 1}, 1, "refused", done); }));
  retry_call<bool>([&](auto done) { log_->append(head, 2, "second", done); });
  EXPECT_EQ(read_page(*log_, 1).head, (LogHead{.term = 2, .last_index = 2}));
}

}  // namespace
}  // namespace buddy
