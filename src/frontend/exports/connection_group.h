#pragma once

// The connections that share one generation of an attachment (rules A3, B4 and B7). Only an
// identified process has more than one. A reader without an attachment is a group of its own.

#include <map>
#include <memory>
#include <set>

#include "frontend/exports/export_name.h"
#include "frontend/exports/marker_table.h"
#include "frontend/exports/peer.h"

namespace buddy {

// What the DeliveryTrackers of a group's connections share.
struct GroupDeliveries {
  WritePosition start;  // See DeliveredRange.
  // Of the open connections' writes whose replies the guest may lack.
  std::multiset<uint64_t> pending_numbers;
};

struct ConnectionGroup {
  enum class State {
    kOpening,  // Its marker is being synced, or the primary has not answered.
    kOpen,
    // Every connection has sent a disconnect command, and the primary is being told.
    kReleasing,
    kEnded,
  };

  // Whether the marker must outlast the group. The primary keeps an attachment that was resumed.
  bool may_client_return() const { return is_broken || (attachment && attachment->was_resumed()); }

  State state = State::kOpening;
  std::string export_name;
  ExportName name;              // Parsed from export_name.
  uint64_t rollback_count = 0;  // The volume's at the open.
  std::optional<ProcessId> process;
  std::shared_ptr<OpenVolume> volume;           // Null for a snapshot.
  std::shared_ptr<MarkerTable::Marker> marker;  // May be null unless the name needs one.
  // These two are set from kOpen on.
  std::shared_ptr<AttachedVolume> data;
  std::optional<proto::Attachment> attachment;

  // Those that may submit further requests, or whose requests precede a release.
  std::vector<PeerConnection*> connections;
  // A connection has ended without a disconnect command of its guest, which may therefore return.
  bool is_broken = false;
  GroupDeliveries deliveries;
  // A connection has moved to the gateway's next process, which ends the attachment.
  bool is_transferred = false;
  std::unique_ptr<RetriedChange> release;  // Only in kReleasing.
  std::function<void()> on_ended;
};

class ConnectionGroupTable {
 public:
  using GroupList = std::vector<std::shared_ptr<ConnectionGroup>>;

  // `on_group_ended` must not destroy the table.
  ConnectionGroupTable(Runtime& runtime, MarkerTable& markers,
                       std::function<void()> on_group_ended);

  bool is_empty() const { return groups_.empty(); }
  GroupList list_groups(const OpenVolume& volume) const;
  GroupList list_all_groups() const;

  // Between these calls, the gateway's previous process has a group of `path`, which no list shows.
  void begin_awaiting(const std::string& path) { awaited_paths_.insert(path); }
  void end_awaiting(const std::string& path);
  bool is_awaited(const std::string& path) const { return awaited_paths_.contains(path); }

  // Whether a watched volume has asked for a reconnect while `path` was awaited.
  bool has_missed_reconnect(const std::string& path) const { return missed_paths_.contains(path); }
  // Closes the connections of `volume` whenever that asks for a reconnect. add_group calls it.
  void watch_volume(OpenVolume& volume, const std::string& path);

  // `group` is in kOpening.
  std::shared_ptr<ConnectionGroup> add_group(ConnectionGroup group);
  // The group has no connection left. Releases its attachment unless it is broken.
  void finish_group(const std::shared_ptr<ConnectionGroup>& group);

  static void close_connections(const ConnectionGroup& group, std::string_view reason);
  static void request_reconnect(const ConnectionGroup& group);

 private:
  void remove_group(ConnectionGroup& group);

  Runtime& runtime_;
  MarkerTable& markers_;
  const std::function<void()> on_group_ended_;
  std::map<const OpenVolume*, GroupList> groups_;
  std::multiset<std::string> awaited_paths_;
  std::set<std::string> missed_paths_;
};

// One connection's membership of a group.
class ExportHandle {
 public:
  // `group` is in kOpen, and `connection` outlives the handle.
  ExportHandle(Runtime& runtime, ConnectionGroupTable& groups,
               std::shared_ptr<ConnectionGroup> group, PeerConnection& connection);
  ExportHandle(const ExportHandle&) = delete;
  ExportHandle& operator=(const ExportHandle&) = delete;
  ~ExportHandle() { handle_close(); }

  const ConnectionGroup& get_group() const { return *group_; }
  AttachedVolume& get_volume() const { return *group_->data; }
  GroupDeliveries& get_deliveries() const { return group_->deliveries; }
  // Whether the client can continue after the gateway has closed this connection.
  bool may_abort_connection() const;

  // The client has sent a disconnect command and its requests have finished, or it has never
  // learned of this open. Runs `on_released`, possibly inside this call, once another client may
  // take over or 3 s have passed, unless the handle has been destroyed. The release continues.
  void disconnect(const std::function<void()>& on_released = [] {});
  // The connection has closed. Does nothing after disconnect.
  void handle_close();
  // The connection has moved to the gateway's next process.
  void handle_transfer();
  // A request has failed, and may still take effect. Its client may repeat it only in a new
  // generation, so this closes every connection of the group.
  void abort_connections(std::string_view reason) const {
    ConnectionGroupTable::close_connections(*group_, reason);
  }

 private:
  Runtime& runtime_;
  ConnectionGroupTable& groups_;
  const std::shared_ptr<ConnectionGroup> group_;
  PeerConnection& connection_;
  std::unique_ptr<Timer> release_timer_;
  Lifetime lifetime_;
};

}  // namespace buddy
