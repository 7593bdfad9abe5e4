#include "rpc/key_table.h"

#include <algorithm>

#include <openssl/crypto.h>

#include "common/check.h"
#include "common/identifiers.h"

namespace buddy {
namespace {

Secret compute_signature(const KeySecrets& secrets, proto::KeyRecords records) {
  CHECK(secrets.cluster_key.has_value());
  records.clear_signature();
  const std::string message = "buddy-revocations" + records.SerializeAsString();
  return compute_hmac(*secrets.cluster_key, std::as_bytes(std::span(message)));
}

}  // namespace

proto::KeyRecord encode_principal(const Principal& principal) {
  proto::KeyRecord record;
  record.set_name(principal.name);
  record.set_role(to_integer(principal.role));
  record.set_may_self_attach(principal.may_self_attach);
  record.set_serial(principal.serial);
  return record;
}

Principal decode_principal(const proto::KeyRecord& record) {
  return {.name = record.name(),
          .role = static_cast<KeyRole>(record.role()),
          .may_self_attach = record.may_self_attach(),
          .serial = record.serial()};
}

void KeyTable::merge(const proto::KeyRecords& records) {
  for (const proto::KeyRecord& record : records.keys()) {
    proto::KeyRecord& current = keys_[record.name()];
    if (current.name().empty() || record.revocation_epoch() > current.revocation_epoch())
      current = record;
  }
  for (const uint64_t id : records.retired_cluster_key_ids()) retired_ids_.insert(ClusterKeyId{id});
}

proto::KeyRecords KeyTable::find_missing_revocations(const proto::KeyRecords& records) const {
  proto::KeyRecords missing;
  for (const proto::KeyRecord& record : records.keys()) {
    const proto::KeyRecord* current = find_key(record.name());
    if (record.revocation_epoch() > (current != nullptr ? current->revocation_epoch() : 0))
      *missing.add_keys() = record;
  }
  for (const uint64_t id : records.retired_cluster_key_ids()) {
    if (!is_retired(ClusterKeyId{id})) missing.add_retired_cluster_key_ids(id);
  }
  return missing;
}

proto::KeyRecords KeyTable::encode_all() const {
  proto::KeyRecords records;
  for (const auto& [name, record] : keys_) *records.add_keys() = record;
  for (const ClusterKeyId id : retired_ids_) records.add_retired_cluster_key_ids(to_integer(id));
  return records;
}

proto::KeyRecords KeyTable::encode_revocations() const {
  proto::KeyRecords records = KeyTable().find_missing_revocations(encode_all());
  for (proto::KeyRecord& record : *records.mutable_keys()) record.clear_path();
  return records;
}

const proto::KeyRecord* KeyTable::find_key(const std::string& name) const {
  const auto entry = keys_.find(name);
  return entry == keys_.end() ? nullptr : &entry->second;
}

bool KeyTable::is_revoked(const Principal& principal) const {
  const proto::KeyRecord* record = find_key(principal.name);
  return record != nullptr && record->revocation_epoch() != 0 &&
         (record->is_revoked() || record->serial() != principal.serial);
}

Result<> KeyTable::check_key(const Principal& principal, ClusterKeyId id) const {
  if (is_revoked(principal)) {
    return make_error(ErrorCode::kUnauthenticated,
                      "key '{0}' has been revoked: replace it with `buddy key create {0}`",
                      principal.name);
  }
  if (is_retired(id)) {
    return make_error(ErrorCode::kUnauthenticated,
                      "key '{}' derives from cluster key {:016x}, which a rotation has retired: "
                      "install the file that `buddy key rotate` wrote",
                      principal.name, id);
  }
  return {};
}

void sign_records(const Key& key, proto::KeyRecords& records) {
  const Secret signature = compute_signature(key.secrets.back(), records);
  records.set_signature(signature.data(), signature.size());
}

bool is_signature_valid(const Key& key, const KeyTable& table, const proto::KeyRecords& records) {
  return std::ranges::any_of(key.secrets, [&](const KeySecrets& secrets) {
    const Secret expected = compute_signature(secrets, records);
    return !table.is_retired(secrets.cluster_key_id) &&
           records.signature().size() == expected.size() &&
           CRYPTO_memcmp(records.signature().data(), expected.data(), expected.size()) == 0;
  });
}

}  // namespace buddy
