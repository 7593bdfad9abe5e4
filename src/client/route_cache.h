#pragma once

// Rule A5: the last known routes of the volumes that a gateway has opened, kept on disk so that a
// reconnect after a restart needs no controller. A lost or outdated entry costs only availability,
// because the primary checks every request.

#include <map>
#include <memory>

#include "common/identifiers.h"
#include "rpc/control.pb.h"
#include "runtime/slot_file.h"

namespace buddy {

class RouteCache {
 public:
  // With an empty or unusable `path`, nothing is kept.
  RouteCache(Runtime& runtime, const std::string& path);

  // The route with its name, and the addresses of its members. Null if there is none.
  const proto::RouteUpdate* find_route(VolumeId volume) const;

  void store_address(const proto::DiskAddress& address);
  // A route without a name only updates an entry.
  void store_route(const proto::Route& route);
  void remove_route(VolumeId volume);
  // Leaves the file to another process. Nothing is kept afterwards.
  void close_file();

 private:
  struct Entry {
    proto::RouteUpdate update;
    size_t slot = 0;
    uint64_t open_number = 0;  // Orders the entries by their last open.
  };

  void load_entries(const Result<SlotFile::RecordMap>& records);
  void write_entry(Entry& entry);

  std::unique_ptr<SlotFile> file_;  // Null if nothing is kept.
  bool is_loaded_ = false;
  std::vector<proto::Route> routes_before_load_;
  std::map<VolumeId, Entry> entries_;
  std::map<DiskId, proto::DiskAddress> addresses_;
  uint64_t last_open_number_ = 0;
};

}  // namespace buddy
