#include "frontend/gateway.h"

#include <algorithm>
#include <filesystem>
#include <map>

#include "common/log.h"
#include "frontend/nbd/nbd_connection.h"
#include "frontend/replacement/connection_receiver.h"
#include "frontend/replacement/connection_sender.h"
#include "frontend/vhost_user/socket_table.h"

namespace buddy {
namespace {

Result<> validate_options(const GatewayOptions& options) {
  if (options.listen_addresses.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the gateway has no listen address");
  }
  if (options.max_connection_buffer_bytes < kMaxPayloadBytes) {
    return make_error(ErrorCode::kInvalidArgument, "max_connection_buffer_bytes={} is below {}",
                      options.max_connection_buffer_bytes, kMaxPayloadBytes);
  }
  if (options.max_total_buffer_bytes < kMinTotalBufferBytes) {
    return make_error(ErrorCode::kInvalidArgument, "max_total_buffer_bytes={} is below {}",
                      options.max_total_buffer_bytes, kMinTotalBufferBytes);
  }
  return {};
}

class LoopGateway final : public Gateway {
 public:
  LoopGateway(Runtime& runtime, const GatewayOptions& options, std::unique_ptr<Client> client)
      : client_(std::move(client)),
        snapshot_client_(create_snapshot_client(runtime, options.client)),
        context_{runtime,
                 options,
                 *client_,
                 *snapshot_client_,
                 MarkerTable(runtime, *client_, options.client.gateway_name),
                 ConnectionGroupTable(runtime, context_.markers, [this] { stop_if_drained(); }),
                 ExportOpener({runtime, context_.options, *client_, *snapshot_client_,
                               context_.markers, context_.groups}),
                 MemoryBudget(
                     runtime, options.max_total_buffer_bytes, options.max_connection_buffer_bytes,
                     options.loop_group != nullptr ? &options.loop_group->memory_totals : nullptr),
                 {}},
        stop_timer_(runtime.create_timer([this] { std::exchange(on_stopped_, {})(); })) {
    if (options.client.cells.size() > 1) context_.memory.limit_each_cell();
  }

  // The destruction of the connections must not continue a shutdown.
  ~LoopGateway() override { on_stopped_ = nullptr; }

  Result<> start() {
    for (const std::string& address : context_.options.listen_addresses) {
      if (context_.options.loop_index != 0) break;
      auto listener = context_.runtime.listen(address, std::bind_front(&LoopGateway::accept, this));
      RETURN_IF_ERROR(listener);
      listeners_.push_back(std::move(*listener));
    }
    if (DescriptorLoop* loop = context_.options.descriptor_loop) {
      sockets_ =
          std::make_unique<vhost_user::SocketTable>(context_, *loop, [this] { stop_if_drained(); });
      RETURN_IF_ERROR(sockets_->open_file(get_state_file_path(context_.options, "sockets")));
    }
    return context_.markers.open_file(get_state_file_path(context_.options, "markers"));
  }

  void shut_down(std::function<void()> on_stopped) override {
    if (std::exchange(is_stopping_, true)) return;
    listeners_.clear();
    receiver_.reset();
    on_stopped_ = std::move(on_stopped);
    stop_timer_->start(context_.options.shutdown_timeout);
    context_.markers.verify_file();
    for (auto& [number, connection] : connections_) connection.shut_down();
    if (sockets_) sockets_->shut_down();
    stop_if_drained();
  }

  void adopt_connection(std::unique_ptr<Stream> stream, const MovedConnection& moved) override {
    if (!is_stopping_) add_connection(std::move(stream)).continue_handshake(moved);
  }

  void hand_over(ReplacementLink link, std::function<void()> on_released,
                 std::function<void()> on_finished) override {
    receiver_.reset();
    const auto count_release = [remaining_count = std::make_shared<int>(2),
                                on_released = std::move(on_released)] {
      if (--*remaining_count == 0) on_released();
    };
    sockets_ ? sockets_->hand_over(link.send, count_release) : count_release();
    sender_.emplace(context_, std::move(link),
                    ConnectionSender::Handlers{[this] { return list_handshakes(); }, count_release,
                                               std::move(on_finished)});
  }

  void take_over(ReplacementLink link, const std::vector<proto::AnnouncedGroup>& groups,
                 std::function<void()> on_finished) override {
    ConnectionReceiver::Handlers handlers{
        std::bind_front(&LoopGateway::adopt_transferred, this, std::ref(link.loop)),
        std::move(on_finished)};
    receiver_.emplace(context_, std::move(link), groups, std::move(handlers));
  }

  void handle_replacement_record(ReplacementRecord record) override {
    if (record.message.has_vhost_user_socket())
      return sockets_->take_over_socket(std::move(record));
    if (sender_) sender_->handle_message(record.message);
    if (receiver_) receiver_->handle_record(std::move(record));
  }

  void handle_predecessor_exit() override {
    if (receiver_) receiver_->handle_predecessor_exit();
  }

  void update_sockets(const std::string& name, Client::Callback<std::string> callback) override {
    sockets_->update_sockets(name, std::move(callback));
  }

  GuestStatisticsTable& get_guest_statistics() override { return context_.guests; }

  void collect_metrics(MetricList& metrics) const override {
    const GatewayCounters& counters = context_.counters;
    add_metric(metrics, "buddy_gateway_connections", "NBD connections.", connections_.size());
    add_metric(metrics, "buddy_gateway_vhost_user_sockets", "vhost-user sockets.",
               sockets_ ? sockets_->count_sockets() : 0);
    add_metric(metrics, "buddy_gateway_vhost_user_connections", "vhost-user connections.",
               sockets_ ? sockets_->count_connections() : 0);
    add_metric(metrics, "buddy_gateway_buffer_bytes", "Memory reserved for requests and replies.",
               context_.memory.get_used_bytes());
    add_metric(metrics, "buddy_gateway_requests_total", "Requests of guests.",
               counters.request_count);
    add_metric(metrics, "buddy_gateway_read_bytes_total", "Bytes read.", counters.read_bytes);
    add_metric(metrics, "buddy_gateway_written_bytes_total", "Bytes written.",
               counters.written_bytes);
    add_metric(metrics, "buddy_gateway_error_replies_total",
               "Requests that were answered with an error.", counters.error_reply_count);
    add_metric(metrics, "buddy_gateway_aborted_connections_total",
               "Connections closed by an I/O timeout, or by a fenced or deleted volume.",
               counters.aborted_connection_count);
    add_metric(metrics, "buddy_gateway_refused_connections_total",
               "Connections refused at the connection limit.", counters.refused_connection_count);
    client_->collect_metrics(metrics);
  }

 private:
  void accept(std::unique_ptr<Stream> stream) {
    const LoopGroup* group = context_.options.loop_group;
    if ((group != nullptr ? group->connection_count.load() : connections_.size()) >=
        context_.options.max_connection_count) {
      ++context_.counters.refused_connection_count;
      return log_event(LogLevel::kWarning, "nbd_connection_refused", "max_connection_count={}",
                       context_.options.max_connection_count);
    }
    add_connection(std::move(stream)).start_handshake();
  }

  std::vector<TransferableConnection*> list_handshakes() {
    std::vector<TransferableConnection*> handshakes;
    for (auto& [number, connection] : connections_) {
      if (connection.is_in_handshake()) handshakes.push_back(&connection);
    }
    if (sockets_) sockets_->list_connections_outside_groups(handshakes);
    return handshakes;
  }

  void adopt_transferred(EventLoop& loop, const std::shared_ptr<ConnectionGroup>& group,
                         std::vector<ReplacementRecord> records) {
    const auto vhost_user_records = std::ranges::stable_partition(
        records, [](const auto& record) { return record.message.connection().has_nbd(); });
    for (ReplacementRecord& record : vhost_user_records)
      sockets_->adopt_connection(group, std::move(record));
    records.erase(vhost_user_records.begin(), records.end());
    std::vector<NbdConnection*> adopted;
    for (ReplacementRecord& record : records) {
      adopted.push_back(&add_connection(loop.adopt_socket(std::move(record.descriptors.at(0)))));
      if (group != nullptr) adopted.back()->join_group(group, record.message.connection().nbd());
    }
    for (size_t index = 0; index < records.size(); ++index) {
      adopted[index]->continue_transferred(records[index].message.connection());
    }
  }

  NbdConnection& add_connection(std::unique_ptr<Stream> stream) {
    if (LoopGroup* group = context_.options.loop_group) ++group->connection_count;
    const uint64_t number = ++last_connection_number_;
    return connections_
        .try_emplace(number, context_, std::move(stream),
                     [this, number] { remove_connection(number); })
        .first->second;
  }

  void remove_connection(uint64_t number) {
    if (LoopGroup* group = context_.options.loop_group) --group->connection_count;
    connections_.erase(number);
    stop_if_drained();
  }

  void stop_if_drained() {
    if (on_stopped_ && connections_.empty() && context_.groups.is_empty() &&
        (!sockets_ || sockets_->is_idle())) {
      context_.markers.call_when_durable([this](const Result<>&) {
        if (on_stopped_) stop_timer_->start(Duration::zero());
      });
    }
  }

  std::unique_ptr<Client> client_;
  std::unique_ptr<SnapshotClient> snapshot_client_;
  std::function<void()> on_stopped_;
  GatewayContext context_;
  std::map<uint64_t, NbdConnection> connections_;
  std::optional<ConnectionSender> sender_;
  std::optional<ConnectionReceiver> receiver_;
  std::unique_ptr<vhost_user::SocketTable> sockets_;
  uint64_t last_connection_number_ = 0;
  bool is_stopping_ = false;
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::unique_ptr<Timer> stop_timer_;
};

}  // namespace

std::string get_state_file_path(const GatewayOptions& options, std::string_view extension) {
  return std::filesystem::path(options.state_directory) /
         fmt::format("{}.{}.{}", options.state_name, options.loop_index, extension);
}

Result<std::unique_ptr<Gateway>> start_gateway(Runtime& runtime, const GatewayOptions& options) {
  ClientOptions client_options = options.client;
  client_options.route_cache_path = get_state_file_path(options, "routes");
  return start_gateway(runtime, options, create_client(runtime, client_options));
}

Result<std::unique_ptr<Gateway>> start_gateway(Runtime& runtime, const GatewayOptions& options,
                                               std::unique_ptr<Client> client) {
  RETURN_IF_ERROR(validate_options(options));
  auto gateway = std::make_unique<LoopGateway>(runtime, options, std::move(client));
  RETURN_IF_ERROR(gateway->start());
  return gateway;
}

}  // namespace buddy
