#pragma once

#include <algorithm>
#include <memory>

#include "frontend/exports/export_table.h"
#include "frontend/exports/session_file.h"
#include "frontend/nbd/nbd_socket.h"

namespace buddy {

// One client's use of one export, from its first connection until it has certainly ended. NBD
// reconnects by name alone, so the session is what ties a reconnect to the claim that the client
// got when it first opened the export.
struct Session {
  // These four judge by the latest owner that `info` knows.
  bool may_write(const VolumeInfo& info) const {
    return record.role != SessionRole::kReader && !is_fenced(info) &&
           record.claim.is_current(info.owner);
  }
  bool is_last_writer(const VolumeInfo& info) const {
    return record.role != SessionRole::kReader && record.claim.owner == info.owner;
  }
  // The session's tag or process wrote last, in another session.
  bool is_moved_writer(const VolumeInfo& info) const {
    return record.continues_last_writer && may_write(info) && !is_last_writer(info);
  }
  // The client has written, and another has taken the volume since.
  bool is_fenced(const VolumeInfo& info) const {
    const WriteClaim& claim = record.claim;
    // A version 1 file also records a standby as a writer.
    const bool is_standby = record.has_version_1_claim() && info.owner < claim.owner;
    return record.role == SessionRole::kRevoked ||
           (record.may_have_written && !claim.is_current(info.owner)) ||
           (record.role == SessionRole::kWriter && claim.owner != info.owner && !is_standby);
  }
  // Starts to write `record`.
  void store_record() const {
    if (file != nullptr) file->store_record(slot, record);
  }

  SessionRecord record;
  SessionFile* file = nullptr;  // Null once the session's slot has been freed.
  size_t slot = 0;
  // In the file and, unless it is a snapshot's, in the volume.
  bool is_durable = false;
  bool is_recording = false;  // Belongs to SessionRecorder.
  // The connections that accept commands.
  std::vector<NbdSocket*> sockets;
  // A connection has ended without ending the session, and none has replaced it.
  bool is_broken = false;
  // `is_broken` has been cleared. Not stored, because every loaded session is broken.
  bool has_resumed = false;
  // See ClientState::kDisconnected.
  bool is_disconnected_reader = false;
  // The session is a writer, and the others that must not share its claim are revoked. Not stored,
  // because shared_exports may change at a restart.
  bool is_admitted_writer = false;
  // The session was loaded from its file, and has had no connection since.
  bool awaits_first_reconnect = false;
  // The gateway has restarted or aborted the connection of the holder or of a moved writer, whose
  // process still runs. An idle client does not notice that, so it counts as connected.
  bool is_idle_holder = false;
  // The connection was silent during an open that may be its client's reconnect, and has not
  // written since. A delayed write of an abandoned connection would void the reconnect's claim.
  bool may_be_superseded = false;
  // Keeps the volume open, so that it counts as attached, while the client may reconnect and write.
  std::shared_ptr<Export> retained_export;
  MonotonicTime next_refresh_time{};
};

using SessionList = std::vector<std::shared_ptr<Session>>;

inline bool has_writable_connection(const SessionList& sessions, const VolumeInfo& info) {
  return std::ranges::any_of(sessions, [&](const auto& session) {
    return !session->sockets.empty() && session->may_write(info);
  });
}

}  // namespace buddy
