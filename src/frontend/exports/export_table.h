#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "client/snapshot_client.h"

namespace buddy {

// An open volume or snapshot. All connections to a volume submit to one, which orders their
// overlapping requests.
struct Export {
  std::shared_ptr<AttachedVolume> data;
  OpenVolume* volume = nullptr;  // The same object, or null for a snapshot.

  // The rest belongs to WriteArbiter. Writes may be submitted under this owner number, if not 0.
  uint64_t writing_owner = 0;
  uint64_t moved_owner = 0;       // The last one that was announced.
  bool is_moved_standby = false;  // Announced with moved_owner.
  bool is_attaching = false;
  bool needs_detach = false;
};

class ExportTable {
 public:
  // `on_reconnect_request` receives the name of a volume that asks its clients to reconnect.
  ExportTable(Client& client, SnapshotClient& snapshots,
              std::function<void(const std::string&)> on_reconnect_request);

  // Null unless the volume is open, and not known to be deleted.
  std::shared_ptr<Export> find_export(VolumeId volume) const;
  // Resolves VOLUME or VOLUME@NAME at the controller. The table must outlive the result.
  void open_export(const std::string& name, Client::Callback<std::shared_ptr<Export>> callback);

  void look_up_snapshot(const std::string& path, Client::Callback<SnapshotInfo> callback) {
    snapshots_.look_up_snapshot(path, std::move(callback));
  }
  void list_exports(Client::Callback<std::vector<std::string>> callback) {
    client_.list_volumes(std::move(callback));
  }

 private:
  std::shared_ptr<Export> add_volume(const std::string& name, std::shared_ptr<OpenVolume> volume);

  Client& client_;
  SnapshotClient& snapshots_;
  const std::function<void(const std::string&)> on_reconnect_request_;
  std::map<VolumeId, std::weak_ptr<Export>> exports_;
};

}  // namespace buddy
