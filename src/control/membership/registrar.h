#pragma once

// Admits disks, and records old, replaced and removed ones as lost. A lost disk that returns
// unchanged is admitted again, with the copies that are still needed.
//
// A new process is recorded in the log before it is accepted. From the moment that its record is
// queued, its predecessor has no session, and the grants and fills that name the disk are void.
// Commits that were queued earlier are applied first, and their positions already count.

#include <functional>
#include <map>
#include <set>
#include <string>

#include "control/membership/server_sessions.h"

namespace buddy {

class NameClaims;

class Registrar {
 public:
  // `on_session_changed` runs when a disk's session has been opened, replaced or closed.
  // `claims` is null in a cluster of one cell.
  Registrar(LeaderContext& context, ServerSessions& sessions, NameClaims* claims,
            std::function<void(const Disk&)> on_session_changed);

  // `message` has a registration and a heartbeat.
  void handle_registration(ConnectionId connection, const proto::ServerMessage& message);
  // Reconsiders a registration that waits for its predecessor to fall silent.
  void retry_registration(ConnectionId connection, const proto::Heartbeat& heartbeat);
  void handle_closed_connection(ConnectionId connection);

  // Queues a change of mode. MODE_REMOVED retires the server's disks. `entry` has no change yet.
  void set_server_mode(const ServerRecord& server, proto::ServerMode mode, proto::LogEntry entry);
  // Records the disk as lost, and then tells the server on `connection`, if any, to quarantine it.
  void retire_disk(const Disk& disk, ConnectionId connection, const std::string& reason);
  // A record names only known disks, so this queues a placeholder for a member that has never
  // registered. `sibling` is the other member.
  void record_placeholder(DiskId id, const Disk& sibling);
  bool has_pending_change(const std::string& server_name) const {
    return pending_counts_.contains(server_name);
  }
  // Of the last process of each server that this leader has accepted, by the server's name.
  const std::map<std::string, uint32_t>& get_loop_counts() const { return loop_counts_; }
  // The reason for each server that is being refused, by the name that it gave.
  std::map<std::string, std::string> list_refusals() const;
  // Of those servers, the ones whose disks belong to another cluster.
  size_t count_foreign_servers() const;

 private:
  struct Refusal {
    std::string reason;
    // A server that is still refused repeats its registration before this time.
    MonotonicTime expiry_time{};
    bool is_foreign = false;  // The disk belongs to another cluster.
  };

  Result<> register_known_disk(ConnectionId connection, const proto::ServerMessage& message,
                               const Disk& disk);
  Result<> register_lost_disk(ConnectionId connection, const proto::ServerMessage& message,
                              const Disk& disk);
  // Withdraws the forced confirmation of each volume that still has the lost `disk` as a member,
  // but no copy there. The registration is deferred while any such volume exists.
  Result<> withdraw_confirmations(const Disk& disk);
  // Admits a new or lost disk in place of the one that is recorded for its event loop.
  Result<> replace_disk(ConnectionId connection, const proto::ServerMessage& message);
  // Closes `connection` and fails if it was opened before `disk` was last admitted or retired. Its
  // registration may be a delayed one, whose store has since been changed or quarantined.
  Result<> close_if_outdated(ConnectionId connection, const Disk& disk);
  // Fails if the store is not the latest state of `disk`.
  Result<> check_store_is_current(const proto::ServerMessage& message, const Disk& disk) const;
  Result<> check_server(const proto::ServerDescription& description, bool is_replacement);
  void record_process(ConnectionId connection, const proto::ServerMessage& message,
                      bool is_empty_start = false);
  void accept_process(ConnectionId connection, const proto::Heartbeat& heartbeat, bool is_first);
  // Records as lost the disks of event loops that their server no longer has. One that may hold a
  // last copy stays absent, and is checked again.
  void retire_surplus_disks();
  // Voids the disk's grants and ends its session, until the change at `log_index` is applied.
  // The session's process, which may only have been cut off, is then told to reopen its store.
  void fence_disk(const Disk& disk, uint64_t log_index, const std::string& reason);
  // Defers the server's registrations until everything queued has been applied.
  void hold_server(const std::string& name);
  void refuse_registration(ConnectionId connection, const proto::Register& registration,
                           const Error& error);
  void send_reply(ConnectionId connection, proto::RegistrationOutcome outcome,
                  const std::string& text);

  LeaderContext& context_;
  ServerSessions& sessions_;
  NameClaims* const claims_;
  std::function<void(const Disk&)> on_session_changed_;
  // Registrations that have not been accepted, and whether each is in the log queue.
  struct WaitingRegistration {
    proto::ServerMessage message;
    bool is_queued = false;
  };
  std::map<ConnectionId, WaitingRegistration> waiting_registrations_;
  std::map<std::string, Refusal> refusals_;
  std::map<std::string, int> pending_counts_;
  // The (name, loop_index) pairs whose new process is in the log queue.
  std::set<std::pair<std::string, uint32_t>> queued_loops_;
  std::set<DiskId> queued_placeholders_;
  // Of each server's last accepted process.
  std::map<std::string, uint32_t> loop_counts_;
  // The servers that may have a disk whose loop_index is beyond their loop count.
  std::set<std::string> surplus_check_names_;
  std::unique_ptr<Timer> surplus_timer_;
};

}  // namespace buddy
