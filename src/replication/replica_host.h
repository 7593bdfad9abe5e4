#pragma once

#include <memory>
#include <string>

#include "replication/client_directory.h"
#include "replication/control_sender.h"
#include "replication/peer_link.h"
#include "replication/volume_view.h"
#include "rpc/client_messages.h"
#include "rpc/principal.h"
#include "storage/store.h"

namespace buddy {

class SnapshotClient;
class BlockRepairer;
class DiskScheduler;
class DamageTracker;
class ImportLease;

// A client request together with the way back to its sender.
struct PendingRequest {
  ClientRequest header;
  Buffer data;
  ClientId client{};
  uint64_t session = 0;
  MonotonicTime arrival_time{};
  std::shared_ptr<const Principal> peer;
};

// What the replication code needs from the server that runs it. No call re-enters a replica.
class ReplicaHost : public ControlSender {
 public:
  virtual Store& get_store() = 0;
  // Identifies this process among those that have opened the store or a copy of it.
  virtual uint64_t get_incarnation() const = 0;
  // The highest that this server has seen, also before a restart. Its peers may learn it later.
  virtual ClusterVersion get_cluster_version() const = 0;
  virtual DiskScheduler& get_disk_scheduler() = 0;
  virtual ServerAdvice get_advice(VolumeId volume, MonotonicTime now) const = 0;
  // For the parents of clones.
  virtual SnapshotClient& get_snapshot_client() = 0;
  // Null unless the primary of `epoch` may copy into the import `volume` now.
  virtual ImportLease* find_import_lease(VolumeId volume, Epoch epoch) = 0;
  virtual BlockRepairer& get_repairer() = 0;
  virtual DamageTracker& get_damage_tracker() = 0;
  // Empty if this server has no replica of `volume`.
  virtual VolumeView get_view(VolumeId volume) const = 0;
  virtual proto::ServerCondition get_condition() const = 0;
  virtual SpaceShortage get_space_shortage() const = 0;
  // Counts the `size_bytes` of a log entry that the store has just received.
  virtual void record_stored_write(VolumeId volume, uint64_t size_bytes) = 0;
  // Counts the `size_bytes` that a fill is about to store. Returns false instead if the disk has no
  // spare space, and is a member of `volume` without a reservation.
  virtual bool try_claim_fill_space(VolumeId volume, uint64_t size_bytes) = 0;

  virtual std::shared_ptr<PeerLink> get_link(DiskId peer) = 0;

  // The control batch may be delayed during a mass failover. This sends it without that delay.
  virtual void expedite_control_batch() = 0;

  // Call Replica::handle_store_progress once all mutations so far are durable, and once the store
  // may accept data again.
  virtual void notify_when_durable(VolumeId volume) = 0;
  virtual void notify_when_writable(VolumeId volume) = 0;

  // The store lacks data that it once made durable. The server quarantines it.
  virtual void retire_disk(const std::string& reason) = 0;

  // Fills in reply.request_id.
  virtual void send_reply(const PendingRequest& request, ClientReply reply, Buffer payload) = 0;
  virtual ClientDirectory& get_clients() = 0;
};

}  // namespace buddy
