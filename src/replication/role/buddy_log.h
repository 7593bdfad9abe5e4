#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "replication/role/local_log.h"
#include "rpc/peer_messages.h"

namespace buddy {

// The buddy's side of one epoch: stores the primary's entries in order and reports them durable.
// It is created right after Store::accept_prepare, and answers the prepare once that is durable.
class BuddyLog {
 public:
  BuddyLog(ReplicaHost& host, VolumeId volume, Epoch epoch, std::shared_ptr<PeerLink> link);

  Epoch get_epoch() const { return epoch_; }
  PeerLink& get_link() const { return *link_; }
  MonotonicTime get_start_time() const { return start_time_; }
  std::optional<MonotonicTime> get_prepare_durable_time() const { return prepare_durable_time_; }

  void handle_repeated_prepare();
  void handle_join();
  void handle_append(const Append& append, LogEntry entry);
  void handle_watermark(Sequence watermark);
  void handle_store_progress();

 private:
  Sequence get_received_sequence() const;
  void send_prepare_reply();
  void store_backlog();

  ReplicaHost& host_;
  const VolumeId volume_;
  const Epoch epoch_;
  const std::shared_ptr<PeerLink> link_;
  const MonotonicTime start_time_;
  const StorePosition prepare_position_;
  std::optional<MonotonicTime> prepare_durable_time_;
  // The latest Append's send_time minus the time of its arrival.
  Duration echo_offset_{};
  LocalLog log_;
  // Received entries that wait for their turn or for the store. The primary's tail limit bounds it.
  std::deque<LogEntry> backlog_;
};

}  // namespace buddy
