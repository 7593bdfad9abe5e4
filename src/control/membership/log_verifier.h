#pragma once

// Decides whether the leader may answer commands and names from its log.
//
// An etcd member that resumes from an old memory image can form a majority with a lagging member,
// whose log lacks committed records. Only a process that has seen one of them can reveal that. All
// controllers together have seen every record, and each connected server learns of the log's end
// every second. So answers need every controller, or half of the disks, to be connected and to have
// found their position in this log. Failovers do not wait for that.

#include "control/membership/process_registry.h"
#include "control/membership/server_sessions.h"
#include "rpc/cells.pb.h"

namespace buddy {

// Whether `present_count` disks verify the log without an absent controller.
constexpr bool are_disks_sufficient(size_t present_count, size_t disk_count) {
  return 2 * present_count >= disk_count;
}

class LogVerifier {
 public:
  LogVerifier(const LeaderContext& context, const ServerSessions& sessions,
              ProcessRegistry& processes);

  // Call it after each change of the disk's record, session or reachability.
  void update_disk(const Disk& disk);

  // Fails with the remedy while too few processes have verified the log.
  Result<> check_log() const;
  // In a cluster of several cells, fails while the log may be an empty replacement of a lost one,
  // or that of a removed cell. Its answers would contradict those of the other cells.
  Result<> check_cell() const;
  // Both checks, for the answers to clients and commands.
  Result<> check_answers() const {
    return check_cell().and_then([this] { return check_log(); });
  }
  // The root has accepted a report of this cell.
  void record_root_answer(const proto::CellAnswer& answer);
  // Whether the root has said that another cell holds `name` too.
  bool may_be_duplicate(const std::string& name) const;
  // An operator states that the log is current. That holds for the rest of the term.
  void trust_log();

 private:
  struct DiskState {
    bool is_counted = false;
    bool is_verified = false;
  };

  const LeaderContext& context_;
  const ServerSessions& sessions_;
  ProcessRegistry& processes_;
  std::vector<DiskState> disks_;  // By Disk::index.
  size_t disk_count_ = 0;
  size_t verified_count_ = 0;
  bool is_trusted_ = false;
  // An operator has restored the cell or trusted its log, and so has not removed it.
  bool is_cell_trusted_;
};

}  // namespace buddy
