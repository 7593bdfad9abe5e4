#include "frontend/exports/session_table.h"

#include <algorithm>
#include <filesystem>

#include "common/log.h"
#include "common/seeded_bug.h"
#include "runtime/socket_address.h"

namespace buddy {
namespace {

constexpr Duration kCleanupInterval = 10s;

// A socket's directory lasts as long as the processes that can reconnect to it. A client on another
// host also outlasts a reboot of this one.
std::string get_file_path(const GatewayOptions& options, const std::string& listen_address) {
  const std::filesystem::path directory = options.state_directory;
  return get_unix_path(listen_address).value_or(directory / listen_address) +
         (options.loop_index == 0 ? "" : fmt::format(".{}", options.loop_index)) + ".sessions";
}

}  // namespace

SessionTable::SessionTable(Runtime& runtime, const GatewayOptions& options,
                           std::function<void()> on_loaded)
    : runtime_(runtime),
      options_(options),
      on_loaded_(std::move(on_loaded)),
      cleanup_timer_(runtime.create_timer([this] {
        cleanup_timer_->start(kCleanupInterval);
        remove_ended_processes();
        verify_files();
      })) {}

Result<SessionFile*> SessionTable::open_file(const std::string& listen_address) {
  const std::string path = get_file_path(options_, listen_address);
  auto file = runtime_.open_file(path);
  if (!file) {
    return make_error(file.error().code, "cannot keep the sessions of {}: {}{}", listen_address,
                      file.error().message,
                      get_unix_path(listen_address) ? "" : "; see gateway.state_directory");
  }
  ++loading_count_;
  return &files_.emplace_back(
      runtime_, path, std::move(*file), [this, index = files_.size()](auto records) {
        handle_records(*std::next(files_.begin(), index), std::move(records));
      });
}

SessionList SessionTable::list_sessions(const std::string& volume_name) const {
  SessionList sessions;
  for (auto [entry, end] = sessions_.equal_range(volume_name); entry != end; ++entry) {
    sessions.push_back(entry->second);
  }
  return sessions;
}

std::shared_ptr<Session> SessionTable::add_session(SessionFile& file, SessionRecord record) {
  auto session = std::make_shared<Session>(
      Session{.record = std::move(record), .file = &file, .slot = file.allocate_slot()});
  file.store_record(session->slot, session->record);
  sessions_.emplace(session->record.volume_name, session);
  return session;
}

void SessionTable::set_role(Session& session, SessionRole role) {
  session.record.role = role;
  if (session.file != nullptr) session.file->store_record(session.slot, session.record);
}

void SessionTable::remove_session(Session& session) {
  if (session.file == nullptr) return;
  std::exchange(session.file, nullptr)->free_slot(session.slot);
  const auto [first, end] = sessions_.equal_range(session.record.volume_name);
  sessions_.erase(
      std::find_if(first, end, [&](const auto& entry) { return entry.second.get() == &session; }));
}

bool SessionTable::has_writer(const std::string& volume_name, const ResumeToken& token) const {
  return std::ranges::any_of(list_sessions(volume_name),
                             [&](const auto& session) { return session->is_writer_of(token); });
}

void SessionTable::revoke_writers(const std::string& volume_name, const ResumeToken& token) const {
  if (is_bug_seeded("replaced_local_writer_resumes")) return;
  for (const auto& session : list_sessions(volume_name)) {
    if (!session->is_writer_of(token)) continue;
    set_role(*session, SessionRole::kRevoked);
    for (NbdSocket* socket : std::vector(session->sockets)) {
      socket->close_with_error(fmt::format("volume '{}' has been handed over", volume_name));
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
    for (const auto& [slot, record] : *records) {
      sessions_.emplace(record.volume_name,
                        std::make_shared<Session>(Session{
                            .record = record, .file = &file, .slot = slot, .is_broken = true}));
    }
  }
  if (--loading_count_ > 0) return;
  if (load_result_) cleanup_timer_->start(kCleanupInterval);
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
    if (session.is_broken && session.sockets.empty() && session.record.is_process &&
        !options_.is_process_running(session.record.peer_id)) {
      remove_session(session);
    }
  }
}

}  // namespace buddy
