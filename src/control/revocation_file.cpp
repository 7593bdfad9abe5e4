#include "control/revocation_file.h"

#include <cstring>

#include "common/identifiers.h"

namespace buddy {
namespace {

// No key's name has a space.
std::string get_subject(const proto::KeyRecords& revocation) {
  if (!revocation.keys().empty()) return revocation.keys(0).name();
  return fmt::format("cluster key {}", revocation.retired_cluster_key_ids(0));
}

Result<> make_load_error(const std::string& path, const Error& error) {
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the controller cannot tell which keys are revoked: {}; delete {} and restart it",
      error.message, path);
}

}  // namespace

RevocationFile::RevocationFile(Runtime& runtime, const std::string& path,
                               std::function<void()> on_loaded) {
  if (path.empty()) return;
  load_result_ = make_error(ErrorCode::kUnavailable, "the controller is reading {}", path);
  auto file = SlotFile::open(
      runtime, path,
      [this, path, on_loaded = std::move(on_loaded)](const Result<SlotFile::RecordMap>& records) {
        is_loaded_ = true;
        load_result_ = records.and_then(std::bind_front(&RevocationFile::load_records, this));
        if (!load_result_) load_result_ = make_load_error(path, load_result_.error());
        on_loaded();
      });
  if (file) {
    file_ = std::move(*file);
  } else {
    load_result_ = make_load_error(path, file.error());
  }
}

// A record is the cluster's identifier, followed by a KeyRecords message.
Result<> RevocationFile::load_records(const SlotFile::RecordMap& records) {
  for (const auto& [slot, record] : records) {
    uint64_t cluster_id = 0;
    proto::KeyRecords revocation;
    if (record.size() < sizeof(cluster_id) ||
        !revocation.ParseFromString(record.substr(sizeof(cluster_id))) ||
        revocation.keys_size() + revocation.retired_cluster_key_ids_size() != 1) {
      return make_error(ErrorCode::kDamaged, "slot {} is malformed", slot);
    }
    std::memcpy(&cluster_id, record.data(), sizeof(cluster_id));
    if (cluster_id_ == 0) cluster_id_ = cluster_id;
    // A crash may have interrupted the replacement of a cluster's records.
    if (cluster_id != cluster_id_ || !slots_.emplace(get_subject(revocation), slot).second) {
      file_->free_slot(slot);
      continue;
    }
    table_.merge(revocation);
  }
  return {};
}

void RevocationFile::store_revocations(uint64_t cluster_id, const proto::KeyRecords& revocations) {
  if (!is_loaded_ || cluster_id == 0) return;
  load_result_ = {};
  if (std::exchange(cluster_id_, cluster_id) != cluster_id) {
    for (const auto& [subject, slot] : std::exchange(slots_, {})) file_->free_slot(slot);
    table_ = {};
  }
  const proto::KeyRecords missing = table_.find_missing_revocations(revocations);
  table_.merge(missing);
  for (const proto::KeyRecord& key : missing.keys()) {
    proto::KeyRecords revocation;
    *revocation.add_keys() = key;
    store_record(revocation);
  }
  for (const uint64_t id : missing.retired_cluster_key_ids()) {
    proto::KeyRecords revocation;
    revocation.add_retired_cluster_key_ids(id);
    store_record(revocation);
  }
}

void RevocationFile::store_record(const proto::KeyRecords& revocation) {
  std::string record(reinterpret_cast<const char*>(&cluster_id_), sizeof(cluster_id_));
  record += revocation.SerializeAsString();
  // No valid key has such a long name.
  if (record.size() > SlotFile::kMaxRecordBytes) return;
  const auto [entry, is_new] = slots_.try_emplace(get_subject(revocation));
  if (is_new) entry->second = file_->allocate_slot();
  file_->store_record(entry->second, record);
}

Result<> RevocationFile::check_key(const Principal& principal, ClusterKeyId cluster_key_id) const {
  RETURN_IF_ERROR(load_result_);
  return table_.check_key(principal, cluster_key_id);
}

}  // namespace buddy
