#include "frontend/exports/export_table.h"

#include "common/log.h"
#include "rpc/lineage.h"

namespace buddy {

ExportTable::ExportTable(Client& client, SnapshotClient& snapshots, bool is_attach_forced,
                         std::function<void()> on_detached)
    : client_(client),
      snapshots_(snapshots),
      is_attach_forced_(is_attach_forced),
      on_detached_(std::move(on_detached)) {}

std::shared_ptr<AttachedVolume> ExportTable::find_volume(const std::string& name) const {
  const auto entry = volumes_.find(name);
  if (entry == volumes_.end()) return nullptr;
  std::shared_ptr<AttachedVolume> volume = entry->second.lock();
  return volume->get_info().is_closed ? nullptr : volume;
}

void ExportTable::attach_volume(const std::string& name, const std::optional<ResumeToken>& token,
                                VolumeCallback callback) {
  auto on_attached =
      [this, name, callback = std::move(callback)](Result<std::shared_ptr<AttachedVolume>> volume) {
        if (volume) *volume = add_volume(name, std::move(*volume));
        callback(std::move(volume));
      };
  if (token) return client_.resume_volume(name, *token, std::move(on_attached));
  client_.attach_volume(name, is_attach_forced_, std::move(on_attached));
}

void ExportTable::open_snapshot(const std::string& path, VolumeCallback callback) {
  snapshots_.open_snapshot(path, std::move(callback));
}

void ExportTable::look_up_export(const std::string& name, Client::Callback<VolumeInfo> callback) {
  if (const auto volume = find_volume(name)) return callback(volume->get_info());
  if (is_snapshot_path(name)) {
    return look_up_snapshot(name,
                            [callback = std::move(callback)](const Result<SnapshotInfo>& snapshot) {
                              callback(snapshot.map([](const SnapshotInfo& info) {
                                return VolumeInfo{info.volume, info.size_bytes};
                              }));
                            });
  }
  client_.look_up_volume(name, std::move(callback));
}

void ExportTable::list_exports(Client::Callback<std::vector<std::string>> callback) {
  client_.list_volumes(std::move(callback));
}

void ExportTable::retain_volumes() {
  for (const auto& [name, volume] : volumes_) retained_volumes_.push_back(volume.lock());
}

std::shared_ptr<AttachedVolume> ExportTable::add_volume(const std::string& name,
                                                        std::shared_ptr<AttachedVolume> volume) {
  log_event(LogLevel::kInfo, "export_opened", "volume={}", name);
  AttachedVolume* const pointer = volume.get();
  std::shared_ptr<AttachedVolume> shared(
      pointer, [this, name, volume = std::move(volume)](AttachedVolume*) mutable {
        detach_volume(name, std::move(volume));
      });
  volumes_[name] = shared;
  return shared;
}

void ExportTable::detach_volume(const std::string& name, std::shared_ptr<AttachedVolume> volume) {
  log_event(LogLevel::kInfo, "export_closed", "volume={}", name);
  const auto entry = volumes_.find(name);
  // A fenced volume may have been replaced while it still had connections.
  if (entry != volumes_.end() && entry->second.expired()) volumes_.erase(entry);
  const auto detaching = detaching_volumes_.insert(detaching_volumes_.end(), std::move(volume));
  (*detaching)->detach([this, detaching](const Result<>&) {
    detaching_volumes_.erase(detaching);
    on_detached_();
  });
}

}  // namespace buddy
