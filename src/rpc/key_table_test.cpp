#include "rpc/key_table.h"

#include <gmock/gmock.h>

#include "rpc/key_file.h"

namespace buddy {
namespace {

const Principal kFirst{"host", KeyRole::kGateway, false, 1};
const Principal kSecond{"host", KeyRole::kGateway, false, 2};

proto::KeyRecords make_records(const Principal& principal, bool is_revoked, uint64_t epoch) {
  proto::KeyRecords records;
  proto::KeyRecord& record = *records.add_keys() = encode_principal(principal);
  record.set_is_revoked(is_revoked);
  record.set_revocation_epoch(epoch);
  return records;
}

TEST(KeyTableTest, OrderOfMergesDoesNotMatter) {
  const std::array changes = {make_records(kFirst, false, 0), make_records(kFirst, true, 1),
                              make_records(kSecond, false, 2)};
  std::array<size_t, 3> order = {0, 1, 2};
  do {
    KeyTable table;
    for (const size_t index : order) table.merge(changes.at(index));
    EXPECT_TRUE(table.is_revoked(kFirst));
    EXPECT_FALSE(table.is_revoked(kSecond));
  } while (std::ranges::next_permutation(order).found);
}

TEST(KeyTableTest, OnlyAnUnretiredClusterKeySignsRecords) {
  const Key old_key = make_shared_cluster_key({});
  Key key = old_key;
  add_cluster_key(key);
  proto::KeyRecords records = make_records(kFirst, true, 1);
  KeyTable table;
  EXPECT_FALSE(is_signature_valid(key, table, records));
  sign_records(old_key, records);
  EXPECT_TRUE(is_signature_valid(key, table, records));
  proto::KeyRecords changed = records;
  changed.mutable_keys(0)->set_is_revoked(false);
  EXPECT_FALSE(is_signature_valid(key, table, changed));

  proto::KeyRecords retirement;
  retirement.add_retired_cluster_key_ids(0);
  table.merge(retirement);
  EXPECT_FALSE(is_signature_valid(key, table, records));
}

}  // namespace
}  // namespace buddy
