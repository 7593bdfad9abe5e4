// Entries that exceed a record, and backups that exceed a chunk.

#include <gmock/gmock.h>

#include "control/state/snapshot.h"
#include "control/testing/fake_cluster.h"
#include "rpc/range_codec.h"

namespace buddy::control_testing {
namespace {

using testing::HasSubstr;

constexpr uint64_t kTruncatedCount = 150'000;

class LargeEntryTest : public testing::Test, public SingleVolumeCluster {
 protected:
  // Identifiers of the last cell have the longest encoding.
  void restart_with_truncated_copies(FakeServer& server, uint64_t count = kTruncatedCount) {
    server.stop();
    world.run_for(1s);
    for (uint64_t number = 1; number <= count; ++number)
      server.registration.add_truncated_volumes(to_integer(make_volume_id(CellId{255}, number)));
    server.start();
  }

  size_t count_truncated_copies(const ClusterState& state) const {
    return state.disks.find(buddy.get_disk())->truncated_volumes.size();
  }

  void restart_controllers() {
    for (uint32_t index = 0; index < controllers.size(); ++index) start_controller_at(index);
  }

  std::string read_backup() { return call("read_backup <>").backup_chunk().data(); }

  // Returns a backup of the present state after `entries`.
  std::string make_backup(const std::vector<proto::LogEntry>& entries) {
    StateMachine machine = load_snapshot(read_backup()).value();
    proto::LogRecord record;
    record.set_format_version(kLogFormatVersion);
    record.mutable_entries()->Assign(entries.begin(), entries.end());
    CHECK(machine.apply_snapshot_record(record).has_value());
    SnapshotWriter writer(machine.get_state());
    while (true) {
      if (std::optional<std::string> data = writer.write_slice()) return *data;
    }
  }

  void lose_log() {
    world.run_for(10ms);
    log.restore_state({});
    options.is_restore_mode = true;
    restart_controllers();
  }

  // Returns the error message, or an empty string on success.
  std::string send_chunk(std::string data, uint64_t offset_bytes, uint64_t total_bytes) {
    proto::AdminRequest request;
    request.mutable_restore_backup()->set_data(std::move(data));
    request.mutable_restore_backup()->set_offset_bytes(offset_bytes);
    request.mutable_restore_backup()->set_total_bytes(total_bytes);
    return call(request).error_message();
  }

  void restore_backup(const std::string& backup, size_t chunk_bytes = kMiB) {
    lose_log();
    for (size_t offset = 0; offset < backup.size(); offset += chunk_bytes)
      ASSERT_EQ(send_chunk(backup.substr(offset, chunk_bytes), offset, backup.size()), "");
    world.run_for(2s);
  }

  // The keys have the names "key-0", "key-1" and so on, and the first one is revoked.
  void restore_keys(int count) {
    proto::LogEntry entry;
    for (int index = 0; index < count; ++index) {
      proto::KeyRecord& key = *entry.mutable_merge_keys()->add_keys();
      key.set_name(fmt::format("key-{}", index));
      key.set_path(std::string(4096, 'p'));
      key.set_is_revoked(index == 0);
    }
    restore_backup(make_backup({entry}));
  }

  std::string create_key(std::string_view name) {
    return call("change_keys <create <name: '{}' role: {} serial: 1>>", name,
                to_integer(KeyRole::kGateway))
        .error_message();
  }

  std::string revoke_key(std::string_view name) {
    return call("change_keys <revoke <name: '{}'>>", name).error_message();
  }
};

TEST_F(LargeEntryTest, TruncatedCopiesAreLoggedReplayedAndRestored) {
  restart_with_truncated_copies(buddy);
  wait_until([&] { return buddy.reply.has_value(); });
  EXPECT_EQ(count_truncated_copies(get_state()), kTruncatedCount);
  restart_controllers();
  wait_until([&] { return find_leader().has_value(); });
  EXPECT_EQ(count_truncated_copies(get_state()), kTruncatedCount);
  buddy.stop();
  restore_backup(read_backup());
  EXPECT_EQ(count_truncated_copies(get_state()), kTruncatedCount);
}

TEST_F(LargeEntryTest, TakeoverDiscardsAnIncompleteEntry) {
  restart_with_truncated_copies(buddy);
  wait_until([&] {
    return std::ranges::any_of(log.get_state().records, [](const std::string& record) {
      return record.size() > kMaxLogRecordBytes / 2;
    });
  });
  const uint64_t incarnation = buddy.heartbeat.incarnation();
  buddy.stop();
  replace_leader();
  EXPECT_NE(get_state().disks.find(buddy.get_disk())->incarnation, incarnation);
  EXPECT_EQ(count_truncated_copies(get_state()), 0);
  buddy.start();
  wait_until([&] { return buddy.reply.has_value(); });
  EXPECT_EQ(count_truncated_copies(get_state()), kTruncatedCount);
}

TEST_F(LargeEntryTest, NoSnapshotBeginsWithinAnEntry) {
  options.snapshot_interval_records = 1;
  restart_controllers();
  std::set<uint64_t> snapshot_indexes;
  for (FakeServer& server : servers) {
    restart_with_truncated_copies(server);
    const auto record_snapshot = [&] {
      snapshot_indexes.insert(log.get_state().snapshot.index);
      return false;
    };
    static_cast<void>(world.run_until(record_snapshot, 1s));
  }
  world.run_for(3s);
  EXPECT_GT(snapshot_indexes.size(), servers.size());
  for (const uint64_t index : snapshot_indexes) {
    proto::LogRecord next_record;
    ASSERT_TRUE(next_record.ParseFromString(log.get_state().records.at(index)));
    for (const proto::LogEntry& entry : next_record.entries())
      EXPECT_EQ(entry.add_fragment().offset_bytes(), 0);
  }
}

// The previous release stops at a fragment, but reads whole entries of any size from a snapshot.
TEST_F(LargeEntryTest, SnapshotReplacesTheFragmentsBeforeFinalization) {
  for (FakeServer& server : servers) server.stop();
  for (SimulatedHost* host : controller_hosts) host->set_versions({.max = 7, .min = 7});
  world.run_for(10ms);
  log.restore_state({});
  options.position_path = "empty";
  restart_controllers();
  wait_until([&] { return find_leader().has_value(); });
  for (SimulatedHost* host : controller_hosts) host->set_versions(kReleaseVersions);
  restart_controllers();
  buddy.format_disk();
  restart_with_truncated_copies(buddy);
  wait_until([&] { return buddy.reply.has_value(); });
  world.run_for(1s);
  ASSERT_EQ(get_state().cluster_version, 7);
  const Result<StateMachine> snapshot = load_snapshot(log.get_state().snapshot.data, 7);
  ASSERT_TRUE(snapshot);
  EXPECT_EQ(count_truncated_copies(snapshot->get_state()), kTruncatedCount);
  EXPECT_EQ(snapshot->get_incompatible_index(), 0);
}

TEST_F(LargeEntryTest, RegistrationBeyondTheLimitsIsRefused) {
  restart_with_truncated_copies(buddy, 2'000'001);
  primary.description.set_mount_point(std::string(kMiB, '/'));
  primary.start();
  wait_until([&] { return buddy.reply && primary.reply; });
  EXPECT_THAT(buddy.reply.value_or(proto::RegisterReply()).message(), HasSubstr("at most 2000000"));
  EXPECT_THAT(primary.reply.value_or(proto::RegisterReply()).message(), HasSubstr("at most 4096"));
}

TEST_F(LargeEntryTest, UnknownFieldsAreNotLogged) {
  auto message = parse_message<proto::ServerMessage>("damage_report <copies <volume: 1>>");
  proto::CopyDamage& damage = *message.mutable_damage_report()->mutable_copies(0);
  damage.GetReflection()->MutableUnknownFields(&damage)->AddLengthDelimited(99)->resize(kMiB);
  buddy.send(message);
  world.run_for(1s);
  EXPECT_EQ(get_state().disks.find(buddy.get_disk())->damage.ShortDebugString(),
            "copies { volume: 1 }");
}

TEST_F(LargeEntryTest, FullKeyTableIsRestoredAndStillAllowsReplacement) {
  restore_keys(2100);
  EXPECT_EQ(get_state().keys.encode_all().keys_size(), 2100);
  EXPECT_THAT(create_key("new"), HasSubstr("reuse a revoked key's name"));
  EXPECT_EQ(create_key("key-0"), "");
  EXPECT_EQ(revoke_key("unrecorded"), "");
}

TEST_F(LargeEntryTest, KeyTableAboveEveryLimitOnlyShrinks) {
  restore_keys(3100);
  EXPECT_THAT(create_key("key-0"), HasSubstr("revoke unused keys"));
  EXPECT_THAT(revoke_key("unrecorded"), HasSubstr("buddy key rotate"));
  EXPECT_EQ(revoke_key("key-1"), "");
}

// Each volume that a restore recovers splits a range of the unrecorded identifiers.
TEST_F(LargeEntryTest, RestoresKeepManyRangesOfUnrecordedIdentifiers) {
  constexpr uint64_t kFirstId = uint64_t{1} << 40;
  constexpr uint64_t kLastId = kFirstId + 80'000;
  proto::LogEntry entry;
  proto::ClusterEntry& cluster = *entry.mutable_put_cluster() = encode_cluster(get_state());
  cluster.set_last_volume_id(kLastId);
  for (uint64_t id = kFirstId; id < kLastId; id += 2)
    encode_ranges({{id, id + 1}}, *cluster.mutable_unrecorded_volume_ids());
  ASSERT_GT(entry.ByteSizeLong(), kMaxLogRecordBytes);
  restore_backup(make_backup({entry}));
  const uint64_t first_term = get_state().restored_term;
  const VolumeId first_last_id = get_state().last_volume_id;

  SimulatedLog::State survivor_state = log.get_state();
  survivor_state.head.is_truncated = true;
  log.restore_state(survivor_state);
  restart_controllers();
  wait_until([&] { return find_leader().has_value(); });
  ASSERT_GT(get_state().restored_term, first_term);
  for (const uint64_t id : {kFirstId + 1, kLastId - 1, kLastId + 1, to_integer(first_last_id) + 1})
    EXPECT_FALSE(get_state().is_deleted(VolumeId{id})) << id;
  for (const uint64_t id : {kFirstId + 2, kLastId})
    EXPECT_TRUE(get_state().is_deleted(VolumeId{id})) << id;
}

TEST_F(LargeEntryTest, VolumesOfSeveralSlicesAreRestored) {
  std::vector<proto::LogEntry> entries;
  for (int id = 2; id <= 20'001; ++id) {
    entries.push_back(parse_message<proto::LogEntry>(
        "put_volume <id: {0} buddy: 1 specification <name: 'w{0}'>>", id));
  }
  restore_backup(make_backup(entries), /*chunk_bytes=*/9973);
  EXPECT_EQ(get_state().volumes.size(), 20'001);
  EXPECT_TRUE(get_volume("w20001").is_unconfirmed);
}

TEST_F(LargeEntryTest, BackupMayHaveTheSizeOfTheLog) {
  const std::string start = read_backup().substr(0, 100);
  lose_log();
  EXPECT_EQ(send_chunk(start, 0, kMaxLogBytes), "");
  EXPECT_THAT(send_chunk(start, 0, kMaxLogBytes + 1), HasSubstr("holds at most"));
  EXPECT_THAT(send_chunk(std::string(100, 'x'), 0, kGiB), HasSubstr("damaged"));
  EXPECT_THAT(send_chunk(start, 100, kGiB), HasSubstr("does not continue"));
  EXPECT_THAT(send_chunk(start, 0, 100), HasSubstr("truncated"));
}

}  // namespace
}  // namespace buddy::control_testing
