// Rule B8: a client never continues with other data under the same name.

#include "frontend/exports/marker_table.h"

#include "frontend/testing/export_fixture.h"

namespace buddy::test {
namespace {

using testing::HasSubstr;
using Change = proto::AttachmentChange;

class MarkerTest : public ExportFixture {
 protected:
  void roll_back_volume() { cluster.get_volume("disk")->table = begin_rollback(get_table()); }

  // As the upgrade from 0.3.0 does.
  void add_converted_marker(MarkerRecord record) {
    cut_gateway_power();
    record.export_name = "disk";
    record.identity.volume = record.last_check.identity.volume = cluster.get_volume("disk")->id;
    const auto file =
        SlotFile::open(host, get_state_file_path(options, "markers"), [](const auto&) {}).value();
    world.run_for(1s);
    file->store_record(file->allocate_slot(), encode_marker(record));
    file->call_when_durable([](const Result<>&) {});
    world.run_for(1s);
  }

  void expect_refusal(uint32_t pid, const std::string& name = "disk") {
    EXPECT_THAT(try_open_as(pid, name), match_refusal("`buddy volume unlock disk --force`"));
  }
};

TEST_F(MarkerTest, ProcessIsRefusedOnceItsNameMeansOtherData) {
  uint32_t pid = 0;
  for (const auto& change_meaning : std::vector<std::function<void()>>{
           [this] { cluster.delete_volume("disk"); }, [this] { roll_back_volume(); },
           [this] { ++cluster.cluster_id; }}) {
    open_as(++pid);
    open_as(pid, "disk+ro");
    cut_gateway_power();
    change_meaning();
    expect_refusal(pid);
    expect_refusal(pid, "disk+ro");
    disconnect_client(start_writer(100 + pid));
    disconnect_client(open_as(100 + pid, "disk+ro"));
  }
}

TEST_F(MarkerTest, RevokedMarkerOfUnidentifiedClientsSparesAProcessWithItsOwn) {
  start_writer(1);
  add_converted_marker({.is_revoked = true});
  expect_refusal(2);
  start_writer(1);
}

TEST_F(MarkerTest, ConvertedProcessContinuesOnlyOnAVolumeThatHasItsAttachment) {
  start_writer(1);
  replace_gateway("b");
  add_converted_marker({.process = make_process_id(1)});
  add_converted_marker({.process = make_process_id(2)});
  expect_refusal(2);
  start_writer(1);
}

TEST_F(MarkerTest, ConvertedReaderContinuesOnlyOnAVolumeWithItsOwnerNumbers) {
  constexpr uint64_t kOwner = uint64_t{1} << 60;
  cluster.get_volume("disk")->table.set_former_owner(kOwner);
  for (const uint32_t pid : {1, 2}) {
    add_converted_marker(
        {.process = make_process_id(pid), .former_owner = pid * kOwner, .is_former_reader = true});
  }
  open_as(1);
  expect_refusal(2);
}

TEST_F(MarkerTest, UnidentifiedReaderIsRefusedAtEveryGatewayUntilAnUnlock) {
  start_writer(1);
  close_client(open_as(kRemote));
  roll_back_volume();
  replace_gateway("b");
  expect_refusal(kRemote);
  disconnect_client(open_as(kRemote, "disk+ro"));
  disconnect_client(start_writer(2));
  Change change;
  change.mutable_unlock();
  ASSERT_TRUE(cluster.apply_change(*cluster.get_volume("disk"), change));
  start_writer(kRemote);
}

TEST_F(MarkerTest, ReaderRecordEndsWithTheLastReaderOfItsGateway) {
  NbdTestClient& first = open_as(kRemote, "disk+ro");
  disconnect_client(open_as(kRemote, "disk+ro"));
  world.run_for(1s);
  EXPECT_EQ(get_table().readers_size(), 1);
  disconnect_client(first);
  NbdTestClient& next = open_as(kRemote, "disk+ro");
  world.run_for(1s);
  EXPECT_EQ(get_table().readers_size(), 1);
  disconnect_client(next);
  world.run_for(1s);
  EXPECT_EQ(get_table().readers_size(), 0);
}

TEST_F(MarkerTest, RollbackDuringAHandshakeRefusesOnlyAnEarlierClient) {
  close_client(open_as(1));
  for (const uint32_t pid : {1, 2}) {
    cluster.before_change = [this, count = get_table().rollback_count()](const Change& change) {
      if (change.has_open_name() && get_table().rollback_count() == count) roll_back_volume();
    };
    EXPECT_EQ(try_open_as(pid) == "writable", pid == 2);
  }
}

TEST_F(MarkerTest, UnidentifiedPeerMayBeAnyClient) {
  close_client(open_as(1));
  cluster.delete_volume("disk");
  expect_refusal(kRemote);
  end_process(1);
  close_client(open_as(kRemote));
  cluster.delete_volume("disk");
  expect_refusal(2);
  start_writer(2, attach_token());
}

TEST_F(MarkerTest, GatewayInAnotherPidNamespaceRefusesTheSameProcess) {
  open_as(1);
  cut_gateway_power();
  cluster.delete_volume("disk");
  ProcessId process = make_process_id(1);
  ++process.pid_namespace;
  ++process.pid;
  client_host->set_identity(PeerIdentity{"pid 2", process, {"kvm"}});
  EXPECT_THAT(try_open(), match_refusal());
}

TEST_F(MarkerTest, DisconnectCommandsOfAllConnectionsDeleteTheMarker) {
  for (const uint32_t pid : {1U, kRemote}) {
    NbdTestClient& first = open_as(pid, "disk+ro");
    NbdTestClient& second = open_as(pid, "disk+ro");
    disconnect_client(first);
    cluster.delete_volume("disk");
    expect_refusal(pid, "disk+ro");
    disconnect_client(second);
    world.run_for(1s);
    cut_gateway_power();
    disconnect_client(open_as(pid, "disk+ro"));
  }
}

TEST_F(MarkerTest, DisconnectCommandOfALaterConnectionKeepsTheMarker) {
  close_client(open_as(kRemote, "disk+ro"));
  disconnect_client(open_as(kRemote, "disk+ro"));
  cluster.delete_volume("disk");
  expect_refusal(kRemote, "disk+ro");
}

TEST_F(MarkerTest, UnlockOfALaterVolumeVoidsTheMarkers) {
  open_as(1);
  open_as(kRemote);
  cut_gateway_power();
  cluster.delete_volume("disk");
  run_command("unlock {}");
  start_writer(kRemote);
}

TEST_F(MarkerTest, UnlockInAnotherClusterCountsOnlyAfterARefusal) {
  close_client(open_as(kRemote));
  ++cluster.cluster_id;
  run_command("unlock {}");
  expect_refusal(kRemote);
  run_command("unlock {}");
  start_writer(kRemote);
}

TEST_F(MarkerTest, OnlyAnUnlockAfterTheRollbackVoidsAMarker) {
  for (const uint32_t pid : {1U, kRemote}) {
    NbdTestClient& reader = open_as(pid, "disk+ro");
    run_command("unlock {}");
    roll_back_volume();
    close_client(reader);
    expect_refusal(pid, "disk+ro");
    run_command("unlock {}");
    close_client(open_as(pid, "disk+ro"));
    roll_back_volume();
    run_command("unlock {}");
    disconnect_client(open_as(pid, "disk+ro"));
  }
}

TEST_F(MarkerTest, UnlockDuringAHandshakeDoesNotConcernItsClient) {
  cluster.before_change = [this](const Change& change) {
    if (change.has_open_name()) run_command("unlock {}");
  };
  open_as(kRemote);
  cut_gateway_power();
  roll_back_volume();
  cluster.before_change = [](const Change&) {};
  cluster.get_volume("disk")->table.clear_is_locked();
  expect_refusal(kRemote);
}

TEST_F(MarkerTest, ConnectionFromBeforeAnUnlockDoesNotDeleteALaterMarker) {
  NbdTestClient& earlier = open_as(kRemote, "disk+ro");
  run_command("unlock {}");
  close_client(open_as(kRemote, "disk+ro"));
  disconnect_client(earlier);
  cluster.delete_volume("disk");
  expect_refusal(kRemote, "disk+ro");
}

TEST_F(MarkerTest, KeepsManyMarkers) {
  constexpr uint32_t kProcessCount = 300;
  for (uint32_t pid = 1; pid <= kProcessCount; ++pid) open_as(pid, "disk+ro");
  cut_gateway_power();
  cluster.delete_volume("disk");
  for (uint32_t pid = 1; pid <= kProcessCount; ++pid) expect_refusal(pid, "disk+ro");
}

TEST_F(MarkerTest, DamagedFileRefusesOnlyNamesWithoutAToken) {
  open_as(1);
  cut_gateway_power();
  host.get_disk().find_file("default.0.markers")->corrupt_byte(40);
  EXPECT_THAT(try_open(), HasSubstr("failed: record 0 of default.0.markers"));
  start_writer(2, attach_token());
}

TEST_F(MarkerTest, UnwritableFileRefusesOnlyNewClients) {
  open_as(1);
  cut_gateway_power();
  open_as(1);
  host.get_disk().set_conditions({.error_probability = 1});
  EXPECT_THAT(try_open_as(2), HasSubstr("failed: cannot write default.0.markers"));
  start_writer(1);
  EXPECT_EQ(list_roles(), "writer");
  host.get_disk().set_conditions({.error_probability = 0});
  open_as(2);
}

TEST_F(MarkerTest, EveryAttachmentHasAMarkerAfterAPowerLoss) {
  for (uint32_t pid = 1; pid <= 200; ++pid) {
    select_peer(pid);
    connect().send_option(nbd::kOptionGo, encode_with_length("disk") + std::string(2, 0));
    world.run_for(std::chrono::microseconds(world.get_random().generate() % 3000));
    cut_gateway_power();
    end_process(pid, ProcessState::kOtherBoot);
    restart_gateway();
    ASSERT_EQ(list_roles(), "");
  }
  start_writer(201);
}

}  // namespace
}  // namespace buddy::test
