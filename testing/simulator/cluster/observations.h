#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "checkers/volume_history.h"
#include "common/log.h"
#include "common/result.h"
#include "common/sequence_ranges.h"

namespace buddy {

class AttachedVolume;
class SimulatedProcess;

// Since `start_time`, a request of `client` has been waiting for `volume` or one of its snapshots.
struct RequestWait {
  const SimulatedProcess* client = nullptr;
  VolumeId volume{};
  Duration start_time{};
  // Set if `client` is a gateway that serves the request of this guest.
  const SimulatedProcess* guest = nullptr;
  // The guest waits before it reconnects. That time does not count, but the time before it does.
  bool is_suspended = false;
  // Set if `client` is a guest whose gateway the checker has yet to find.
  const AttachedVolume* guest_handle = nullptr;
  // Of a lineage session's unfinished requests, in the form of load_damaged_blocks.
  SequenceRanges blocks;
};

// What a simulation has seen so far, shared by the clients and the checkers.
struct Observations {
  // Keeps the first violation.
  void record_result(const Result<>& result) {
    if (result || !verdict) return;
    log_event(LogLevel::kError, "violation", "{}", result.error().message);
    verdict = result;
  }

  Result<> verdict;
  std::map<VolumeId, VolumeHistory> histories;
  uint64_t write_count = 0;
  // LineageWorkload's, by the name of the volume or snapshot.
  std::map<std::string, RequestWait> lineage_waits;

  // Disks that a fault emptied, rolled back, corrupted or declared lost. The checkers expect
  // nothing of their content.
  std::set<DiskId> damaged_disks;
  // Those of them that were only declared lost. They are checked again once they have returned.
  std::set<DiskId> removed_disks;
  // Those that were only rolled back. They are checked again once each copy has rejoined its pair.
  std::set<DiskId> rolled_back_disks;
  // Intact disks whose server has started without them. They may be recorded as lost until they
  // have been admitted again.
  std::set<DiskId> displaced_disks;
  // The server that lacks its own disks now, if any.
  std::string displaced_server;
  // The server of which a duplicate may be admitted, if any, and whether that has happened.
  std::string duplicated_server;
  bool was_duplicate_admitted = false;
  // The only server with unreadable data blocks, if any. Its disks are checked like all others, and
  // another server must keep each of those blocks intact.
  std::string bad_sector_server;
  // By server name and block: the volumes for which a fill has sent it a damage marker.
  std::map<std::pair<std::string, uint64_t>, std::set<VolumeId>> received_markers;
  // The blocks that a scenario has damaged on every copy.
  std::set<std::pair<VolumeId, uint64_t>> destroyed_blocks;
  // Errors that an injected fault justifies, besides the retryable ones.
  std::set<ErrorCode> expected_errors;
  // By volume: its smallest size after a restore has undone a resize. Requests beyond it may fail.
  std::map<VolumeId, uint64_t> reverted_sizes;
  // The volumes whose deletion has been requested, with their names.
  std::map<VolumeId, std::string> deleted_volumes;
  // The volumes for which a handover has ever been requested.
  std::set<VolumeId> handover_volumes;
  // By volume name: how often a guest has begun to open it, to read or to write.
  std::map<std::string, uint64_t> guest_open_counts;
  // Only then may a volume be unconfirmed, or missing from the control log without being deleted.
  bool was_control_plane_wiped = false;
  // Those that had a copy on a damaged disk between then and their confirmation, which does not
  // record it, until they have two complete members again.
  std::set<VolumeId> volumes_with_forgotten_copies;
  // No controller may lead meanwhile.
  bool is_control_log_rolled_back = false;
  // When the latest fault began. The stall bound counts from there.
  Duration last_fault_time{};
  // Only other cells have faults, which must not stall the requests of this one.
  bool is_free_of_faults = false;

  // How often each fault, protocol step and check occurred. They show what a run has exercised.
  std::map<std::string, uint64_t, std::less<>> counters;
};

}  // namespace buddy
