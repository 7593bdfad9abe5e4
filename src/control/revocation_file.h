#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "rpc/key_table.h"
#include "runtime/slot_file.h"

namespace buddy {

// A controller's own copy of the revocations that it has learned, for the time when it
// cannot read the log, or when a restore has removed them from it. It belongs to one cluster.
class RevocationFile {
 public:
  // An empty `path` stores nothing, and never calls `on_loaded`.
  RevocationFile(Runtime& runtime, const std::string& path, std::function<void()> on_loaded);

  // Adds `revocations`, or replaces those of another cluster. It does nothing before
  // `on_loaded`.
  void store_revocations(uint64_t cluster_id, const proto::KeyRecords& revocations);
  uint64_t get_cluster_id() const { return cluster_id_; }
  proto::KeyRecords get_revocations() const { return table_.encode_revocations(); }
  // Also fails while the file's content is unknown.
  Result<> check_key(const Principal& principal, ClusterKeyId cluster_key_id) const;

 private:
  Result<> load_records(const SlotFile::RecordMap& records);
  // `revocation` has one key or one retired cluster key.
  void store_record(const proto::KeyRecords& revocation);

  std::unique_ptr<SlotFile> file_;
  bool is_loaded_ = false;
  Result<> load_result_;
  uint64_t cluster_id_ = 0;
  KeyTable table_;
  std::map<std::string, size_t> slots_;  // By get_subject.
};

}  // namespace buddy
