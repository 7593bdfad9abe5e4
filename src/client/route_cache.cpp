#include "client/route_cache.h"

#include <algorithm>

#include "common/log.h"

namespace buddy {
namespace {

// Bounds the file at 2 MiB. A gateway has one for each event loop.
constexpr size_t kMaxEntryCount = 4096;

}  // namespace

RouteCache::RouteCache(Runtime& runtime, const std::string& path) {
  if (path.empty()) return;
  auto file = SlotFile::open(runtime, path, std::bind_front(&RouteCache::load_entries, this));
  if (file) {
    file_ = std::move(*file);
  } else {
    log_event(LogLevel::kWarning, "route_cache_unusable", "error={:?}", file.error().message);
  }
}

const proto::RouteUpdate* RouteCache::find_route(VolumeId volume) const {
  const auto entry = entries_.find(volume);
  return entry == entries_.end() ? nullptr : &entry->second.update;
}

void RouteCache::store_address(const proto::DiskAddress& address) {
  if (file_ == nullptr) return;
  proto::DiskAddress& stored = addresses_[DiskId{address.disk()}];
  if (stored.address() == address.address() && stored.hint() == address.hint()) return;
  stored = address;
  stored.clear_fill_address();
  for (auto& [volume, entry] : entries_) {
    const proto::Route& route = entry.update.routes(0);
    if (route.primary() == address.disk() || route.buddy() == address.disk()) write_entry(entry);
  }
}

void RouteCache::store_route(const proto::Route& route) {
  if (file_ == nullptr) return;
  if (!is_loaded_) return routes_before_load_.push_back(route);
  const VolumeId volume{route.volume()};
  if (!entries_.contains(volume)) {
    if (route.name().empty()) return;
    if (entries_.size() >= kMaxEntryCount) {
      const auto get_open_number = [](const auto& entry) { return entry.second.open_number; };
      remove_route(std::ranges::min_element(entries_, {}, get_open_number)->first);
    }
    entries_[volume].slot = file_->allocate_slot();
    entries_[volume].update.add_routes();
  }
  Entry& entry = entries_.at(volume);
  proto::Route& stored = *entry.update.mutable_routes(0);
  // A standby's route may lack a resize.
  const bool is_same_epoch =
      route.cluster_id() == stored.cluster_id() && route.epoch() == stored.epoch();
  const uint64_t size_bytes = std::max(route.size_bytes(), is_same_epoch ? stored.size_bytes() : 0);
  if (route.name().empty()) {
    if (route.cluster_id() != stored.cluster_id() || route.epoch() < stored.epoch()) return;
    const std::string name = stored.name();
    (stored = route).set_name(name);
  } else {
    stored = route;
    entry.open_number = ++last_open_number_;
  }
  stored.set_size_bytes(size_bytes);
  write_entry(entry);
}

void RouteCache::remove_route(VolumeId volume) {
  if (const auto entry = entries_.extract(volume)) file_->free_slot(entry.mapped().slot);
}

void RouteCache::close_file() {
  file_.reset();
  entries_.clear();
}

void RouteCache::load_entries(const Result<SlotFile::RecordMap>& records) {
  is_loaded_ = true;
  if (!records) {
    log_event(LogLevel::kWarning, "route_cache_discarded", "error={:?}", records.error().message);
  }
  for (const auto& [slot, encoded] : records.value_or(SlotFile::RecordMap())) {
    Entry entry{.slot = slot};
    if (!entry.update.ParseFromString(encoded) || entry.update.routes_size() != 1 ||
        !entries_.emplace(VolumeId{entry.update.routes(0).volume()}, entry).second) {
      file_->free_slot(slot);
      continue;
    }
    for (const proto::DiskAddress& address : entry.update.addresses()) {
      addresses_.emplace(DiskId{address.disk()}, address);
    }
  }
  for (const proto::Route& route : std::exchange(routes_before_load_, {})) store_route(route);
}

void RouteCache::write_entry(Entry& entry) {
  const proto::Route& route = entry.update.routes(0);
  entry.update.clear_addresses();
  for (const uint64_t disk : {route.primary(), route.buddy()}) {
    const auto address = addresses_.find(DiskId{disk});
    if (address != addresses_.end()) *entry.update.add_addresses() = address->second;
  }
  const std::string encoded = entry.update.SerializeAsString();
  if (encoded.size() <= SlotFile::kMaxRecordBytes) return file_->store_record(entry.slot, encoded);
  log_event(LogLevel::kWarning, "route_not_cached", "volume={} size_bytes={} max_size_bytes={}",
            route.name(), encoded.size(), SlotFile::kMaxRecordBytes);
}

}  // namespace buddy
