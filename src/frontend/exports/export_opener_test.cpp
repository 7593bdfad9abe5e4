// What each kind of export name opens.

#include "attachment/former_attachment.h"
#include "frontend/testing/export_fixture.h"

namespace buddy::test {
namespace {

using testing::HasSubstr;
using Change = proto::AttachmentChange;
using ExportOpenerTest = ExportFixture;

TEST_F(ExportOpenerTest, ProcessContinuesThroughEveryGateway) {
  for (const char* name : {"a", "b", "c"}) {
    start_writer(1);
    cut_gateway_power();
    start_writer(1);
    replace_gateway(name);
  }
  EXPECT_FALSE(get_table().is_locked());
}

TEST_F(ExportOpenerTest, SecondProcessOnlyReadsAlsoAfterARestart) {
  start_writer(1);
  NbdTestClient& second = open_as(2);
  EXPECT_EQ(write_text(second, "c"), nbd::kNotPermitted);
  second.send_command(nbd::kTrim, 0, 1);
  EXPECT_EQ(second.receive_simple_reply(), nbd::kNotPermitted);
  EXPECT_EQ(second.read_range(0, 1), "w");
  cut_gateway_power();
  EXPECT_EQ(try_open_as(2), "read-only");
  EXPECT_EQ(try_open_as(kRemote), "read-only");
  start_writer(1);
}

TEST_F(ExportOpenerTest, CandidateOnlyReadsOnceAnotherHasWritten) {
  NbdTestClient& first = open_as(1);
  disconnect_client(start_writer(2));
  EXPECT_EQ(write_text(first, "a"), nbd::kNotPermitted);
  EXPECT_EQ(first.read_range(0, 1), "w");
  cut_gateway_power();
  // QEMU does not accept a reconnect with other flags.
  EXPECT_EQ(try_open_as(1), "writable");
  EXPECT_EQ(write_text(clients.back(), "a"), nbd::kNotPermitted);
}

TEST_F(ExportOpenerTest, FencedProcessIsRefusedEverywhereAndBlocksNobody) {
  NbdTestClient& fenced = start_writer(1);
  run_command("detach_gateway { gateway: 'a' }");
  disconnect_client(start_writer(2));
  // Not even as an additional connection.
  EXPECT_THAT(try_open_as(1), match_refusal("has lost volume"));
  EXPECT_TRUE(fenced.wait_until_closed());
  replace_gateway("b");
  EXPECT_THAT(try_open_as(1), match_refusal("has lost volume"));
  EXPECT_EQ(try_open_as(kRemote), "read-only");
}

TEST_F(ExportOpenerTest, UnidentifiedWriterSurvivesOneBreak) {
  start_writer(kRemote);
  cut_gateway_power();
  start_writer(kRemote);
  EXPECT_THAT(try_open_as(kRemote), match_refusal("volume unlock"));
  cut_gateway_power();
  EXPECT_THAT(try_open_as(kRemote), match_refusal("volume unlock"));
  EXPECT_EQ(open_as(kRemote, "disk+ro").read_range(0, 1), "w");
}

TEST_F(ExportOpenerTest, ReadOnlyNameHasNoAttachment) {
  EXPECT_EQ(try_open_as(1, "disk+ro"), "read-only");
  EXPECT_EQ(write_text(clients.back(), "a"), nbd::kNotPermitted);
  EXPECT_EQ(get_table().version(), 0);
}

TEST_F(ExportOpenerTest, TokenSurvivesEveryBreakUntilItIsDetached) {
  const std::string endpoint = attach_token();
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    start_writer(kRemote, endpoint);
    replace_gateway("a");
  }
  NbdTestClient& client = start_writer(kRemote, endpoint);
  run_command("detach { name: 'vm' }");
  client.send_write(0, "a");
  EXPECT_TRUE(client.wait_until_closed());
  EXPECT_THAT(try_open(endpoint), match_refusal("buddy volume attach"));
}

TEST_F(ExportOpenerTest, TokenOpensOnlyItsVolumeAtItsGateway) {
  const std::string endpoint = attach_token();
  replace_gateway("b");
  EXPECT_THAT(try_open(endpoint), match_refusal("is not attached at gateway b"));
  replace_gateway("a");
  cluster.delete_volume("disk");
  EXPECT_THAT(try_open(endpoint), match_refusal("another volume"));
}

TEST_F(ExportOpenerTest, TokenBelongsToItsProcessWhileThatRuns) {
  const std::string endpoint = attach_token();
  close_client(start_writer(1, endpoint));
  EXPECT_THAT(try_open_as(2, endpoint), match_refusal("still runs"));
  EXPECT_THAT(try_open_as(kRemote, endpoint), match_refusal("still runs"));
  end_process(1, ProcessState::kOtherBoot);
  disconnect_client(start_writer(2, endpoint));
  start_writer(3, endpoint);
}

TEST_F(ExportOpenerTest, TokensHaveTheirOptions) {
  NbdTestClient& first = start_writer(kRemote, attach_token("name: 'a' is_shared: true"));
  start_writer(kRemote, attach_token("name: 'b' is_shared: true"));
  EXPECT_EQ(write_text(first, "a"), nbd::kSuccess);
  EXPECT_EQ(try_open(attach_token("name: 'c' is_read_only: true")), "read-only");
}

TEST_F(ExportOpenerTest, OnlyAConvertedTagOpens) {
  attach_token();
  cluster.get_volume("disk")->table.mutable_attachments(0)->set_token(make_former_tag_token("old"));
  start_writer(kRemote, "disk+old");
  EXPECT_THAT(try_open("disk+new"), match_refusal("buddy volume attach"));
}

TEST_F(ExportOpenerTest, QueryPredictsTheFlagsAndChangesNothing) {
  NbdTestClient& writer = start_writer(kRemote);
  const uint64_t version = get_table().version();
  select_peer(2);
  EXPECT_EQ(try_open("disk", nbd::kOptionInfo), "read-only");
  EXPECT_EQ(try_open("other", nbd::kOptionInfo), "writable");
  EXPECT_EQ(try_open("other+ro", nbd::kOptionInfo), "read-only");
  EXPECT_EQ(get_table().version(), version);
  EXPECT_EQ(write_text(writer, "a"), nbd::kSuccess);
  cluster.delete_volume("other");
  start_writer(2, "other");
}

TEST_F(ExportOpenerTest, OpenWaitsForAReleaseThatIsInFlightElsewhere) {
  attach_token();
  world.schedule(50ms, [this] { run_command("detach { name: 'vm' }"); });
  EXPECT_EQ(try_open(), "writable");
}

TEST_F(ExportOpenerTest, AbandonedOpenLeavesNoAttachmentAndNoMarker) {
  select_peer(kRemote);
  // The connection closes at each earlier moment, and last while the primary decides.
  bool has_reached_primary = false;
  cluster.before_change = [&](const Change& change) {
    has_reached_primary |= change.has_open_name();
    if (has_reached_primary) gateway->shut_down([] {});
  };
  for (Duration delay = 0us; !has_reached_primary; delay += 20us) {
    connect().send_option(nbd::kOptionGo, encode_with_length("disk") + std::string(2, 0));
    world.run_for(delay);
    gateway->shut_down([] {});
    world.run_for(1s);
    gateway.reset();
    ASSERT_EQ(list_roles(), "");
  }
  cluster.before_change = [](const Change&) {};
  cluster.delete_volume("disk");
  EXPECT_EQ(try_open(), "writable");
}

TEST_F(ExportOpenerTest, FailureOfThePrimaryIsNoRefusal) {
  cluster.change_errors[Change::kOpenName] = {ErrorCode::kTimeout, "no reply"};
  EXPECT_EQ(try_open(), "failed: no reply");
}

TEST_F(ExportOpenerTest, RejectsInvalidNames) {
  EXPECT_THAT(try_open(std::string(300, 'x')), HasSubstr("300 bytes"));
  for (const std::string& suffix : {std::string(), std::string(65, 'x'), std::string("vm@daily")}) {
    EXPECT_THAT(try_open("disk+" + suffix), HasSubstr("failed: invalid text after \"disk+\""));
  }
  EXPECT_THAT(try_open("disk@daily+vm"), HasSubstr("VOLUME@NAME+SNAPSHOT_ID"));
  EXPECT_EQ(cluster.change_count, 0);
}

}  // namespace
}  // namespace buddy::test
