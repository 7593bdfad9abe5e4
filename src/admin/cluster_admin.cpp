#include "admin/cluster_admin.h"

#include "admin/clone_creation.h"
#include "admin/reply_merge.h"
#include "admin/server_location.h"
#include "admin/status_merge.h"
#include "admin/stop_selection.h"
#include "admin/volume_creation.h"
#include "rpc/duplicate_name.h"
#include "rpc/lineage.h"

namespace buddy {
namespace {

using Request = proto::AdminRequest;

// How long the search for a volume waits for the root before it asks every cell.
constexpr Duration kRootTimeout = 1s;

enum class Scope { kRoot, kAllCells, kVolume, kServer, kNewVolumes, kGateway, kGivenCell };

// The existing volume that `request` concerns, which for a clone is the parent. Empty if none.
std::string get_subject_volume(const Request& request) {
  switch (request.command_case()) {
    case Request::kShowVolume:
      return request.show_volume().name();
    case Request::kCheckSockets:
      return request.check_sockets().name();
    case Request::kListGuests:
      return request.list_guests().name();
    case Request::kResizeVolume:
      return request.resize_volume().name();
    case Request::kMoveVolume:
      return request.move_volume().name();
    case Request::kDeleteVolume:
      return request.delete_volume().name();
    case Request::kSetVolumeLimits:
      return request.set_volume_limits().name();
    case Request::kSetVolumeLabels:
      return request.set_volume_labels().name();
    case Request::kConfirmVolume:
      return request.confirm_volume().name();
    case Request::kCreateSnapshot:
      return request.create_snapshot().volume();
    case Request::kDeleteSnapshot:
      return request.delete_snapshot().volume();
    case Request::kDecideSnapshot:
      return request.decide_snapshot().volume();
    case Request::kRollBackVolume:
      return request.roll_back_volume().volume();
    case Request::kCreateVolumes:
      for (const proto::VolumeSpecification& volume : request.create_volumes().volumes()) {
        if (const auto parent = split_snapshot_path(volume.parent())) return parent->volume;
      }
      return "";
    default:
      return "";
  }
}

Scope get_scope(const Request& request) {
  if (!get_subject_volume(request).empty()) return Scope::kVolume;
  switch (request.command_case()) {
    case Request::kUpdateSettings:
    case Request::kChangeKeys:
    case Request::kFinalizeUpgrade:
    case Request::kListCells:
    case Request::kRemoveCell:
    case Request::kLocateVolumes:
    // Without a name, these only get their error.
    case Request::kShowVolume:
    case Request::kResizeVolume:
    case Request::kMoveVolume:
    case Request::kDeleteVolume:
    case Request::kSetVolumeLimits:
    case Request::kSetVolumeLabels:
    case Request::kConfirmVolume:
      return Scope::kRoot;
    case Request::kListVolumes:
    case Request::kTopVolumes:
    case Request::kGetStatus:
    case Request::kListServers:
    case Request::kGetBudget:
    case Request::kGetUpgradeStatus:
    case Request::kListKeys:
    case Request::kCheckStop:
    case Request::kClearSavedTails:
      return Scope::kAllCells;
    case Request::kSetServerMode:
      return Scope::kServer;
    case Request::kCreateVolumes:
      return Scope::kNewVolumes;
    case Request::kFindGateway:
    case Request::kOpenSocket:
      return Scope::kGateway;
    default:
      return Scope::kGivenCell;
  }
}

// Runs `callback` with the first success. Without any, the error of a cell that has not answered
// takes precedence over kNotFound.
void call_until_success(CellCalls& cells, const Request& request, const CallTimeouts& timeouts,
                        std::function<void(CellId, Result<proto::AdminReply>)> callback) {
  struct Search {
    decltype(callback) on_finished;  // Empty once it has run.
    CellReplies failures;
  };
  const auto search = std::make_shared<Search>(Search{std::move(callback)});
  const std::vector<CellId> asked_cells = cells.list_cells();
  for (const CellId cell : asked_cells) {
    cells.call_cell(cell, request, timeouts, [=, count = asked_cells.size()](auto reply) {
      if (!search->on_finished) return;
      if (reply) return std::exchange(search->on_finished, {})(cell, std::move(reply));
      search->failures.emplace(cell, std::move(reply));
      if (search->failures.size() < count) return;
      std::exchange(search->on_finished, {})(cell, merge_replies({}, std::move(search->failures)));
    });
  }
}

// Without the root's referral. A cell that knows of no duplicate has the only volume of that name.
void find_volume(CellCalls& cells, const std::string& name, const CallTimeouts& timeouts,
                 const ClusterAdmin::CellCallback& callback) {
  Request query;
  query.mutable_show_volume()->set_name(name);
  call_until_success(cells, query, timeouts, [callback, name](CellId cell, const auto& reply) {
    if (!reply || !reply->has_duplicate_name())
      return callback(reply.map([&](const auto&) { return cell; }));
    callback(tl::unexpected(make_duplicate_name_error(cell, name)));
  });
}

}  // namespace

void ClusterAdmin::call(Request request, const AdminCallOptions& options, AdminCallback callback) {
  const CallTimeouts& timeouts = options.timeouts;
  const Scope scope = get_scope(request);
  if (cells_.has_several_cells() && has_one_parent(request)) {
    return locate_volume(get_subject_volume(request), timeouts,
                         [=, this](const Result<CellId>& cell) {
                           if (!cell) return callback(tl::unexpected(cell.error()));
                           create_clones(cells_, request, *cell, options.cell, timeouts, callback);
                         });
  }
  if (options.cell || !cells_.has_several_cells() || scope == Scope::kRoot) {
    const bool needs_root = scope == Scope::kRoot || scope == Scope::kGateway;
    return cells_.call_cell(needs_root ? kRootCell : options.cell.value_or(kRootCell),
                            std::move(request), timeouts, std::move(callback));
  }
  const auto call_found_cell = [=, this](const Result<CellId>& cell) {
    if (!cell) return callback(tl::unexpected(cell.error()));
    cells_.call_cell(*cell, request, timeouts, callback);
  };
  Request query;
  switch (scope) {
    case Scope::kVolume:
      return locate_volume(get_subject_volume(request), timeouts, call_found_cell);
    case Scope::kServer:
      query.mutable_list_servers()->set_name(request.set_server_mode().name());
      return call_all(query, timeouts, [call_found_cell](const Result<proto::AdminReply>& records) {
        call_found_cell(records.and_then(locate_server));
      });
    case Scope::kNewVolumes:
      return create_volumes(cells_, request.create_volumes(), timeouts, std::move(callback));
    case Scope::kGateway:
      return call_about_gateway(request, timeouts, std::move(callback));
    case Scope::kAllCells:
      if (request.has_get_status()) return fetch_status(timeouts, std::move(callback));
      if (request.has_get_upgrade_status()) return fetch_upgrade(timeouts, std::move(callback));
      if (request.has_check_stop())
        return check_stop(request.check_stop(), timeouts, std::move(callback));
      return call_all(request, timeouts, std::move(callback));
    default:
      // The others have been removed.
      if (cells_.list_cells().size() == 1) return call_found_cell(kRootCell);
      return cells_.fail_call(
          {ErrorCode::kInvalidArgument,
           fmt::format("the cluster has {} cells, and this concerns one of them: pass --cell",
                       cells_.list_cells().size())},
          std::move(callback));
  }
}

void ClusterAdmin::locate_volume(const std::string& name, const CallTimeouts& timeouts,
                                 CellCallback callback) {
  Request query;
  query.mutable_locate_volumes()->add_names(name);
  const CallTimeouts root_timeouts = limit_timeouts(timeouts, kRootTimeout, kRootTimeout);
  cells_.call_cell(kRootCell, query, root_timeouts, [=, this](const auto& reply) {
    if (!reply && reply.error().code == ErrorCode::kAlreadyExists)
      return callback(tl::unexpected(reply.error()));
    const bool has_entry = reply && !reply->referrals().referrals().empty();
    if (has_entry && reply->referrals().referrals(0).has_cell())
      return callback(CellId{reply->referrals().referrals(0).cell()});
    if (!reply || has_entry) return find_volume(cells_, name, timeouts, callback);
    // A restored cell may have a volume whose name the root has released, for `volume confirm` or
    // `volume delete`. Otherwise the root words the error.
    find_volume(cells_, name, root_timeouts,
                [callback](const Result<CellId>& cell) { callback(cell.value_or(kRootCell)); });
  });
}

void ClusterAdmin::call_all(const Request& request, const CallTimeouts& timeouts,
                            AdminCallback callback) {
  cells_.call_cells(cells_.address_to_all(request), limit_to_survey(timeouts),
                    [request, callback = std::move(callback)](CellReplies replies) {
                      callback(merge_replies(request, std::move(replies)));
                    });
}

void ClusterAdmin::fetch_status(const CallTimeouts& timeouts, AdminCallback callback) {
  Request request;
  request.mutable_get_status();
  call_all(request, timeouts, [=, this](Result<proto::AdminReply> reply) {
    if (!reply) return callback(std::move(reply));
    const auto finish = [callback, reply = *reply](const Result<proto::AdminReply>& root) mutable {
      finish_status(root ? root->cell_list() : proto::CellList(), reply);
      callback(std::move(reply));
    };
    const auto& silent_cells = reply->silent_cells();
    if (silent_cells.empty() || CellId{silent_cells[0].cell()} == kRootCell)
      return AdminCallback(finish)(proto::AdminReply());
    Request query;
    query.mutable_list_cells();
    cells_.call_cell(kRootCell, query, limit_to_survey(timeouts), finish);
  });
}

// The root knows the outdated processes of the cells that report to it, but not their releases.
void ClusterAdmin::fetch_upgrade(const CallTimeouts& timeouts, AdminCallback callback) {
  Request request;
  request.mutable_get_status();
  call_all(request, timeouts, [=, this](const Result<proto::AdminReply>& all) {
    if (!all) return callback(all);
    Request query;
    query.mutable_get_upgrade_status();
    cells_.call_cell(kRootCell, query, timeouts, [=](Result<proto::AdminReply> reply) {
      if (reply) {
        *reply->mutable_upgrade_status()->mutable_versions() = all->status().versions();
        *reply->mutable_silent_cells() = all->silent_cells();
      }
      callback(std::move(reply));
    });
  });
}

void ClusterAdmin::check_stop(const proto::CheckStop& selection, const CallTimeouts& timeouts,
                              AdminCallback callback) {
  const auto check_cells = [=, this](const Result<CellRequests>& requests) {
    if (!requests) return callback(tl::unexpected(requests.error()));
    cells_.call_cells(*requests, timeouts, [callback](CellReplies replies) {
      for (const auto& [cell, reply] : replies) {
        if (!reply) return callback(reply);
      }
      callback(merge_replies({}, std::move(replies)));
    });
  };
  Request query;
  query.mutable_list_servers();
  call_all(query, timeouts, [=, this](const Result<proto::AdminReply>& servers) {
    if (!servers) return callback(servers);
    fetch_status(timeouts, [=](const Result<proto::AdminReply>& status) {
      check_cells(status.and_then([&](const proto::AdminReply& reply) {
        return split_stop_selection(selection, *servers, reply.status());
      }));
    });
  });
}

// Only the root knows all gateways, and so whether there is only one. Another cell knows those that
// use it.
void ClusterAdmin::call_about_gateway(const Request& request, const CallTimeouts& timeouts,
                                      AdminCallback callback) {
  const bool is_named = request.has_open_socket() || !request.find_gateway().name().empty();
  const CallTimeouts root_timeouts =
      is_named ? limit_timeouts(timeouts, kRootTimeout, kRootTimeout) : timeouts;
  cells_.call_cell(kRootCell, request, root_timeouts, [=, this](Result<proto::AdminReply> reply) {
    if (reply || !is_retryable(reply.error().code)) return callback(std::move(reply));
    if (!is_named) {
      reply.error().message += "; without that cell, pass --gateway";
      return callback(std::move(reply));
    }
    call_until_success(cells_, request, timeouts,
                       [callback](CellId, auto found) { callback(std::move(found)); });
  });
}

}  // namespace buddy
