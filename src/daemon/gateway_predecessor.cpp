#include "daemon/gateway_predecessor.h"

#include <sys/socket.h>

#include <algorithm>
#include <filesystem>

#include "daemon/background_process.h"
#include "daemon/replacement_channel.h"
#include "rpc/controller_connection.h"
#include "runtime/resolver.h"
#include "runtime/socket_address.h"

namespace buddy {
namespace {

// Together they stay below the time for which systemd and `buddy cluster` await a start.
constexpr Duration kJoinTimeout = 20s;
constexpr Duration kOfferTimeout = 20s;
constexpr Duration kSilentCellTimeout = 2s;
constexpr Duration kJoinCheckInterval = 1ms;

// No cell may refuse this process, which would take over connections that it cannot serve, and one
// must accept it. A silent cell prevents nothing, because the predecessor keeps what is
// unreachable.
Result<> check_join(EventLoop& loop, const ClientOptions& client) {
  const CellAddresses addresses_by_cell =
      client.cells.empty() ? CellAddresses{{kRootCell, client.controller_addresses}} : client.cells;
  std::vector<std::unique_ptr<ControllerConnection>> cells;
  for (const auto& [cell, addresses] : addresses_by_cell) {
    cells.push_back(connect_controllers(loop, addresses, client.credential,
                                        {.on_session_started = [] {}, .on_frame = [](Frame&) {}}));
  }
  const MonotonicTime start_time = loop.get_time();
  const auto timer = loop.create_timer([&] { loop.stop(); });
  while (true) {
    const size_t joined_count = std::ranges::count_if(cells, &ControllerConnection::has_session);
    const bool has_timed_out =
        loop.get_time() - start_time > (joined_count > 0 ? kSilentCellTimeout : kJoinTimeout);
    for (const auto& cell : cells) {
      if (cell->has_session()) continue;
      if (is_refusal(cell->get_last_error()) || (has_timed_out && joined_count == 0)) {
        return make_error(ErrorCode::kUnavailable, "this process cannot join the cluster: {}",
                          cell->get_last_error().message);
      }
    }
    if (joined_count == cells.size() || has_timed_out) return {};
    timer->start(kJoinCheckInterval);
    loop.run();
  }
}

void set_receive_timeout(const FileDescriptor& socket, Duration timeout) {
  const timeval value{.tv_sec = timeout / 1s};
  setsockopt(socket.get(), SOL_SOCKET, SO_RCVTIMEO, &value, sizeof(value));
}

Result<FileDescriptor> connect_predecessor(const std::string& address) {
  const Resolution resolution = resolve_address(address);
  if (!resolution) return tl::unexpected(resolution.error());
  FileDescriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (connect(connection.get(), resolution->front().get(), resolution->front().size) != 0) {
    return make_error(ErrorCode::kNotFound,
                      "no gateway with this name and state_directory runs, so omit --replace: {}",
                      describe_errno(errno));
  }
  set_receive_timeout(connection, kOfferTimeout);
  return connection;
}

Result<ListenerSockets> receive_offer(const FileDescriptor& socket) {
  ListenerSockets listeners;
  while (true) {
    Result<ReplacementRecord> record = receive_record(socket);
    if (!record) {
      return make_error(record.error().code,
                        "the running gateway is paused or stopping, or is still in another "
                        "replacement: {}",
                        record.error().message);
    }
    if (record->message.has_offer()) return listeners;
    if (!record->message.has_listener() || record->descriptors.empty()) continue;
    listeners[record->message.listener()] = std::move(record->descriptors.front());
  }
}

// Changes nothing in the running gateway.
Result<FileDescriptor> prepare_replacement(EventLoop& loop, const ClientOptions& client,
                                           const std::string& replacement_address,
                                           const std::vector<std::string>& listen_addresses) {
  RETURN_IF_ERROR(check_join(loop, client));
  Result<FileDescriptor> socket;
  Result<ListenerSockets> listeners;
  wait_until(
      [&] {
        socket = connect_predecessor(replacement_address);
        listeners = socket.and_then(receive_offer);
        return listeners || listeners.error().code != ErrorCode::kConnectionClosed;
      },
      kOfferTimeout);
  RETURN_IF_ERROR(listeners);
  for (const std::string& address : listen_addresses) {
    if (address.empty() || listeners->contains(get_listener_key(address))) continue;
    RETURN_IF_ERROR(loop.listen(address, [](std::unique_ptr<Stream>) {}));
  }
  loop.inherit_listeners(std::move(*listeners));
  return socket;
}

Result<> receive_announcements(Predecessor& predecessor) {
  set_receive_timeout(predecessor.socket, 0s);
  ReplacementRecord acceptance;
  acceptance.message.mutable_accept();
  RETURN_IF_ERROR(send_record(predecessor.socket, acceptance));
  while (true) {
    Result<ReplacementRecord> record = receive_record(predecessor.socket);
    RETURN_IF_ERROR(record);
    if (record->message.has_release()) return {};
    predecessor.records.push_back(std::move(*record));
  }
}

}  // namespace

std::string get_replacement_address(const GatewayOptions& options) {
  const auto directory = std::filesystem::absolute(options.state_directory);
  return "unix:" + (directory / (options.state_name + ".replace")).string();
}

Result<Predecessor> relieve_predecessor(EventLoop& loop, const ClientOptions& client,
                                        const std::string& replacement_address,
                                        const std::vector<std::string>& listen_addresses) {
  auto socket = prepare_replacement(loop, client, replacement_address, listen_addresses);
  if (!socket) {
    return make_error(socket.error().code, "nothing was replaced: {}", socket.error().message);
  }
  Predecessor predecessor{std::move(*socket)};
  if (const Result<> result = receive_announcements(predecessor); !result) {
    return make_error(result.error().code,
                      "the running gateway has stopped during its replacement, so start it without "
                      "--replace: {}",
                      result.error().message);
  }
  return predecessor;
}

}  // namespace buddy
