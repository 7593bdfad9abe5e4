#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/runtime.h"
#include "simulator/world/event_queue.h"
#include "simulator/world/file_content.h"

namespace buddy {

struct DiskConditions {
  // Each operation draws its own latency, so operations complete out of order.
  Duration minimum_latency = 50us;
  Duration maximum_latency = 300us;
  // Of each operation. A failed write may have been applied.
  double error_probability = 0;
  // Unless 0, this operation of each open file fails, counting from 1.
  uint64_t failing_operation_number = 0;
  // Operations that need new file-system space fail with kNoSpace.
  bool is_full = false;
  // No operation completes until this is cleared.
  bool is_hung = false;
  // With is_hung: reads still complete.
  bool are_reads_exempt = false;
  // Caps, or 0. Operations pass them in the order of submission, before their own latency.
  uint64_t operations_per_second = 0;
  uint64_t bytes_per_second = 0;
  // Unless 0, the file system is full for a file that would have more allocated bytes than this.
  uint64_t max_file_bytes = 0;
  // A read of a bad sector fails only after this time, which is 1 to 7 s on a real drive.
  Duration read_error_latency{};
  // Later operations wait for that read.
  bool is_blocked_by_read_errors = false;
};

// The files of one host.
class SimulatedDisk {
 public:
  using Snapshot = std::map<std::string, FileContent>;

  struct Counters {
    uint64_t read_count = 0;
    uint64_t read_bytes = 0;
    uint64_t bad_sector_read_count = 0;
    uint64_t write_count = 0;
    uint64_t written_bytes = 0;
    uint64_t sync_count = 0;
    Duration busy_time{};  // Charged to the caps.
  };

  SimulatedDisk(EventQueue& queue, EventQueue::Group& group) : queue_(queue), group_(group) {}

  Result<std::unique_ptr<File>> open_file(const std::string& path);
  Result<> rename_file(const std::string& old_path, const std::string& new_path);
  // If the file is open, its further operations fail.
  void remove_file(const std::string& path);

  const DiskConditions& get_conditions() const { return conditions_; }
  void set_conditions(const DiskConditions& conditions);
  // Charges one operation to the caps, and returns how long it waits for them.
  Duration admit_operation(uint64_t size_bytes);
  const Counters& get_counters() const { return counters_; }

  // Null if the file does not exist.
  FileContent* find_file(const std::string& path);

  // Tears unsynced writes and writes in flight. Open files complete no further operation.
  void lose_power();
  // What the disk would hold after a power loss now. The disk is unchanged.
  Snapshot take_snapshot();
  // These two replace the medium, so no file may be open.
  void restore_snapshot(const Snapshot& snapshot);
  void wipe() { restore_snapshot({}); }

 private:
  class OpenFile;
  struct FileRecord {
    FileContent content;
    OpenFile* open_file = nullptr;
    bool is_removed = false;
  };

  EventQueue& queue_;
  EventQueue::Group& group_;
  DiskConditions conditions_;
  Counters counters_;
  Duration next_admission_time_{};
  std::map<std::string, std::shared_ptr<FileRecord>> files_;
  std::vector<std::function<void()>> hung_operations_;
};

}  // namespace buddy
