#include "admin/admin_client.h"

#include <future>
#include <list>
#include <thread>

#include <fmt/ranges.h>

#include "admin/reply_merge.h"
#include "admin/snapshot_requests.h"
#include "client/reservation_codec.h"
#include "common/quantities.h"
#include "config/client_config.h"
#include "rpc/client_messages.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

constexpr Duration kPollInterval = 100ms;
// A gateway removes the attachment of a process shortly after that has exited.
constexpr Duration kDetachTimeout = 1s;
constexpr Duration kEpochChangeTimeout = 30s;
constexpr Duration kDetachPollInterval = 20ms;
// A primary may not have seen the end of the previous reservation yet, so a request is repeated.
constexpr Duration kReservationRetryTimeout = 3s;

struct PrimaryAccess {
  std::unique_ptr<Client> client;
  std::shared_ptr<OpenVolume> volume;  // Optional.
};

// For a failure to reach the primary.
Error make_unchecked_error(Error error, bool is_rollback) {
  if (!is_retryable(error.code)) return error;
  error.message = fmt::format(
      "cannot tell whether a client has the volume attached, so {}: {}",
      is_rollback ? "it is not rolled back" : "only a forced deletion (--force) is possible",
      error.message);
  return error;
}

}  // namespace

Result<std::unique_ptr<AdminClient>> AdminClient::connect(const std::filesystem::path& config_path,
                                                          Duration leader_timeout) {
  auto config = load_admin_config(config_path);
  RETURN_IF_ERROR(config);
  auto loop = create_event_loop();
  RETURN_IF_ERROR(loop);

  auto admin = std::make_unique<ClusterAdmin>(
      **loop, ClientOptions{.cells = config->cells, .credential = config->credential});
  auto client = std::make_unique<AdminClient>(**loop, *admin);
  client->key_path_ = std::filesystem::absolute(config->key_path).lexically_normal();
  client->leader_timeout_ = leader_timeout;
  client->wake_timer_ = (*loop)->create_timer([&loop = **loop] { loop.stop(); });
  client->own_loop_ = std::move(*loop);
  client->own_admin_ = std::move(admin);
  return client;
}

template <typename Value, typename Start>
Result<Value> AdminClient::wait_for_result(Start start) {
  const auto promise = std::make_shared<std::promise<Result<Value>>>();
  std::future<Result<Value>> future = promise->get_future();
  const auto finish = [promise, own_loop = own_loop_.get()](Result<Value> result) {
    promise->set_value(std::move(result));
    if (own_loop != nullptr) own_loop->stop();
  };
  if (own_loop_ == nullptr) {
    loop_.post([start = std::move(start), finish]() mutable { start(finish); });
  } else {
    start(finish);
    while (future.wait_for(0s) != std::future_status::ready) pause(kPollInterval);
  }
  return future.get();
}

std::vector<CellId> AdminClient::list_cells() {
  return selected_cell_ ? std::vector{*selected_cell_} : admin_.get_cells().list_cells();
}

Result<CellId> AdminClient::locate_volume(const std::string& name) {
  if (selected_cell_ || !has_several_cells()) return selected_cell_.value_or(kRootCell);
  return wait_for_result<CellId>(
      [&](auto callback) { admin_.locate_volume(name, make_timeouts(kReplyTimeout), callback); });
}

Result<proto::AdminReply> AdminClient::call(proto::AdminRequest request, Duration timeout) {
  Result<proto::AdminReply> reply = call_available_cells(std::move(request), timeout);
  if (reply) RETURN_IF_ERROR(check_complete(*reply));
  return reply;
}

Result<proto::AdminReply> AdminClient::call_available_cells(proto::AdminRequest request,
                                                            Duration timeout) {
  const CallTimeouts timeouts = request.has_roll_back_volume()
                                    ? CallTimeouts{timeout, leader_timeout_}
                                    : make_timeouts(timeout);
  if (expected_volume_ != VolumeId{}) request.set_expected_volume(to_integer(expected_volume_));
  Result<proto::AdminReply> reply = wait_for_result<proto::AdminReply>([&](auto callback) {
    admin_.call(std::move(request), {timeouts, selected_cell_}, callback);
  });
  if (reply && reply->has_volume()) {
    RETURN_IF_ERROR(
        check_volume_id(reply->volume().name(), VolumeId{reply->volume().id()}, expected_volume_));
  }
  return reply;
}

Result<proto::VolumeDescription> AdminClient::show_volume(const std::string& name) {
  proto::AdminRequest request;
  request.mutable_show_volume()->set_name(name);
  return call(std::move(request)).map([](const proto::AdminReply& reply) {
    return reply.volume();
  });
}

Result<> AdminClient::wait_for_cells(
    const std::function<bool(const proto::CellSummary&)>& has_followed, std::string_view change) {
  if (!has_several_cells()) return {};
  proto::AdminRequest request;
  request.mutable_list_cells();
  for (const MonotonicTime deadline = loop_.get_time() + leader_timeout_;; pause(kPollInterval)) {
    const Result<proto::AdminReply> reply = call(request);
    RETURN_IF_ERROR(reply);
    std::vector<uint32_t> cells;
    for (const proto::CellSummary& cell : reply->cell_list().cells()) {
      if (!cell.is_removed() && !has_followed(cell)) cells.push_back(cell.cell());
    }
    if (cells.empty()) return {};
    if (loop_.get_time() < deadline) continue;
    return make_error(ErrorCode::kTimeout,
                      "{} is recorded, but has not reached cell {}, where it takes effect once "
                      "that cell reaches the leader of cell 0",
                      change, fmt::join(cells, ", "));
  }
}

std::vector<proto::AdminReply> AdminClient::call_each_controller(proto::AdminRequest request,
                                                                 Duration timeout) {
  request.set_request_id(loop_.generate_random() | 1);
  std::vector<proto::AdminReply> replies;
  std::list<std::unique_ptr<Channel>> channels;  // Of the controllers that may still reply.
  const ClientOptions& options = admin_.get_cells().get_options();
  const auto cell = options.cells.find(selected_cell_.value_or(kRootCell));
  if (cell == options.cells.end()) return {};
  for (const std::string& address : cell->second) {
    const auto channel = channels.emplace(channels.end());
    const auto on_frame = [&, channel](Frame& frame) {
      proto::AdminReply reply;
      if (frame.type != FrameType::kAdminReply || !frame.decode_message(reply)) return;
      replies.push_back(std::move(reply));
      channels.erase(channel);
    };
    *channel = connect_channel(loop_, address, options.credential, Service::kController,
                               {.on_frame = on_frame, .on_closed = [&, channel](const Error&) {
                                  channels.erase(channel);
                                }});
    (*channel)->send_message(FrameType::kAdminRequest, request);
  }
  const MonotonicTime deadline = loop_.get_time() + timeout;
  while (!channels.empty() && loop_.get_time() < deadline) pause(kPollInterval);
  return replies;
}

template <typename Value, typename State, typename Start>
Result<Value> AdminClient::wait_with_state(Start start) {
  State state;
  Result<Value> result = wait_for_result<Value>([&](auto callback) { start(state, callback); });
  if (own_loop_ != nullptr) return result;
  // Only the loop's thread may destroy it.
  return wait_for_result<Value>([&](auto callback) {
    std::exchange(state, {});
    callback(std::move(result));
  });
}

template <typename Value, typename Start>
Result<Value> AdminClient::call_primary(const std::string& name, Duration timeout, Start start) {
  const Result<CellId> cell = locate_volume(name);
  RETURN_IF_ERROR(cell);
  return wait_with_state<Value, PrimaryAccess>([&](PrimaryAccess& access, auto callback) {
    auto client = admin_.get_cells().create_cell_client(*cell, limit_timeout(timeout));
    if (!client) return callback(tl::unexpected(client.error()));
    access.client = std::move(*client);
    start(access, callback);
  });
}

Result<SnapshotInfo> AdminClient::look_up_snapshot(const std::string& path) {
  const Result<CellId> cell = locate_volume(path.substr(0, path.find('@')));
  RETURN_IF_ERROR(cell);
  return wait_with_state<SnapshotInfo, std::unique_ptr<SnapshotClient>>(
      [&](auto& client, auto callback) {
        const ClientOptions& options = admin_.get_cells().get_options();
        const auto addresses = find_controllers(options.cells, *cell);
        if (!addresses) return callback(tl::unexpected(addresses.error()));
        client = create_snapshot_client(
            loop_, {.controller_addresses = *addresses,
                    .cells = *cell == kRootCell ? options.cells : CellAddresses(),
                    .credential = options.credential});
        client->look_up_snapshot(path, callback);
      });
}

Result<proto::ProcessStatus> AdminClient::find_gateway(const std::string& name) {
  // A gateway or a leader that has just started needs this long to hear of the other.
  constexpr Duration kReportTimeout = 2s;
  constexpr Duration kPollInterval = 50ms;
  proto::AdminRequest request;
  request.mutable_find_gateway()->set_name(name);
  for (Duration waited{};; waited += kPollInterval) {
    const auto reply = call(request);
    if (reply || reply.error().code != ErrorCode::kNotFound || waited >= kReportTimeout) {
      return reply.map([](const proto::AdminReply& found) { return found.gateway(); });
    }
    pause(kPollInterval);
  }
}

Result<> AdminClient::check_gateway(const std::string& name) {
  const Result<proto::ProcessStatus> gateway = find_gateway(name);
  if (gateway) return {};
  return make_error(gateway.error().code,
                    "no attachment names gateway {:?}, and that name may be wrong: {}", name,
                    gateway.error().message);
}

Result<FenceReport> AdminClient::fence_gateway(const std::string& gateway) {
  auto report =
      wait_with_state<FenceReport, std::unique_ptr<GatewayFence>>([&](auto& fence, auto callback) {
        fence =
            std::make_unique<GatewayFence>(admin_.get_cells(), gateway, callback, is_cancelled_);
      });
  if (report && report->check_complete(gateway) && !report->is_gateway_named)
    RETURN_IF_ERROR(check_gateway(gateway));
  return report;
}

Result<SnapshotGroup> AdminClient::create_snapshot_group(const std::vector<GroupMember>& members) {
  RETURN_IF_ERROR(validate_group(members));
  return wait_with_state<SnapshotGroup, std::unique_ptr<SnapshotGroupCreation>>([&](auto& creation,
                                                                                    auto callback) {
    creation = std::make_unique<SnapshotGroupCreation>(
        admin_, members, std::chrono::system_clock::now(), make_timeouts(kReplyTimeout), callback);
  });
}

Result<proto::AttachmentResult> AdminClient::change_attachments(
    const std::string& name, const proto::AttachmentChange& change, Duration timeout) {
  const auto start = [&](PrimaryAccess& access, auto callback) {
    access.client->open_volume(name, [&, callback](Result<std::shared_ptr<OpenVolume>> volume) {
      const Result<> identity = volume.and_then([&](const std::shared_ptr<OpenVolume>& open) {
        return check_volume_id(name, open->get_info().id, expected_volume_);
      });
      if (!identity) return callback(tl::unexpected(identity.error()));
      access.volume = std::move(*volume);
      access.volume->change_attachments(change, callback);
    });
  };
  return call_primary<proto::AttachmentResult>(name, timeout, start);
}

Result<> AdminClient::request_reconnect(const std::string& name) {
  // The primary waits for the clients both before and after the notice.
  return call_primary<void>(name, kDefaultLeaderTimeout + kClientPresenceTimeout,
                            [&](PrimaryAccess& access, auto callback) {
                              access.client->request_reconnect(name, expected_volume_, callback);
                            });
}

Result<> AdminClient::delete_volume(const std::string& name, bool is_forced) {
  proto::AdminRequest request;
  request.mutable_delete_volume()->set_name(name);
  const auto discard_reply = [](const proto::AdminReply&) {};
  if (!is_forced) return call_with_reservation(name, is_forced, request).map(discard_reply);
  const auto shown = show_volume(name);
  RETURN_IF_ERROR(shown);
  const VolumeId volume{shown->id()};
  request.set_expected_volume(to_integer(volume));
  // The reservation tells which clients the next volume of the name must refuse. Without it, that
  // volume refuses all clients of the bare name.
  if (shown->state() != proto::VOLUME_UNAVAILABLE) {
    const auto reserved = reserve_volume(*shown, /*is_rollback=*/false, is_forced);
    if (reserved) {
      proto::AdminRequest reserved_request = request;
      *reserved_request.mutable_delete_volume()->mutable_reservation() =
          encode_reservation(*reserved);
      const Result<proto::AdminReply> reply = call(reserved_request);
      if (reply || reply.error().code != ErrorCode::kFenced) return reply.map(discard_reply);
    }
  }
  return call(request).map(discard_reply);
}

Result<proto::AdminReply> AdminClient::roll_back_volume(const std::string& path, bool is_forced) {
  const auto request = make_rollback_request(path);
  RETURN_IF_ERROR(request);
  return call_with_reservation(request->roll_back_volume().volume(), is_forced, *request);
}

Result<proto::AdminReply> AdminClient::call_with_reservation(const std::string& name,
                                                             bool is_forced,
                                                             proto::AdminRequest request) {
  const bool is_rollback = request.has_roll_back_volume();
  proto::VolumeReservation& reservation =
      is_rollback ? *request.mutable_roll_back_volume()->mutable_reservation()
                  : *request.mutable_delete_volume()->mutable_reservation();
  std::optional<MonotonicTime> deadline;
  std::optional<uint64_t> table_version;
  while (true) {
    const auto shown = show_volume(name);
    RETURN_IF_ERROR(shown);
    // A repetition must not reach a later volume of that name.
    RETURN_IF_ERROR(check_volume_id(name, VolumeId{shown->id()}, VolumeId{reservation.volume()}));
    const Result<VolumeReservation> reserved = reserve_volume(*shown, is_rollback, is_forced);
    RETURN_IF_ERROR(reserved);
    if (table_version.value_or(reserved->table_version) != reserved->table_version) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "volume '{}' was used after the check for clients, so the request has changed nothing",
          name);
    }
    table_version = reserved->table_version;
    reservation = encode_reservation(*reserved);
    if (!deadline) deadline = loop_.get_time() + limit_timeout(kReservationRetryTimeout);
    Result<proto::AdminReply> reply = call(request, is_rollback ? kRollbackTimeout : kReplyTimeout);
    if (reply || reply.error().code != ErrorCode::kFenced) return reply;
    if (loop_.get_time() >= *deadline) {
      return tl::unexpected(Error{ErrorCode::kFailedPrecondition, reply.error().message});
    }
    pause(kDetachPollInterval);
  }
}

Result<VolumeReservation> AdminClient::reserve_volume(const proto::VolumeDescription& volume,
                                                      bool is_rollback, bool is_forced) {
  const std::string& name = volume.name();
  // The controller could not end a reservation of such a volume.
  if (volume.reason() == kUnconfirmedReason) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is unconfirmed after a restore{}", name,
                      is_rollback ? "" : ", so only a forced deletion (--force) is possible");
  }
  if (!volume.rollback_snapshot().empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is being rolled back", name);
  }
  if (volume.epoch() == 0)
    return VolumeReservation{VolumeId{volume.id()}};  // It has never started.
  const MonotonicTime deadline = loop_.get_time() + limit_timeout(2 * kDetachTimeout) / 2;
  while (true) {
    Result<VolumeReservation> reserved = call_primary<VolumeReservation>(
        name, is_forced && is_rollback ? kEpochChangeTimeout : kDefaultLeaderTimeout,
        [&](PrimaryAccess& access, auto callback) {
          access.client->reserve_volume(name, VolumeId{volume.id()}, is_forced, callback);
        });
    if (reserved) return reserved;
    if (reserved.error().code != ErrorCode::kAttachedElsewhere)
      return tl::unexpected(make_unchecked_error(reserved.error(), is_rollback));
    if (loop_.get_time() >= deadline) {
      return make_error(ErrorCode::kAttachedElsewhere,
                        "{}; stop and detach that client, or force the {} (--force)",
                        reserved.error().message, is_rollback ? "rollback" : "deletion");
    }
    pause(kDetachPollInterval);
  }
}

void AdminClient::pause(Duration duration) {
  if (own_loop_ == nullptr) return std::this_thread::sleep_for(duration);
  wake_timer_->start(duration);
  loop_.run();
}

CallTimeouts AdminClient::make_timeouts(Duration reply_timeout) const {
  return {.reply = limit_timeout(reply_timeout),
          .leader = leader_timeout_,
          .deadline = deadline_.value_or(MonotonicTime::max())};
}

// Leaves every step the time for an attempt.
Duration AdminClient::limit_timeout(Duration timeout) const {
  if (!deadline_) return timeout;
  return std::min(timeout, std::max<Duration>(*deadline_ - loop_.get_time(), kPollInterval));
}

}  // namespace buddy
