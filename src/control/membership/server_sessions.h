#pragma once

#include <memory>
#include <vector>

#include "control/leader_context.h"
#include "control/membership/address_tracker.h"
#include "control/outbox_arena.h"

namespace buddy {

// The leader's sessions with accepted disks. It batches each one's messages per loop iteration.
class ServerSessions {
 public:
  explicit ServerSessions(LeaderContext& context);

  // Replaces the disk's session, and sends it the views of its memberships: at once if `is_urgent`,
  // otherwise in the background. A disk that returns gets those of its other copies at once.
  void open_session(const Disk& disk, ConnectionId connection, bool is_urgent);
  void close_session(const Disk& disk);
  bool has_session(const Disk& disk) const { return get_connection(disk) != ConnectionId{}; }
  ConnectionId get_connection(const Disk& disk) const;
  // Null if `connection` carries no session.
  const Disk* find_disk(ConnectionId connection) const;

  // The next message to `disk`, which has a session.
  proto::ControllerMessage& get_outbox(const Disk& disk);
  // The same, for a cancellation or a release, which must not overtake an earlier fill order.
  proto::ControllerMessage& get_outbox_after_orders(const Disk& disk);
  // Call it for each disk that a message to `recipient` names.
  void add_address(const Disk& recipient, DiskId named_disk);
  void announce_address(const Disk& disk);
  // Sends a view to the primary of each clone whose snapshot `parent` no longer has.
  void announce_deleted_parent(VolumeId parent);
  // Sends a view to a non-member whose disk is full. It gets no prepare or fill, so nothing else
  // would make it free the blocks of deleted snapshots.
  void announce_deleted_snapshots(const Disk& recipient, const Volume& volume);

  // Does nothing without a session. `volume` is null if it has been deleted.
  void send_view(const Disk& recipient, VolumeId id, const Volume* volume);
  // For a view that nothing waits for. See WorkClass::kBackground.
  void defer_view(const Disk& recipient, VolumeId id);
  void flush_outboxes();

 private:
  struct Session {
    const Disk* disk = nullptr;
    ConnectionId connection{};
    AddressTracker addresses;
    // Set only while the session is in pending_indexes_.
    proto::ControllerMessage* outbox = nullptr;
    std::vector<VolumeId> deferred_volumes;
  };

  void flush_outbox(Session& session);
  void send_missed_views(const Disk& disk);
  // Both return the number of volumes.
  size_t send_membership_views(const Disk& disk);
  size_t send_deferred_views(const Disk& disk);

  LeaderContext& context_;
  OutboxArena arena_;
  std::vector<std::unique_ptr<Session>> sessions_;  // By Disk::index.
  IndexedMap<ConnectionId, const Disk*> disks_by_connection_;
  std::vector<uint32_t> pending_indexes_;
  std::unique_ptr<Timer> flush_timer_;
};

}  // namespace buddy
