#pragma once

// Keeps the volume's ClientRecord of each session equal to the session. A session is
// in its file before the volume has it, and stays there until the volume has removed it, so a crash
// of the gateway leaves no record that nobody would remove.

#include <list>

#include "frontend/exports/session.h"

namespace buddy {

class SessionRecorder {
 public:
  // `on_finished` runs after each update, and must not destroy the recorder.
  SessionRecorder(ExportTable& exports, std::function<void()> on_finished)
      : exports_(exports), on_finished_(std::move(on_finished)) {}

  // Starts an update, unless one is running or the volume has the session's state. `callback` gets
  // the result of the update that this call starts, or else success, possibly inside this call.
  void record_session(const std::shared_ptr<Session>& session,
                      Client::Callback<void> callback = nullptr);
  // Removes the volume's record of an ended session, and then frees its slot.
  void release_session(const std::shared_ptr<Session>& session);
  // Repeats the releases that have failed.
  void retry_releases();
  // The new session `record` takes over the volume's record of an ended one with the same claim.
  void cancel_release(const SessionRecord& record);

  // The ended sessions that the volume may still have.
  SessionList list_ended_sessions(const std::string& volume_name) const;
  // Whether a request to a volume is unanswered.
  bool has_unfinished_update() const;

 private:
  struct UpdateState {
    std::shared_ptr<Session> session;
    Client::Callback<void> callback;
    // The volume owns the request's callback, which must therefore not own the export.
    std::shared_ptr<Export> target;
  };
  using Update = std::list<UpdateState>::iterator;

  void send_update(Update update, const Result<std::shared_ptr<Export>>& target);
  // On success, the volume has `state`, or no longer exists.
  void finish_update(Update update, ClientState state, const Result<>& result);
  void free_session(Session& session);

  ExportTable& exports_;
  const std::function<void()> on_finished_;
  std::list<UpdateState> updates_;
  SessionList ended_sessions_;
};

}  // namespace buddy
