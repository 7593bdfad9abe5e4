#pragma once

// Decides what a new connection to an export is, and what it may do:
//
// - A client with a session continues it, with the same role, if the session's token is still
//   valid. Otherwise it is refused, for as long as the session lasts.
// - Any other client starts a session. It is the writer, unless another writer is connected: then
//   it is a standby if a handover is allowed, and else a reader.
//
// A snapshot has only readers, and its token is its volume and sequence.
//
// A session is durable before its client learns that the export is open.

#include <deque>

#include "frontend/exports/export_handle.h"
#include "frontend/exports/export_table.h"

namespace buddy {

// An export name is VOLUME or VOLUME+TAG.
std::string get_volume_name(const std::string& export_name);

// Whether the peer's connections to one export stay open side by side.
bool is_multi_connection_enabled(const GatewayOptions& options, const PeerIdentity& peer);

class ExportOpener {
 public:
  struct Request {
    std::string export_name;
    // Valid while `is_waiting` returns true.
    NbdSocket* socket = nullptr;
    std::function<bool()> is_waiting;
    SessionFile* file = nullptr;
    // Runs only while `is_waiting` returns true, possibly inside open_export.
    Client::Callback<std::shared_ptr<ExportHandle>> callback;
  };

  ExportOpener(Runtime& runtime, const GatewayOptions& options, ExportTable& exports,
               SessionTable& sessions);

  void open_export(Request request);
  // Continues the requests that wait for the session files or for a probe.
  void retry_requests();

 private:
  struct Opening {
    Request request;
    // `token` and `role` are set last.
    SessionRecord record;
    PeerIdentity peer;
    MonotonicTime start_time;
    std::shared_ptr<AttachedVolume> volume;
    // The name's volumes with lower identifiers are known to be deleted.
    VolumeId min_volume{};
  };

  void start_next_opening(const std::string& volume_name);
  void start_opening(Opening& opening);
  // Returns false while it is unknown whether a connection that matters is alive.
  bool close_dead_connections(const Opening& opening);
  std::shared_ptr<Session> find_session(const Opening& opening) const;
  // A process whose connections are all open is not, so it may open the next volume of a name.
  bool may_be_reconnecting(const Session& session) const;
  void continue_session(Opening& opening, const std::shared_ptr<Session>& session);
  void open_snapshot(Opening& opening);
  void join_attachment(Opening& opening);
  // Resumes `session` if it is not null.
  void attach_volume(Opening& opening, const std::shared_ptr<Session>& session);
  void handle_attach_error(Opening& opening, const Session* session, const Error& error);
  void add_session(Opening& opening, SessionRole role);
  void store_session(Opening& opening);
  void refuse_resume(Opening& opening, std::string_view cause);
  void finish_opening(Opening& opening, Result<std::shared_ptr<Session>> session);
  void close_connections(const std::string& volume_name) const;
  bool is_shared(const std::string& volume_name) const;

  Runtime& runtime_;
  const GatewayOptions& options_;
  ExportTable& exports_;
  SessionTable& sessions_;
  // By volume name. Only the first of each queue is in progress.
  std::map<std::string, std::deque<Opening>> queues_;
  std::set<std::string> postponed_names_;
  std::unique_ptr<Timer> retry_timer_;
};

}  // namespace buddy
