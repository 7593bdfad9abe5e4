#include "control/admin/admin_service.h"

#include "control/admin/audit_log.h"
#include "control/admin/key_service.h"
#include "control/admin/request_ticket.h"
#include "control/cells/cell_services.h"
#include "control/cells/import_service.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

using Request = proto::AdminRequest;

constexpr size_t kMaxWaitingBytesPerKey = 64 * kMiB;
constexpr size_t kCallOverheadBytes = 4 * kKiB;
constexpr size_t kMaxQueuedRecordCount = 2;
constexpr Duration kRetryInterval = 5ms;

bool is_log_trusted_by(const Request& request) {
  return request.confirm_restore().names().is_all();
}

bool is_for_root_cell(const Request& request) {
  return request.has_list_cells() || request.has_locate_volumes() || request.has_remove_cell() ||
         request.has_change_keys() || request.has_finalize_upgrade() ||
         request.update_settings().ByteSizeLong() != 0;
}

// The exceptions show an outage, let failovers continue, or end the wait of the other requests.
bool needs_verified_log(const Request& request) {
  return !request.has_get_status() && !request.has_list_servers() &&
         !request.has_list_waiting_disks() && !request.has_vouch_for_disks() &&
         !is_log_trusted_by(request);
}

}  // namespace

AdminService::AdminService(LeaderContext& context, ChangeWriter& changes, VolumeCreator& creator,
                           LineageService& lineages, QueryService& queries,
                           LogVerifier& log_verifier, GatewaySurvey& survey, ImportService* imports)
    : context_(context),
      changes_(changes),
      creator_(creator),
      lineages_(lineages),
      queries_(queries),
      log_verifier_(log_verifier),
      survey_(survey),
      imports_(imports),
      backups_(context.log, context.connections),
      timer_(context.runtime.create_timer([this] { execute_waiting_calls(); })) {}

void AdminService::handle_request(ConnectionId connection, Request request) {
  const size_t size_bytes = request.ByteSizeLong() + kCallOverheadBytes;
  CallQueue& queue = queues_[request.key_name()];
  if (queue.size_bytes + size_bytes > kMaxWaitingBytesPerKey) {
    return send_admin_result(
        context_.connections, connection, request.request_id(),
        make_error(ErrorCode::kUnavailable,
                   "the controller is busy with {} waiting requests of key '{}'",
                   queue.calls.size(), request.key_name()));
  }
  queue.size_bytes += size_bytes;
  queue.calls.push_back({connection, std::move(request), size_bytes, context_.runtime.get_time()});
  timer_->start(0s);
}

void AdminService::handle_closed_connection(ConnectionId connection) {
  backups_.handle_closed_connection(connection);
  lineages_.handle_closed_connection();
}

void AdminService::execute_waiting_calls() {
  bool has_executed = false;
  if (context_.log.is_leadership_confirmed()) {
    for (auto& [key_name, queue] : queues_) has_executed |= execute_next_call(queue);
  }
  std::erase_if(queues_, [](const auto& entry) { return entry.second.calls.empty(); });
  if (!queues_.empty()) timer_->start(has_executed ? 0s : kRetryInterval);
}

bool AdminService::execute_next_call(CallQueue& queue) {
  const MonotonicTime now = context_.runtime.get_time();
  bool has_executed = false;
  for (auto call = queue.calls.begin(); call != queue.calls.end() && !has_executed;) {
    const Request& request = call->request;
    // Otherwise the call would only compute a reply that nobody gets.
    if (request.has_ticket() || context_.connections.is_open(call->connection)) {
      const Result<> verification = needs_verified_log(request)  ? log_verifier_.check_answers()
                                    : request.has_list_servers() ? log_verifier_.check_cell()
                                                                 : Result<>();
      const bool is_blocked = !verification;
      // A change with a ticket may have been applied, or may still be, so it cannot be refused.
      if (is_blocked ? request.has_ticket() || now < call->arrival_time + kReconnectTimeout
                     : must_wait(request)) {
        ++call;
        continue;
      }
      const Result<> result = is_blocked ? verification : execute_call(*call);
      if (!result) send_result(*call, result);
      if (request.has_ticket()) creator_.end_claim(request.request_id());
      has_executed = true;
    }
    queue.size_bytes -= call->size_bytes;
    call = queue.calls.erase(call);
  }
  return has_executed;
}

bool AdminService::must_wait(const Request& request) {
  if (!request.has_ticket()) return false;
  if (pending_request_ids_.contains(request.request_id())) return true;
  // A running program of the previous release may not have connected yet.
  if (request.has_finalize_upgrade() && queries_.is_starting()) return true;
  if (request.has_create_volumes()) {
    return context_.queue.get_record_count() >= kMaxQueuedRecordCount ||
           creator_.is_awaiting_disks() || creator_.has_changing_parent(request.create_volumes()) ||
           creator_.awaits_names(request.request_id(), request.create_volumes());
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
  if (is_for_root_cell(request)) RETURN_IF_ERROR(check_root_cell(context_.state));
  if (needs_ticket(request)) return execute_change(call);
  if (request.has_describe_template() || request.has_import_snapshot())
    return execute_import_call(call);
  if (request.has_survey_gateway()) return survey_.add_request(call.connection, request);
  if (request.has_restore_backup()) {
    if (!is_request_applied(context_.state, request.request_id())) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "the control log already holds cluster {:016x}: a restore needs an empty log",
          context_.state.cluster_id);
    }
    send_result(call, {});
  } else if (request.has_list_keys()) {
    proto::AdminReply reply;
    reply.set_request_id(request.request_id());
    *reply.mutable_key_report() = report_keys(context_, request.list_keys());
    context_.connections.send_message(call.connection, FrameType::kAdminReply, reply);
  } else if (request.has_read_backup()) {
    if (context_.state.disks_by_index.empty()) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "no server has registered, so this backup could only replace that of a lost cluster");
    }
    backups_.handle_request(call.connection, request);
  } else {
    proto::AdminReply reply = queries_.execute(request);
    if (reply.has_volume())
      reply.set_has_duplicate_name(log_verifier_.may_be_duplicate(reply.volume().name()));
    context_.connections.send_message(call.connection, FrameType::kAdminReply, reply);
  }
  return {};
}

Result<> AdminService::execute_import_call(const Call& call) {
  if (imports_ == nullptr) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the leader of cell {} has a file with one cell", context_.state.get_cell());
  }
  proto::AdminReply reply;
  reply.set_request_id(call.request.request_id());
  if (call.request.has_describe_template()) {
    const Result<proto::Template> description =
        imports_->describe_template(call.request.describe_template());
    RETURN_IF_ERROR(description);
    *reply.mutable_clone_template() = *description;
  } else {
    const Result<proto::ImportStatus> status =
        imports_->import_snapshot(call.request.import_snapshot());
    RETURN_IF_ERROR(status);
    *reply.mutable_import_status() = *status;
  }
  // The append proves that no successor has deleted the snapshot.
  context_.queue.call_when_applied([this, connection = call.connection, reply] {
    context_.connections.send_message(connection, FrameType::kAdminReply, reply);
  });
  return {};
}

Result<> AdminService::execute_change(const Call& call) {
  const Request& request = call.request;
  if (!request.has_ticket()) {
    // Only an append shows that no successor has applied a change that the ticket would precede.
    context_.queue.call_when_applied([this, call] { send_ticket(call); });
  } else if (is_request_applied(context_.state, request.request_id())) {
    send_change_reply(call);
  } else if (request.ticket().number() > get_last_ticket_number()) {
    // Recording it would make all later tickets expire. Only an append shows that no successor has
    // issued it.
    context_.queue.call_when_applied([this, call] {
      send_result(call, make_error(ErrorCode::kFailedPrecondition,
                                   "no leader of this control log has issued ticket {}",
                                   call.request.ticket().number()));
    });
  } else {
    RETURN_IF_ERROR(check_ticket(context_.state, request));
    if (is_log_trusted_by(request)) log_verifier_.trust_log();
    const Result<> result = request.has_finalize_upgrade()
                                ? changes_.finalize_upgrade(request, queries_.get_status())
                                : changes_.queue_change(request);
    log_admin_change(request, result);
    creator_.end_claim(request.request_id());
    if (!result) context_.queue.add_entry(make_refusal_entry(request, result.error()));
    pending_request_ids_.insert(request.request_id());
    if (is_cluster_change(request)) has_pending_cluster_change_ = true;
    context_.queue.call_when_applied([this, call, result] {
      pending_request_ids_.erase(call.request.request_id());
      if (is_cluster_change(call.request)) has_pending_cluster_change_ = false;
      if (result) return send_change_reply(call);
      if (!call.request.has_create_volumes()) return send_result(call, result);
      // The caller may try another cell next.
      creator_.call_when_names_reported([this, call, result] { send_result(call, result); });
    });
  }
  return {};
}

uint64_t AdminService::get_last_ticket_number() const {
  return to_integer(make_epoch(context_.state.term, ticket_count_));
}

void AdminService::send_ticket(const Call& call) {
  ++ticket_count_;
  proto::AdminReply reply;
  reply.set_request_id(call.request.request_id());
  reply.set_error_code(static_cast<uint32_t>(ErrorCode::kFailedPrecondition));
  reply.set_error_message("the change has no ticket: use the buddy command of this version");
  reply.mutable_ticket()->set_number(get_last_ticket_number());
  reply.mutable_ticket()->set_last_volume_id(to_integer(context_.state.last_volume_id));
  if (call.request.has_confirm_volume()) {
    const auto volume = find_volume(context_.state, call.request.confirm_volume().name());
    reply.mutable_ticket()->set_has_diverged_copy(
        volume && !(*volume)->is_unconfirmed &&
        context_.state.diverged_volumes.contains((*volume)->id));
  }
  context_.connections.send_message(call.connection, FrameType::kAdminReply, reply);
}

void AdminService::send_result(const Call& call, const Result<>& result) {
  send_admin_result(context_.connections, call.connection, call.request.request_id(), result);
}

void AdminService::send_change_reply(const Call& call) {
  const Request& request = call.request;
  if (request.has_delete_volume() || request.has_confirm_restore())
    return creator_.call_when_names_reported([this, call] { send_result(call, {}); });
  if (request.has_remove_cell() || request.has_vouch_for_disks() ||
      request.has_clear_saved_tails() || request.has_change_keys())
    return send_result(call, {});
  if (request.has_create_volumes()) {
    return creator_.call_when_started(
        request.create_volumes(),
        [this, connection = call.connection, id = request.request_id()](const Result<>& result) {
          send_admin_result(context_.connections, connection, id, result);
        });
  }
  const proto::DecideSnapshot& decision = request.decide_snapshot();
  if (!request.has_create_snapshot() && !request.has_roll_back_volume() && !decision.is_commit())
    return send_changed_object(call);
  const auto send_outcome = [this, call](const Result<>& result) {
    result ? send_changed_object(call) : send_result(call, result);
  };
  if (decision.is_commit())
    return lineages_.call_when_published(decision.volume(), decision.group_id(), send_outcome);
  lineages_.call_when_finished(*get_changed_volume_name(request), request.request_id(),
                               call.connection, send_outcome);
}

void AdminService::send_changed_object(const Call& call) {
  const Request& request = call.request;
  Request query;
  query.set_request_id(request.request_id());
  if (const std::string* name = get_changed_volume_name(request)) {
    query.mutable_show_volume()->set_name(*name);
  } else if (request.has_set_server_mode()) {
    query.mutable_list_servers()->set_name(request.set_server_mode().name());
  } else if (request.has_finalize_upgrade()) {
    query.mutable_get_upgrade_status();
  } else {
    query.mutable_update_settings();
  }
  context_.connections.send_message(call.connection, FrameType::kAdminReply,
                                    queries_.execute(query));
}

}  // namespace buddy
