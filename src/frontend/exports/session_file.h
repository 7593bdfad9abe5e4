#pragma once

// Keeps the sessions of one listen address across restarts of the gateway. The file is an array of
// checksummed 512-byte records, so each record changes atomically. Free slots have a checksum too,
// and each slot counts the blocks that were completely written before it, so a slot that reads as
// zero in one of those is damage.

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "client/client.h"

namespace buddy {

// The values are stored: append, never renumber.
enum class SessionRole : uint16_t {
  // The client has been told that the export is read-only.
  kReader = 1,
  // The client has written.
  kWriter,
  // Becomes a writer with its first write, if its claim is still valid.
  kClaimant,
  // Another client has written, or may have, under the same claim.
  kRevoked,
};

inline constexpr size_t kMaxSessionNameBytes = 271;

struct SessionRecord {
  void set_peer(const PeerIdentity& peer) {
    peer_id = peer.id;
    parent_id = peer.parent_id;
    is_process = peer.is_process;
    origin = peer.origin;
  }
  // The record stands for a process that used the tag's session before another one took it over.
  // It shares that session's claim, so the other's first write revokes it.
  bool is_former_tag_user() const {
    return !tag.empty() && get_client_kind(key) == ClientKind::kProcess;
  }
  bool has_version_1_claim() const {
    return claim.owner_limit == claim.owner && claim.is_handover();
  }
  // Without a state.
  ClientRecord make_client_record() const {
    const bool has_written =
        may_have_written || role == SessionRole::kWriter || role == SessionRole::kRevoked;
    ClientRecord record{.claim = claim,
                        .key = key,
                        .has_written = static_cast<uint16_t>(has_written),
                        .is_read_only = role == SessionRole::kReader ? 1U : 0U};
    if (tag.empty()) {
      record.origin = get_client_kind(key) == ClientKind::kProcess ? origin : origin.omit_process();
    }
    return record;
  }

  std::string volume_name;
  // As in PeerIdentity.
  std::string peer_id;
  std::string parent_id;
  bool is_process = false;
  PeerOrigin origin;  // Empty in a file before version 3.
  // From the export name.
  std::string tag;
  VolumeId volume{};
  // For a snapshot, `owner` is its sequence.
  WriteClaim claim;
  SessionRole role{};
  // The client has disconnected, has ended or cannot resume, so no reconnect is expected.
  bool is_abandoned = false;
  // Of the client when the session started. 0 in a file before version 3.
  ClientKey key{};
  // The last state that the volume has confirmed.
  ClientState recorded_state{};
  // The client may have been the last writer in an earlier session, so another client's write
  // fences it although this session has not written.
  bool may_have_written = false;
  // The same tag or process was the last writer when this session started.
  bool continues_last_writer = false;
  // The last connection has ended before a shutdown, and without making the client an idle holder.
  // A moved writer has no detach that would show this after a restart.
  bool has_client_closed = false;
  // Only the volume's record remains to be removed.
  bool is_ended = false;
};

class SessionFile {
 public:
  using Callback = std::function<void(Result<>)>;
  using RecordMap = std::map<size_t, SessionRecord>;  // By slot.

  // Call the other methods only after `on_loaded` has succeeded.
  SessionFile(Runtime& runtime, std::string path, std::unique_ptr<File> file,
              std::function<void(Result<RecordMap>)> on_loaded);

  size_t allocate_slot();
  void store_record(size_t slot, const SessionRecord& record);
  void free_slot(size_t slot);
  // Creates the file again if it has been deleted or replaced.
  void verify_file();

  // Runs `callback`, possibly inside this call, once all changes so far are durable or have failed.
  void call_when_durable(Callback callback);

 private:
  void read_next_chunk();
  Result<RecordMap> decode_image();
  void set_slot(size_t slot, ByteSpan bytes);
  void start_write();
  // Writes that range of image_, with checksums.
  void write_slots(size_t offset_bytes, size_t end_bytes, Callback callback);
  void finish_write(const Result<>& result);

  Runtime& runtime_;
  const std::string path_;
  // Null after a failure, so that the next write opens the path again and writes everything.
  std::unique_ptr<File> file_;
  std::function<void(Result<RecordMap>)> on_loaded_;
  std::vector<std::byte> image_;
  // The blocks at the start of file_ that are durable and have no slot that was never written.
  size_t initialized_block_count_ = 0;
  std::set<size_t> free_slots_;
  std::set<size_t> dirty_slots_;

  bool is_writing_ = false;
  bool is_rewriting_ = false;
  // For the write in flight, and for the one after it.
  std::vector<Callback> current_callbacks_;
  std::vector<Callback> next_callbacks_;
  std::unique_ptr<Timer> write_timer_;
};

}  // namespace buddy
