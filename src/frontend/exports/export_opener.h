#pragma once

// Opens an export for a new connection, which takes nothing from any other client. A client with a
// session continues it. Any other starts one, with a claim from the primary that its first write
// will present. A session is durable in its file and in the volume before its client learns that
// the export is open.

#include "frontend/exports/export_handle.h"

namespace buddy {

// An export name is VOLUME or VOLUME+TAG.
std::string get_volume_name(const std::string& export_name);

struct OpenedExport {
  uint64_t size_bytes = 0;
  bool is_read_only = false;
  bool allows_multiple_connections = false;
  std::shared_ptr<ExportHandle> handle;  // Null for a query.
};

class ExportOpener {
 public:
  struct Request {
    std::string export_name;
    // Gives the same answer, but starts no session and replaces no connection.
    bool is_query = false;
    // Valid while `is_waiting` returns true.
    NbdSocket* socket = nullptr;
    std::function<bool()> is_waiting;
    SessionFile* file = nullptr;
    // Runs only while `is_waiting` returns true, possibly inside open_export.
    Client::Callback<OpenedExport> callback;
  };

  ExportOpener(Runtime& runtime, const ExportContext& context, ExportTable& exports);

  void open_export(Request request);
  // Continues the requests that wait for the session files.
  void retry_requests() { retries_.retry_now(); }

 private:
  struct OpeningState {
    Request request;
    // `volume`, `claim` and `role` are set last.
    SessionRecord record;
    MonotonicTime start_time;
    std::shared_ptr<Export> target;
    bool is_name_resolved = false;
    // The primary has answered since the request arrived.
    bool is_owner_current = false;
    bool may_have_moved_owner = false;  // See AttachmentReport.
    // Without the records of this gateway's sessions.
    std::optional<ClaimGrant> grant;
    WriteClaim shared_claim;  // The one that the request for `grant` named.
  };
  using Opening = std::list<OpeningState>::iterator;

  // Starts the first step that `opening` lacks. Sessions change during each step, so each is
  // followed by another call.
  void advance_opening(Opening opening);
  // Returns false while it is unknown whether a connection that matters is alive.
  bool close_older_connections(const OpeningState& opening) const;
  // Whether `client` replaces a connection of its session from `peer`, which may be a proxy that
  // hides a close.
  bool is_replaceable(const SessionRecord& client, const PeerIdentity& peer) const;
  // Returns the callback of a step, which passes the step's value to `store`.
  template <typename Value, typename Store>
  Client::Callback<Value> make_step_callback(Opening opening, Store store);
  // Whether the tag's sessions at other gateways decide if the client continues `session`.
  bool depends_on_other_gateways(const OpeningState& opening, const Session& session) const;
  // `candidates` has only the session of the client's tag, and `opening` has a grant. Fails if the
  // tag wrote last and is connected to another gateway. If the tag has moved on and the session's
  // process has ended, removes the session, so the client gets what any other gateway would give.
  Result<> reconcile_tag_session(OpeningState& opening, SessionList& candidates) const;
  // `candidates` are the sessions whose client this one may be, here and in start_session.
  void request_claim(Opening opening, const SessionList& candidates);
  void continue_session(Opening opening, const std::shared_ptr<Session>& session);
  // Makes the client the peer of its tag's session. Returns whether that has started a change of
  // the session file, which must be durable before the client writes.
  bool replace_tag_user(const OpeningState& opening, Session& session) const;
  // `candidates` are as in start_session.
  void remove_redundant_sessions(SessionList candidates) const;
  void start_session(Opening opening, SessionList candidates);
  // Fails if the client must be refused.
  Result<WriteClaim> choose_claim(const OpeningState& opening) const;
  // The claim of a shared export's clients that is most likely to be valid. Not granted if none is.
  WriteClaim find_shared_claim(const OpeningState& opening) const;
  void store_session(Opening opening);
  void finish_opening(Opening opening, const Result<std::shared_ptr<Session>>& session);

  Runtime& runtime_;
  const ExportContext context_;
  ExportTable& exports_;
  std::list<OpeningState> openings_;
  RetryQueue retries_;
};

}  // namespace buddy
