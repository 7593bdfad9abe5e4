#include "frontend/exports/export_table.h"

#include "common/log.h"
#include "rpc/lineage.h"

namespace buddy {

ExportTable::ExportTable(Client& client, SnapshotClient& snapshots,
                         std::function<void(const std::string&)> on_reconnect_request)
    : client_(client),
      snapshots_(snapshots),
      on_reconnect_request_(std::move(on_reconnect_request)) {}

std::shared_ptr<Export> ExportTable::find_export(VolumeId volume) const {
  const auto entry = exports_.find(volume);
  if (entry == exports_.end()) return nullptr;
  std::shared_ptr<Export> found = entry->second.lock();
  return found->data->get_info().is_closed ? nullptr : found;
}

void ExportTable::open_export(const std::string& name,
                              Client::Callback<std::shared_ptr<Export>> callback) {
  if (is_snapshot_path(name)) {
    return snapshots_.open_snapshot(name, [callback = std::move(callback)](const auto& snapshot) {
      callback(
          snapshot.map([](const auto& data) { return std::make_shared<Export>(Export{data}); }));
    });
  }
  client_.open_volume(name, [this, name, callback = std::move(callback)](const auto& volume) {
    callback(volume.map([&](const auto& opened) { return add_volume(name, opened); }));
  });
}

std::shared_ptr<Export> ExportTable::add_volume(const std::string& name,
                                                std::shared_ptr<OpenVolume> volume) {
  const VolumeId id = volume->get_info().id;
  if (auto found = find_export(id)) return found;
  log_event(LogLevel::kInfo, "export_opened", "volume={}", name);
  volume->set_reconnect_handler([this, name] { on_reconnect_request_(name); });
  OpenVolume* const pointer = volume.get();
  std::shared_ptr<Export> added(new Export{std::move(volume), pointer},
                                [this, name, id](const Export* closed) {
                                  log_event(LogLevel::kInfo, "export_closed", "volume={}", name);
                                  if (exports_[id].expired()) exports_.erase(id);
                                  delete closed;
                                });
  exports_[id] = added;
  return added;
}

}  // namespace buddy
