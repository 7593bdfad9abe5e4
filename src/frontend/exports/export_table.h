#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/snapshot_client.h"

namespace buddy {

// Attaches a volume for its first connection, and detaches it after its last. All of its
// connections submit to one AttachedVolume, which orders their overlapping requests.
class ExportTable {
 public:
  using VolumeCallback = Client::Callback<std::shared_ptr<AttachedVolume>>;

  // `on_detached` runs after each detach, and must not destroy the table.
  ExportTable(Client& client, SnapshotClient& snapshots, bool is_attach_forced,
              std::function<void()> on_detached);

  // Null unless the volume is attached, and not known to be fenced or deleted.
  std::shared_ptr<AttachedVolume> find_volume(const std::string& name) const;
  // Resumes `token` if there is one. Requires that find_volume(name) is null, and that no other
  // attach of the name is in progress. The table must outlive the volume.
  void attach_volume(const std::string& name, const std::optional<ResumeToken>& token,
                     VolumeCallback callback);
  // `path` is VOLUME@NAME. Each call returns its own object.
  void open_snapshot(const std::string& path, VolumeCallback callback);
  void look_up_snapshot(const std::string& path, Client::Callback<SnapshotInfo> callback) {
    snapshots_.look_up_snapshot(path, std::move(callback));
  }
  // Does not attach. An open export is answered inside this call, without the control plane.
  void look_up_export(const std::string& name, Client::Callback<VolumeInfo> callback);
  void list_exports(Client::Callback<std::vector<std::string>> callback);

  // Keeps the volumes that are attached now from being detached.
  void retain_volumes();
  bool has_unfinished_detach() const { return !detaching_volumes_.empty(); }

 private:
  std::shared_ptr<AttachedVolume> add_volume(const std::string& name,
                                             std::shared_ptr<AttachedVolume> volume);
  void detach_volume(const std::string& name, std::shared_ptr<AttachedVolume> volume);

  Client& client_;
  SnapshotClient& snapshots_;
  const bool is_attach_forced_;
  const std::function<void()> on_detached_;
  std::map<std::string, std::weak_ptr<AttachedVolume>> volumes_;
  std::list<std::shared_ptr<AttachedVolume>> detaching_volumes_;
  std::vector<std::shared_ptr<AttachedVolume>> retained_volumes_;
};

}  // namespace buddy
