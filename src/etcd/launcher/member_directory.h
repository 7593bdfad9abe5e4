#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "etcd/launcher/etcd_files.h"

namespace buddy {

// The data directory of one etcd member. docs/etcd.md lists its files.
class MemberDirectory {
 public:
  explicit MemberDirectory(const std::string& path) : root_(std::filesystem::absolute(path)) {}

  // etcd's --data-dir.
  std::filesystem::path get_etcd_path() const { return root_ / "etcd"; }
  std::filesystem::path get_certificate_path() const { return root_ / "member.pem"; }
  std::filesystem::path get_database_path() const { return get_member_path() / "snap/db"; }

  // Creates the directory, and locks it for the life of the process, also across exec.
  Result<> acquire_lock() const;
  // Reports the state and position, without a name.
  MemberReport inspect() const;
  // Of the identity whose data is here. It is 0 if that data's log is unusable, and absent if there
  // is no data.
  std::optional<uint64_t> read_member_identifier() const;

  // Durably records that the member at `successor_address` has replaced this one.
  Result<> record_successor(const std::string& successor_address) const;
  // Fails after record_successor.
  Result<> check_not_replaced() const;

  // Fails if the file system is read-only or full.
  Result<> check_writable() const;

  // `token` is MemberReport::bootstrap_token.
  Result<> authorize_bootstrap(uint64_t token = 0) const;
  // Keeps the whole log through --force-new-cluster, deactivates every alarm, and sets
  // LogHead::is_truncated.
  Result<> commit_all_entries() const;
  // Lowers the database's consistent_index to the entries that the log knows as committed. Damage
  // may have raised it past others, and etcd would skip the entries that later replace those.
  Result<> rewind_consistent_index() const;
  // Moves etcd's data aside, in place of any that was moved aside earlier.
  Result<> discard_data() const;
  // The temporary files in which etcd receives its leader's database.
  Result<std::vector<std::filesystem::path>> list_received_databases() const;
  Result<> remove_received_databases() const;
  // The last step before etcd starts. Stores its certificate, consumes the bootstrap authorization,
  // and removes the files of interrupted transfers.
  Result<> prepare_start(const std::string& certificate) const;

 private:
  std::filesystem::path get_member_path() const { return get_etcd_path() / "member"; }
  std::filesystem::path get_authorization_path() const { return root_ / "bootstrap-authorized"; }
  std::filesystem::path get_successor_path() const { return root_ / "replaced-by"; }
  Result<WriteAheadLogSummary> verify_files() const;
  Result<std::set<EtcdAlarm>> list_database_alarms() const;

  std::filesystem::path root_;
};

}  // namespace buddy
