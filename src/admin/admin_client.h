#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "admin/cluster_admin.h"
#include "admin/gateway_fence.h"
#include "admin/snapshot_group.h"
#include "client/client.h"
#include "client/snapshot_client.h"
#include "rpc/admin.pb.h"
#include "runtime/io_uring_runtime.h"

namespace buddy {

// Sends administrative requests through a ClusterAdmin, one at a time, and blocks for the reply.
class AdminClient {
 public:
  static constexpr Duration kDefaultLeaderTimeout = 6s;
  static constexpr Duration kReplyTimeout = 60s;

  // Does not wait for a connection. A call fails after `leader_timeout` without a leader.
  static Result<std::unique_ptr<AdminClient>> connect(
      const std::filesystem::path& config_path, Duration leader_timeout = kDefaultLeaderTimeout);

  // For a thread other than the one that runs `loop` and `admin`, which several such clients may
  // share. call_each_controller, get_session_count and get_key_path are then unavailable.
  AdminClient(EventLoop& loop, ClusterAdmin& admin) : loop_(loop), admin_(admin) {}

  // Every later wait fails with kTimeout once `timeout` has passed, except the wait for the end of
  // a rollback, whose duration grows with the volume.
  void set_deadline(Duration timeout) { deadline_ = loop_.get_time() + timeout; }
  // A fence sends no further detach once `is_cancelled` returns true on the loop's thread.
  void set_cancellation_check(std::function<bool()> is_cancelled) {
    is_cancelled_ = std::move(is_cancelled);
  }
  // Every later call about a volume fails with kNameReused if its name belongs to another one.
  void expect_volume(VolumeId volume) { expected_volume_ = volume; }

  // Sets AdminCallOptions::cell for the later calls.
  void select_cell(std::optional<CellId> cell) { selected_cell_ = cell; }
  // The selected cell, or else all.
  std::vector<CellId> list_cells();
  bool has_several_cells() { return admin_.get_cells().has_several_cells(); }

  // A refusal becomes an Error, and so does a reply that lacks a cell.
  Result<proto::AdminReply> call(proto::AdminRequest request, Duration timeout = kReplyTimeout);
  Result<proto::VolumeDescription> show_volume(const std::string& name);
  // `path` is VOLUME@NAME.
  Result<SnapshotInfo> look_up_snapshot(const std::string& path);
  // Unlike call, also returns a reply with silent_cells.
  Result<proto::AdminReply> call_available_cells(proto::AdminRequest request,
                                                 Duration timeout = kReplyTimeout);
  // Waits until the root reports that each cell has followed its change. `change` words the error.
  Result<> wait_for_cells(const std::function<bool(const proto::CellSummary&)>& has_followed,
                          std::string_view change);
  // For a request that needs no leader, in the selected cell. Returns the replies that arrive
  // within `timeout`.
  std::vector<proto::AdminReply> call_each_controller(proto::AdminRequest request,
                                                      Duration timeout);

  // Asks the volume's primary. Fails with kTimeout if none answers within `timeout`.
  Result<proto::AttachmentResult> change_attachments(const std::string& name,
                                                     const proto::AttachmentChange& change,
                                                     Duration timeout = kDefaultLeaderTimeout);
  // The report may be incomplete.
  Result<FenceReport> fence_gateway(const std::string& gateway);
  // An empty name selects the only gateway.
  Result<proto::ProcessStatus> find_gateway(const std::string& name);
  // For a detach that has found no attachment there, as it would with a misspelled name.
  Result<> check_gateway(const std::string& name);
  Result<SnapshotGroup> create_snapshot_group(const std::vector<GroupMember>& members);
  // See Client::request_reconnect.
  Result<> request_reconnect(const std::string& name);
  // Without `is_forced`, fails unless the volume is known not to be attached.
  Result<> delete_volume(const std::string& name, bool is_forced);

  // Absolute.
  const std::filesystem::path& get_key_path() const { return key_path_; }

  // Keeps the connections alive for `duration`.
  void pause(Duration duration);
  // Increases when the selected cell's leader or the connection to it changes.
  uint64_t get_session_count() {
    return admin_.get_cells().get_session_count(selected_cell_.value_or(kRootCell));
  }

  // `path` is VOLUME@NAME. Without `is_forced`, fails like delete_volume.
  Result<proto::AdminReply> roll_back_volume(const std::string& path, bool is_forced);

 private:
  // Calls start(callback) on the loop's thread, and waits for the callback's result.
  template <typename Value, typename Start>
  Result<Value> wait_for_result(Start start);
  // Likewise with start(state, callback), and a State that lives on that thread meanwhile.
  template <typename Value, typename State, typename Start>
  Result<Value> wait_with_state(Start start);
  // Likewise with start(access, callback), and a new client of the cell of volume `name`.
  template <typename Value, typename Start>
  Result<Value> call_primary(const std::string& name, Duration timeout, Start start);
  Result<CellId> locate_volume(const std::string& name);
  // Sends a deletion or a rollback of volume `name` with a reservation from its primary.
  Result<proto::AdminReply> call_with_reservation(const std::string& name, bool is_forced,
                                                  proto::AdminRequest request);
  Result<VolumeReservation> reserve_volume(const proto::VolumeDescription& volume, bool is_rollback,
                                           bool is_forced);
  CallTimeouts make_timeouts(Duration reply_timeout) const;
  Duration limit_timeout(Duration timeout) const;

  std::filesystem::path key_path_;
  Duration leader_timeout_ = kDefaultLeaderTimeout;
  std::optional<MonotonicTime> deadline_;
  std::function<bool()> is_cancelled_ = [] { return false; };
  // These three are null if another thread runs the loop.
  std::unique_ptr<EventLoop> own_loop_;
  std::unique_ptr<Timer> wake_timer_;
  std::unique_ptr<ClusterAdmin> own_admin_;
  EventLoop& loop_;
  ClusterAdmin& admin_;
  std::optional<CellId> selected_cell_;
  VolumeId expected_volume_{};
};

}  // namespace buddy
