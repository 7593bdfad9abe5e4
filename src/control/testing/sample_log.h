#pragma once

#include <array>

#include <google/protobuf/text_format.h>

#include "common/check.h"
#include "control/state/snapshot.h"

namespace buddy::control_testing {

// A control log with every kind of entry that a leader appends, as LogRecords in text format.
inline constexpr std::array kSampleLog = {
    R"(format_version: 1 term: 1 takeover <leader_name: 'c' nonce: 7 is_repeated: true>
       entries <clear_cluster <>>
       entries <put_cluster <cluster_id: 9 last_volume_id: 2 restored_term: 0
                             unrecorded_volume_ids <after: 1 through: 2>>>)",
    R"(format_version: 1 term: 1 previous_nonce: 7
       entries <put_disk <disk: 10 incarnation: 3 position: 4 start_epoch: 5 description <
           name: 'a' loop_index: 1 zone: 'x' rack: 'r' address: 'a:1' fill_address: 'a:2'
           capacity_bytes: 65536>>>
       entries <put_disk <disk: 11 description <name: 'b' zone: 'y'>>>
       entries <put_disk <disk: 12 description <name: 'c' zone: 'z'>>>
       entries <put_disk <disk: 13 description <name: 'd' zone: 'z'>>>
       position_disks: 1 positions: 20 reachable_disk_count: 4)",
    R"(format_version: 1 term: 1 previous_nonce: 7
       entries <put_volume <id: 3 creation_request_id: 30 primary: 0 buddy: 1 specification <
                    name: 'v' size_bytes: 512 preferred_zone: 'x'
                    limits <max_operations_per_second: 100 max_bytes_per_second: 200>>>
                request <id: 30 ticket_number: 31>>
       entries <put_volume <id: 4 specification <name: 'w'> epoch: 6 primary: 1 buddy: 2
                    start_sequence: 8 is_unconfirmed: true
                    copies <disk: 1 coverage <after: 1 through: 8> keep_through: 8 is_reserved: true>>>
       entries <put_volume <id: 5 specification <name: 'u'> buddy: 1 has_no_copies: true>>)",
    R"(format_version: 1 term: 1 previous_nonce: 7
       entries <commit <volumes: [3, 3] epoch_counters: [1, 2] primaries: [0, 0] buddies: [1, 2]
                        start_sequences: [0, 50]>>
       entries <add_coverage <volume: 3 disk: 2 ranges <after: 10 through: 20>>>
       entries <reserve_copy <volume: 3 disk: 3>>
       entries <release_copy <volume: 3 disk: 3>>
       entries <change_volume <volume: 3 size_bytes: 1024 max_operations_per_second: 300
                               max_bytes_per_second: 0>>)",
    R"(format_version: 1 term: 2 previous_nonce: 7 takeover <leader_name: 'd' nonce: 8>
       entries <delete_volume: 5 request <id: 32 ticket_number: 33 subject: 's'>>
       entries <lose_disk: 13>
       entries <set_server_mode <name: 'd' mode: MODE_REMOVED is_replaceable: true>>
       entries <change_settings <
           server_bytes_per_second: 1 rack_bytes_per_second: 2 zone_bytes_per_second: 3
           budget_scope: SCOPE_SERVER_ONLY is_latency_feedback_enabled: false
           recovery_policy: POLICY_WAIT_FOR_BUDDY server_wait_seconds: 4 outage_wait_seconds: 5
           maintenance_wait_seconds: 6 hold_down_seconds: 7 max_hold_down_seconds: 8
           partner_count: 9 space_floor_percent: 10 space_reserve_percent: 11
           scrub_bytes_per_second: 12 is_rebalance_enabled: false>>
       entries <add_counters <replay_bytes: 1 full_copy_bytes: 2 repaired_block_count: 3>
                request <id: 34 ticket_number: 35 error_code: 2>>)"};

inline proto::LogRecord parse_record(const char* text) {
  proto::LogRecord record;
  CHECK(google::protobuf::TextFormat::ParseFromString(text, &record));
  return record;
}

inline StateMachine apply_sample_log() {
  StateMachine machine;
  for (const char* text : kSampleLog) CHECK(machine.apply_record(parse_record(text)));
  return machine;
}

inline std::string encode_snapshot(const ClusterState& state) {
  SnapshotWriter writer(state);
  while (true) {
    if (std::optional<std::string> data = writer.write_slice()) return std::move(*data);
  }
}

}  // namespace buddy::control_testing
