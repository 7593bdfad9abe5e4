// buddy control backup, restore and confirm.

#include <nlohmann/json.hpp>

#include "cli/admin_command.h"
#include "command_line/output.h"
#include "runtime/file_system.h"

namespace buddy {
namespace {

constexpr uint64_t kRestoreChunkBytes = 4 * kMiB;
constexpr int kMaxAttemptCount = 5;
// A running server registers and reports its copies within this time.
constexpr Duration kReportTimeout = 10s;
constexpr Duration kRetryInterval = 500ms;

// A transfer is valid only within one session, so it starts again when the leader changes.
class TransferCommand : public AdminCommand {
 protected:
  void declare_options(OptionList& options) override {
    options.add("FILE", path_, "The backup file").set_required();
  }

  // Transfers the chunk at `offset_bytes`, and returns the next offset, or nothing after the last.
  virtual Result<std::optional<uint64_t>> transfer_chunk(uint64_t offset_bytes) = 0;

  Result<> transfer_all() {
    uint64_t offset_bytes = 0;
    for (int attempt_count = 1; attempt_count <= kMaxAttemptCount;) {
      const uint64_t session_count = get_client().get_session_count();
      auto next_offset = transfer_chunk(offset_bytes);
      if (offset_bytes > 0 && session_count != get_client().get_session_count()) {
        offset_bytes = 0;
        ++attempt_count;
        continue;
      }
      RETURN_IF_ERROR(next_offset);
      if (!next_offset->has_value()) return {};
      offset_bytes = next_offset->value_or(0);
      report_progress("transferred " + format_size(offset_bytes));
    }
    return make_error(ErrorCode::kUnavailable, "the leader changed during each of {} attempts",
                      kMaxAttemptCount);
  }

  void print_result(std::string_view verb) const {
    is_json() ? print_json({{"file", path_}, {"size_bytes", backup_.size()}})
              : fmt::print("{} {} ({}).\n", verb, path_, format_size(backup_.size()));
  }

  std::string path_;
  std::string backup_;
};

class BackupCommand : public TransferCommand {
  Result<> execute() override {
    // replace_file would create it, and so hide a mistyped path or a missing mount.
    const std::filesystem::path directory = std::filesystem::path(path_).parent_path();
    if (std::error_code ignored; !directory.empty() && !is_directory(directory, ignored)) {
      return make_error(ErrorCode::kNotFound, "{} is not a directory", directory.string());
    }
    RETURN_IF_ERROR(transfer_all());
    RETURN_IF_ERROR(replace_file(path_, backup_, /*is_durable=*/true));
    print_result("Wrote");
    return {};
  }

  Result<std::optional<uint64_t>> transfer_chunk(uint64_t offset_bytes) override {
    proto::AdminRequest request;
    request.mutable_read_backup()->set_offset_bytes(offset_bytes);
    auto reply = call(request);
    RETURN_IF_ERROR(reply);
    backup_.resize(offset_bytes);
    backup_ += reply->backup_chunk().data();
    if (backup_.size() >= reply->backup_chunk().total_bytes()) return std::nullopt;
    return backup_.size();
  }
};

class RestoreCommand : public TransferCommand {
  Result<> execute() override {
    RETURN_IF_ERROR(
        read_file(path_).map([&](std::string content) { backup_ = std::move(content); }));
    RETURN_IF_ERROR(transfer_all());
    print_result("Restored");
    if (!is_json())
      fmt::print("When every server is up or removed, run `buddy control confirm`.\n");
    return {};
  }

  Result<std::optional<uint64_t>> transfer_chunk(uint64_t offset_bytes) override {
    proto::AdminRequest request;
    proto::BackupChunk& chunk = *request.mutable_restore_backup();
    chunk.set_offset_bytes(offset_bytes);
    chunk.set_total_bytes(backup_.size());
    chunk.set_data(backup_.substr(offset_bytes, kRestoreChunkBytes));
    RETURN_IF_ERROR(call(request));
    if (offset_bytes + kRestoreChunkBytes >= backup_.size()) return std::nullopt;
    return offset_bytes + kRestoreChunkBytes;
  }
};

class ConfirmRestoreCommand : public AdminCommand {
  Result<> execute() override {
    proto::AdminRequest request;
    request.mutable_confirm_restore();
    auto reply = call(request);
    for (Duration waited{};
         !reply && reply.error().code == ErrorCode::kFailedPrecondition && waited < kReportTimeout;
         waited += kRetryInterval) {
      get_client().pause(kRetryInterval);
      reply = call(request);
    }
    RETURN_IF_ERROR(reply);
    is_json() ? print_json({{"is_confirmed", true}})
              : fmt::print("No restore awaits confirmation now.\n");
    return {};
  }
};

const GroupRegistration kGroup("control", "Back up or restore the control plane");
const CommandRegistration<BackupCommand> kBackup("control backup",
                                                 "Save the control plane's state");
const CommandRegistration<RestoreCommand> kRestore(
    "control restore", "Load a backup into controllers started with --restore on an empty log");
const CommandRegistration<ConfirmRestoreCommand> kConfirm(
    "control confirm",
    "After a restore, assert that no server is missing from `server-admin list`");

}  // namespace
}  // namespace buddy
