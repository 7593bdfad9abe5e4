#include "replication/role/client_table.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

// The claim is current until a number above `owner` has attached.
ClientRecord make_record(ClientKind kind, const std::string& name, uint64_t owner) {
  return {{.owner = owner, .owner_limit = owner}, make_client_key(kind, name), ClientState::kOpen};
}

ClientRecord make_read_only_record(uint64_t owner) {
  ClientRecord record = make_record(ClientKind::kTag, "reader", owner);
  record.is_read_only = 1;
  return record;
}

ClientState get_state(const ClientTable& table, ClientKey key) {
  const auto records = ClientTable(table.encode_records()).list_records(key);
  return records.empty() ? ClientState::kAbsent : records.front().state;
}

TEST(ClientTableTest, AttachReplacesOnlyTheFencedSessionsOfItsOwnClient) {
  ClientTable table;
  for (const uint64_t owner : {1, 2, 3}) {
    table.update_record(make_record(ClientKind::kTag, "vm", owner), 0);
    table.update_record(make_record(ClientKind::kAnonymous, "", owner), 0);
  }
  table.update_record(make_record(ClientKind::kTag, "other", 1), 0);
  table.record_attach(2);

  const auto records = table.list_records(make_client_key(ClientKind::kTag, "vm"));
  ASSERT_EQ(records.size(), 2U);
  EXPECT_EQ(records[0].has_written, 1);
  EXPECT_EQ(records[1].has_written, 0);
  EXPECT_EQ(table.list_records(make_client_key(ClientKind::kAnonymous)).size(), 3U);
  EXPECT_EQ(table.list_records(make_client_key(ClientKind::kTag, "other")).size(), 1U);
}

TEST(ClientTableTest, OnlyAnOpenSessionIsInserted) {
  ClientTable table;
  ClientRecord record = make_record(ClientKind::kTag, "vm", 1);
  record.state = ClientState::kAbandoned;
  table.update_record(record, 0);
  EXPECT_EQ(table.encode_records(), "");
}

TEST(ClientTableTest, RestartedGatewayInsertsNoVoidClaim) {
  ClientTable table;
  for (const uint64_t owner : {1, 3}) {
    ClientRecord record = make_record(ClientKind::kTag, "vm", owner);
    record.state = ClientState::kReopened;
    table.update_record(record, 2);
  }
  const auto records = table.list_records(make_client_key(ClientKind::kTag, "vm"));
  ASSERT_EQ(records.size(), 1U);
  EXPECT_EQ(records[0].claim.owner, 3U);
  EXPECT_EQ(records[0].state, ClientState::kOpen);
}

TEST(ClientTableTest, ReaderCountsUntilItEndsAndRestrictsNoClient) {
  ClientTable table;
  ClientRecord reader = make_read_only_record(1);
  table.update_record(reader, 0);
  EXPECT_TRUE(table.has_open_reader());
  EXPECT_FALSE(table.has_possible_writer(0));
  EXPECT_EQ(get_state(table, reader.key), ClientState::kAbsent);
  EXPECT_EQ(table.encode_all_keys(), "");
  reader.state = ClientState::kDisconnected;
  table.update_record(reader, 0);
  EXPECT_FALSE(table.has_open_reader());
  EXPECT_TRUE(table.has_possible_reader());
  reader.state = ClientState::kAbandoned;
  table.update_record(reader, 0);
  EXPECT_EQ(table.encode_records(), "");
}

TEST(ClientTableTest, AbandonedReaderCountsAgainOnlyAfterItsReconnect) {
  for (ClientRecord reader : {make_read_only_record(1), make_record(ClientKind::kTag, "vm", 1)}) {
    ClientTable table;
    table.update_record(reader, 0);
    table.abandon_readers();
    reader.state = ClientState::kDisconnected;
    table.update_record(reader, 2);
    EXPECT_FALSE(table.has_possible_reader());
    reader.state = ClientState::kReopened;
    table.update_record(reader, 2);
    EXPECT_TRUE(table.has_open_reader());
  }
}

TEST(ClientTableTest, ReaderCountsAfterItsClientHasWrittenInAnotherSession) {
  ClientTable table;
  for (const uint64_t owner : {1, 2}) {
    table.update_record(make_record(ClientKind::kProcess, "tool", owner), 0);
  }
  table.record_attach(2);
  EXPECT_TRUE(table.has_possible_reader());
}

TEST(ClientTableTest, ReadersBeyondTheCapacityCountAndEvictNoOtherSession) {
  ClientTable table;
  const ClientRecord guest = make_record(ClientKind::kProcess, "guest", 1);
  table.update_record(guest, 0);
  for (const ClientState state : {ClientState::kOpen, ClientState::kAbsent}) {
    for (uint64_t owner = 2; owner < 2 + ClientTable::kMaxSessionCount; ++owner) {
      ClientRecord reader = make_read_only_record(owner);
      reader.state = state;
      table.update_record(reader, 0);
    }
    EXPECT_EQ(get_state(table, guest.key), ClientState::kOpen);
  }
  table.record_attach(1);
  EXPECT_FALSE(table.has_open_reader());
  EXPECT_TRUE(ClientTable(table.encode_records()).has_possible_reader());
  table.abandon_readers();
  EXPECT_FALSE(table.has_possible_reader());
}

TEST(ClientTableTest, ReadersNeverEvictTheLatestWritersThatFillHalfTheTable) {
  ClientTable table;
  constexpr uint64_t kWriterCount = 300;
  for (uint64_t owner = 1; owner <= kWriterCount; ++owner) {
    table.update_record(make_record(ClientKind::kTag, std::to_string(owner), owner), owner - 1);
    table.record_attach(owner);
  }
  for (uint64_t owner = 1000; owner < 2000; ++owner) {
    table.update_record(make_record(ClientKind::kTag, "reader", owner), kWriterCount);
  }
  for (uint64_t owner = 1; owner <= kWriterCount; ++owner) {
    EXPECT_EQ(get_state(table, make_client_key(ClientKind::kTag, std::to_string(owner))),
              owner > kWriterCount - ClientTable::kMaxSessionCount / 2 ? ClientState::kOpen
                                                                       : ClientState::kEvicted)
        << owner;
  }
}

TEST(ClientTableTest, FullTableEvictsFencedProcessesAndThenTheOldestFencedTag) {
  constexpr uint64_t kVolumeOwner = 5;
  ClientTable table;
  const std::vector records = {make_record(ClientKind::kProcess, "current", kVolumeOwner),
                               make_record(ClientKind::kAnonymous, "", 1),
                               make_record(ClientKind::kTag, "oldest", 1),
                               make_record(ClientKind::kProcess, "fenced", 1)};
  const auto list_kept_indexes = [&] {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < records.size(); ++index) {
      if (get_state(table, records[index].key) == ClientState::kOpen) indexes.push_back(index);
    }
    return indexes;
  };
  for (const ClientRecord& record : records) table.update_record(record, kVolumeOwner);
  for (size_t index = records.size(); index <= ClientTable::kMaxSessionCount; ++index) {
    table.update_record(make_record(ClientKind::kTag, std::to_string(index), 2), kVolumeOwner);
  }
  EXPECT_EQ(list_kept_indexes(), (std::vector<size_t>{0, 1, 2}));
  table.update_record(make_record(ClientKind::kTag, "newest", 2), kVolumeOwner);
  EXPECT_EQ(list_kept_indexes(), (std::vector<size_t>{0, 1}));
}

TEST(ClientTableTest, NoEvictedTagCountsAsNewUntilItIsForgotten) {
  ClientTable table;
  const ClientKey unused_tag = make_client_key(ClientKind::kTag, "unused");
  constexpr uint64_t kCapacity = ClientTable::kMaxSessionCount + ClientKeySet::kMaxKeyCount;
  for (uint64_t owner = 1; owner <= kCapacity + 1; ++owner) {
    if (owner > kCapacity) {
      EXPECT_EQ(get_state(table, unused_tag), ClientState::kAbsent);
      EXPECT_LE(table.encode_records().size(), kMaxClientRecords * sizeof(ClientRecord));
    }
    table.update_record(make_record(ClientKind::kTag, std::to_string(owner), owner), owner - 1);
  }
  EXPECT_EQ(get_state(table, make_client_key(ClientKind::kTag, "1")), ClientState::kEvicted);
  EXPECT_EQ(get_state(table, unused_tag), ClientState::kEvicted);
  EXPECT_EQ(get_state(table, make_client_key(ClientKind::kProcess, "1")), ClientState::kAbsent);
  table.remove_fenced_records(kCapacity + 2);
  EXPECT_EQ(table.encode_records(), "");
}

}  // namespace
}  // namespace buddy
