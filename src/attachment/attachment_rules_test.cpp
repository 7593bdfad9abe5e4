#include "attachment/attachment_rules.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "attachment/testing/table_fixture.h"

namespace buddy {
namespace {

using enum AccessDecision;
using Entry = proto::Attachment;
using testing::HasSubstr;

constexpr uint32_t kUnidentified = 0;

class AttachmentRulesTest : public testing::Test, public TableFixture {
 protected:
  // `options` is an AttachmentChange.Attach in text format.
  Outcome attach(const std::string& options) {
    Change::Attach request;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(options, &request));
    return TableFixture::attach(request);
  }
  std::string create_token(const std::string& options) {
    return attach(options).value().attachment().token();
  }
  Outcome open_process(uint32_t pid) { return open_name(make_peer(pid)); }
  Outcome open_destination(uint32_t pid) { return open_name(make_peer(pid, "b", true)); }
  Outcome start_writer(uint32_t pid) {
    Outcome open = open_process(pid);
    EXPECT_EQ(write(open), kAllowed);
    return open;
  }
  Outcome renew(const Outcome& open, ClientId client) {
    Change change;
    change.mutable_renew()->set_name(open->attachment().name());
    change.mutable_renew()->set_generation(open->attachment().generation());
    change.mutable_renew()->set_client(open->attachment().client());
    return apply(change, client);
  }
  static std::string get_refusal(const Outcome& outcome) {
    return outcome ? "no refusal" : outcome.error().message;
  }
  Result<> check_unattached() const {
    return buddy::check_unattached(table, [this](ClientId id) { return get_liveness(id); });
  }
};

using TokenTest = AttachmentRulesTest;
using BareNameTest = AttachmentRulesTest;
using HandoverTest = AttachmentRulesTest;
using RenewalTest = AttachmentRulesTest;
using LibraryAttachmentTest = AttachmentRulesTest;

TEST_F(TokenTest, ProtectsAClientThatHasNotWritten) {
  const Outcome guest = open_token(create_token("name: 'vm'"), make_peer(1));
  EXPECT_EQ(write(open_process(2)), kReadOnly);
  EXPECT_THAT(get_refusal(attach("name: 'other'")), HasSubstr("--replace vm"));
  EXPECT_EQ(write(guest), kAllowed);
}

TEST_F(TokenTest, AttachIsIdempotentOnlyWithEqualOptions) {
  const std::string token = create_token("name: 'vm'");
  const uint64_t version = table.version();
  EXPECT_EQ(create_token("name: 'vm'"), token);
  for (const std::string option :
       {"gateway: 'b'", "is_shared: true", "is_read_only: true", "is_preemptible: true"}) {
    EXPECT_EQ(attach("name: 'vm' " + option).error().code, ErrorCode::kAlreadyExists) << option;
  }
  EXPECT_EQ(table.version(), version);
  const std::string second = create_token("name: 'next' replaced_name: 'vm'");
  EXPECT_EQ(create_token("name: 'next' replaced_name: 'vm'"), second);
  EXPECT_NE(create_token("name: 'next' replaced_name: 'next'"), second);
}

TEST_F(TokenTest, AttachWithAWrongPredecessorReturnsNoExistingToken) {
  create_token("name: 'one'");
  const std::string token = create_token("name: 'two' source_name: 'one'");
  EXPECT_EQ(create_token("name: 'two' source_name: 'one'"), token);
  for (const std::string option :
       {"replaced_name: 'typo'", "replaced_name: 'two'", "source_name: 'typo'",
        "source_name: 'one'", "source_name: 'two'"}) {
    EXPECT_FALSE(attach("name: 'one' " + option)) << option;
  }
  ASSERT_TRUE(detach("one"));
  EXPECT_EQ(create_token("name: 'two' source_name: 'one'"), token);
}

TEST_F(TokenTest, ReconnectFencesTheEarlierConnection) {
  const std::string token = create_token("name: 'vm'");
  const Outcome first = open_token(token, make_peer(kUnidentified));
  const Outcome second = open_token(token, make_peer(kUnidentified));
  EXPECT_EQ(write(first), kFenced);
  EXPECT_EQ(write(second), kAllowed);
  EXPECT_EQ(check_write(table, ClientId{7}, get_volume_access(*second)), kFenced);
}

TEST_F(RenewalTest, FencesTheOldProcessAndIsNoResume) {
  const Outcome first = start_writer(kUnidentified);
  const Outcome second = renew(first, ClientId{7});
  EXPECT_EQ(renew(first, ClientId{7})->attachment().generation(),
            second->attachment().generation());
  EXPECT_FALSE(renew(first, ClientId{8}));
  EXPECT_EQ(write(first), kFenced);
  EXPECT_EQ(write(second), kAllowed);
  EXPECT_FALSE(table.is_locked());
  ASSERT_TRUE(release(second->attachment().generation()));
  EXPECT_THAT(table.attachments(), testing::IsEmpty());
}

TEST_F(RenewalTest, RevivesNoClientThatHasLostItsAttachment) {
  const Outcome process = start_writer(1);
  ASSERT_TRUE(detach(process->attachment().name()));
  EXPECT_FALSE(renew(process, ClientId{7}));

  const std::string token = create_token("name: 'vm' is_preemptible: true");
  const Outcome preempted = open_token(token, make_peer(2));
  const Outcome current = open_token(token, make_peer(3, "b"));
  EXPECT_FALSE(renew(preempted, ClientId{7}));
  EXPECT_EQ(write(current), kAllowed);
  // The same new process may have the connections of both.
  const Outcome renewed = renew(current, ClientId{7});
  EXPECT_FALSE(renew(preempted, ClientId{7}));
  EXPECT_EQ(write(renewed), kAllowed);
}

TEST_F(TokenTest, DetachedTokenStaysDeadAfterADuplicatedAttach) {
  const std::string token = create_token("name: 'vm'");
  const Change duplicate = last_change;
  const Outcome guest = open_token(token, make_peer(1));
  ASSERT_TRUE(detach("vm"));
  EXPECT_NE(send_change(duplicate).result.error_code(), 0U);
  for (int index = 0; index < 20; ++index) ASSERT_TRUE(unlock());
  EXPECT_EQ(send_change(duplicate).action, ChangeDecision::Action::kRepeatWithVersion);
  EXPECT_THAT(table.attachments(), testing::IsEmpty());
  EXPECT_EQ(read(guest), kFenced);
  EXPECT_EQ(open_token(token, make_peer(1)).error().code, ErrorCode::kFenced);
}

TEST_F(TokenTest, BelongsToItsProcessUntilThatHasEnded) {
  const std::string token = create_token("name: 'vm'");
  const Outcome first = open_token(token, make_peer(1));
  EXPECT_THAT(get_refusal(open_token(token, make_peer(2))), HasSubstr("still runs"));
  EXPECT_FALSE(open_token(token, make_peer(kUnidentified)));
  ASSERT_TRUE(release(first->attachment().generation()));
  ASSERT_TRUE(open_token(token, make_peer(2)));
  EXPECT_EQ(write(open_token(token, make_peer(3), /*absent_pid=*/2)), kAllowed);
}

TEST_F(TokenTest, OpensOnlyAtItsGatewayUnlessPreemptible) {
  EXPECT_THAT(get_refusal(open_token(create_token("name: 'vm'"), make_peer(1, "b"))),
              HasSubstr("not attached at gateway b"));
  const std::string token = create_token("name: 'vm' replaced_name: 'vm' is_preemptible: true");
  const Outcome first = open_token(token, make_peer(1));
  EXPECT_EQ(write(open_token(token, make_peer(2, "b"))), kAllowed);
  EXPECT_EQ(write(first), kFenced);
}

TEST_F(TokenTest, SharedWritersExcludeOtherWriters) {
  const Outcome first = open_token(create_token("name: 'one' is_shared: true"), make_peer(1));
  const Outcome second = open_token(create_token("name: 'two' is_shared: true"), make_peer(2));
  const Outcome reader = open_token(create_token("name: 'ro' is_read_only: true"), make_peer(3));
  EXPECT_EQ(write(first), kAllowed);
  EXPECT_EQ(write(second), kAllowed);
  EXPECT_EQ(write(reader), kReadOnly);
  EXPECT_EQ(write(open_process(4)), kReadOnly);
  EXPECT_THAT(get_refusal(attach("name: 'vm'")), HasSubstr("--shared"));
  EXPECT_FALSE(attach("name: 'vm' replaced_name: 'one'"));
  EXPECT_EQ(write(first), kAllowed);
}

TEST_F(TokenTest, ResultsRevealNoOtherToken) {
  create_token("name: 'vm'");
  const Outcome reader = open_process(1);
  ASSERT_EQ(reader->table().attachments_size(), 1);
  EXPECT_EQ(reader->table().attachments(0).token(), "");
}

TEST_F(TokenTest, RefusesInvalidOptions) {
  for (const std::string& options : std::vector<std::string>{
           "name: ''", "name: 'process:1'", "name: '-x'", "name: '" + std::string(65, 'x') + "'",
           "name: 'vm' is_shared: true is_read_only: true"}) {
    EXPECT_EQ(attach(options).error().code, ErrorCode::kInvalidArgument) << options;
  }
  EXPECT_EQ(attach("name: 'vm' replaced_name: 'typo'").error().code, ErrorCode::kNotFound);
  EXPECT_EQ(detach("typo").error().code, ErrorCode::kNotFound);
  EXPECT_EQ(apply({}).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(table.version(), 0U);
}

TEST_F(BareNameTest, FirstWriteWinsOverAnEarlierOpen) {
  const Outcome reader = open_process(1);
  const Outcome guest = start_writer(2);
  EXPECT_EQ(write(reader), kReadOnly);
  ASSERT_TRUE(release(guest->attachment().generation()));
  EXPECT_EQ(write(open_process(1)), kReadOnly);
  EXPECT_EQ(write(open_process(3)), kAllowed);
}

TEST_F(BareNameTest, ProcessContinuesUntilItExits) {
  start_writer(1);
  const Outcome resumed = open_name(make_peer(1, "b"));
  EXPECT_EQ(write(resumed), kAllowed);
  ASSERT_TRUE(release(resumed->attachment().generation()));
  EXPECT_EQ(write(open_process(2)), kReadOnly);
  ASSERT_TRUE(report_exit(1));
  EXPECT_EQ(write(open_process(3)), kAllowed);
}

TEST_F(BareNameTest, FencedProcessIsRefusedByAnUnusedVolume) {
  const Outcome guest = start_writer(1);
  Change change;
  change.mutable_detach_gateway()->set_gateway("a");
  ASSERT_TRUE(apply(change));
  EXPECT_EQ(read(guest), kFenced);
  EXPECT_TRUE(check_unattached());
  EXPECT_FALSE(open_process(1));
  EXPECT_EQ(write(open_process(kUnidentified)), kReadOnly);
  EXPECT_EQ(write(open_process(2)), kAllowed);
}

TEST_F(BareNameTest, NextVolumeOfTheNameRefusesTheClientsOfADeletedOne) {
  EXPECT_EQ(make_inherited_table(table), "");
  start_writer(1);
  table = decode_table(make_inherited_table(table)).value();
  EXPECT_FALSE(open_process(1));
  EXPECT_EQ(write(open_process(kUnidentified)), kReadOnly);
  EXPECT_EQ(write(open_process(2)), kAllowed);

  table = {};
  start_writer(kUnidentified);
  for (const std::string& inherited : {make_inherited_table(table), make_locked_table()}) {
    table = decode_table(inherited).value();
    EXPECT_THAT(get_refusal(open_process(2)), HasSubstr("locked name"));
  }
}

TEST_F(BareNameTest, MergedTableRefusesTheClientsOfBothDeletedVolumes) {
  start_writer(1);
  const std::string first = make_inherited_table(std::exchange(table, {}));
  start_writer(2);
  const std::string merged = merge_inherited_tables(first, make_inherited_table(table));
  table = decode_table(merge_inherited_tables(merged, first)).value();
  EXPECT_EQ(table.attachments_size(), 2);
  EXPECT_FALSE(open_process(1));
  EXPECT_FALSE(open_process(2));
  EXPECT_EQ(write(open_process(3)), kAllowed);
  EXPECT_TRUE(decode_table(merge_inherited_tables(first, make_locked_table()))->is_locked());
}

TEST_F(BareNameTest, FencedProcessIsNotNewInAnotherPidNamespace) {
  ASSERT_TRUE(detach(start_writer(1)->attachment().name()));
  proto::AttachmentPeer peer = make_peer(2);
  peer.mutable_process()->set_pid_namespace(7);
  EXPECT_THAT(get_refusal(open_name(peer)), HasSubstr("another pid namespace"));
  peer.mutable_process()->set_start_ticks(100);
  EXPECT_EQ(write(open_name(peer)), kAllowed);
}

TEST_F(BareNameTest, UnidentifiedClientSurvivesOneBreak) {
  start_writer(kUnidentified);
  EXPECT_EQ(write(open_name(make_peer(kUnidentified, "b"))), kReadOnly);
  EXPECT_EQ(write(open_process(kUnidentified)), kAllowed);
  EXPECT_THAT(get_refusal(open_process(kUnidentified)), HasSubstr("volume unlock disk --force"));
  ASSERT_TRUE(unlock());
  EXPECT_EQ(write(open_process(kUnidentified)), kAllowed);
}

TEST_F(BareNameTest, RemovalOfAnUnidentifiedClientLocksOutProcesses) {
  ASSERT_TRUE(detach(start_writer(kUnidentified)->attachment().name()));
  EXPECT_FALSE(open_process(1));
  EXPECT_EQ(write(open_token(create_token("name: 'vm'"), make_peer(1))), kAllowed);
}

TEST_F(BareNameTest, UnidentifiedPeerDoesNotResumeBesideAProcess) {
  ASSERT_TRUE(open_process(kUnidentified));
  ASSERT_TRUE(open_process(1));
  EXPECT_EQ(write(open_process(kUnidentified)), kReadOnly);
}

TEST_F(BareNameTest, NewProcessMayBeTheUnidentifiedReader) {
  ASSERT_TRUE(open_process(kUnidentified));
  start_writer(1);
  ASSERT_TRUE(report_exit(1));
  EXPECT_EQ(write(open_process(2)), kReadOnly);
}

TEST_F(BareNameTest, DelayedReleaseLeavesALaterClient) {
  const uint64_t generation = start_writer(kUnidentified)->attachment().generation();
  ASSERT_TRUE(release(generation));
  const Outcome later = start_writer(kUnidentified);
  ASSERT_TRUE(release(generation));
  EXPECT_EQ(write(later), kAllowed);
}

TEST_F(BareNameTest, OpenWhoseReplyWasLostIsNoResume) {
  const Outcome open = open_process(kUnidentified);
  const ChangeDecision repeated = send_change(last_change);
  EXPECT_EQ(repeated.action, ChangeDecision::Action::kReply);
  EXPECT_EQ(get_volume_access(repeated.result), get_volume_access(*open));
  EXPECT_EQ(write(open), kAllowed);
  EXPECT_FALSE(table.is_locked());
}

TEST_F(BareNameTest, FullTableRefusesWithTheRemedy) {
  proto::AttachmentPeer peer = make_peer(1, std::string(kMaxGatewayNameBytes, 'g'));
  peer.set_description(std::string(1000, '\xff'));
  for (uint32_t pid = 1; pid <= kMaxAttachmentCount; ++pid) {
    peer.mutable_process()->set_pid(pid);
    ASSERT_TRUE(open_name(peer));
  }
  EXPECT_THAT(get_refusal(open_process(99)), HasSubstr("disk+ro"));
  EXPECT_TRUE(decode_table(encode_table(table)));
}

TEST_F(BareNameTest, RollbackFencesEveryClient) {
  const std::string token = create_token("name: 'ro' is_read_only: true");
  const Outcome guest = start_writer(1);
  const Outcome reader = open_process(2);
  const Change delayed_open = last_change;
  EXPECT_EQ(check_unattached().error().code, ErrorCode::kAttachedElsewhere);
  table = begin_rollback(table);
  EXPECT_EQ(read(guest), kFenced);
  EXPECT_EQ(read(reader), kFenced);
  EXPECT_FALSE(open_process(1));
  EXPECT_FALSE(open_token(token, make_peer(3)));
  EXPECT_NE(send_change(delayed_open).result.error_code(), 0U);
  EXPECT_EQ(write(open_process(3)), kAllowed);
}

TEST_F(HandoverTest, FirstWriteOfTheDestinationFencesTheSource) {
  const Outcome source = start_writer(1);
  EXPECT_THAT(get_refusal(open_destination(2)), HasSubstr("allow-handover disk"));
  ASSERT_TRUE(allow_handover());
  EXPECT_EQ(write(open_process(3)), kReadOnly);
  const Outcome destination = open_destination(2);
  EXPECT_EQ(write(source), kAllowed);
  EXPECT_THAT(get_refusal(open_destination(4)), HasSubstr("--if-successor"));
  EXPECT_EQ(write(destination), kAllowed);
  EXPECT_EQ(read(source), kFenced);
  EXPECT_FALSE(detach(destination->attachment().name(), /*requires_successor=*/true));
}

TEST_F(HandoverTest, IdleDestinationIsProtectedOnceAnIdleSourceHasExited) {
  ASSERT_TRUE(open_process(1));
  ASSERT_TRUE(allow_handover());
  const Outcome destination = open_destination(2);
  ASSERT_TRUE(report_exit(1));
  EXPECT_EQ(write(open_process(3)), kReadOnly);
  EXPECT_EQ(write(destination), kAllowed);
}

TEST_F(HandoverTest, RevokedDestinationWritesOnlyAfterItsSourceHasEnded) {
  const Outcome source = start_writer(1);
  ASSERT_TRUE(allow_handover());
  const Outcome destination = open_destination(2);
  Change change;
  change.mutable_revoke_handover();
  ASSERT_TRUE(apply(change));
  EXPECT_EQ(write(destination), kReadOnly);
  EXPECT_EQ(write(source), kAllowed);
  ASSERT_TRUE(report_exit(1));
  EXPECT_EQ(write(destination), kAllowed);
}

TEST_F(HandoverTest, PermitLapsesWithItsWriterOrTimeout) {
  start_writer(1);
  ASSERT_TRUE(allow_handover());
  table = expire_handover(table);
  EXPECT_FALSE(open_destination(2));
  ASSERT_TRUE(allow_handover());
  ASSERT_TRUE(report_exit(1));
  EXPECT_FALSE(table.is_handover_allowed());
  EXPECT_THAT(get_refusal(allow_handover()), HasSubstr("no writer"));
}

TEST_F(HandoverTest, TokenMigratesAfterAFailedAttempt) {
  const Outcome source = open_token(create_token("name: 'one'"), make_peer(1));
  EXPECT_THAT(get_refusal(allow_handover()), HasSubstr("--migrate-from one"));
  const std::string failed = create_token("name: 'two' source_name: 'one'");
  EXPECT_THAT(get_refusal(attach("name: 'three' source_name: 'one'")), HasSubstr("--replace two"));
  const std::string token = create_token("name: 'three' source_name: 'one' replaced_name: 'two'");
  EXPECT_FALSE(open_token(failed, make_peer(2)));
  EXPECT_EQ(write(source), kAllowed);
  ASSERT_TRUE(detach("one"));
  EXPECT_EQ(find_by_name(table, "three")->role(), Entry::WRITER);
  EXPECT_EQ(write(open_token(token, make_peer(3))), kAllowed);
}

TEST_F(HandoverTest, DetachOfAReplacedSourceSucceeds) {
  create_token("name: 'one'");
  const Outcome destination =
      open_token(create_token("name: 'two' source_name: 'one'"), make_peer(2));
  EXPECT_EQ(write(destination), kAllowed);
  EXPECT_TRUE(detach("one"));
  EXPECT_TRUE(detach("one"));
  EXPECT_FALSE(attach("name: 'three' replaced_name: 'one'"));
  EXPECT_EQ(write(destination), kAllowed);
}

TEST_F(LibraryAttachmentTest, YieldsOnlyOnceItsClientIsAbsent) {
  const Outcome first = open_library(ClientId{1});
  EXPECT_EQ(open_library(ClientId{2}).error().code, ErrorCode::kAttachedElsewhere);
  liveness[ClientId{1}] = Liveness::kUnknown;
  EXPECT_EQ(open_library(ClientId{2}).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(check_unattached().error().code, ErrorCode::kUnavailable);
  liveness[ClientId{1}] = Liveness::kAbsent;
  EXPECT_TRUE(check_unattached());
  EXPECT_EQ(write(open_library(ClientId{2})), kAllowed);
  EXPECT_EQ(read(first), kFenced);
}

TEST_F(LibraryAttachmentTest, TokenHasOneClientAmongGatewaysAndPrograms) {
  const std::string token = create_token("name: 'vm'");
  Change open;
  open.mutable_open_token()->set_token(token);
  open.mutable_open_token()->mutable_peer()->set_is_library(true);
  const Outcome program = apply(open, ClientId{1});
  EXPECT_THAT(get_refusal(apply(open, ClientId{2})), HasSubstr("--replace vm"));
  EXPECT_FALSE(open_token(token, make_peer(1)));
  EXPECT_EQ(write(program), kAllowed);
  liveness[ClientId{1}] = Liveness::kAbsent;
  const Outcome guest = open_token(token, make_peer(kUnidentified));
  EXPECT_EQ(write(program), kFenced);
  EXPECT_FALSE(apply(open, ClientId{2}));
  ASSERT_TRUE(release(guest->attachment().generation()));
  EXPECT_EQ(write(apply(open, ClientId{2})), kAllowed);
}

TEST_F(LibraryAttachmentTest, ReaderTakesNothingFromAClientThatIsCutOff) {
  const Outcome library = open_library(ClientId{1});
  liveness[ClientId{1}] = Liveness::kAbsent;
  const Outcome reader = open_process(kUnidentified);
  EXPECT_EQ(write(library), kAllowed);
  EXPECT_EQ(write(reader), kReadOnly);
}

TEST_F(LibraryAttachmentTest, TakesOnlyAnotherLibrarysPermit) {
  const Outcome guest = start_writer(1);
  ASSERT_TRUE(allow_handover());
  EXPECT_FALSE(open_library(ClientId{1}));
  const Outcome source = open_library(ClientId{1}, /*is_forced=*/true);
  EXPECT_EQ(read(guest), kFenced);
  ASSERT_TRUE(allow_handover());
  const Outcome destination = open_library(ClientId{2});
  EXPECT_EQ(write(source), kAllowed);
  EXPECT_EQ(write(destination), kAllowed);
  EXPECT_EQ(write(source), kFenced);
}

TEST_F(TokenTest, DetachOfASuccessorSucceedsOnlyIfThatHasNeverBeenTheWriter) {
  create_token("name: 'vm'");
  create_token("name: 'new' source_name: 'vm'");
  ASSERT_TRUE(detach("new"));
  EXPECT_TRUE(detach("new", /*requires_successor=*/true));
  const std::string token = create_token("name: 'new' source_name: 'vm'");
  ASSERT_EQ(write(open_token(token, make_peer(1))), kAllowed);
  Change late_detach;
  late_detach.mutable_detach()->set_name("new");
  late_detach.mutable_detach()->set_requires_successor(true);
  late_detach.mutable_detach()->set_creation_version(table.attachments(0).creation_version());
  ASSERT_TRUE(detach("new"));
  EXPECT_THAT(get_refusal(detach("new", true)), HasSubstr("may have been the writer"));
  EXPECT_FALSE(apply(late_detach));
}

TEST_F(HandoverTest, DetachOfASuccessorCanBeRepeated) {
  start_writer(1);
  ASSERT_TRUE(allow_handover());
  const std::string name = open_destination(2).value().attachment().name();
  EXPECT_TRUE(detach(name, /*requires_successor=*/true) && detach(name, true));
  ASSERT_TRUE(report_exit(2));
  EXPECT_TRUE(detach(name, true));
}

TEST_F(AttachmentRulesTest, StoredTableLosesItsUnknownFields) {
  start_writer(1);
  const std::string encoded = encode_table(table);
  proto::ProcessIdentity& process = *table.mutable_attachments(0)->mutable_process();
  process.GetReflection()->MutableUnknownFields(&process)->AddLengthDelimited(
      99, std::string(16000, 'x'));
  EXPECT_THAT(get_refusal(attach("name: 'backup' is_read_only: true")), HasSubstr("bytes"));
  EXPECT_EQ(encode_table(decode_table(encode_table(table)).value()), encoded);
}

TEST_F(AttachmentRulesTest, InheritedTableFromAClientMustLeaveRoomForEveryChange) {
  start_writer(1);
  EXPECT_FALSE(is_inherited_table(encode_table(table)));
  const std::string inherited = make_inherited_table(table);
  EXPECT_TRUE(is_inherited_table(inherited) && is_inherited_table(make_locked_table()));
  EXPECT_TRUE(is_inherited_table(merge_inherited_tables(inherited, make_locked_table())));
  for (const auto& damage : std::vector<std::function<void()>>{
           [this] { table.set_version(UINT64_MAX); }, [this] { table.add_ended_names("name"); },
           [this] { table.mutable_attachments(0)->set_name("process:99"); },
           [this] { table.mutable_attachments(0)->set_description(std::string(1000, 'x')); }}) {
    table = decode_table(inherited).value();
    damage();
    EXPECT_FALSE(is_inherited_table(encode_table(table)));
  }
}

}  // namespace
}  // namespace buddy
