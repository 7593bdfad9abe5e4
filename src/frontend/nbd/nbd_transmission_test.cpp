#include "frontend/testing/gateway_fixture.h"

namespace buddy::test {
namespace {

using namespace std::string_literals;

using NbdTransmissionTest = GatewayFixture;

std::string make_nonrepeating_text(size_t min_size_bytes) {
  std::string text;
  while (text.size() < min_size_bytes) text += std::to_string(text.size());
  return text;
}

TEST_F(NbdTransmissionTest, WritesZeroesAndTrims) {
  NbdTestClient& client = open_export();
  client.send_write(1, "abcdef");
  client.send_command(nbd::kWriteZeroes, 2, 1, nbd::kFastZero | nbd::kFua);
  client.send_command(nbd::kTrim, 4, 2);
  for (int index = 0; index < 3; ++index) EXPECT_EQ(client.receive_simple_reply(), nbd::kSuccess);
  EXPECT_EQ(client.read_range(0, 8), "\0a\0c\0\0f\0"s);
}

TEST_F(NbdTransmissionTest, NoHoleProvisionsAndIsNotFast) {
  NbdTestClient& client = open_export();
  client.send_write(0, "abc");
  EXPECT_EQ(client.receive_simple_reply(), nbd::kSuccess);
  client.send_command(nbd::kWriteZeroes, 0, 1, nbd::kNoHole | nbd::kFastZero);
  EXPECT_EQ(client.receive_simple_reply(), nbd::kNotSupported);
  client.send_command(nbd::kWriteZeroes, 1, 1, nbd::kNoHole);
  EXPECT_EQ(client.receive_simple_reply(), nbd::kSuccess);
  EXPECT_EQ(client.read_range(0, 3), "a\0c"s);
  EXPECT_EQ(cluster.provisioned_bytes, 1);
}

TEST_F(NbdTransmissionTest, SendsStructuredReplies) {
  NbdTestClient& client = connect();
  client.select_allocation_context("disk");
  client.request_export("disk");
  cluster.data[2] = std::byte{'x'};
  client.send_command(nbd::kRead, 2, 1, nbd::kDontFragment);
  EXPECT_EQ(client.receive_chunk(nbd::kChunkData), "\0\0\0\0\0\0\0\2x"s);
  client.send_command(nbd::kRead, 2, 0);
  EXPECT_EQ(client.receive_chunk(nbd::kChunkNone), "");
  client.send_command(nbd::kBlockStatus, 0, 3);
  EXPECT_EQ(client.receive_chunk(nbd::kChunkBlockStatus),
            "\0\0\0\1\0\0\0\2\0\0\0\3\0\0\0\1\0\0\0\0"s);
  client.send_command(nbd::kBlockStatus, 0, 3, nbd::kRequestOne);
  EXPECT_EQ(client.receive_chunk(nbd::kChunkBlockStatus), "\0\0\0\1\0\0\0\2\0\0\0\3"s);
  cluster.request_error = {ErrorCode::kDamaged, "bad"};
  client.send_command(nbd::kRead, 0, 1);
  EXPECT_EQ(client.receive_chunk(nbd::kChunkError), "\0\0\0\5\0\3bad"s);
}

TEST_F(NbdTransmissionTest, RefusesBlockStatusForContextOfAnotherExport) {
  NbdTestClient& client = connect();
  client.select_allocation_context("other");
  client.request_export("disk");
  client.send_command(nbd::kBlockStatus, 0, 512);
  EXPECT_TRUE(client.receive_chunk(nbd::kChunkError).starts_with("\0\0\0\x16"s));
}

TEST_F(NbdTransmissionTest, RejectsInvalidCommandsAndContinues) {
  NbdTestClient& client = open_export();
  client.send_write(kMiB - 1, "ab");
  EXPECT_EQ(client.receive_simple_reply(), nbd::kNoSpace);
  client.send_command(nbd::kWriteZeroes, UINT64_MAX, 2);
  EXPECT_EQ(client.receive_simple_reply(), nbd::kNoSpace);
  client.send_command(nbd::kRead, kMiB, 1);
  client.send_command(nbd::kRead, 0, UINT32_MAX);
  client.send_command(nbd::kRead, 0, 1, nbd::kDontFragment);
  client.send_command(nbd::kTrim, 1, kMiB);
  client.send_command(nbd::kBlockStatus, 0, 1);
  client.send_command(99);
  for (int index = 0; index < 6; ++index) {
    EXPECT_EQ(client.receive_simple_reply(), nbd::kInvalidArgument);
  }
  EXPECT_EQ(cluster.request_count, 0);
  EXPECT_EQ(client.read_range(kMiB - 1, 1), "\0"s);
}

TEST_F(NbdTransmissionTest, ClosesOnBadMagicAndOversizedWrite) {
  open_export().send_bytes(std::string(sizeof(nbd::RequestHeader), 'x'));
  EXPECT_TRUE(clients.back().wait_until_closed());
  open_export().send_command(nbd::kWrite, 0, kMaxPayloadBytes + 1);
  EXPECT_TRUE(clients.back().wait_until_closed());
}

TEST_F(NbdTransmissionTest, ReportsFullDiskButClosesOnTimeout) {
  NbdTestClient& client = open_export();
  cluster.request_error = {ErrorCode::kNoSpace, ""};
  client.send_write(0, "a");
  EXPECT_EQ(client.receive_simple_reply(), nbd::kNoSpace);
  cluster.request_error = {ErrorCode::kTimeout, ""};
  client.send_write(0, "a");
  EXPECT_TRUE(client.wait_until_closed());
}

TEST_F(NbdTransmissionTest, DisconnectWaitsForOutstandingCommands) {
  NbdTestClient& client = open_export();
  cluster.stalled_name = "disk";
  client.send_write(0, "a");
  client.send_command(nbd::kDisconnect);
  EXPECT_FALSE(client.wait_until_closed());
  cluster.stalled_name.clear();
  EXPECT_EQ(client.receive_simple_reply(), nbd::kSuccess);
  EXPECT_TRUE(client.wait_until_closed());
}

TEST_F(NbdTransmissionTest, WriteInPartsKeepsItsOrderAndPrecedesADisconnect) {
  cluster.max_bytes_per_second = 256 * kKiB;
  NbdTestClient& writer = open_export();
  NbdTestClient& reader = open_export();
  const std::string data = make_nonrepeating_text(300 * kKiB);
  cluster.stalled_name = "disk";
  writer.send_write(1, data);
  writer.send_command(nbd::kDisconnect);
  world.run_for(1s);
  reader.send_command(nbd::kRead, 1, data.size());
  world.run_for(1s);
  EXPECT_EQ(cluster.request_count, 1);
  cluster.stalled_name.clear();
  EXPECT_EQ(reader.receive_simple_reply(), nbd::kSuccess);
  EXPECT_TRUE(reader.receive_bytes(data.size()) == data);
  EXPECT_EQ(writer.receive_simple_reply(), nbd::kSuccess);
  EXPECT_TRUE(writer.wait_until_closed());
}

TEST_F(NbdTransmissionTest, FailedPartFailsOnlyItsCommand) {
  cluster.max_bytes_per_second = 256 * kKiB;
  NbdTestClient& client = open_export();
  cluster.request_error = {ErrorCode::kNoSpace, ""};
  client.send_command(nbd::kWriteZeroes, 0, kMiB, nbd::kNoHole);
  EXPECT_EQ(client.receive_simple_reply(), nbd::kNoSpace);
  EXPECT_EQ(cluster.provisioned_bytes, 64 * kKiB);
  cluster.request_error = {ErrorCode::kDamaged, ""};
  client.send_command(nbd::kRead, 0, kMiB);
  EXPECT_EQ(client.receive_simple_reply(), nbd::kIoError);
  cluster.request_error.reset();
  EXPECT_EQ(write_text(client, "a"), nbd::kSuccess);
  EXPECT_EQ(get_metric("buffer_bytes"), 0);
}

TEST_F(NbdTransmissionTest, LongReadOfALimitedVolumeIsSubmittedInParts) {
  cluster.max_bytes_per_second = 64 * kKiB;
  EXPECT_EQ(open_export().read_range(0, kMiB).size(), kMiB);
  EXPECT_EQ(cluster.request_count, 16);
}

TEST_F(NbdTransmissionTest, ReadInPartsPrecedesALaterOverlappingWrite) {
  NbdTestClient& writer = open_export();
  NbdTestClient& reader = open_export();
  const std::string data = make_nonrepeating_text(300 * kKiB);
  EXPECT_EQ(write_text(writer, data), nbd::kSuccess);
  cluster.max_bytes_per_second = 256 * kKiB;
  cluster.stalled_name = "disk";
  reader.send_command(nbd::kRead, 1, data.size() - 1);
  world.run_for(1s);
  writer.send_write(data.size() - 1, "x");
  world.run_for(1s);
  cluster.stalled_name.clear();
  EXPECT_EQ(writer.receive_simple_reply(), nbd::kSuccess);
  EXPECT_EQ(reader.receive_simple_reply(), nbd::kSuccess);
  EXPECT_TRUE(reader.receive_bytes(data.size() - 1) == data.substr(1));
}

TEST_F(NbdTransmissionTest, OnlyCommandsWithoutAConflictOvertakeStalledWrites) {
  cluster.max_bytes_per_second = 256 * kKiB;
  NbdTestClient& client = open_export();
  cluster.stalled_name = "disk";
  for (uint64_t index = 0; index < 8; ++index) {
    client.send_write(index * 64 * kKiB, std::string(64 * kKiB, 'a'));
  }
  // The trim overlaps the last write, and the first read overlaps only the trim.
  client.send_command(nbd::kTrim, 512 * kKiB - 1, 2);
  client.send_command(nbd::kRead, 512 * kKiB, 1);
  world.run_for(2s);
  EXPECT_EQ(cluster.request_count, 2);
  client.send_command(nbd::kRead, 600 * kKiB, 1);
  client.send_command(nbd::kTrim, 700 * kKiB, 1);
  world.run_for(10ms);
  EXPECT_EQ(cluster.request_count, 4);
  cluster.stalled_name.clear();
  client.receive_bytes(12 * sizeof(nbd::SimpleReply) + 2);
  EXPECT_EQ(client.read_range(512 * kKiB - 2, 2), "a\0"s);
}

TEST_F(NbdTransmissionTest, PausedClientIsClosedOnlyWhenAnotherNeedsItsMemory) {
  options.max_total_buffer_bytes = kMinTotalBufferBytes;
  cluster.data.resize(kMaxPayloadBytes);
  for (const char* name : {"a", "b", "c"}) {
    open_export(name).send_command(nbd::kWrite, 0, kMaxPayloadBytes);
  }
  world.run_for(60s);
  EXPECT_GT(get_metric("buffer_bytes"), 3 * kMaxPayloadBytes);
  EXPECT_EQ(open_export().read_range(0, kMaxPayloadBytes).size(), kMaxPayloadBytes);
  EXPECT_EQ(std::ranges::count_if(clients,
                                  [](NbdTestClient& client) { return client.wait_until_closed(); }),
            1);
}

TEST_F(NbdTransmissionTest, PausedRemoteClientWithATokenIsClosedAndContinues) {
  select_peer(kRemote);
  options.max_total_buffer_bytes = kMinTotalBufferBytes;
  cluster.data.resize(kMaxPayloadBytes);
  std::vector<std::string> endpoints;
  for (const char* name : {"a", "b", "c"}) {
    endpoints.push_back(attach_token("name: 'vm'", name));
    open_export(endpoints.back()).send_command(nbd::kWrite, 0, kMaxPayloadBytes);
  }
  world.run_for(60s);
  EXPECT_EQ(open_export().read_range(0, kMaxPayloadBytes).size(), kMaxPayloadBytes);
  const auto closed = std::ranges::find_if(
      clients, [](NbdTestClient& client) { return client.wait_until_closed(); });
  EXPECT_EQ(write_text(open_export(endpoints.at(closed - clients.begin())), "a"), nbd::kSuccess);
}

TEST_F(NbdTransmissionTest, PausedUnidentifiedWriterKeepsItsConnectionAlthoughAnotherWaits) {
  select_peer(kRemote);
  options.max_total_buffer_bytes = kMinTotalBufferBytes;
  for (const char* name : {"a", "b", "c", "waiting"}) {
    EXPECT_EQ(write_text(open_export(name), "x"), nbd::kSuccess);
    clients.back().send_command(nbd::kWrite, 0, kMaxPayloadBytes);
  }
  for (NbdTestClient& client : clients) EXPECT_FALSE(client.wait_until_closed(10s));
}

TEST_F(NbdTransmissionTest, SlowClientKeepsItsMemoryAlthoughAnotherWaits) {
  options.max_total_buffer_bytes = kMinTotalBufferBytes;
  for (const char* name : {"a", "b", "c", "waiting"}) {
    open_export(name).send_command(nbd::kWrite, 0, kMaxPayloadBytes);
  }
  for (size_t index = 0; index < 40; ++index) {
    NbdTestClient& client = clients[index % clients.size()];
    client.send_bytes("x");
    EXPECT_FALSE(client.wait_until_closed(500ms));
  }
}

TEST_F(NbdTransmissionTest, AcceptsLargestPayloadWithSmallestLimits) {
  options.max_connection_buffer_bytes = kMaxPayloadBytes;
  options.max_total_buffer_bytes = 4 * kMaxPayloadBytes;
  cluster.data.resize(kMaxPayloadBytes);
  NbdTestClient& client = open_export();
  const std::string data(kMaxPayloadBytes, 'x');
  client.send_write(0, data);
  EXPECT_EQ(client.receive_simple_reply(), nbd::kSuccess);
  EXPECT_TRUE(client.read_range(0, data.size()) == data);
}

TEST_F(NbdTransmissionTest, BoundsMemoryOfClientThatDoesNotRead) {
  NbdTestClient& client = open_export();
  client.stream->set_receive_paused(true);
  for (int index = 0; index < 100; ++index) client.send_command(nbd::kRead, 0, kMiB);
  world.run_for(1s);
  EXPECT_LE(cluster.request_count, options.max_connection_buffer_bytes / kMiB + 1);
  client.stream->set_receive_paused(false);
  for (int index = 0; index < 100; ++index) client.receive_bytes(sizeof(nbd::SimpleReply) + kMiB);
  EXPECT_EQ(get_metric("buffer_bytes"), 0);
}

TEST_F(NbdTransmissionTest, StalledVolumeLeavesMemoryForOthers) {
  options.max_total_buffer_bytes = 128 * kMiB;
  cluster.stalled_name = "other";
  for (int connection_index = 0; connection_index < 8; ++connection_index) open_export("other");
  for (NbdTestClient& client : clients) {
    for (int index = 0; index < 100; ++index) client.send_command(nbd::kRead, 0, kMiB);
  }
  world.run_for(1s);
  EXPECT_GT(get_metric("buffer_bytes"), 60 * kMiB);
  EXPECT_LE(get_metric("buffer_bytes"), 128 * kMiB);
  EXPECT_EQ(open_export("disk").read_range(0, kMiB).size(), kMiB);
}

}  // namespace
}  // namespace buddy::test
