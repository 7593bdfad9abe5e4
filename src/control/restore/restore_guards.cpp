#include "control/restore/restore_guards.h"

#include "common/name_list.h"
#include "control/restore/reported_volume.h"
#include "control/restore/substitute_names.h"
#include "control/state/state_machine.h"
#include "rpc/range_codec.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

constexpr size_t kMaxListedServerCount = 10;
// A cluster continues one history, so every refusal of a store from another one ends with this.
constexpr std::string_view kMissedStoreRemedy =
    "read the store's volumes in a temporary cluster, as in the runbook's \"Stores that a restore "
    "has missed\"";

}  // namespace

bool is_name_tentative(const ClusterState& state, VolumeId id, const std::string& name) {
  return state.tentative_name_ids.contains(to_integer(id)) && parse_substitute_name(name) != id;
}

bool is_name_confirmed(const ClusterState& state, const std::string& name) {
  if (!state.is_restore_unconfirmed && state.tentative_name_ids.empty()) return true;
  const auto entry = state.volume_ids.find(name);
  if (!state.is_restore_unconfirmed)
    return entry == state.volume_ids.end() || !is_name_tentative(state, entry->second, name);
  return entry != state.volume_ids.end() &&
         state.confirmed_name_ids.contains(to_integer(entry->second));
}

Result<> check_name_confirmed(const ClusterState& state, const std::string& name) {
  if (is_name_confirmed(state, name)) return {};
  if (!state.is_restore_unconfirmed) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the name {} is unconfirmed after a restore, because another cell may have a "
                      "later volume of that name; see `buddy status`",
                      quote_text(name));
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "the name {} is unconfirmed after a restore, because an absent server may have "
                    "a later volume of that name; {}, or see `buddy control confirm-names --help`",
                    quote_text(name), kRestoreRemedy);
}

Result<> encode_name_confirmation(const ClusterState& state, const proto::NameSelection& names,
                                  proto::LogEntry& entry) {
  std::set<VolumeId> ids;
  for (const std::string& name : names.names()) {
    const auto recorded = state.volume_ids.find(name);
    if (recorded == state.volume_ids.end())
      return make_error(ErrorCode::kNotFound, "no recorded volume is named {}", quote_text(name));
    ids.insert(recorded->second);
  }
  if (names.is_all()) {
    for (const auto& [name, id] : state.volume_ids) ids.insert(id);
  }
  SequenceRanges ranges;
  for (const VolumeId id : ids) ranges.add({to_integer(id) - 1, to_integer(id)});
  encode_ranges(ranges, *entry.mutable_confirm_names()->mutable_volume_ids());
  return {};
}

bool has_started_empty(const ClusterState& state, const Disk& disk) {
  return disk.empty_start_term > state.restored_term;
}

Result<> check_expected_servers(const ClusterState& state, const proto::ConfirmRestore& request,
                                const std::map<std::string, uint32_t>& loop_counts) {
  const auto is_empty_start = [&](DiskId id) {
    return has_started_empty(state, *state.disks.find(id));
  };
  // Each event loop registers by itself, once its store has opened.
  const auto has_missing_loop = [&](const ServerRecord& server) {
    const auto loop_count = loop_counts.find(server.name);
    if (server.disks.empty() || loop_count == loop_counts.end()) return false;
    return std::ranges::count_if(server.disks, [&](DiskId id) {
             return state.disks.find(id)->loop_index < loop_count->second;
           }) < loop_count->second;
  };
  std::vector<std::string> missing_names;
  for (const std::string& name : request.expected_servers()) {
    const auto server = state.servers.find(name);
    // A server that the backup lists as removed may have rejoined since.
    if (server == state.servers.end() || has_missing_loop(server->second) ||
        std::ranges::any_of(server->second.disks, is_empty_start) ||
        (server->second.disks.empty() && server->second.removal_term <= state.restored_term)) {
      missing_names.push_back(quote_text(name));
    }
  }
  if (missing_names.empty()) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "servers of the inventory have not registered every store since the restore, "
      "or only a new, former or outdated one, and may have later writes: {}; start them with "
      "their current stores, or pass --lost NAME for each one that is permanently lost, retired "
      "or new. If an earlier restore has used another copy of a store that is now quarantined, "
      "repeat the restore with that copy, and {}",
      format_names(missing_names, kMaxListedServerCount), kMissedStoreRemedy);
}

bool is_from_before_restore(const proto::Register& registration, uint64_t restored_term) {
  return restored_term != 0 && registration.seen_position().term() <= restored_term;
}

Result<> check_no_skipped_changes(const Disk& disk, const proto::ServerMessage& message) {
  const uint64_t position = message.heartbeat().durable_position();
  if (!is_from_before_restore(message.registration(), disk.restored_term) ||
      position <= disk.restored_position) {
    return {};
  }
  return make_error(
      ErrorCode::kFailedPrecondition,
      "its store has changes that the restore has not seen, because that used an "
      "outdated copy at position {}, not {}: move this store away, because it may have the only "
      "copy of acknowledged writes, put that copy back, and {}",
      disk.restored_position, position, kMissedStoreRemedy);
}

bool is_omitted_from_restore(const ClusterState& state, DiskId id) {
  const Disk* disk = state.disks.find(id);
  return state.restored_term != 0 && !state.is_restore_unconfirmed &&
         (disk == nullptr || (disk->is_lost && disk->incarnation == 0));
}

Result<> check_no_other_restore(const ClusterState& state, const proto::ServerMessage& message) {
  const proto::LogPosition& position = message.registration().seen_position();
  if (!is_omitted_from_restore(state, DiskId{message.heartbeat().disk()}) ||
      contains_position(state, position)) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "the restore was confirmed without its store, which has seen term {} of "
                    "another restore: move this store away, restart the server, and {}",
                    position.term(), kMissedStoreRemedy);
}

}  // namespace buddy
