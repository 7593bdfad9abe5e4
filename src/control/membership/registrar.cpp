#include "control/membership/registrar.h"

#include "common/log.h"
#include "common/quantities.h"
#include "common/seeded_bug.h"
#include "control/cells/name_claims.h"
#include "control/membership/cluster_version.h"
#include "control/membership/last_copy_check.h"
#include "control/placement/volume_creator.h"
#include "control/restore/restore_guards.h"
#include "control/state/snapshot.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

// A refused server registers again every second.
constexpr Duration kRefusalLifetime = 3s;
constexpr Duration kSurplusCheckInterval = 1s;

// The registration stays pending without a reply, and is reconsidered at the next heartbeat.
auto make_deferral() {
  return make_error(ErrorCode::kUnavailable, "a change of this server is in flight");
}

auto make_foreign_disk_error(const Disk& disk) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "disk {:016x} belongs to loop {} of server {}: move its store back there, or "
                    "delete the store if it is a duplicate",
                    disk.id, disk.loop_index, disk.server->name);
}

// Whether the data directory has fallen through to a file system above the disk's mount point.
bool is_unmounted(const Disk& disk, const std::string& mount_point) {
  return !mount_point.empty() && mount_point != disk.mount_point &&
         disk.mount_point.starts_with(mount_point == "/" ? mount_point : mount_point + "/");
}

bool is_foreign_cluster(const ClusterState& state, const proto::Register& registration) {
  return registration.cluster_id() != 0 && registration.cluster_id() != state.cluster_id;
}

// Whether a later disk has served the event loop of `disk`, other than as an empty start.
bool has_successor(const ClusterState& state, const Disk& disk) {
  return std::ranges::any_of(state.disks_by_index, [&](const Disk* other) {
    return other->index > disk.index && other->server == disk.server &&
           other->loop_index == disk.loop_index && !other->is_placeholder &&
           !has_started_empty(state, *other);
  });
}

// Any other store knows its previous capacity, so its server makes this check at its start.
Result<> check_upgraded_capacity(const proto::Register& registration, const Disk& disk) {
  const uint64_t capacity_bytes = registration.unchecked_capacity_bytes();
  if (capacity_bytes == 0 || disk.reserved_bytes <= capacity_bytes ||
      disk.capacity_bytes <= capacity_bytes) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "capacity and loops leave {} for copies in loop {}, formerly {}, but its "
                    "volumes have reserved {}: restore the earlier values, and drain the server "
                    "before this change",
                    format_size(capacity_bytes), disk.loop_index, format_size(disk.capacity_bytes),
                    format_size(disk.reserved_bytes));
}

// Such a disk cannot return, because every member that is not lost has a recorded copy. An
// unconfirmed volume gets its copies from the reports.
std::vector<const Volume*> list_unrecorded_memberships(const ClusterState& state,
                                                       const Disk& disk) {
  std::vector<const Volume*> volumes;
  for (const auto& [id, volume] : state.volumes) {
    if (volume.is_member(disk.id) && !volume.is_unconfirmed && !disk.lost_volumes.contains(id)) {
      volumes.push_back(&volume);
    }
  }
  return volumes;
}

// A disk that a backup lists as lost may have returned and received copies since. One that is lost
// after the restore may have copies that no unconfirmed volume records yet.
bool may_have_unconfirmed_copies(const ClusterState& state, const Disk& disk) {
  if (is_bug_seeded("restore_trusts_lost_disks")) return false;
  return disk.incarnation == 0 || std::ranges::any_of(state.volumes, [](const auto& entry) {
           return entry.second.is_unconfirmed;
         });
}

// Such a disk may have returned since the backup, so its running process may serve volumes.
bool is_lost_only_in_backup(const ClusterState& state, const Disk& disk) {
  return state.is_restore_unconfirmed && disk.incarnation == 0 &&
         disk.server->removal_term <= state.restored_term;
}

}  // namespace

Registrar::Registrar(LeaderContext& context, ServerSessions& sessions, NameClaims* claims,
                     std::function<void(const Disk&)> on_session_changed)
    : context_(context),
      sessions_(sessions),
      claims_(claims),
      on_session_changed_(std::move(on_session_changed)),
      surplus_timer_(context.runtime.create_timer([this] { retire_surplus_disks(); })) {}

void Registrar::handle_registration(ConnectionId connection, const proto::ServerMessage& message) {
  WaitingRegistration& waiting = waiting_registrations_[connection];
  if (waiting.is_queued) return;
  proto::ServerMessage copy;
  *copy.mutable_registration() = message.registration();
  *copy.mutable_heartbeat() = message.heartbeat();
  waiting.message = copy;

  const ClusterState& state = context_.state;
  const proto::Register& registration = copy.registration();
  const Result<> result = [&]() -> Result<> {
    RETURN_IF_ERROR(validate_server(registration.description()));
    if (copy.heartbeat().disk() == 0 || copy.heartbeat().incarnation() == 0) {
      return make_error(ErrorCode::kInvalidArgument, "the disk or the incarnation is 0");
    }
    if (std::cmp_greater(registration.truncated_volumes_size(), kMaxVolumeCount)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the store has {} truncated copies, expected at most {}",
                        registration.truncated_volumes_size(), kMaxVolumeCount);
    }
    if (is_foreign_cluster(state, registration)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the disk belongs to cluster {:016x}, but this is cluster {:016x}",
                        registration.cluster_id(), state.cluster_id);
    }
    RETURN_IF_ERROR(check_no_other_restore(state, copy));
    if (!context_.log.check_position(registration.seen_position())) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the control log, at term {} index {}, lacks term {} index {} that this "
                        "server has seen",
                        state.term, state.log_index, registration.seen_position().term(),
                        registration.seen_position().index());
    }
    RETURN_IF_ERROR(adopt_cluster_version(context_, registration.seen_cluster_version()));
    if (queued_placeholders_.contains(DiskId{copy.heartbeat().disk()})) return make_deferral();
    const Disk* disk = state.disks.find(DiskId{copy.heartbeat().disk()});
    if (disk == nullptr) return replace_disk(connection, copy);
    if (context_.has_pending_change(*disk)) return make_deferral();
    return disk->is_lost ? register_lost_disk(connection, copy, *disk)
                         : register_known_disk(connection, copy, *disk);
  }();
  if (result || is_retryable(result.error().code)) return;
  refuse_registration(connection, registration, result.error());
}

void Registrar::refuse_registration(ConnectionId connection, const proto::Register& registration,
                                    const Error& error) {
  const std::string& name = registration.description().name();
  waiting_registrations_.erase(connection);
  log_event(LogLevel::kWarning, "registration_refused", "server={} reason=\"{}\"", quote_text(name),
            error.message);
  const MonotonicTime now = context_.runtime.get_time();
  std::erase_if(refusals_, [now](const auto& entry) { return now >= entry.second.expiry_time; });
  refusals_[name] = {error.message, now + kRefusalLifetime,
                     is_foreign_cluster(context_.state, registration)};
  const bool is_fenced = error.code == ErrorCode::kFenced;
  send_reply(connection, is_fenced ? proto::REGISTRATION_FENCED : proto::REGISTRATION_REFUSED,
             error.message);
}

std::map<std::string, std::string> Registrar::list_refusals() const {
  std::map<std::string, std::string> reasons;
  for (const auto& [name, refusal] : refusals_) {
    if (context_.runtime.get_time() < refusal.expiry_time) reasons[name] = refusal.reason;
  }
  return reasons;
}

size_t Registrar::count_foreign_servers() const {
  return std::ranges::count_if(refusals_, [this](const auto& entry) {
    return entry.second.is_foreign && context_.runtime.get_time() < entry.second.expiry_time;
  });
}

void Registrar::retry_registration(ConnectionId connection, const proto::Heartbeat& heartbeat) {
  const auto entry = waiting_registrations_.find(connection);
  if (entry == waiting_registrations_.end() || entry->second.is_queued) return;
  *entry->second.message.mutable_heartbeat() = heartbeat;
  handle_registration(connection, entry->second.message);
}

void Registrar::handle_closed_connection(ConnectionId connection) {
  waiting_registrations_.erase(connection);
  if (const Disk* disk = sessions_.find_disk(connection)) {
    sessions_.close_session(*disk);
    on_session_changed_(*disk);
  }
}

Result<> Registrar::register_known_disk(ConnectionId connection,
                                        const proto::ServerMessage& message, const Disk& disk) {
  const proto::Heartbeat& heartbeat = message.heartbeat();
  const proto::ServerDescription& description = message.registration().description();
  const HeartbeatMonitor::Entry& entry = context_.monitor.get_entry(disk);
  if (description.name() != disk.server->name || description.loop_index() != disk.loop_index) {
    return make_foreign_disk_error(disk);
  }
  if (heartbeat.incarnation() == disk.incarnation) {
    if (connection >= entry.connection) {
      accept_process(connection, heartbeat, message.registration().is_first());
    }
    return {};
  }
  // A restore records incarnation 0, which any running process may claim.
  if (!message.registration().is_first() && disk.incarnation != 0) {
    return make_error(ErrorCode::kFenced, "a later process has registered disk {:016x}", disk.id);
  }
  if (disk.incarnation != 0) RETURN_IF_ERROR(close_if_outdated(connection, disk));
  const bool is_at_other_address =
      description.address() != disk.address && !is_bug_seeded("duplicate_store_retires_original");
  if (entry.status.is_reachable) {
    if (!is_at_other_address) return make_deferral();
    return make_error(ErrorCode::kAlreadyExists,
                      "the store at {} is a duplicate of disk {:016x}, which is in use at {}",
                      description.address(), disk.id, disk.address);
  }
  RETURN_IF_ERROR(check_server(description, /*is_replacement=*/false));

  const Result<> is_current = check_store_is_current(message, disk);
  if (is_current) {
    RETURN_IF_ERROR(check_upgraded_capacity(message.registration(), disk));
    record_process(connection, message);
    return {};
  }
  RETURN_IF_ERROR(check_no_skipped_changes(disk, message));
  if (is_at_other_address) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the store at {} is an outdated duplicate of the one at {}; delete it ({})",
                      description.address(), disk.address, is_current.error().message);
  }
  retire_disk(disk, connection, is_current.error().message);
  return {};
}

Result<> Registrar::register_lost_disk(ConnectionId connection, const proto::ServerMessage& message,
                                       const Disk& disk) {
  if (!message.registration().is_first() && !disk.is_placeholder &&
      !is_lost_only_in_backup(context_.state, disk)) {
    return make_error(ErrorCode::kFenced, "disk {:016x} is recorded as lost", disk.id);
  }
  RETURN_IF_ERROR(close_if_outdated(connection, disk));
  // A confirmation in flight may drop the disk's copy.
  if (std::ranges::any_of(context_.state.volumes, [this](const auto& entry) {
        return entry.second.is_unconfirmed && context_.has_pending_change(entry.first);
      })) {
    return make_deferral();
  }
  const bool is_foreign =
      !disk.is_placeholder && message.registration().description().name() != disk.server->name;
  const bool is_needed =
      !disk.lost_volumes.empty() || may_have_unconfirmed_copies(context_.state, disk);
  if (is_foreign && is_needed) return make_foreign_disk_error(disk);
  const Result<> is_current = check_store_is_current(message, disk);
  if (!is_current && !is_bug_seeded("old_lost_disk_returns")) {
    RETURN_IF_ERROR(check_no_skipped_changes(disk, message));
    retire_disk(disk, connection, is_current.error().message);
    return {};
  }
  if (may_have_unconfirmed_copies(context_.state, disk)) {
    RETURN_IF_ERROR(withdraw_confirmations(disk));
  }
  if (is_foreign || (disk.server->mode == proto::MODE_REMOVED && !is_needed) ||
      !list_unrecorded_memberships(context_.state, disk).empty() ||
      is_bug_seeded("lost_disk_never_returns")) {
    retire_disk(disk, connection, "the disk is recorded as lost, and has no recorded copy in use");
    return {};
  }
  return replace_disk(connection, message);
}

// The disk may have the only copies of other volumes, so it must not be quarantined for these.
Result<> Registrar::withdraw_confirmations(const Disk& disk) {
  const auto volumes = list_unrecorded_memberships(context_.state, disk);
  for (const Volume* volume : volumes) {
    if (context_.has_pending_change(volume->id)) continue;
    log_event(LogLevel::kWarning, "volume_confirmation_withdrawn", "volume={} disk={:016x}",
              volume->name, disk.id);
    context_.grants.revoke_grant(volume->id);
    proto::LogEntry entry;
    *entry.mutable_put_volume() = encode_volume(context_.state, *volume);
    entry.mutable_put_volume()->set_is_unconfirmed(true);
    context_.add_volume_entry(volume->id, std::move(entry));
  }
  if (volumes.empty()) return {};
  return make_deferral();
}

Result<> Registrar::replace_disk(ConnectionId connection, const proto::ServerMessage& message) {
  const proto::ServerDescription& description = message.registration().description();
  RETURN_IF_ERROR(check_server(description, /*is_replacement=*/true));
  // A rack in two cells would get its budget twice.
  if (claims_ != nullptr && message.registration().cluster_id() == 0)
    RETURN_IF_ERROR(claims_->claim_rack(description.zone() + "/" + description.rack()));
  const auto server = context_.state.servers.find(description.name());
  bool is_removed_since_restore = false;
  // The log had given up this store, and it displaces the one that may have later volumes.
  bool is_previous_store = false;
  if (server != context_.state.servers.end()) {
    is_removed_since_restore = server->second.removal_term > context_.state.restored_term;
    for (const DiskId id : server->second.disks) {
      const Disk& old_disk = context_.get_disk(id);
      if (old_disk.loop_index != description.loop_index()) continue;
      if (context_.monitor.get_status(old_disk).is_reachable) {
        return make_error(ErrorCode::kAlreadyExists, "server name {} is in use by the server at {}",
                          description.name(), old_disk.address);
      }
      RETURN_IF_ERROR(close_if_outdated(connection, old_disk));
      if (is_unmounted(old_disk, description.mount_point())) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "the data directory is on the file system at {}, but was on {}: mount "
                          "that and restart the server, or remove the server to give up that disk",
                          quote_text(description.mount_point()), quote_text(old_disk.mount_point));
      }
      RETURN_IF_ERROR(check_no_last_copy(
          context_, server->second, {&id, 1}, /*is_replacement=*/true,
          "start it with its previous disk or wait for their other copies; a forced removal "
          "discards its copies"));
      const Disk* known_disk = context_.state.disks.find(DiskId{message.heartbeat().disk()});
      is_previous_store = known_disk != nullptr && !known_disk->is_placeholder &&
                          (!has_started_empty(context_.state, old_disk) ||
                           has_successor(context_.state, *known_disk));
      retire_disk(old_disk, {}, "another disk has registered under its name");
    }
    if (server->second.mode == proto::MODE_REMOVED) {
      set_server_mode(server->second, proto::MODE_ACTIVE, {});
    }
  }
  const bool is_new_store =
      message.registration().cluster_id() == 0 || message.registration().is_empty_start();
  record_process(
      connection, message,
      /*is_empty_start=*/!is_removed_since_restore && (is_new_store || is_previous_store));
  return {};
}

Result<> Registrar::close_if_outdated(ConnectionId connection, const Disk& disk) {
  if (connection > context_.monitor.get_entry(disk).last_earlier_connection) return {};
  context_.connections.close(connection, "it predates the disk's last admission or retirement");
  return make_deferral();
}

Result<> Registrar::check_store_is_current(const proto::ServerMessage& message,
                                           const Disk& disk) const {
  const uint64_t position = message.heartbeat().durable_position();
  const uint64_t recorded_position =
      std::max(disk.position, context_.monitor.get_entry(disk).position);
  if (position < recorded_position) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the disk is old: its position is {}, but {} was recorded", position,
                      recorded_position);
  }
  // A duplicate that has run by itself can be at any position. An accepted process stores its
  // incarnation with its first change. Stores and records from before that rule have 0.
  const uint64_t stored = message.registration().stored_incarnation();
  const bool is_unchanged = stored == disk.previous_incarnation &&
                            (stored == 0 || recorded_position == disk.start_position);
  if (stored == disk.incarnation || is_unchanged || disk.incarnation == 0) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the disk is a fork: process {:016x} changed it last, but {:016x} was recorded",
                    stored, disk.incarnation);
}

Result<> Registrar::check_server(const proto::ServerDescription& description, bool is_replacement) {
  if (has_pending_change(description.name()) ||
      queued_loops_.contains({description.name(), description.loop_index()})) {
    return make_deferral();
  }
  const auto entry = context_.state.servers.find(description.name());
  if (entry == context_.state.servers.end()) return {};
  const ServerRecord& server = entry->second;
  if (server.mode == proto::MODE_REMOVED && !(server.is_replaceable && is_replacement)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "server {} has been removed; set it active to admit it again", server.name);
  }
  return {};
}

void Registrar::record_process(ConnectionId connection, const proto::ServerMessage& message,
                               bool is_empty_start) {
  const proto::Heartbeat& heartbeat = message.heartbeat();
  const proto::ServerDescription& description = message.registration().description();
  const bool is_first = message.registration().is_first();
  proto::LogEntry entry;
  proto::DiskEntry& disk_entry = *entry.mutable_put_disk();
  disk_entry.set_disk(heartbeat.disk());
  *disk_entry.mutable_description() = description;
  disk_entry.set_incarnation(heartbeat.incarnation());
  disk_entry.set_position(heartbeat.durable_position());
  disk_entry.set_start_epoch(is_first ? to_integer(context_.allocate_epoch())
                                      : message.registration().start_epoch());
  if (is_from_before_restore(message.registration(), context_.state.restored_term)) {
    disk_entry.set_restored_position(heartbeat.durable_position());
    disk_entry.set_restored_term(context_.state.restored_term);
  }
  if (is_empty_start && context_.state.is_restore_unconfirmed)
    disk_entry.set_empty_start_term(context_.state.term);
  *disk_entry.mutable_truncated_volumes() = message.registration().truncated_volumes();
  if (!disk_entry.truncated_volumes().empty())
    disk_entry.set_truncation_epoch(to_integer(context_.allocate_epoch()));
  disk_entry.set_start_position(heartbeat.durable_position());
  disk_entry.set_previous_incarnation(message.registration().stored_incarnation());
  const Disk* known_disk = context_.state.disks.find(DiskId{heartbeat.disk()});
  disk_entry.set_is_returning(known_disk != nullptr && known_disk->is_lost);
  const uint64_t log_index = context_.queue.add_entry(std::move(entry));
  if (known_disk != nullptr) {
    fence_disk(*known_disk, log_index, "a later process has registered the disk");
  }

  log_event(LogLevel::kInfo, "server_registered", "server={} loop={} disk={:016x} zone={}",
            description.name(), description.loop_index(), heartbeat.disk(), description.zone());
  waiting_registrations_[connection].is_queued = true;
  const auto loop = queued_loops_.emplace(description.name(), description.loop_index()).first;
  context_.queue.call_when_applied([this, connection, heartbeat, is_first, loop] {
    queued_loops_.erase(loop);
    const Disk& disk = context_.get_disk(DiskId{heartbeat.disk()});
    const auto waiting = waiting_registrations_.find(connection);
    if (waiting == waiting_registrations_.end()) return;
    waiting->second.is_queued = false;
    if (disk.is_lost || context_.has_pending_change(disk)) return;
    // A running process does not wait for the reply, so only a new session repeats its reports.
    if (!is_first) return context_.connections.close(connection, "its first reports were dropped");
    accept_process(connection, heartbeat, is_first);
  });
}

void Registrar::accept_process(ConnectionId connection, const proto::Heartbeat& heartbeat,
                               bool is_first) {
  const Disk& disk = context_.get_disk(DiskId{heartbeat.disk()});
  context_.monitor.handle_heartbeat(connection, heartbeat);
  loop_counts_[disk.server->name] =
      waiting_registrations_.at(connection).message.registration().description().loop_count();
  surplus_check_names_.insert(disk.server->name);
  if (!surplus_timer_->is_started()) surplus_timer_->start(kSurplusCheckInterval);
  // This also ends the session of another disk that used the same connection.
  handle_closed_connection(connection);
  refusals_.erase(disk.server->name);
  sessions_.open_session(disk, connection, is_first);
  on_session_changed_(disk);
}

void Registrar::retire_surplus_disks() {
  std::erase_if(surplus_check_names_, [this](const std::string& name) {
    const uint32_t loop_count = loop_counts_.at(name);
    const ServerRecord& server = context_.state.servers.at(name);
    bool has_surplus_disk = false;
    for (const DiskId id : server.disks) {
      const Disk& disk = context_.get_disk(id);
      if (loop_count == 0 || disk.loop_index < loop_count) continue;
      has_surplus_disk = true;
      if (!context_.monitor.get_status(disk).is_reachable && !context_.has_pending_change(disk) &&
          check_no_last_copy(context_, server, {&id, 1}, /*is_replacement=*/false, "")) {
        retire_disk(disk, {}, fmt::format("its server now has {} loop(s)", loop_count));
      }
    }
    return !has_surplus_disk;
  });
  if (!surplus_check_names_.empty()) surplus_timer_->start(kSurplusCheckInterval);
}

void Registrar::retire_disk(const Disk& disk, ConnectionId connection, const std::string& reason) {
  log_event(LogLevel::kWarning, "disk_retired", "server={} disk={:016x} copies={} reason=\"{}\"",
            disk.server->name, disk.id, disk.volumes.size(), reason);
  if (connection != ConnectionId{}) waiting_registrations_[connection].is_queued = true;
  // A process that is fenced would reopen the store that it must quarantine.
  if (connection == sessions_.get_connection(disk)) sessions_.close_session(disk);
  proto::LogEntry entry;
  entry.set_lose_disk(to_integer(disk.id));
  fence_disk(disk, context_.queue.add_entry(std::move(entry)), reason);
  context_.queue.call_when_applied([this, connection, reason] {
    waiting_registrations_.erase(connection);
    send_reply(connection, proto::REGISTRATION_DISK_RETIRED, reason);
  });
}

void Registrar::record_placeholder(DiskId id, const Disk& sibling) {
  proto::LogEntry entry;
  entry.mutable_put_disk()->set_disk(to_integer(id));
  *entry.mutable_put_disk()->mutable_description() = encode_disk(sibling).description();
  entry.mutable_put_disk()->set_is_placeholder(true);
  context_.queue.add_entry(std::move(entry));
  queued_placeholders_.insert(id);
  context_.queue.call_when_applied([this, id] { queued_placeholders_.erase(id); });
}

void Registrar::set_server_mode(const ServerRecord& server, proto::ServerMode mode,
                                proto::LogEntry entry) {
  entry.mutable_set_server_mode()->set_name(server.name);
  entry.mutable_set_server_mode()->set_mode(mode);
  if (mode == proto::MODE_REMOVED)
    entry.mutable_set_server_mode()->set_removal_term(context_.state.term);
  const auto is_reachable = [this](DiskId id) {
    return context_.monitor.get_status(context_.get_disk(id)).is_reachable;
  };
  // A removed server has no disks, so a repeated removal cannot tell whether it runs.
  entry.mutable_set_server_mode()->set_is_replaceable(
      server.mode == proto::MODE_REMOVED ? server.is_replaceable
                                         : std::ranges::none_of(server.disks, is_reachable));
  const uint64_t log_index = context_.queue.add_entry(std::move(entry));
  hold_server(server.name);
  if (mode != proto::MODE_REMOVED) return;
  for (const DiskId id : server.disks) {
    fence_disk(context_.get_disk(id), log_index, "the server has been removed");
  }
}

void Registrar::fence_disk(const Disk& disk, uint64_t log_index, const std::string& reason) {
  context_.queue.call_when_applied([this, connection = sessions_.get_connection(disk), reason] {
    send_reply(connection, proto::REGISTRATION_FENCED, reason);
  });
  context_.set_pending_change(disk, log_index);
  sessions_.close_session(disk);
  on_session_changed_(disk);
}

void Registrar::hold_server(const std::string& name) {
  ++pending_counts_[name];
  context_.queue.call_when_applied([this, name] {
    if (--pending_counts_[name] == 0) pending_counts_.erase(name);
  });
}

void Registrar::send_reply(ConnectionId connection, proto::RegistrationOutcome outcome,
                           const std::string& text) {
  proto::ControllerMessage message;
  message.mutable_register_reply()->set_outcome(outcome);
  message.mutable_register_reply()->set_message(text);
  context_.connections.send_message(connection, FrameType::kControllerMessage, message);
}

}  // namespace buddy
