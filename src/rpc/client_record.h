#pragma once

// What a volume records about an NBD session, from before its handshake ends until
// its client has certainly ended. Every gateway consults these records, so a client is not new to
// one that has never seen it, or has lost its session file.

#include <string_view>
#include <vector>

#include "common/checksum.h"
#include "common/peer_origin.h"
#include "rpc/write_claim.h"

namespace buddy {

// Stored values. A full table evicts the kinds in this order.
enum class ClientKind : uint64_t { kProcess = 1, kTag, kAnonymous };

// The kind in the upper two bits, and a hash of the tag or of the process's identifier.
enum class ClientKey : uint64_t {};

inline ClientKey make_client_key(ClientKind kind, std::string_view name = {}) {
  return ClientKey{static_cast<uint64_t>(kind) << 62 |
                   compute_checksum(std::as_bytes(std::span(name))) >> 2};
}

inline ClientKind get_client_kind(ClientKey key) {
  return static_cast<ClientKind>(static_cast<uint64_t>(key) >> 62);
}

// Stored values.
enum class ClientState : uint16_t {
  // The volume has no record of the session.
  kAbsent = 0,
  // The client has the volume open, or may reconnect.
  kOpen,
  // No reconnect is expected, so the session does not prevent a deletion. Only an existing record
  // changes to this state or the next.
  kAbandoned,
  // Another client has written under the same claim.
  kRevoked,
  // Only in a request: as kOpen, but a void claim is inserted at most as read-only. The volume may
  // have removed its record since, because the client has continued elsewhere.
  kReopened,
  // Only in a reply, without a claim: the client may have a session of which only its key is left,
  // possibly that of a deleted volume with the same name.
  kEvicted,
  // The client cannot write, and has no connection, but may reconnect and continue to read. That
  // prevents a rollback, but no deletion. Only a record with kOpen changes to this state.
  kDisconnected,
};

// Stored as it is. `key` and the claim's owner identify the session.
struct ClientRecord {
  bool is_same_session(const ClientRecord& other) const {
    return key == other.key && claim.owner == other.claim.owner;
  }
  // Whether no other client has attached since, if `volume_owner` is the last one that has.
  bool is_current(uint64_t volume_owner) const {
    return is_read_only == 0 && state != ClientState::kRevoked && claim.is_current(volume_owner);
  }

  WriteClaim claim;
  ClientKey key{};
  ClientState state{};
  uint16_t has_written = 0;
  // The record only shows that the session may read. It restricts no later session of any client.
  uint32_t is_read_only = 0;
  // Only without a tag. Another gateway may see the same client under another key.
  PeerOrigin origin;
};

// Bounds Attachment::client_records, in units of a ClientRecord.
inline constexpr size_t kMaxClientRecords = 304;

// Ignores a partial record at the end.
inline std::vector<ClientRecord> decode_client_records(ByteSpan bytes) {
  std::vector<ClientRecord> records;
  for (ClientRecord record; consume_struct(bytes, record);) records.push_back(record);
  return records;
}

// As length_bytes of Operation::kReserve with kForceFlag: not even a connected client counts. In
// the reply to any kReserve, the ClientKeySet of the volume's NBD clients replaces the
// descriptions.
inline constexpr uint64_t kIgnoreAllClients = 1;
// As length_bytes of Operation::kReserve without kForceFlag: a reader that may reconnect counts
// too.
inline constexpr uint64_t kCountDisconnectedReaders = 2;

// The payload of Operation::kRequestClaim.
struct ClaimRequest {
  // The claim of the client's group, which it would share. Not granted if there is none.
  WriteClaim shared_claim;
  ClientKey key{};
};

// Starts the payload of its reply. ClientTable::list_records of the request's key follows.
struct ClaimReport {
  WriteClaim claim;
  uint64_t is_shared_claim_valid = 0;
};

}  // namespace buddy
