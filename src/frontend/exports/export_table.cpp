#include "frontend/exports/export_table.h"

#include "common/log.h"

namespace buddy {

ExportTable::ExportTable(Client& client, bool is_attach_forced, std::function<void()> on_detached)
    : client_(client), is_attach_forced_(is_attach_forced), on_detached_(std::move(on_detached)) {}

void ExportTable::open_export(const std::string& name, OpenCallback callback) {
  if (auto existing = find_usable_export(name)) return callback(std::move(existing));
  std::vector<OpenCallback>& callbacks = pending_opens_[name];
  callbacks.push_back(std::move(callback));
  if (callbacks.size() > 1) return;
  client_.attach_volume(name, is_attach_forced_ && !fenced_names_.contains(name),
                        [this, name](Result<std::shared_ptr<AttachedVolume>> volume) {
                          handle_attach_result(name, std::move(volume));
                        });
}

void ExportTable::look_up_export(const std::string& name, Client::Callback<VolumeInfo> callback) {
  if (const auto existing = find_usable_export(name)) return callback(existing->volume->get_info());
  client_.look_up_volume(name, std::move(callback));
}

void ExportTable::list_exports(Client::Callback<std::vector<std::string>> callback) {
  client_.list_volumes(std::move(callback));
}

std::shared_ptr<Export> ExportTable::find_usable_export(const std::string& name) {
  const auto entry = exports_.find(name);
  if (entry == exports_.end()) return nullptr;
  std::shared_ptr<Export> existing = entry->second.lock();
  if (!existing->volume->get_info().is_closed) return existing;
  if (is_attach_forced_) fenced_names_.insert(name);
  return nullptr;
}

void ExportTable::handle_attach_result(const std::string& name,
                                       Result<std::shared_ptr<AttachedVolume>> volume) {
  const std::vector<OpenCallback> callbacks = std::move(pending_opens_.extract(name).mapped());
  if (!volume) {
    log_event(LogLevel::kWarning, "export_refused", "reason={:?}", volume.error().message);
    if (volume.error().code == ErrorCode::kNotFound) fenced_names_.erase(name);
    for (const OpenCallback& callback : callbacks) callback(tl::unexpected(volume.error()));
    return;
  }
  log_event(LogLevel::kInfo, "export_opened", "volume={}", name);
  fenced_names_.erase(name);
  const std::shared_ptr<Export> opened(new Export{.volume = std::move(*volume)},
                                       [this, name](Export* unused_export) {
                                         const std::unique_ptr<Export> owner(unused_export);
                                         close_export(name, std::move(owner->volume));
                                       });
  exports_[name] = opened;
  for (const OpenCallback& callback : callbacks) callback(opened);
}

void ExportTable::close_export(const std::string& name, std::shared_ptr<AttachedVolume> volume) {
  log_event(LogLevel::kInfo, "export_closed", "volume={}", name);
  const auto entry = exports_.find(name);
  // A fenced export may have been replaced while it still had connections.
  if (entry != exports_.end() && entry->second.expired()) {
    exports_.erase(entry);
    if (is_attach_forced_ && volume->get_info().is_closed) fenced_names_.insert(name);
  }
  const auto detaching = detaching_volumes_.insert(detaching_volumes_.end(), std::move(volume));
  (*detaching)->detach([this, detaching](const Result<>&) {
    detaching_volumes_.erase(detaching);
    on_detached_();
  });
}

}  // namespace buddy
