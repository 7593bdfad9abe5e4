#pragma once

// The client at the other end of a connection, independent of the protocol that it speaks.

#include <optional>
#include <string>
#include <vector>

#include "attachment/attachment.pb.h"
#include "runtime/runtime.h"

namespace buddy {

struct Peer {
  std::string description;  // Printable ASCII.
  // Empty if the peer is unidentified.
  std::optional<ProcessId> process;
  // Set for a job that fio has forked.
  std::optional<ProcessId> job_parent;
  // The process is the destination of a migration.
  bool is_incoming = false;
  // The program serves the export to guests of its own, which outlast its disconnect command.
  bool is_reexporter = false;
};

// Rule B1: a process is identified if its program matches one of the wildcard patterns.
Peer classify_peer(const PeerIdentity& identity, const std::vector<std::string>& direct_clients);

proto::ProcessIdentity encode_process(const ProcessId& process);
ProcessId decode_process(const proto::ProcessIdentity& encoded);
// Empty if the attachment has no process.
std::optional<ProcessId> get_attached_process(const proto::Attachment& attachment);

class TransferableConnection;

class PeerConnection {
 public:
  virtual const Peer& get_peer() const = 0;
  // These three are as in Stream. A connection that the gateway has closed counts as hung up.
  virtual bool has_peer_closed() const = 0;
  virtual bool has_peer_hung_up() const = 0;
  virtual Duration probe_peer() = 0;
  // The client has sent a disconnect command, and may still await replies.
  virtual bool is_disconnecting() const = 0;
  // Logs the reason and closes. Calls ExportHandle::handle_close before it returns, unless the
  // client has sent a disconnect command.
  virtual void close_with_error(std::string_view reason) = 0;

  // Null if a replacement of the gateway closes this connection.
  TransferableConnection* transferable = nullptr;

 protected:
  ~PeerConnection() = default;
};

}  // namespace buddy
