#pragma once

#include <list>
#include <memory>

#include "frontend/exports/session_recorder.h"
#include "frontend/gateway.h"

namespace buddy {

std::string get_session_file_path(const GatewayOptions& options, const std::string& listen_address);

// The sessions of all listen addresses.
class SessionTable {
 public:
  using IdleHolderHandler =
      std::function<void(const std::shared_ptr<Session>&, const std::shared_ptr<Export>&)>;

  // `on_loaded` runs when every file has been read. `on_recorded` is SessionRecorder's
  // `on_finished`. `on_idle_holder` runs when Session::is_idle_holder is set, confirmed or cleared.
  SessionTable(Runtime& runtime, const GatewayOptions& options, ExportTable& exports,
               std::function<void()> on_loaded, std::function<void()> on_recorded,
               IdleHolderHandler on_idle_holder);

  Result<SessionFile*> open_file(const std::string& listen_address);
  bool is_loading() const { return loading_count_ > 0; }
  // After an error, no reconnect can be told from a new client.
  const Result<>& get_load_result() const { return load_result_; }

  // Oldest first, except among those that were loaded.
  SessionList list_sessions(const std::string& volume_name) const;
  std::shared_ptr<Session> add_session(SessionFile& file, SessionRecord record);
  void remove_session(Session& session);
  SessionRecorder& get_recorder() { return recorder_; }
  // Whether the volume's `record` is that of one of this table's sessions, which may have ended.
  bool has_session(const std::string& volume_name, const ClientRecord& record) const;
  // Closes the connections of every session of the volume, whose clients may then reconnect.
  void close_connections(const std::string& volume_name) const;
  // Sends one request for all `sessions`, which have the same volume name and retained export.
  void refresh_sessions(const SessionList& sessions);

  // The running processes that have opened an export.
  void add_client_process(const std::string& id) { client_processes_.insert(id); }
  bool is_client_process(const std::string& id_prefix) const {
    const auto found = client_processes_.lower_bound(id_prefix);
    return found != client_processes_.end() && found->starts_with(id_prefix);
  }

  // As in SessionFile, for all files.
  void call_when_durable(SessionFile::Callback callback);
  void verify_files();

 private:
  void handle_records(SessionFile& file, Result<SessionFile::RecordMap> records);
  void wait_for_files(std::list<SessionFile>::iterator first, SessionFile::Callback callback);
  void remove_ended_processes();
  void abandon_session(const std::shared_ptr<Session>& session);
  // For a broken session that cannot write, but may resume.
  void update_disconnected_reader(const std::shared_ptr<Session>& session);
  // Keeps the volumes of the clients that may still reconnect and write open, and no others.
  void update_retained_exports();
  void check_claim(const std::shared_ptr<Session>& session, const Result<AttachmentStatus>& status);
  void release_export(const std::shared_ptr<Session>& session) const;

  Runtime& runtime_;
  const GatewayOptions& options_;
  ExportTable& exports_;
  const std::function<void()> on_loaded_;
  const IdleHolderHandler on_idle_holder_;
  std::list<SessionFile> files_;
  size_t loading_count_ = 0;
  Result<> load_result_;
  std::multimap<std::string, std::shared_ptr<Session>> sessions_;  // By volume name.
  SessionRecorder recorder_;
  std::set<std::string> client_processes_;
  std::unique_ptr<Timer> cleanup_timer_;
  std::unique_ptr<Timer> retention_timer_;
};

}  // namespace buddy
