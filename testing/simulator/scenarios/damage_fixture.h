#pragma once

#include "checkers/sector_content.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {

// Damages single blocks of the prefilled volume.
class DamageTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kBlock = 16;

  void start_without_scrub(uint32_t wait_seconds = kShortWaitSeconds, uint32_t gateway_count = 0) {
    ClusterOptions options = make_options(wait_seconds, /*server_count=*/5);
    options.settings.set_scrub_bytes_per_second(0);
    options.io_timeout = 50s;
    options.gateway_count = gateway_count;
    // An unidentified guest without a token survives only one break.
    options.has_guest_proxy = false;
    start_cluster(options);
    cluster->get_observations().expected_errors.insert(
        {ErrorCode::kDamaged, ErrorCode::kDamagedOnReachableCopies});
    cluster->run_for(3s);
  }

  static FileContent& get_store_file(SimulatedServer& server) {
    return *server.get_host().get_disk().find_file("store-0");
  }

  // Makes the newest stored version of `block` unreadable, or else corrupt.
  static void damage_block(SimulatedServer& server, uint64_t block, bool is_unreadable = true) {
    FileContent& file = get_store_file(server);
    WriteId newest{};
    const auto identify = [block](ByteSpan content) {
      return identify_sector(content, block * kSectorsPerBlock).value_or(WriteId{});
    };
    static_cast<void>(file.find_blocks([&](ByteSpan content) {
      newest = std::max(newest, identify(content));
      return false;
    }));
    ASSERT_NE(newest, WriteId{});
    for (const uint64_t offset_bytes :
         file.find_blocks([&](ByteSpan content) { return identify(content) == newest; })) {
      is_unreadable ? file.add_bad_sector(offset_bytes) : file.corrupt_byte(offset_bytes);
    }
  }

  void expect_loss_of_block() {
    cluster->get_observations().destroyed_blocks.emplace(volume, kBlock);
  }

  Result<> read_block(uint64_t block) {
    return cluster->execute_io(volume, VolumeHistory::Kind::kRead, block * kSectorsPerBlock,
                               kSectorsPerBlock);
  }

  bool is_reported_damaged(uint64_t block) {
    const Result<> result = read_block(block);
    return !result && is_damage(result.error().code);
  }

  bool is_pair_complete() {
    const Volume& record = cluster->get_volume(volume);
    return record.is_complete(record.primary) && record.is_complete(record.buddy);
  }

  // Leaves the only intact version of kBlock on old_buddy, which is down and has been replaced.
  void rebuild_around_damage() {
    damage_block(*old_primary, kBlock);
    cluster->crash_server(*old_buddy);
    ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy) && is_pair_complete(); }));
  }

  bool remove_by_force(const SimulatedServer& server) {
    proto::AdminRequest removal = make_mode_request(server.get_name(), proto::MODE_REMOVED);
    removal.mutable_set_server_mode()->set_is_forced(true);
    return cluster->execute_request(removal).has_value();
  }

  proto::ClusterStatus get_status() {
    proto::AdminRequest request;
    request.mutable_get_status();
    return cluster->execute_request(request).value_or(proto::AdminReply()).status();
  }
};

}  // namespace buddy
