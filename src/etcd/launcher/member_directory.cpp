#include "etcd/launcher/member_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <fstream>

#include <boost/endian/arithmetic.hpp>

#include "common/log.h"
#include "etcd/client/log_operations.h"
#include "etcd/launcher/etcd_database.h"
#include "etcd/launcher/etcd_encoding.h"
#include "runtime/file_descriptor.h"
#include "runtime/file_system.h"

namespace buddy {
namespace {

namespace fs = std::filesystem;

// More than the files that a start writes.
constexpr size_t kWriteProbeBytes = 64 * kKiB;

Result<> remove_path(const fs::path& path) {
  std::error_code error;
  if (fs::remove_all(path, error) == 0) return {};
  if (!error) return sync_parent_directory(path);
  return make_error(ErrorCode::kIoError, "cannot remove {}: {}", path.string(), error.message());
}

Result<> recreate_file(const fs::path& path, std::string_view content) {
  RETURN_IF_ERROR(remove_path(path));
  return create_private_file(path, content);
}

// An absent `directory` counts as empty.
Result<std::vector<fs::path>> list_directory(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    paths.push_back(entry->path());
  }
  if (!error || error == std::errc::no_such_file_or_directory) return paths;
  return make_error(ErrorCode::kIoError, "cannot list {}: {}", directory.string(), error.message());
}

}  // namespace

Result<> MemberDirectory::acquire_lock() const {
  RETURN_IF_ERROR(create_private_directory(root_));
  const int descriptor = open(root_.c_str(), O_RDONLY | O_DIRECTORY);  // Never closed.
  if (descriptor >= 0 && flock(descriptor, LOCK_EX | LOCK_NB) == 0) return {};
  return make_error(ErrorCode::kFailedPrecondition, "cannot lock {}: {}", root_.string(),
                    errno == EWOULDBLOCK ? "another etcd member uses it" : describe_errno(errno));
}

Result<WriteAheadLogSummary> MemberDirectory::verify_files() const {
  const fs::path directory = get_member_path() / "snap";
  const auto inspect_file = [&](const std::string& name) {
    return inspect_database(read_file_or_empty(directory / name).span());
  };
  const Result<DatabaseSummary> database = inspect_file("db");
  RETURN_IF_ERROR(database);
  Result<WriteAheadLogSummary> log =
      inspect_write_ahead_log(get_member_path() / "wal", database->compared_values);
  RETURN_IF_ERROR(log);
  RETURN_IF_ERROR(check_consistent_index(*database, log->position.index));
  if (log->unapplied_append_index && *log->unapplied_append_index <= database->consistent_index) {
    return make_error(
        ErrorCode::kDamaged,
        "etcd's database has consistent_index={}, but lacks the record of Raft entry {}",
        database->consistent_index, *log->unapplied_append_index);
  }
  const uint64_t snapshot_index = log->snapshot_position.index;
  if (snapshot_index == 0) return log;
  RETURN_IF_ERROR(inspect_raft_snapshot(directory, log->snapshot_position));
  // After a crash, the database that came with the snapshot may not yet have replaced the old one.
  if (database->consistent_index < snapshot_index &&
      !inspect_file(fmt::format("{:016x}.snap.db", snapshot_index))) {
    return make_error(ErrorCode::kDamaged,
                      "etcd's database has consistent_index={}, but its Raft snapshot has index {}",
                      database->consistent_index, snapshot_index);
  }
  return log;
}

MemberReport MemberDirectory::inspect() const {
  const Result<WriteAheadLogSummary> log = verify_files();
  if (log) {
    return {.state = MemberState::kUnproven,
            .position = log->position,
            .cluster_identifier = log->cluster_identifier};
  }
  std::error_code ignored;
  if (fs::exists(get_member_path(), ignored)) {
    log_event(LogLevel::kWarning, "etcd_data_unusable", "reason=\"{}\"", log.error().message);
    return {.state = MemberState::kEmpty};
  }
  if (!fs::exists(get_authorization_path(), ignored)) return {.state = MemberState::kEmpty};
  MemberReport report{.state = MemberState::kEmptyAuthorized};
  std::ifstream(get_authorization_path()) >> report.bootstrap_token;
  return report;
}

std::optional<uint64_t> MemberDirectory::read_member_identifier() const {
  if (std::error_code ignored; !fs::exists(get_member_path(), ignored)) return std::nullopt;
  const Result<WriteAheadLogSummary> log = inspect_write_ahead_log(get_member_path() / "wal", {});
  return log ? log->member_identifier : 0;
}

Result<> MemberDirectory::record_successor(const std::string& successor_address) const {
  return replace_file(get_successor_path(), successor_address, /*is_durable=*/true);
}

Result<> MemberDirectory::check_not_replaced() const {
  std::string successor_address;
  if (!(std::ifstream(get_successor_path()) >> successor_address)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "this etcd member has been replaced by the one at {}: disable this host's "
                    "units, or stop that member and empty {} to replace it in turn",
                    successor_address, root_.string());
}

Result<> MemberDirectory::check_writable() const {
  std::error_code ignored;
  const fs::path path =
      (fs::exists(get_member_path(), ignored) ? get_member_path() : root_) / "write-probe";
  const Result<> creation = recreate_file(path, std::string(kWriteProbeBytes, 'x'));
  const Result<> removal = remove_path(path);
  return creation ? removal : creation;
}

Result<> MemberDirectory::authorize_bootstrap(uint64_t token) const {
  if (std::error_code ignored; fs::exists(get_etcd_path(), ignored)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} already holds etcd data, so it cannot form a new cluster",
                      root_.string());
  }
  RETURN_IF_ERROR(create_private_directory(root_));
  return replace_file(get_authorization_path(), std::to_string(token), /*is_durable=*/true);
}

// etcd starts from its database, or from one that came with a snapshot just before a crash.
Result<std::set<EtcdAlarm>> MemberDirectory::list_database_alarms() const {
  const auto paths = list_directory(get_database_path().parent_path());
  RETURN_IF_ERROR(paths);
  std::set<EtcdAlarm> alarms;
  for (const fs::path& path : *paths) {
    if (path != get_database_path() && !path.string().ends_with(".snap.db")) continue;
    Result<DatabaseSummary> database = inspect_database(read_file_or_empty(path).span());
    if (!database) {
      return make_error(database.error().code, "cannot read the alarms of {}: {}", path.string(),
                        database.error().message);
    }
    alarms.merge(database->alarms);
  }
  return alarms;
}

Result<> MemberDirectory::commit_all_entries() const {
  const auto alarms = list_database_alarms();
  RETURN_IF_ERROR(alarms);
  return commit_write_ahead_log(get_member_path() / "wal", make_truncation_marker(), *alarms);
}

Result<> MemberDirectory::rewind_consistent_index() const {
  const fs::path path = get_database_path();
  const Result<DatabaseSummary> database = inspect_database(read_file_or_empty(path).span());
  RETURN_IF_ERROR(database);
  const Result<WriteAheadLogSummary> log = inspect_write_ahead_log(get_member_path() / "wal", {});
  RETURN_IF_ERROR(log);
  if (log->replay_index == 0 || database->consistent_index <= log->replay_index) return {};
  const boost::endian::big_uint64_t index = log->replay_index;
  const auto offset = static_cast<off_t>(database->consistent_index_offset_bytes);
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (file.is_open() && pwrite(file.get(), &index, sizeof(index), offset) == sizeof(index) &&
      fsync(file.get()) == 0) {
    return {};
  }
  return make_error(ErrorCode::kIoError, "cannot write to {}: {}", path.string(),
                    describe_errno(errno));
}

Result<> MemberDirectory::discard_data() const {
  if (std::error_code ignored; !fs::exists(get_etcd_path(), ignored)) return {};
  const fs::path discarded_path = root_ / "etcd.discarded";
  RETURN_IF_ERROR(remove_path(discarded_path));
  if (rename(get_etcd_path().c_str(), discarded_path.c_str()) != 0) {
    return make_error(ErrorCode::kIoError, "cannot rename {}: {}", get_etcd_path().string(),
                      describe_errno(errno));
  }
  return sync_parent_directory(discarded_path);
}

Result<> MemberDirectory::prepare_start(const std::string& certificate) const {
  RETURN_IF_ERROR(recreate_file(get_certificate_path(), certificate));
  RETURN_IF_ERROR(remove_path(get_authorization_path()));
  RETURN_IF_ERROR(create_private_directory(get_etcd_path()));
  RETURN_IF_ERROR(create_private_directory(get_member_path()));
  return remove_received_databases();
}

Result<std::vector<fs::path>> MemberDirectory::list_received_databases() const {
  auto paths = list_directory(get_database_path().parent_path());
  RETURN_IF_ERROR(paths);
  std::erase_if(*paths,
                [](const fs::path& path) { return !path.filename().string().starts_with("tmp"); });
  return paths;
}

Result<> MemberDirectory::remove_received_databases() const {
  const auto paths = list_received_databases();
  RETURN_IF_ERROR(paths);
  for (const fs::path& path : *paths) RETURN_IF_ERROR(remove_path(path));
  return {};
}

}  // namespace buddy
