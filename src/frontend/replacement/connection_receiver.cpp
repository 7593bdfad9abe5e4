#include "frontend/replacement/connection_receiver.h"

#include <algorithm>

#include "common/lifetime.h"
#include "common/log.h"

namespace buddy {
namespace {

constexpr Duration kMarkerPollInterval = 1ms;
constexpr Duration kRetryDelay = 100ms;
// Between the starts of one loop's adoptions. Paused clients would otherwise await each other's
// renewals. A limit on their number would let unavailable volumes delay the rest.
constexpr Duration kAdoptionInterval = 5ms;

uint64_t get_reported_size(const ReplacementRecord& record) {
  const auto& connection = record.message.connection();
  return connection.has_nbd() ? connection.nbd().size_bytes()
                              : connection.vhost_user().reported_size_bytes();
}

}  // namespace

// The steps by which one group moves here, in the order of their methods. The predecessor serves it
// until request_group, so its clients wait only for their own requests and for the renewal.
class ConnectionReceiver::Adoption {
 public:
  Adoption(ConnectionReceiver& receiver, const proto::AnnouncedGroup& announced, Duration delay)
      : receiver_(receiver),
        context_(receiver.context_),
        announced_(announced),
        group_{.export_name = announced.export_name(),
               .rollback_count = announced.rollback_count()},
        timer_(context_.runtime.create_timer([this] { (this->*next_step_)(); })) {
    if (Result<ExportName> name = parse_export_name(announced.export_name())) {
      group_.name = std::move(*name);
    } else {
      failure_ = name.error();
    }
    if (announced.has_process()) group_.process = decode_process(announced.process());
    if (announced.has_attachment()) group_.attachment = announced.attachment();
    group_.marker = context_.markers.continue_use(announced.marker_name(), group_.process,
                                                  announced.may_marker_client_return());
    context_.groups.begin_awaiting(group_.name.path);
    schedule_step(&Adoption::open_export, delay);
  }

  void add_connection(ReplacementRecord record) { connections_.push_back(std::move(record)); }

  void handle_end(bool is_broken, WritePosition delivery_start = {}) {
    if (std::exchange(has_ended_, true)) return;
    group_.is_broken = is_broken;
    group_.deliveries.start = delivery_start;
    // A predecessor that has exited ends the groups that have not been requested, too.
    lifetime_.emplace();
    schedule_step(&Adoption::renew_attachment, Duration::zero());
  }

 private:
  using Step = void (Adoption::*)();

  void schedule_step(Step step, Duration delay) {
    next_step_ = step;
    timer_->start(delay);
  }

  void open_export() {
    if (failure_) return request_group();
    if (group_.name.is_snapshot()) {
      return context_.snapshots.look_up_snapshot(
          group_.name.path, lifetime_->guard([this](const Result<SnapshotInfo>& snapshot) {
            if (!snapshot) return handle_open_error(snapshot.error());
            check_snapshot(*snapshot);
          }));
    }
    context_.client.reopen_volume(
        group_.name.path, VolumeId{announced_.volume()},
        lifetime_->guard([this](const Result<std::shared_ptr<OpenVolume>>& volume) {
          if (!volume) return handle_open_error(volume.error());
          inspect_table(*volume);
        }));
  }

  // Other clusters use the same volume identifiers and sequences.
  void check_snapshot(const SnapshotInfo& snapshot) {
    const ExportIdentity expected{announced_.snapshot().id(), VolumeId{announced_.volume()},
                                  announced_.snapshot().sequence()};
    if (get_export_identity(group_.name.path, snapshot) != expected) {
      return handle_open_error({ErrorCode::kNotFound, "the snapshot has been deleted"});
    }
    snapshot_ = snapshot;
    request_group();
  }

  // The answer shows that the primary serves, and has the version for the renewal.
  void inspect_table(const std::shared_ptr<OpenVolume>& volume) {
    const VolumeInfo info = volume->get_info();
    if (to_integer(info.id) != announced_.volume() || info.cluster_id != announced_.cluster_id()) {
      return handle_open_error({ErrorCode::kNotFound, "the volume has been deleted"});
    }
    group_.volume = volume;
    context_.groups.watch_volume(*volume, group_.name.path);
    proto::AttachmentChange change;
    change.mutable_inspect();
    volume->change_attachments(change, lifetime_->guard([this](const auto& result) {
      if (!result) return handle_open_error(result.error());
      request_group();
    }));
  }

  void handle_open_error(const Error& error) {
    if (is_retryable(error.code)) return schedule_step(&Adoption::open_export, kRetryDelay);
    failure_ = error;
    request_group();
  }

  void request_group() {
    request_time_ = context_.runtime.get_time();
    ReplacementRecord record;
    record.message.set_requested_group(announced_.id());
    record.message.set_continues_migrations(true);
    receiver_.link_.send(std::move(record));
  }

  void renew_attachment() {
    if (context_.markers.is_loading()) {
      return schedule_step(&Adoption::renew_attachment, kMarkerPollInterval);
    }
    if (connections_.empty() || failure_) return abandon_group();
    if (group_.name.is_snapshot()) {
      group_.data = context_.snapshots.open_snapshot(snapshot_);
      return start_group(/*reconnect_size_bytes=*/0);
    }
    // The primary sends this process the requests for a reconnect that follow the renewal, or the
    // reader's announcement. The table has the earlier ones, which may have reached neither
    // process.
    proto::AttachmentChange change;
    if (group_.attachment) {
      change.mutable_renew()->set_name(group_.attachment->name());
      change.mutable_renew()->set_generation(group_.attachment->generation());
      change.mutable_renew()->set_client(group_.attachment->client());
    } else {
      group_.data = group_.volume->create_view({0, group_.rollback_count});
      change.mutable_inspect();
    }
    group_.volume->change_attachments(
        change, lifetime_->guard([this](const Result<proto::AttachmentResult>& result) {
          if (result) {
            if (group_.attachment) {
              group_.attachment = result->attachment();
              group_.data = group_.volume->create_view(
                  {group_.attachment->generation(), group_.rollback_count});
            }
            return start_group(result->table().reconnect_size_bytes());
          }
          if (!is_retryable(result.error().code)) failure_ = result.error();
          schedule_step(&Adoption::renew_attachment, failure_ ? Duration::zero() : kRetryDelay);
        }));
  }

  void start_group(uint64_t reconnect_size_bytes) {
    const bool must_reconnect = context_.groups.has_missed_reconnect(group_.name.path) ||
                                std::ranges::any_of(connections_, [&](const auto& record) {
                                  return get_reported_size(record) < reconnect_size_bytes;
                                });
    log_event(LogLevel::kInfo, "export_continued",
              "volume={} connection_count={} attachment={:?} pause_ms={:.1f}", group_.name.path,
              connections_.size(), group_.attachment ? group_.attachment->name() : "",
              1000 * to_seconds(context_.runtime.get_time() - request_time_));
    context_.groups.end_awaiting(group_.name.path);
    const std::shared_ptr<ConnectionGroup> group = context_.groups.add_group(std::move(group_));
    group->state = ConnectionGroup::State::kOpen;
    receiver_.handlers_.adopt_connections(group, std::move(connections_));
    if (must_reconnect) ConnectionGroupTable::request_reconnect(*group);
    receiver_.remove_adoption(announced_.id());
  }

  void abandon_group() {
    if (failure_ && !connections_.empty()) {
      // A vhost-user connection outlasts its export. It opens it again, or fails the requests.
      context_.counters.aborted_connection_count += std::erase_if(
          connections_, [](const auto& record) { return record.message.connection().has_nbd(); });
      log_event(LogLevel::kWarning, "export_not_continued", "volume={} reason={:?}",
                group_.name.path, failure_->message);
      group_.is_broken = true;
    }
    context_.markers.end_use(group_.marker, group_.may_client_return());
    context_.groups.end_awaiting(group_.name.path);
    receiver_.handlers_.adopt_connections(nullptr, std::move(connections_));
    receiver_.remove_adoption(announced_.id());
  }

  ConnectionReceiver& receiver_;
  GatewayContext& context_;
  const proto::AnnouncedGroup announced_;
  ConnectionGroup group_;
  SnapshotInfo snapshot_;
  std::vector<ReplacementRecord> connections_;
  MonotonicTime request_time_;
  bool has_ended_ = false;  // In the predecessor.
  // Why the connections cannot continue.
  std::optional<Error> failure_;

  Step next_step_ = nullptr;
  const std::unique_ptr<Timer> timer_;
  std::optional<Lifetime> lifetime_{std::in_place};  // Of the current steps' callbacks.
};

ConnectionReceiver::ConnectionReceiver(GatewayContext& context, ReplacementLink link,
                                       const std::vector<proto::AnnouncedGroup>& groups,
                                       Handlers handlers)
    : context_(context), link_(std::move(link)), handlers_(std::move(handlers)) {
  for (const proto::AnnouncedGroup& group : groups) {
    const Duration delay = static_cast<int64_t>(adoptions_.size()) * kAdoptionInterval;
    adoptions_[group.id()] = std::make_unique<Adoption>(*this, group, delay);
  }
  if (adoptions_.empty()) handlers_.on_finished();
}

ConnectionReceiver::~ConnectionReceiver() = default;

void ConnectionReceiver::handle_record(ReplacementRecord record) {
  const proto::ReplacementMessage& message = record.message;
  if (message.has_acknowledgement()) {
    const proto::VolumeAcknowledgement& encoded = message.acknowledgement();
    return context_.client.add_acknowledgement(
        encoded.cluster_id(), VolumeId{encoded.volume()},
        {Epoch{encoded.epoch()}, encoded.sequence(), encoded.generation()});
  }
  if (message.has_connection() && message.connection().group_id() == 0) {
    std::vector<ReplacementRecord> records;
    records.push_back(std::move(record));
    return handlers_.adopt_connections(nullptr, std::move(records));
  }
  const auto entry = adoptions_.find(message.has_connection() ? message.connection().group_id()
                                                              : message.group_end().group_id());
  if (entry == adoptions_.end()) return;
  if (message.has_connection()) return entry->second->add_connection(std::move(record));
  const proto::ReplacementMessage::GroupEnd& end = message.group_end();
  entry->second->handle_end(end.is_broken(),
                            {end.delivery_start_generation(), end.delivery_start_number()});
}

void ConnectionReceiver::handle_predecessor_exit() {
  for (const auto& [id, adoption] : adoptions_) adoption->handle_end(/*is_broken=*/true);
}

void ConnectionReceiver::remove_adoption(uint64_t id) {
  adoptions_.erase(id);
  if (adoptions_.empty()) handlers_.on_finished();
}

}  // namespace buddy
