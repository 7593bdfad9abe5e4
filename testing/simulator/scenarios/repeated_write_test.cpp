// A write whose reply is lost, and the writes that enter the log before its repetition.

#include <set>

#include <gmock/gmock.h>

#include "health/stall_bound.h"
#include "simulator/scenarios/attachment_fixture.h"

namespace buddy {
namespace {

class RepeatedWriteTest : public AttachmentFixture {
 protected:
  struct Writer {
    User* user = nullptr;
    std::string token;
    Handle handle;
  };

  static constexpr WriteIdentity kIdentity = {.stream = 5, .number = 10, .slot = 1};

  Writer add_writer(const std::string& attachment_name, bool is_shared = true) {
    proto::AttachmentChange change = make_attach(attachment_name);
    change.mutable_attach()->set_is_shared(is_shared);
    Writer writer{.token = attach_token(change)};
    reopen_token(writer);
    return writer;
  }

  // As the next process of a gateway does.
  void reopen_token(Writer& writer) {
    writer.user = &add_user(/*io_timeout=*/60s);
    writer.handle = open_token(*writer.user, writer.token).value();
  }

  static IdentifiedWrite make_write(char value, WriteIdentity identity, uint64_t offset_bytes = 0,
                                    uint64_t length_bytes = kBlockBytes) {
    Buffer data = Buffer::allocate(length_bytes);
    std::ranges::fill(data.span(), static_cast<std::byte>(value));
    return {kOffsetBytes + offset_bytes, length_bytes, data, false, identity};
  }

  static WriteIdentity make_repetition(WriteIdentity identity) {
    identity.is_repeated = 1;
    return identity;
  }

  Result<> write_identified(const Writer& writer, const IdentifiedWrite& write) {
    return cluster->wait_for_result<void>(
        [&](auto callback) { writer.handle->write_identified(write, callback); });
  }

  // The first byte of each sector of 1 KiB, with '0' for zero.
  std::string read_sectors(const Writer& writer, size_t sector_count) {
    const Buffer data = cluster
                            ->wait_for_result<Buffer>([&](auto callback) {
                              writer.handle->read(kOffsetBytes, sector_count * kKiB, callback);
                            })
                            .value();
    std::string values;
    for (size_t index = 0; index < sector_count; ++index)
      values += std::max('0', static_cast<char>(data.span()[index * kKiB]));
    return values;
  }

  void set_reply_delay(const Writer& writer, Duration delay) {
    for (const SimulatedServer& server : cluster->get_servers()) {
      get_network().get_link(server.get_host(), writer.user->host).conditions = {
          .minimum_delay = delay, .maximum_delay = delay};
    }
  }

  void replace_both_members() {
    for (int index = 0; index < 2; ++index) {
      ASSERT_TRUE(set_mode(index == 0 ? *old_primary : *old_buddy, proto::MODE_DRAINING));
      cluster->run_for(5s);
      ASSERT_TRUE(wait_until_synchronized());
    }
    ASSERT_FALSE(is_member(*old_primary) || is_member(*old_buddy));
  }

  void restart_both_members() {
    for (SimulatedServer* server : {&get_primary(), &get_buddy()}) {
      server->kill();
      server->start();
    }
  }
};

TEST_F(RepeatedWriteTest, FailoverDoesNotRevertAnotherWritersWrite) {
  const Writer first = add_writer("first");
  const Writer second = add_writer("second");
  ASSERT_TRUE(write_block(first.handle, '0'));
  std::optional<Result<>> result;
  set_reply_delay(first, 3s);
  first.handle->write(kOffsetBytes, make_block('a'),
                      [&](const Result<>& outcome) { result = outcome; });
  cluster->run_for(10ms);
  first.user->host.pause();
  ASSERT_EQ(read_block(second.handle), 'a');
  ASSERT_TRUE(write_block(second.handle, 'b'));
  get_primary().kill();
  set_reply_delay(first, 1ms);
  ASSERT_EQ(read_block(second.handle), 'b');
  first.user->host.resume();
  ASSERT_TRUE(cluster->run_until([&] { return result.has_value(); }));
  EXPECT_TRUE(result.value());
  EXPECT_EQ(read_block(second.handle), 'b');
}

TEST_F(RepeatedWriteTest, RecordOutlastsRestartsAndBothMembers) {
  Writer first = add_writer("first");
  const Writer second = add_writer("second");
  ASSERT_TRUE(write_identified(first, make_write('a', kIdentity)));
  for (int index = 0; index < 600; ++index) ASSERT_TRUE(write_block(second.handle, 'b'));
  restart_both_members();
  ASSERT_EQ(read_block(second.handle), 'b');
  replace_both_members();
  reopen_token(first);
  EXPECT_TRUE(write_identified(first, make_write('a', make_repetition(kIdentity))));
  EXPECT_EQ(read_block(second.handle), 'b');
}

TEST_F(RepeatedWriteTest, RepetitionAppliesOnlyTheMissingParts) {
  Writer first = add_writer("first");
  const Writer second = add_writer("second");
  ASSERT_TRUE(write_identified(first, make_write('a', kIdentity, 4 * kKiB)));
  ASSERT_TRUE(write_identified(second, make_write('b', {}, 0, 12 * kKiB)));
  reopen_token(first);
  EXPECT_TRUE(write_identified(first, make_write('a', make_repetition(kIdentity), 0, 12 * kKiB)));
  EXPECT_EQ(read_sectors(second, 12), "aaaabbbbaaaa");
}

TEST_F(RepeatedWriteTest, RepetitionOfOneWriterSparesItsLaterWrite) {
  Writer writer = add_writer("only", /*is_shared=*/false);
  ASSERT_TRUE(write_identified(writer, make_write('x', {}, 0, 12 * kKiB)));
  IdentifiedWrite zeroing{kOffsetBytes, 12 * kKiB, {}, true, kIdentity};
  writer.handle->write_identified(zeroing, {});
  const WriteIdentity later = {.stream = 5, .number = 11, .slot = 2};
  ASSERT_TRUE(write_identified(writer, make_write('b', later, 5 * kKiB, 2 * kKiB)));
  reopen_token(writer);
  zeroing.identity.is_repeated = 1;
  EXPECT_TRUE(write_identified(writer, zeroing));
  EXPECT_EQ(read_sectors(writer, 12), "00000bb00000");
}

TEST_F(RepeatedWriteTest, OrdinaryWritesOfOneWriterLeaveNoRecord) {
  const Writer writer = add_writer("only", /*is_shared=*/false);
  ASSERT_TRUE(write_block(writer.handle, 'a'));
  ASSERT_TRUE(write_identified(writer, make_write('b', kIdentity)));
  EXPECT_THAT(get_primary().list_stores().front()->find_copy(volume)->attachment.write_records,
              testing::IsEmpty());
}

TEST_F(RepeatedWriteTest, UnannouncedRepetitionFailsOnlyIfItWouldRevertAWrite) {
  Writer first = add_writer("first");
  const Writer second = add_writer("second");
  const IdentifiedWrite overwritten = make_write('a', {.digest = 1});
  const IdentifiedWrite intact = make_write('c', {.digest = 3}, kBlockBytes);
  ASSERT_TRUE(write_identified(first, overwritten));
  ASSERT_TRUE(write_identified(first, intact));
  ASSERT_TRUE(write_block(second.handle, 'b'));
  reopen_token(first);
  EXPECT_TRUE(write_identified(first, intact));
  EXPECT_EQ(get_error_code(write_identified(first, overwritten)), ErrorCode::kIoError);
  EXPECT_EQ(read_sectors(second, 8), "bbbbcccc");
  EXPECT_TRUE(write_identified(first, make_write('a', {.digest = 1, .is_digest_reported = 1})));
  EXPECT_EQ(read_sectors(second, 8), "aaaacccc");
}

TEST_F(RepeatedWriteTest, WriteWhoseReplyWasDeliveredIsNotRepeated) {
  Writer first = add_writer("first");
  const IdentifiedWrite write = make_write('a', {.digest = 1});
  ASSERT_TRUE(write_identified(first, write));
  first.handle->confirm_delivery({.end_number = first.handle->allocate_write_number()},
                                 /*needs_notice=*/true);
  ASSERT_TRUE(write_block(add_writer("second").handle, 'b'));
  fail_primary();
  reopen_token(first);
  EXPECT_TRUE(write_identified(first, write));
  EXPECT_EQ(read_block(first.handle), 'a');
}

TEST_F(RepeatedWriteTest, WriteTakesTheDeliveriesSinceTheLastBreakIntoTheLog) {
  Writer first = add_writer("first");
  const IdentifiedWrite unanswered = make_write('a', {.digest = 1});
  const IdentifiedWrite answered = make_write('c', {.digest = 3}, kBlockBytes);
  ASSERT_TRUE(write_identified(first, unanswered));
  const uint64_t generation = first.user->volume->get_acknowledgement().generation;
  const WritePosition start{generation, first.handle->allocate_write_number()};
  ASSERT_TRUE(write_identified(first, answered));
  first.handle->confirm_delivery({start, first.handle->allocate_write_number()},
                                 /*needs_notice=*/false);
  ASSERT_TRUE(write_identified(first, make_write('d', {.digest = 5}, 2 * kBlockBytes)));
  ASSERT_TRUE(write_identified(add_writer("second"), make_write('b', {}, 0, 2 * kBlockBytes)));
  fail_primary();
  reopen_token(first);
  EXPECT_EQ(get_error_code(write_identified(first, unanswered)), ErrorCode::kIoError);
  EXPECT_TRUE(write_identified(first, answered));
  EXPECT_EQ(read_sectors(first, 8), "bbbbcccc");
}

TEST_F(RepeatedWriteTest, AmbiguousWriteFailsWithoutThoseQueuedBeforeIt) {
  Writer first = add_writer("first");
  const IdentifiedWrite ambiguous = make_write('a', {.digest = 1});
  ASSERT_TRUE(write_identified(first, ambiguous));
  ASSERT_TRUE(write_block(add_writer("second").handle, 'b'));
  reopen_token(first);
  first.handle->read(kOffsetBytes, kBlockBytes, [](const auto&) {});
  int success_count = 0;
  for (const char value : {'c', 'd'}) {
    first.handle->write_identified(
        make_write(value, {.digest = static_cast<uint64_t>(value)}),
        [&](const Result<>& result) { success_count += result ? 1 : 0; });
  }
  EXPECT_EQ(get_error_code(write_identified(first, ambiguous)), ErrorCode::kIoError);
  EXPECT_EQ(read_block(first.handle), 'd');
  EXPECT_EQ(success_count, 2);
}

TEST_F(RepeatedWriteTest, ContendingWritersEachGetOneWritePerRoundTrip) {
  constexpr Duration kRoundTrip = 100ms;
  constexpr int kWriteCount = 32;
  const std::vector writers = {add_writer("a"), add_writer("b"), add_writer("c"), add_writer("d")};
  for (const Writer& writer : writers) set_reply_delay(writer, kRoundTrip);
  const Duration start_time = cluster->get_world().get_time();
  size_t success_count = 0;
  for (const Writer& writer : writers) {
    // Writes of different lengths are not merged.
    for (int index = 0; index < kWriteCount; ++index) {
      writer.handle->write_identified(
          make_write('w', {}, 0, (1 + index % 2) * kBlockBytes),
          [&](const Result<>& result) { success_count += result ? 1 : 0; });
    }
  }
  ASSERT_TRUE(cluster->run_until([&] { return success_count == writers.size() * kWriteCount; }));
  EXPECT_LT(cluster->get_world().get_time() - start_time, 3 * kWriteCount * kRoundTrip / 2);
}

TEST_F(RepeatedWriteTest, ContendingWritersThatAlsoReadKeepTheStallBound) {
  constexpr size_t kRequestCount = 32;
  const std::vector writers = {add_writer("a"), add_writer("b"), add_writer("c"), add_writer("d")};
  for (const Writer& writer : writers) set_reply_delay(writer, 100ms);
  const Duration start_time = cluster->get_world().get_time();
  size_t success_count = 0;
  const auto count_success = [&](const auto& result) { success_count += result ? 1 : 0; };
  for (const Writer& writer : writers) {
    for (size_t index = 0; index < kRequestCount; index += 2) {
      writer.handle->write_identified(make_write('w', {}), count_success);
      writer.handle->read(kOffsetBytes, kBlockBytes, count_success);
    }
  }
  ASSERT_TRUE(cluster->run_until([&] { return success_count == writers.size() * kRequestCount; }));
  EXPECT_LT(cluster->get_world().get_time() - start_time, kStallBound);
}

TEST_F(RepeatedWriteTest, RepetitionWithoutIdentityFailsOnlyForASharedWriter) {
  const IdentifiedWrite write = make_write('a', make_repetition({}));
  EXPECT_TRUE(write_identified(add_writer("only", /*is_shared=*/false), write));
  proto::AttachmentChange detach;
  detach.mutable_detach()->set_name("only");
  ASSERT_TRUE(cluster->change_attachments(volume, detach));
  EXPECT_EQ(get_error_code(write_identified(add_writer("first"), write)), ErrorCode::kIoError);
}

// Each value is written once, so it must never return after the reader has seen another.
TEST_F(RepeatedWriteTest, OverlappingWritersStayLinearizableUnderFaults) {
  std::vector writers = {add_writer("first"), add_writer("second"), add_writer("third")};
  set_reply_delay(writers.front(), 5ms);
  Handle reader = add_user(60s).volume->create_view({});
  uint64_t last_value = 0;
  std::vector<int> write_counts(writers.size());
  std::function<void(size_t)> write_continuously = [&](size_t index) {
    Buffer block = make_block(0);
    copy_bytes(encode_struct(++last_value), block.data());
    writers[index].handle->write(kOffsetBytes, block, [&, index](const Result<>& result) {
      EXPECT_TRUE(result);
      ++write_counts[index];
      write_continuously(index);
    });
  };
  std::set<uint64_t> replaced_values;
  uint64_t current_value = 0;
  std::function<void()> read_continuously = [&] {
    reader->read(kOffsetBytes, kBlockBytes, [&](const Result<Buffer>& data) {
      const auto value = decode_fields<uint64_t>(data.value().span());
      if (value != current_value) replaced_values.insert(std::exchange(current_value, value));
      EXPECT_FALSE(replaced_values.contains(value)) << value;
      read_continuously();
    });
  };
  for (size_t index = 0; index < writers.size(); ++index) write_continuously(index);
  read_continuously();
  for (int fault = 0; fault < 12; ++fault) {
    cluster->run_for(100ms + fault * 1ms);
    SimulatedServer& primary = get_primary();
    primary.kill();
    ASSERT_TRUE(cluster->run_until([&] { return !is_member(primary); }));
    primary.start();
    ASSERT_TRUE(wait_until_synchronized());
  }
  EXPECT_THAT(write_counts, testing::Each(testing::Gt(100)));
  writers.clear();
  reader.reset();
}

}  // namespace
}  // namespace buddy
