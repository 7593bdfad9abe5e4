#include "control/admin/admin_service.h"

#include "common/log.h"
#include "common/quantities.h"
#include "control/admin/request_ticket.h"
#include "control/last_copy_check.h"
#include "control/settings.h"
#include "control/validation.h"

namespace buddy {
namespace {

using Request = proto::AdminRequest;

constexpr size_t kMaxWaitingBytes = 64 * kMiB;
constexpr size_t kCallOverheadBytes = 4 * kKiB;
constexpr size_t kMaxQueuedRecordCount = 2;
constexpr Duration kRetryInterval = 5ms;
constexpr size_t kBackupChunkBytes = 4 * kMiB;
constexpr size_t kMaxBackupCount = 4;

proto::LogEntry make_entry(const Request& request) {
  proto::LogEntry entry;
  *entry.mutable_request() = make_request_record(request);
  return entry;
}

}  // namespace

AdminService::AdminService(LeaderContext& context, Placement& placement, Registrar& registrar,
                           VolumeCreator& creator, VolumeConfirmer& confirmer,
                           QueryService& queries)
    : context_(context),
      placement_(placement),
      registrar_(registrar),
      creator_(creator),
      confirmer_(confirmer),
      queries_(queries),
      timer_(context.runtime.create_timer([this] { execute_waiting_calls(); })) {}

void AdminService::handle_request(ConnectionId connection, Request request) {
  const size_t size_bytes = request.ByteSizeLong() + kCallOverheadBytes;
  if (waiting_bytes_ + size_bytes > kMaxWaitingBytes) {
    return send_admin_result(
        context_.connections, connection, request.request_id(),
        make_error(ErrorCode::kUnavailable, "the controller is busy with {} waiting requests",
                   waiting_calls_.size()));
  }
  waiting_bytes_ += size_bytes;
  waiting_calls_.push_back({connection, std::move(request), size_bytes});
  timer_->start(0s);
}

void AdminService::handle_closed_connection(ConnectionId connection) {
  backups_.erase(connection);
}

void AdminService::execute_waiting_calls() {
  if (context_.log.is_leadership_confirmed()) {
    waiting_calls_.remove_if([this](const Call& call) {
      if (must_wait(call.request)) return false;
      if (const Result<> result = execute_call(call); !result) send_result(call, result);
      waiting_bytes_ -= call.size_bytes;
      return true;
    });
  }
  if (!waiting_calls_.empty()) timer_->start(kRetryInterval);
}

bool AdminService::must_wait(const Request& request) const {
  if (!request.has_ticket()) return false;
  if (pending_request_ids_.contains(request.request_id())) return true;
  if (request.has_create_volumes()) {
    return context_.queue.get_record_count() >= kMaxQueuedRecordCount;
  }
  if (const std::string* name = get_changed_volume_name(request)) {
    const auto entry = context_.state.volume_ids.find(*name);
    return entry != context_.state.volume_ids.end() && context_.has_pending_change(entry->second);
  }
  return is_cluster_change(request) && has_pending_cluster_change_;
}

Result<> AdminService::execute_call(const Call& call) {
  const Request& request = call.request;
  if (request.request_id() == 0) return make_error(ErrorCode::kInvalidArgument, "request_id is 0");
  if (needs_ticket(request)) return execute_change(call);
  if (request.has_restore_backup()) {
    if (!is_request_applied(context_.state, request.request_id())) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "the control log already holds cluster {:016x}: a restore needs an empty log",
          context_.state.cluster_id);
    }
    send_result(call, {});
  } else if (request.has_read_backup()) {
    read_backup(call);
  } else {
    context_.connections.send_message(call.connection, FrameType::kAdminReply,
                                      queries_.execute(request));
  }
  return {};
}

Result<> AdminService::execute_change(const Call& call) {
  const Request& request = call.request;
  if (!request.has_ticket()) {
    send_ticket(call);
  } else if (is_request_applied(context_.state, request.request_id())) {
    send_change_reply(call);
  } else {
    RETURN_IF_ERROR(check_ticket(context_.state, request));
    const Result<> result = queue_change(request);
    if (!result) context_.queue.add_entry(make_refusal_entry(request, result.error()));
    pending_request_ids_.insert(request.request_id());
    if (is_cluster_change(request)) has_pending_cluster_change_ = true;
    context_.queue.call_when_applied([this, call, result] {
      pending_request_ids_.erase(call.request.request_id());
      if (is_cluster_change(call.request)) has_pending_cluster_change_ = false;
      if (!result) return send_result(call, result);
      send_change_reply(call);
    });
  }
  return {};
}

void AdminService::send_ticket(const Call& call) {
  proto::AdminReply reply;
  reply.set_request_id(call.request.request_id());
  reply.set_error_code(static_cast<uint32_t>(ErrorCode::kFailedPrecondition));
  reply.set_error_message("the change has no ticket: use the buddy command of this version");
  reply.mutable_ticket()->set_number(to_integer(make_epoch(context_.state.term, ++ticket_count_)));
  reply.mutable_ticket()->set_last_volume_id(to_integer(context_.state.last_volume_id));
  context_.connections.send_message(call.connection, FrameType::kAdminReply, reply);
}

void AdminService::send_result(const Call& call, const Result<>& result) {
  send_admin_result(context_.connections, call.connection, call.request.request_id(), result);
}

Result<> AdminService::queue_change(const Request& request) {
  if (request.has_create_volumes()) {
    return creator_.create_volumes(make_request_record(request), request.create_volumes());
  }
  if (request.has_resize_volume()) return resize_volume(request);
  if (request.has_set_volume_limits()) return set_volume_limits(request);
  if (request.has_delete_volume()) return delete_volume(request);
  if (request.has_confirm_volume()) {
    return find_volume(context_.state, request.confirm_volume().name())
        .and_then([&](const Volume* volume) {
          return confirmer_.confirm_volume(*volume, request.confirm_volume().is_forced());
        });
  }
  if (request.has_set_server_mode()) return set_server_mode(request);
  return update_settings(request);
}

Result<> AdminService::resize_volume(const Request& request) {
  const Result<const Volume*> found = find_volume(context_.state, request.resize_volume().name());
  RETURN_IF_ERROR(found);
  const Volume& volume = **found;
  const uint64_t size_bytes = request.resize_volume().size_bytes();
  RETURN_IF_ERROR(validate_volume_size(size_bytes));
  if (size_bytes < volume.size_bytes) {
    return make_error(ErrorCode::kInvalidArgument, "volume '{}' cannot shrink from {} to {} bytes",
                      volume.name, volume.size_bytes, size_bytes);
  }
  const uint64_t growth_bytes = size_bytes - volume.size_bytes;
  for (const Copy& copy : volume.copies) {
    const Disk& disk = context_.get_disk(copy.disk);
    const uint64_t free_bytes = placement_.get_reservable_bytes(disk);
    if (!copy.is_reserved || free_bytes >= growth_bytes) continue;
    return make_error(ErrorCode::kNoSpace,
                      "no space to grow volume '{}' by {}: server {} has {} free", volume.name,
                      format_size(growth_bytes), disk.server->name, format_size(free_bytes));
  }
  proto::LogEntry entry = make_entry(request);
  entry.mutable_change_volume()->set_volume(to_integer(volume.id));
  entry.mutable_change_volume()->set_size_bytes(size_bytes);
  context_.add_volume_entry(volume.id, std::move(entry));
  for (const Copy& copy : volume.copies) {
    if (copy.is_reserved) placement_.hold_space(context_.get_disk(copy.disk), growth_bytes);
  }
  return {};
}

Result<> AdminService::set_volume_limits(const Request& request) {
  const proto::SetVolumeLimits& limits = request.set_volume_limits();
  const Result<const Volume*> volume = find_volume(context_.state, limits.name());
  RETURN_IF_ERROR(volume);
  RETURN_IF_ERROR(
      validate_volume_limits(limits.max_operations_per_second(), limits.max_bytes_per_second()));
  proto::LogEntry entry = make_entry(request);
  proto::VolumeChange& change = *entry.mutable_change_volume();
  change.set_volume(to_integer((*volume)->id));
  if (limits.has_max_operations_per_second()) {
    change.set_max_operations_per_second(limits.max_operations_per_second());
  }
  if (limits.has_max_bytes_per_second()) {
    change.set_max_bytes_per_second(limits.max_bytes_per_second());
  }
  context_.add_volume_entry((*volume)->id, std::move(entry));
  return {};
}

Result<> AdminService::delete_volume(const Request& request) {
  return find_volume(context_.state, request.delete_volume().name()).map([&](const Volume* volume) {
    log_event(LogLevel::kInfo, "volume_deleted", "volume={} id={}", volume->name, volume->id);
    proto::LogEntry entry = make_entry(request);
    entry.set_delete_volume(to_integer(volume->id));
    context_.add_volume_entry(volume->id, std::move(entry));
  });
}

Result<> AdminService::set_server_mode(const Request& request) {
  const proto::SetServerMode& change = request.set_server_mode();
  const Result<const ServerRecord*> found = find_server(context_.state, change.name());
  RETURN_IF_ERROR(found);
  const ServerRecord& server = **found;
  if (!proto::ServerMode_IsValid(change.mode())) {
    return make_error(ErrorCode::kInvalidArgument, "server mode {} is unknown",
                      static_cast<int>(change.mode()));
  }
  if (server.mode == proto::MODE_REMOVED && change.mode() != proto::MODE_ACTIVE &&
      change.mode() != proto::MODE_REMOVED) {
    return make_error(ErrorCode::kFailedPrecondition, "server {} has been removed", server.name);
  }
  if (change.mode() == proto::MODE_REMOVED && !change.is_forced()) {
    RETURN_IF_ERROR(check_no_last_copy(
        context_, server, server.disks,
        "drain it or wait for their other copies, or force the removal to give them up"));
  }
  log_event(LogLevel::kInfo, "server_mode_changed", "server={} mode={} is_forced={}", server.name,
            proto::ServerMode_Name(change.mode()), change.is_forced());
  registrar_.set_server_mode(server, change.mode(), make_entry(request));
  return {};
}

Result<> AdminService::update_settings(const Request& request) {
  const auto settings = merge_settings(context_.state.settings, request.update_settings());
  RETURN_IF_ERROR(settings);
  log_event(LogLevel::kInfo, "settings_changed", "changes=\"{}\"",
            request.update_settings().ShortDebugString());
  proto::LogEntry entry = make_entry(request);
  *entry.mutable_change_settings() = *settings;
  context_.queue.add_entry(std::move(entry));
  return {};
}

void AdminService::read_backup(const Call& call) {
  if (call.request.read_backup().offset_bytes() != 0) return send_backup_chunk(call);
  context_.log.take_snapshot([this, call](const std::string& data) {
    if (backups_.size() >= kMaxBackupCount) backups_.erase(backups_.begin());
    backups_[call.connection] = data;
    send_backup_chunk(call);
  });
}

void AdminService::send_backup_chunk(const Call& call) {
  const uint64_t offset_bytes = call.request.read_backup().offset_bytes();
  const auto backup = backups_.find(call.connection);
  if (backup == backups_.end() || offset_bytes >= backup->second.size()) {
    return send_result(
        call,
        make_error(ErrorCode::kFailedPrecondition,
                   "this session has no backup with offset {}: start again at 0", offset_bytes));
  }
  proto::AdminReply reply;
  reply.set_request_id(call.request.request_id());
  proto::BackupChunk& chunk = *reply.mutable_backup_chunk();
  chunk.set_offset_bytes(offset_bytes);
  chunk.set_total_bytes(backup->second.size());
  chunk.set_data(backup->second.substr(offset_bytes, kBackupChunkBytes));
  if (offset_bytes + chunk.data().size() == chunk.total_bytes()) backups_.erase(backup);
  context_.connections.send_message(call.connection, FrameType::kAdminReply, reply);
}

void AdminService::send_change_reply(const Call& call) {
  const Request& request = call.request;
  if (request.has_delete_volume()) return send_result(call, {});
  if (request.has_create_volumes()) {
    return creator_.call_when_started(
        request.create_volumes(),
        [this, connection = call.connection, id = request.request_id()](const Result<>& result) {
          send_admin_result(context_.connections, connection, id, result);
        });
  }
  Request query;
  query.set_request_id(request.request_id());
  if (const std::string* name = get_changed_volume_name(request)) {
    query.mutable_show_volume()->set_name(*name);
  } else if (request.has_set_server_mode()) {
    query.mutable_list_servers()->set_name(request.set_server_mode().name());
  } else {
    query.mutable_update_settings();
  }
  context_.connections.send_message(call.connection, FrameType::kAdminReply,
                                    queries_.execute(query));
}

}  // namespace buddy
