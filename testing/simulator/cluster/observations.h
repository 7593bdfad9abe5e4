#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "checkers/volume_history.h"
#include "common/log.h"
#include "common/result.h"

namespace buddy {

class SimulatedProcess;

// Since `start_time`, a request of `client` has been waiting for `volume` or one of its snapshots.
struct RequestWait {
  const SimulatedProcess* client = nullptr;
  VolumeId volume{};
  Duration start_time{};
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
  // Intact disks whose server once started without them. They may be recorded as lost meanwhile.
  std::set<DiskId> displaced_disks;
  bool is_disk_displaced = false;
  // The only server with unreadable data blocks, if any. Its disks are checked like all others, and
  // another server must keep each of those blocks intact.
  std::string bad_sector_server;
  // A fill may then have sent a marker for an intact block.
  bool has_read_errors = false;
  // Only then may a damaged block have no intact copy.
  bool is_block_damaged_everywhere = false;
  // Errors that an injected fault justifies, besides the retryable ones.
  std::set<ErrorCode> expected_errors;
  // The volumes whose deletion has been requested, with their names.
  std::map<VolumeId, std::string> deleted_volumes;
  // The volumes for which a handover has ever been requested.
  std::set<VolumeId> handover_volumes;
  // Only then may a volume be unconfirmed, or missing from the control log without being deleted.
  bool was_control_plane_wiped = false;
  // When the latest fault began. The stall bound counts from there.
  Duration last_fault_time{};

  // How often each fault, protocol step and check occurred. They show what a run has exercised.
  std::map<std::string, uint64_t, std::less<>> counters;
};

}  // namespace buddy
