#include "frontend/exports/session_table.h"

#include <algorithm>
#include <filesystem>

#include "common/log.h"
#include "common/seeded_bug.h"
#include "frontend/exports/client_matcher.h"
#include "rpc/lineage.h"
#include "runtime/socket_address.h"

namespace buddy {
namespace {

constexpr Duration kCleanupInterval = 10s;
// Shorter than the time for which `volume delete` waits for a client that has just ended.
constexpr Duration kRetentionInterval = 500ms;
constexpr Duration kRefreshInterval = 5s;

}  // namespace

// A socket's directory lasts as long as the processes that can reconnect to it. A client on another
// host also outlasts a reboot of this one.
std::string get_session_file_path(const GatewayOptions& options,
                                  const std::string& listen_address) {
  const std::filesystem::path directory = options.state_directory;
  return get_unix_path(listen_address).value_or(directory / listen_address) +
         (options.loop_index == 0 ? "" : fmt::format(".{}", options.loop_index)) + ".sessions";
}

SessionTable::SessionTable(Runtime& runtime, const GatewayOptions& options, ExportTable& exports,
                           std::function<void()> on_loaded, std::function<void()> on_recorded,
                           IdleHolderHandler on_idle_holder)
    : runtime_(runtime),
      options_(options),
      exports_(exports),
      on_loaded_(std::move(on_loaded)),
      on_idle_holder_(std::move(on_idle_holder)),
      recorder_(exports, std::move(on_recorded)),
      cleanup_timer_(runtime.create_timer([this] {
        cleanup_timer_->start(kCleanupInterval);
        std::erase_if(client_processes_, [this](const std::string& id) {
          return options_.get_process_state_by_id(id) == ProcessState::kEnded;
        });
        verify_files();
      })),
      retention_timer_(runtime.create_timer([this] { update_retained_exports(); })) {}

Result<SessionFile*> SessionTable::open_file(const std::string& listen_address) {
  const std::string path = get_session_file_path(options_, listen_address);
  auto file = runtime_.open_file(path);
  if (!file) {
    return make_error(file.error().code, "cannot keep the sessions of {}: {}{}", listen_address,
                      file.error().message,
                      get_unix_path(listen_address) ? "" : "; see gateway.state_directory");
  }
  ++loading_count_;
  SessionFile& opened = files_.emplace_back(
      runtime_, path, std::move(*file), [this, index = files_.size()](auto records) {
        handle_records(*std::next(files_.begin(), index), std::move(records));
      });
  return &opened;
}

SessionList SessionTable::list_sessions(const std::string& volume_name) const {
  SessionList sessions;
  for (auto [entry, end] = sessions_.equal_range(volume_name); entry != end; ++entry) {
    sessions.push_back(entry->second);
  }
  return sessions;
}

std::shared_ptr<Session> SessionTable::add_session(SessionFile& file, SessionRecord record) {
  recorder_.cancel_release(record);
  auto session = std::make_shared<Session>(
      Session{.record = std::move(record), .file = &file, .slot = file.allocate_slot()});
  file.store_record(session->slot, session->record);
  sessions_.emplace(session->record.volume_name, session);
  return session;
}

void SessionTable::remove_session(Session& session) {
  if (std::exchange(session.record.is_ended, true)) return;
  const auto [first, end] = sessions_.equal_range(session.record.volume_name);
  const auto removed = sessions_.extract(
      std::find_if(first, end, [&](const auto& entry) { return entry.second.get() == &session; }));
  recorder_.release_session(removed.mapped());
  release_export(removed.mapped());
}

bool SessionTable::has_session(const std::string& volume_name, const ClientRecord& record) const {
  const auto is_same = [&](const auto& session) {
    return session->record.make_client_record().is_same_session(record);
  };
  return std::ranges::any_of(list_sessions(volume_name), is_same) ||
         std::ranges::any_of(recorder_.list_ended_sessions(volume_name), is_same);
}

void SessionTable::close_connections(const std::string& volume_name) const {
  for (const auto& session : list_sessions(volume_name)) {
    for (NbdSocket* socket : std::vector(session->sockets)) {
      socket->close_with_error(
          fmt::format("volume '{}' asks its clients to reconnect", volume_name));
    }
  }
}

void SessionTable::call_when_durable(SessionFile::Callback callback) {
  wait_for_files(files_.begin(), std::move(callback));
}

void SessionTable::verify_files() {
  if (is_loading() || !load_result_) return;
  for (SessionFile& file : files_) file.verify_file();
}

void SessionTable::handle_records(SessionFile& file, Result<SessionFile::RecordMap> records) {
  if (!records) {
    log_event(LogLevel::kError, "session_file_unreadable", "error={:?}", records.error().message);
    load_result_ = tl::unexpected(records.error());
  } else if (!is_bug_seeded("restart_forgets_sessions")) {
    for (auto& [slot, record] : *records) {
      if (record.key == ClientKey{}) record.key = make_client_key(options_, record);
      const auto session = std::make_shared<Session>(Session{.record = record,
                                                             .file = &file,
                                                             .slot = slot,
                                                             .is_durable = true,
                                                             .is_broken = true,
                                                             .awaits_first_reconnect = true});
      session->is_disconnected_reader = record.recorded_state == ClientState::kDisconnected;
      if (record.is_ended) {
        recorder_.release_session(session);
      } else {
        sessions_.emplace(record.volume_name, session);
      }
    }
  }
  if (--loading_count_ > 0) return;
  if (load_result_) {
    cleanup_timer_->start(kCleanupInterval);
    update_retained_exports();
  }
  on_loaded_();
}

void SessionTable::wait_for_files(std::list<SessionFile>::iterator first,
                                  SessionFile::Callback callback) {
  if (first == files_.end()) return callback({});
  first->call_when_durable([this, first, callback = std::move(callback)](const Result<>& result) {
    if (!result) return callback(result);
    wait_for_files(std::next(first), callback);
  });
}

void SessionTable::remove_ended_processes() {
  for (auto next = sessions_.begin(); next != sessions_.end();) {
    Session& session = *(next++)->second;
    if (session.is_broken && session.sockets.empty() &&
        has_client_ended(options_, session.record)) {
      remove_session(session);
    }
  }
}

void SessionTable::abandon_session(const std::shared_ptr<Session>& session) {
  session->record.is_abandoned = true;
  session->store_record();
  recorder_.record_session(session);
  release_export(session);
}

void SessionTable::update_disconnected_reader(const std::shared_ptr<Session>& session) {
  const SessionRecord& record = session->record;
  // A later process with the same tag has read nothing yet.
  if (is_snapshot_path(record.volume_name) || has_process_ended(options_, record)) {
    return abandon_session(session);
  }
  session->is_disconnected_reader = true;
  recorder_.record_session(session);
  release_export(session);
}

void SessionTable::update_retained_exports() {
  retention_timer_->start(kRetentionInterval);
  recorder_.retry_releases();
  // An abandoned record would admit a deletion, which passes its key to the name's next volume.
  remove_ended_processes();
  std::vector<SessionList> batches;
  std::map<std::pair<std::string_view, const Export*>, size_t> batch_indexes;
  for (const auto& [name, session] : sessions_) {
    if (session->is_durable) recorder_.record_session(session);
    const SessionRecord& record = session->record;
    if (!session->is_broken || !session->sockets.empty() || record.is_abandoned) continue;
    if (record.role == SessionRole::kReader || session->is_disconnected_reader) {
      update_disconnected_reader(session);
    } else if (session->is_idle_holder &&
               get_peer_state(options_, record) == ProcessState::kEnded) {
      release_export(session);
    } else if (runtime_.get_time() >= session->next_refresh_time) {
      session->next_refresh_time = runtime_.get_time() + kRefreshInterval;
      const auto [entry, is_new] =
          batch_indexes.try_emplace({name, session->retained_export.get()}, batches.size());
      if (is_new) batches.emplace_back();
      batches[entry->second].push_back(session);
    }
  }
  for (const SessionList& batch : batches) refresh_sessions(batch);
}

void SessionTable::refresh_sessions(const SessionList& sessions) {
  const std::string& name = sessions.front()->record.volume_name;
  // The client and the export own these callbacks, which must therefore not own the sessions.
  const std::vector<std::weak_ptr<Session>> weak_sessions(sessions.begin(), sessions.end());
  const auto check_claims = [this, weak_sessions](const Result<AttachmentStatus>& status) {
    // The sessions own the export, which must not destroy this callback during the loop.
    std::shared_ptr<Export> target;
    for (const auto& weak : weak_sessions) {
      const std::shared_ptr<Session> session = weak.lock();
      if (session == nullptr || !session->sockets.empty()) continue;
      if (target == nullptr) target = session->retained_export;
      check_claim(session, status);
    }
  };
  const auto inspect = [=, this](const Result<std::shared_ptr<Export>>& target) {
    if (!target) return check_claims(tl::unexpected(target.error()));
    bool is_retained = false;
    for (const auto& weak : weak_sessions) {
      const std::shared_ptr<Session> opened = weak.lock();
      if (opened == nullptr || opened->record.is_abandoned || opened->record.is_ended) continue;
      opened->retained_export = *target;
      is_retained = true;
    }
    if (!is_retained) return;
    SessionList connected = list_sessions(name);
    std::erase_if(connected, [](const auto& other) { return other->sockets.empty(); });
    const bool has_no_writer = !has_writable_connection(connected, (*target)->data->get_info());
    (*target)->volume->inspect_attachment(connected.empty(), has_no_writer, check_claims);
  };
  if (const auto target = sessions.front()->retained_export) return inspect(target);
  exports_.open_export(name, inspect);
}

void SessionTable::check_claim(const std::shared_ptr<Session>& session,
                               const Result<AttachmentStatus>& status) {
  if (!status && !is_retryable(status.error().code)) return abandon_session(session);
  if (!status || session->retained_export == nullptr) return;
  const VolumeInfo info = session->retained_export->data->get_info();
  if (!is_same_export(session->record, info) || session->is_fenced(info)) {
    return abandon_session(session);
  }
  if (!session->may_write(info)) return update_disconnected_reader(session);
  // Without a holder, the previous gateway process has seen the connection end.
  const bool was_connected = session->is_moved_writer(info)
                                 ? !session->record.has_client_closed
                                 : status->holder && session->is_last_writer(info);
  session->is_idle_holder |= session->awaits_first_reconnect && was_connected &&
                             is_client_running(options_, session->record);
  if (!session->is_idle_holder) return;
  on_idle_holder_(session, session->retained_export);
  // A new primary must learn that this holder is idle, or it would refuse a forced rollback.
  session->next_refresh_time = runtime_.get_time();
}

void SessionTable::release_export(const std::shared_ptr<Session>& session) const {
  const std::shared_ptr<Export> target = std::exchange(session->retained_export, nullptr);
  if (std::exchange(session->is_idle_holder, false)) on_idle_holder_(session, target);
}

}  // namespace buddy
