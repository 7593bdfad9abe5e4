#include "frontend/exports/export_opener.h"

#include <algorithm>

#include "attachment/reader_records.h"
#include "common/check.h"
#include "common/log.h"
#include "frontend/exports/older_connections.h"
#include "rpc/rights.h"

namespace buddy {
namespace {

using Kind = ExportName::Kind;

// The previous client's release may be in flight at another gateway. The delay also slows QEMU,
// which repeats a reconnect at once if the export has become read-only.
constexpr Duration kSecondAttemptDelay = 100ms;
constexpr Duration kMinPollInterval = 1ms;
constexpr Duration kMaxPollInterval = 100ms;

}  // namespace

bool is_access_denied(const Error& error) {
  return error.code == ErrorCode::kAttachedElsewhere || error.code == ErrorCode::kFenced ||
         error.code == ErrorCode::kFailedPrecondition || error.code == ErrorCode::kUnauthenticated;
}

// The steps of one open, in the order of their methods. It runs to its end even if the connection
// closes, because an attachment that the client has never learned of must be released.
class ExportOpener::Opening {
 public:
  Opening(ExportOpener& opener, OpenRequest request, ExportName name)
      : opener_(opener),
        context_(opener.context_),
        request_(std::move(request)),
        name_(std::move(name)),
        peer_(request_.connection->get_peer()),
        wait_start_time_(context_.runtime.get_time()),
        timer_(context_.runtime.create_timer([this] { (this->*next_step_)(); })) {}

  void resolve_name() {
    // The servers would refuse too, but only the first read of VOLUME+ro.
    if (name_.kind == Kind::kBare || name_.kind == Kind::kReadOnly) {
      const Result<> right =
          check_self_attach(context_.options.client.credential.get_key()->principal);
      if (!right) return fail(right.error());
    }
    if ((name_.may_have_markers() && context_.markers.is_loading()) ||
        context_.groups.is_awaited(name_.path)) {
      return is_client_waiting() ? poll_again(&Opening::resolve_name) : abandon();
    }
    if (name_.may_have_markers() && !context_.markers.get_load_result()) {
      return fail(context_.markers.get_load_result().error());
    }
    if (name_.is_snapshot()) {
      return context_.snapshots.look_up_snapshot(
          name_.path, continue_with<SnapshotInfo>(&Opening::check_snapshot));
    }
    open_volume();
  }

  void cancel(const Error& error) {
    if (group_ != nullptr) group_->is_broken = peer_.process.has_value();
    fail(error);
  }

 private:
  using Step = void (Opening::*)();

  // A step starts only for a client that still waits.
  template <typename Value>
  Client::Callback<Value> continue_with(void (Opening::*step)(const Value&)) {
    return lifetime_.guard([this, step](const Result<Value>& result) {
      if (!result) return fail(result.error());
      if (!is_client_waiting()) return abandon();
      (this->*step)(*result);
    });
  }

  void schedule_step(Step step, Duration delay) {
    next_step_ = step;
    timer_->start(delay);
  }

  void poll_again(Step step) {
    schedule_step(step, std::clamp(get_wait_duration() / 4, kMinPollInterval, kMaxPollInterval));
  }

  Duration get_wait_duration() const { return context_.runtime.get_time() - wait_start_time_; }

  bool is_client_waiting() const {
    return request_.is_waiting() && !request_.connection->has_peer_hung_up();
  }

  void check_snapshot(const SnapshotInfo& info) {
    snapshot_ = info;
    identity_ = get_export_identity(name_.path, info);
    if (name_.kind == Kind::kPinnedSnapshot && name_.snapshot_id != identity_.random_id) {
      return fail({ErrorCode::kFenced,
                   fmt::format("snapshot {:?} has the identifier {:016x}, expected {:016x}",
                               name_.path, identity_.random_id, name_.snapshot_id)});
    }
    // Otherwise only a refusal depends on the volume's table.
    if (!check_markers() || needs_reader_record()) return open_volume();
    admit_peer();
  }

  void open_volume() {
    const auto callback = continue_with<std::shared_ptr<OpenVolume>>(&Opening::check_volume);
    // This gateway may have missed a deletion, so a new client of a name needs the controller.
    const VolumeId known_volume =
        name_.needs_marker() && !name_.is_snapshot() && peer_.process
            ? context_.markers.find_volume(name_.get_marker_name(), *peer_.process)
            : name_.volume;
    if (known_volume == VolumeId{}) {
      return context_.client.open_volume(get_volume_name(name_.path), callback);
    }
    context_.client.reopen_volume(name_.path, known_volume, callback);
  }

  void check_volume(const std::shared_ptr<OpenVolume>& volume) {
    volume_ = volume;
    if (name_.kind == Kind::kEndpoint && volume_->get_info().id != name_.volume) {
      return fail({ErrorCode::kFenced,
                   fmt::format("this endpoint belongs to another volume {0:?} than the one that "
                               "has this name now; run `buddy volume attach {0} --name NAME`",
                               name_.path)});
    }
    inspect_table();
  }

  // A primary serves a snapshot without its buddy, and has the records of all earlier snapshots.
  proto::AttachmentChange make_inspection() const {
    proto::AttachmentChange change;
    change.set_accepts_provisional_result(name_.is_snapshot());
    change.mutable_inspect();
    return change;
  }

  void inspect_table() {
    const auto callback = continue_with<proto::AttachmentResult>(&Opening::handle_table);
    volume_->change_attachments(make_inspection(),
                                [callback](Result<proto::AttachmentResult> result) {
                                  // A key without self-attach loses its right to a volume with its
                                  // last attachment there.
                                  if (!result && result.error().code == ErrorCode::kUnauthenticated)
                                    result.error().code = ErrorCode::kFenced;
                                  callback(std::move(result));
                                });
  }

  void handle_table(const proto::AttachmentResult& result) {
    table_ = result.table();
    if (result.is_provisional()) return check_readers();
    const auto claim = name_.may_have_markers()
                           ? context_.markers.find_former_claim(name_.get_marker_name(), table_)
                           : std::nullopt;
    if (claim) {
      return volume_->change_attachments(
          *claim, continue_with<proto::AttachmentResult>(&Opening::handle_table));
    }
    if (!name_.is_snapshot()) identity_ = get_export_identity(volume_->get_info(), table_);
    unlock_state_ = {get_export_identity(volume_->get_info(), table_), table_.unlock_count()};
    if (peer_.job_parent && find_attachment(peer_.job_parent) != nullptr) {
      peer_.process = peer_.job_parent;
    }
    if (name_.may_have_markers()) {
      context_.markers.prove_markers(name_.get_marker_name(), identity_, table_);
      context_.markers.apply_unlocks(name_.get_marker_name(), identity_, unlock_state_, table_);
    }
    check_readers();
  }

  void check_readers() {
    if (const Result<> result_of_check = check_markers(); !result_of_check) {
      return fail(result_of_check.error());
    }
    if (needs_reader_record() && has_outdated_reader(table_, make_reader_record())) {
      return fail(make_outdated_reader_error());
    }
    admit_peer();
  }

  Result<> check_markers() const {
    if (!name_.may_have_markers()) return {};
    if (name_.kind == Kind::kFormerTag) {
      RETURN_IF_ERROR(context_.markers.check_tag_user(name_.get_marker_name(), peer_.process));
    }
    return context_.markers.check_peer(name_.get_marker_name(), peer_.process, identity_);
  }

  // Rule B11, if the peer gets no attachment.
  bool needs_reader_record() const { return name_.needs_marker() && !peer_.process; }

  proto::ReaderRecord make_reader_record() const {
    return context_.markers.make_reader_record(name_.get_marker_name(), identity_);
  }

  Error make_outdated_reader_error() const {
    const std::string volume_name = get_volume_name(name_.path);
    return {ErrorCode::kFenced,
            fmt::format("this client may be a reader that opened {0:?} at some gateway before it "
                        "was rolled back, or deleted and created again; open {1}, or stop that "
                        "reader and run `buddy volume unlock {2} --force`",
                        name_.get_marker_name(),
                        name_.is_snapshot() ? "VOLUME@NAME+SNAPSHOT_ID"
                                            : "the URI of `buddy volume attach`",
                        volume_name)};
  }

  const proto::Attachment* find_attachment(const std::optional<ProcessId>& process) const {
    const auto found = std::ranges::find(table_.attachments(), process, get_attached_process);
    return found == table_.attachments().end() ? nullptr : &*found;
  }

  OlderConnections examine_older_connections() const {
    return settle_older_connections(context_.groups.list_groups(*volume_), name_, peer_.process,
                                    table_, get_wait_duration());
  }

  // No other opening runs between the check of the markers and the start of the group.
  void admit_peer() {
    if (request_.is_query) return answer_query();
    if (name_.kind != Kind::kBare && !name_.has_token()) return start_group(&Opening::open_reader);
    const OlderConnections older = examine_older_connections();
    switch (older.verdict) {
      case OlderConnections::Verdict::kNone:
        return start_group(&Opening::open_attachment);
      case OlderConnections::Verdict::kUndecided:
        return poll_again(&Opening::await_older_connections);
      case OlderConnections::Verdict::kSameProcess:
        return succeed(older.group);
      case OlderConnections::Verdict::kOtherClient:
        if (!name_.has_token()) return start_group(&Opening::open_reader);
        return fail(
            {ErrorCode::kAttachedElsewhere,
             fmt::format("attachment {:?} of volume {:?} is in use by {}; stop that client, "
                         "or give this one its own attachment",
                         older.group->attachment.value().name(), name_.path,
                         older.group->connections.front()->get_peer().description)});
    }
  }

  void await_older_connections() {
    if (!is_client_waiting()) return abandon();
    if (examine_older_connections().verdict == OlderConnections::Verdict::kUndecided) {
      return poll_again(&Opening::await_older_connections);
    }
    inspect_table();
  }

  void start_group(Step step) {
    ConnectionGroup group{.export_name = request_.export_name,
                          .name = name_,
                          .rollback_count = identity_.version,
                          .process = peer_.process};
    if (!name_.is_snapshot()) group.volume = volume_;
    if (name_.needs_marker()) {
      group.marker = context_.markers.begin_use(
          {name_.get_marker_name(), peer_.process, identity_, unlock_state_});
    } else if (name_.has_token() && peer_.process && context_.markers.is_usable()) {
      group.marker = context_.markers.begin_use({get_token_marker_name(name_.path), peer_.process});
    }
    group_ = context_.groups.add_group(std::move(group));
    sync_marker(step);
  }

  void sync_marker(Step step) {
    if (!name_.needs_marker()) return (this->*step)();
    context_.markers.call_when_durable(lifetime_.guard([this, step](const Result<>& result) {
      if (!result) return fail(result.error());
      if (!is_client_waiting()) return abandon();
      (this->*step)();
    }));
  }

  void open_reader() {
    if (snapshot_) {
      group_->data = context_.snapshots.open_snapshot(*snapshot_);
    } else {
      group_->data = volume_->create_view({.rollback_count = identity_.version});
    }
    record_reader();
  }

  void record_reader() {
    if (group_->attachment || !needs_reader_record()) return finish_group();
    group_->marker->may_have_reader_record = true;
    proto::AttachmentChange change = make_inspection();
    *change.mutable_inspect()->mutable_added_reader() = make_reader_record();
    volume_->change_attachments(change, lifetime_.guard([this](const auto& result) {
      if (!result) return fail(result.error());
      // A primary of release 0.4.0 ignores the record.
      if (!result->is_provisional() && has_reader(result->table(), make_reader_record()))
        return finish_group();
      context_.markers.record_reader_later(*group_->marker);
      sync_marker(&Opening::finish_group);
    }));
  }

  void open_attachment() {
    report_exits();
    volume_->change_attachments(make_open_change(), lifetime_.guard([this](const auto& result) {
      handle_open_result(result);
    }));
  }

  // Only an attachment's own gateway knows whether a connection has outlived the process. The
  // changes take effect in order, and the open fails if these do.
  void report_exits() const {
    const ConnectionGroupTable::GroupList groups = context_.groups.list_groups(*volume_);
    for (const proto::Attachment& attachment : table_.attachments()) {
      const std::optional<ProcessId> process = get_attached_process(attachment);
      const std::string& gateway = attachment.gateway();
      if (!process || (!gateway.empty() && gateway != context_.options.client.gateway_name) ||
          has_group(groups, *process) || !context_.markers.has_exited(name_.path, *process)) {
        continue;
      }
      proto::AttachmentChange change;
      *change.mutable_report_exit()->mutable_process() = attachment.process();
      volume_->change_attachments(change, [](const auto&) {});
    }
  }

  proto::AttachmentChange make_open_change() const {
    proto::AttachmentPeer peer;
    peer.set_gateway(context_.options.client.gateway_name);
    if (peer_.process) *peer.mutable_process() = encode_process(*peer_.process);
    peer.set_is_incoming(peer_.is_incoming);
    peer.set_description(peer_.description);
    proto::AttachmentChange change;
    if (!name_.has_token()) {
      *change.mutable_open_name()->mutable_peer() = peer;
      change.mutable_open_name()->set_rollback_count(identity_.version);
      return change;
    }
    proto::AttachmentChange::OpenToken& open = *change.mutable_open_token();
    *open.mutable_peer() = peer;
    open.set_token(name_.token);
    for (const proto::Attachment& attachment : table_.attachments()) {
      const std::optional<ProcessId> process = get_attached_process(attachment);
      if (process && context_.runtime.get_process_state(*process) != ProcessState::kRunning) {
        *open.add_absent_processes() = attachment.process();
      }
    }
    return change;
  }

  void handle_open_result(const Result<proto::AttachmentResult>& result) {
    // The table may have been outdated by a release in flight, or by a rollback.
    const bool is_taken = result ? !result->has_attachment() : is_access_denied(result.error());
    if (is_taken && !std::exchange(is_second_attempt_, true)) {
      context_.groups.finish_group(std::exchange(group_, nullptr));
      return schedule_step(&Opening::inspect_table, kSecondAttemptDelay);
    }
    if (!result) {
      // The change may still take effect, so the process's exit must be reported.
      group_->is_broken = peer_.process && is_retryable(result.error().code);
      return fail(result.error());
    }
    if (result->has_attachment()) group_->attachment = result->attachment();
    group_->data = volume_->create_view(get_volume_access(*result));
    if (!name_.needs_marker() || result->table().unlock_count() == unlock_state_.unlock_count) {
      return record_reader();
    }
    unlock_state_.unlock_count = result->table().unlock_count();
    context_.markers.record_check(*group_->marker, unlock_state_);
    sync_marker(&Opening::record_reader);
  }

  void finish_group() {
    if (!is_client_waiting()) return abandon();
    group_->state = ConnectionGroup::State::kOpen;
    succeed(std::exchange(group_, nullptr));
  }

  void answer_query() {
    const proto::Attachment* own = find_attachment(peer_.process);
    const bool has_own = own != nullptr && own->kind() != proto::Attachment::TOKEN &&
                         own->kind() != proto::Attachment::LIBRARY;
    const bool has_writer = find_by_role(table_, proto::Attachment::WRITER) != nullptr ||
                            find_by_role(table_, proto::Attachment::SHARED_WRITER) != nullptr;
    const bool may_write =
        name_.has_token() || (name_.kind == Kind::kBare && (has_own || !has_writer));
    finish(OpenedExport{snapshot_ ? snapshot_->size_bytes : volume_->get_info().size_bytes,
                        !may_write});
  }

  void succeed(const std::shared_ptr<ConnectionGroup>& group) {
    const bool is_read_only = !group->attachment || group->attachment->is_read_only();
    log_event(LogLevel::kInfo, group->attachment ? "export_opened" : "export_read_only",
              "volume={} client={:?} attachment={:?}", name_.path, peer_.description,
              group->attachment ? group->attachment->name() : "");
    finish(OpenedExport{group->data->get_info().size_bytes, is_read_only,
                        std::make_shared<ExportHandle>(context_.runtime, context_.groups, group,
                                                       *request_.connection)});
  }

  void fail(const Error& error) {
    log_event(LogLevel::kWarning, "export_refused", "client={:?} reason={:?}", peer_.description,
              error.message);
    finish(tl::unexpected(error));
  }

  void abandon() { finish(make_error(ErrorCode::kConnectionClosed, "the client has closed")); }

  // Destroys this object.
  void finish(Result<OpenedExport> result) {
    if (group_ != nullptr) context_.groups.finish_group(group_);
    const OpenRequest request = std::move(request_);
    opener_.openings_.erase(this);
    if (request.is_waiting()) request.callback(std::move(result));
  }

  ExportOpener& opener_;
  const Context& context_;
  OpenRequest request_;
  const ExportName name_;
  Peer peer_;
  const MonotonicTime wait_start_time_;
  bool is_second_attempt_ = false;

  std::optional<SnapshotInfo> snapshot_;
  std::shared_ptr<OpenVolume> volume_;
  proto::AttachmentTable table_;
  ExportIdentity identity_;
  UnlockState unlock_state_;
  std::shared_ptr<ConnectionGroup> group_;  // While it is in kOpening.

  Step next_step_ = nullptr;
  const std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

ExportOpener::ExportOpener(const Context& context) : context_(context) {}

ExportOpener::~ExportOpener() = default;

void ExportOpener::open_export(OpenRequest request) {
  Result<ExportName> name = parse_export_name(request.export_name);
  if (!name) return request.callback(tl::unexpected(name.error()));
  auto opening = std::make_unique<Opening>(*this, std::move(request), std::move(*name));
  Opening& started = *opening;
  openings_.emplace(&started, std::move(opening));
  started.resolve_name();
}

void ExportOpener::cancel_opens(const Error& error) {
  while (!openings_.empty()) openings_.begin()->second->cancel(error);
}

}  // namespace buddy
