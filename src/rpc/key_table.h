#pragma once

#include <map>
#include <set>
#include <string>

#include "rpc/key.h"
#include "rpc/keys.pb.h"

namespace buddy {

proto::KeyRecord encode_principal(const Principal& principal);
Principal decode_principal(const proto::KeyRecord& record);

// The recorded keys and the retired cluster keys. A listener accepts every key that verifies,
// unless this table refuses it, so a key needs no record to work.
//
// Revocations may be merged in any order and repeatedly: the record with the higher
// revocation_epoch wins, and a cluster key stays retired.
class KeyTable {
 public:
  void merge(const proto::KeyRecords& records);
  // The revocations in `records` that this table lacks.
  proto::KeyRecords find_missing_revocations(const proto::KeyRecords& records) const;
  bool has_revocations(const proto::KeyRecords& records) const {
    return find_missing_revocations(records).ByteSizeLong() == 0;
  }

  proto::KeyRecords encode_all() const;
  // Only what a listener needs.
  proto::KeyRecords encode_revocations() const;

  const proto::KeyRecord* find_key(const std::string& name) const;
  bool is_revoked(const Principal& principal) const;
  bool is_retired(ClusterKeyId id) const { return retired_ids_.contains(id); }
  // The error is for the key's holder.
  Result<> check_key(const Principal& principal, ClusterKeyId id) const;

 private:
  std::map<std::string, proto::KeyRecord> keys_;
  std::set<ClusterKeyId> retired_ids_;
};

// `key` is an administrator's.
void sign_records(const Key& key, proto::KeyRecords& records);
// Whether a cluster key of `key` that `table` has not retired has signed `records`.
bool is_signature_valid(const Key& key, const KeyTable& table, const proto::KeyRecords& records);

}  // namespace buddy
