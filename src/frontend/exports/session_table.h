#pragma once

#include <list>
#include <memory>

#include "frontend/exports/session_file.h"
#include "frontend/gateway.h"
#include "frontend/nbd/nbd_socket.h"

namespace buddy {

// One client's use of one volume, from its first connection until it disconnects by itself or its
// process ends. NBD reconnects by name alone, so the session is what ties a reconnect to the
// attachment that the client last saw.
struct Session {
  bool is_writer_of(const ResumeToken& token) const {
    return record.role == SessionRole::kWriter && record.token == token;
  }

  SessionRecord record;
  SessionFile* file = nullptr;  // Null once the session has been removed.
  size_t slot = 0;
  // The connections that accept commands.
  std::vector<NbdSocket*> sockets;
  // A connection has ended without the client's doing, and none has replaced it.
  bool is_broken = false;
};

using SessionList = std::vector<std::shared_ptr<Session>>;

// The sessions of all listen addresses.
class SessionTable {
 public:
  // `on_loaded` runs when every file has been read.
  SessionTable(Runtime& runtime, const GatewayOptions& options, std::function<void()> on_loaded);

  Result<SessionFile*> open_file(const std::string& listen_address);
  bool is_loading() const { return loading_count_ > 0; }
  // After an error, no reconnect can be told from a new client.
  const Result<>& get_load_result() const { return load_result_; }

  // Oldest first, except among those that were loaded.
  SessionList list_sessions(const std::string& volume_name) const;
  std::shared_ptr<Session> add_session(SessionFile& file, SessionRecord record);
  static void set_role(Session& session, SessionRole role);
  void remove_session(Session& session);
  bool has_writer(const std::string& volume_name, const ResumeToken& token) const;
  // Closes the connections of the writers that have this token, and refuses their reconnects.
  void revoke_writers(const std::string& volume_name, const ResumeToken& token) const;

  // As in SessionFile, for all files.
  void call_when_durable(SessionFile::Callback callback);
  void verify_files();

 private:
  void handle_records(SessionFile& file, Result<SessionFile::RecordMap> records);
  void wait_for_files(std::list<SessionFile>::iterator first, SessionFile::Callback callback);
  void remove_ended_processes();

  Runtime& runtime_;
  const GatewayOptions& options_;
  const std::function<void()> on_loaded_;
  std::list<SessionFile> files_;
  size_t loading_count_ = 0;
  Result<> load_result_;
  std::multimap<std::string, std::shared_ptr<Session>> sessions_;  // By volume name.
  std::unique_ptr<Timer> cleanup_timer_;
};

}  // namespace buddy
