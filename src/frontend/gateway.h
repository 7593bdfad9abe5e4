#pragma once

// The gateway: serves volumes over NBD and vhost-user-blk, and hides failovers from their clients.

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/client.h"
#include "common/metrics.h"
#include "common/result.h"
#include "frontend/loop_group.h"
#include "frontend/replacement/replacement_link.h"
#include "runtime/async_descriptor.h"
#include "runtime/runtime.h"

namespace buddy {

class GuestStatisticsTable;
namespace vhost_user {
class GuestRegistry;
}

// The longest read or write that the gateway accepts.
inline constexpr uint64_t kMaxPayloadBytes = 32 * kMiB;
inline constexpr uint64_t kMinTotalBufferBytes = 4 * kMaxPayloadBytes;

struct GatewayOptions {
  // NBD has no retryable error, so a request that exceeds io_timeout closes its connection.
  ClientOptions client{.io_timeout = 30min};
  // "unix:/path" or "host:port". NBD has no authentication, so prefer Unix sockets and loopback.
  std::vector<std::string> listen_addresses = {"unix:/run/buddy/nbd.sock"};
  // Holds the vhost-user sockets.
  std::string socket_directory;
  // The members of the process's group may connect to its Unix sockets.
  bool has_group_access = false;
  // Holds the markers, the cached routes and the list of sockets, in files whose names start with
  // state_name.
  std::string state_directory;
  std::string state_name = "default";
  // Wildcard patterns of the programs that are identified by their process. A relay must not match,
  // because its guests would count as one client.
  std::vector<std::string> direct_clients = {
      "qemu-system-*", "qemu-kvm", "kvm",     "qemu-io", "qemu-img", "fio",       "nbdcopy",
      "nbdinfo",       "nbddump",  "nbdfuse", "nbdublk", "nbdsh",    "nbd-client"};

  size_t max_connection_count = 16384;
  // From the accept until an export is chosen, which includes the attach.
  Duration handshake_timeout = 60s;
  // Limits on the buffered payloads of requests and replies. A connection that reaches one is not
  // read until memory is released. The minimums are 32 MiB and 128 MiB.
  uint64_t max_connection_buffer_bytes = 64 * kMiB;
  uint64_t max_total_buffer_bytes = 1 * kGiB;
  // How long shut_down waits for outstanding requests.
  Duration shutdown_timeout = 10s;

  // Null with one loop.
  LoopGroup* loop_group = nullptr;
  size_t loop_index = 0;
  std::shared_ptr<vhost_user::GuestRegistry> guest_registry;  // Shared by the loops. May be null.
  // Null if the runtime has no descriptors, and so no vhost-user sockets.
  DescriptorLoop* descriptor_loop = nullptr;
};

// The path of the file of loop `options.loop_index` with this extension.
std::string get_state_file_path(const GatewayOptions& options, std::string_view extension);

// Destroying it is equivalent to a crash.
class Gateway {
 public:
  virtual ~Gateway() = default;

  // Stops accepting connections and requests, answers the outstanding requests, and closes the
  // connections, whose volumes stay attached. Then, or after shutdown_timeout, runs `on_stopped`,
  // which may destroy the gateway. Later calls are ignored.
  virtual void shut_down(std::function<void()> on_stopped) = 0;
  virtual void adopt_connection(std::unique_ptr<Stream> stream, const MovedConnection& moved) = 0;

  // Starts to pass the connections to the next process. The callbacks are ConnectionSender's.
  virtual void hand_over(ReplacementLink link, std::function<void()> on_released,
                         std::function<void()> on_finished) = 0;
  // Starts to take `groups` from the previous process. Call it before returning to the event loop
  // from start_gateway. The callback is ConnectionReceiver's.
  virtual void take_over(ReplacementLink link, const std::vector<proto::AnnouncedGroup>& groups,
                         std::function<void()> on_finished) = 0;
  // From the other process of those two. A vhost-user socket must directly follow take_over.
  virtual void handle_replacement_record(ReplacementRecord record) = 0;
  virtual void handle_predecessor_exit() = 0;

  // For an endpoint, gives its attachment a vhost-user socket, and returns the path. For a volume's
  // name, removes the sockets of its ended attachments. Requires options.descriptor_loop. The
  // callback may run inside this call.
  virtual void update_sockets(const std::string& name, Client::Callback<std::string> callback) = 0;
  // Includes the native client's metrics.
  virtual void collect_metrics(MetricList& metrics) const = 0;
  virtual GuestStatisticsTable& get_guest_statistics() = 0;
};

// Fails if an option is invalid or an address cannot be bound.
Result<std::unique_ptr<Gateway>> start_gateway(Runtime& runtime, const GatewayOptions& options);

// Serves the volumes of `client`, and ignores options.client.
Result<std::unique_ptr<Gateway>> start_gateway(Runtime& runtime, const GatewayOptions& options,
                                               std::unique_ptr<Client> client);

}  // namespace buddy
