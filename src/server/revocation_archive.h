#pragma once

// Keeps the controllers' signed revocations in a file, so that a server can return them to a leader
// whose restored log lacks them, also after a restart. The server does not enforce them itself,
// because only a controller can tell that they belong to the present cluster key.
//
// The file has two regions. A new list replaces the older one, so a torn write loses only itself.

#include <array>
#include <functional>
#include <memory>
#include <string>

#include "rpc/key_table.h"
#include "runtime/runtime.h"

namespace buddy {

class RevocationArchive {
 public:
  RevocationArchive(Runtime& runtime, std::string path);

  // Nothing is stored or returned before this call, and never another cluster's list.
  void set_cluster_id(uint64_t cluster_id);
  // `records` is the whole list of a controller.
  void handle_controller_records(const proto::KeyRecords& records);
  // Call about once a second. Passes each list that the last controller's lacked a part of.
  void visit_lost_records(const std::function<void(const proto::KeyRecords&)>& visit) const;

 private:
  struct Region {
    uint64_t generation = 0;
    uint64_t cluster_id = 0;
    proto::KeyRecords records;
    bool is_lost = false;
    bool is_dirty = false;
  };

  void start_next_operation();
  void read_region(size_t index, uint64_t size_bytes);
  void finish_operation(const Result<>& result);
  void update_regions();

  Runtime& runtime_;
  const std::string path_;
  std::unique_ptr<File> file_;
  std::unique_ptr<Timer> timer_;
  std::array<Region, 2> regions_;
  size_t loaded_count_ = 0;
  bool is_busy_ = false;
  bool has_failed_ = false;
  uint64_t cluster_id_ = 0;
  proto::KeyRecords records_;  // The last controller's.
};

}  // namespace buddy
