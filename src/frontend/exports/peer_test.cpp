// Rule B1: which peers are identified.

#include "frontend/testing/export_fixture.h"

namespace buddy::test {
namespace {

using PeerTest = ExportFixture;

Peer classify_command(std::vector<std::string> arguments) {
  return classify_peer({"pid 7", ProcessId{1, 1, 7, 1}, std::move(arguments)},
                       GatewayOptions().direct_clients);
}

TEST_F(PeerTest, OnlyListedProgramsAreIdentified) {
  using Commands = std::vector<std::vector<std::string>>;
  for (const auto& command : Commands{{"/usr/bin/qemu-system-aarch64"},
                                      {"kvm"},
                                      {"python3", "-m", "nbd"},
                                      {"/usr/bin/python3.11", "-mnbd"},
                                      {"nbd-client", "-unix", "socket"}}) {
    EXPECT_TRUE(classify_command(command).process) << command.front();
  }
  for (const auto& command : Commands{{"qemu-nbd"},
                                      {"qemu-storage-daemon"},
                                      {"/opt/fio/socat"},
                                      {"python3", "-m"},
                                      {"nbd-client", "-persist"},
                                      {""},
                                      {}}) {
    EXPECT_FALSE(classify_command(command).process) << testing::PrintToString(command);
  }
}

TEST_F(PeerTest, DescriptionIsPrintable) {
  EXPECT_EQ(classify_command({"/bin/a\n\xff"}).description, "a?? (pid 7)");
}

TEST_F(PeerTest, GuestsOfARelayAreNotOneClient) {
  select_peer(1, {"qemu-nbd"});
  EXPECT_EQ(try_open(), "writable");
  EXPECT_EQ(try_open(), "read-only");
}

TEST_F(PeerTest, DisconnectCommandOfAReexporterEndsNoAttachment) {
  for (const bool serves_kernel : {true, false}) {
    select_peer(1, {"qemu-nbd", serves_kernel ? "--connect=/dev/nbd0" : "--persistent"});
    ASSERT_EQ(try_open(), "writable");
    EXPECT_EQ(write_text(clients.back(), "a"), nbd::kSuccess);
    disconnect_client(clients.back());
    EXPECT_EQ(get_table().attachments_size(), serves_kernel ? 0 : 1);
  }
  EXPECT_EQ(try_open_as(2), "read-only");
}

TEST_F(PeerTest, OnlyAJobOfFioCountsAsItsParent) {
  start_writer(1);
  select_peer(2, {"qemu-io"}, make_process_id(1));
  EXPECT_EQ(try_open(), "read-only");
  select_peer(3, {"fio"}, make_process_id(1));
  EXPECT_EQ(try_open(), "writable");
  EXPECT_EQ(write_text(clients.back(), "a"), nbd::kSuccess);
  select_peer(4, {"fio"}, make_process_id(5));
  EXPECT_EQ(try_open(), "read-only");
}

TEST_F(PeerTest, OnlyAnIncomingProcessBecomesTheSuccessor) {
  NbdTestClient& source = start_writer(1);
  select_peer(2, {"kvm", "-incoming", "defer"});
  EXPECT_THAT(try_open(), match_refusal("allow-handover"));
  run_command("allow_handover {}");
  EXPECT_EQ(try_open_as(3), "read-only");
  select_peer(2, {"kvm", "-incoming", "defer"});
  EXPECT_EQ(try_open(), "writable");
  NbdTestClient& destination = clients.back();
  EXPECT_EQ(write_text(source, "a"), nbd::kSuccess);
  EXPECT_EQ(destination.read_range(0, 1), "a");
  EXPECT_EQ(write_text(destination, "b"), nbd::kSuccess);
  source.send_command(nbd::kRead, 0, 1);
  EXPECT_TRUE(source.wait_until_closed());
  cut_gateway_power();
  EXPECT_THAT(try_open_as(1), match_refusal());
  start_writer(2);
}

TEST_F(PeerTest, FailedInspectionClosesTheConnection) {
  client_host->set_identity(make_error(ErrorCode::kIoError, "too many open files"));
  EXPECT_TRUE(connect().wait_until_closed());
}

}  // namespace
}  // namespace buddy::test
