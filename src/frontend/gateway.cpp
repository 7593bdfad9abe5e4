#include "frontend/gateway.h"

#include <map>

#include "common/log.h"
#include "frontend/nbd/nbd_connection.h"

namespace buddy {
namespace {

Result<> validate_options(const GatewayOptions& options) {
  if (options.listen_addresses.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the gateway has no listen address");
  }
  if (options.max_connection_buffer_bytes < kMaxNbdPayloadBytes) {
    return make_error(ErrorCode::kInvalidArgument, "max_connection_buffer_bytes={} is below {}",
                      options.max_connection_buffer_bytes, kMaxNbdPayloadBytes);
  }
  if (options.max_total_buffer_bytes < kMinTotalBufferBytes) {
    return make_error(ErrorCode::kInvalidArgument, "max_total_buffer_bytes={} is below {}",
                      options.max_total_buffer_bytes, kMinTotalBufferBytes);
  }
  return {};
}

class NbdGateway final : public Gateway {
 public:
  NbdGateway(Runtime& runtime, const GatewayOptions& options, std::unique_ptr<Client> client)
      : client_(std::move(client)),
        snapshot_client_(create_snapshot_client(runtime, options.client)),
        context_{runtime,
                 options,
                 ExportTable(*client_, *snapshot_client_,
                             [this](const std::string& name) {
                               context_.sessions.close_connections(name);
                             }),
                 SessionTable(
                     runtime, context_.options, context_.exports,
                     [this] { context_.opener.retry_requests(); }, [this] { stop_if_drained(); },
                     [this](const auto& session, const auto& target) {
                       context_.arbiter.update_idle_holder(session, target);
                     }),
                 WriteArbiter(runtime, context_.options, context_.sessions,
                              [this] { stop_if_drained(); }),
                 ExportOpener(runtime, {context_.options, context_.sessions, context_.arbiter},
                              context_.exports),
                 MemoryBudget(
                     runtime, options.max_total_buffer_bytes, options.max_connection_buffer_bytes,
                     options.loop_group != nullptr ? &options.loop_group->memory_totals : nullptr),
                 {}},
        stop_timer_(runtime.create_timer([this] { std::exchange(on_stopped_, {})(); })) {}

  Result<> listen() {
    for (const std::string& address : context_.options.listen_addresses) {
      if (context_.options.loop_index == 0) {
        auto listener = context_.runtime.listen(
            address, [this, index = listeners_.size()](std::unique_ptr<Stream> stream) {
              accept(std::move(stream), index);
            });
        RETURN_IF_ERROR(listener);
        listeners_.push_back(std::move(*listener));
      }
      const auto session_file = context_.sessions.open_file(address);
      RETURN_IF_ERROR(session_file);
      session_files_.push_back(*session_file);
    }
    return {};
  }

  void shut_down(std::function<void()> on_stopped) override {
    if (std::exchange(is_stopping_, true)) return;
    listeners_.clear();
    on_stopped_ = std::move(on_stopped);
    stop_timer_->start(context_.options.shutdown_timeout);
    context_.sessions.verify_files();
    // An idle guest reconnects late, and its volume must not look unused meanwhile.
    context_.arbiter.retain_attachments();
    for (auto& [number, connection] : connections_) connection.shut_down();
    stop_if_drained();
  }

  void adopt_connection(std::unique_ptr<Stream> stream, const MovedConnection& moved) override {
    if (!is_stopping_)
      add_connection(std::move(stream), moved.address_index).continue_handshake(moved);
  }

  void collect_metrics(MetricList& metrics) const override {
    const GatewayCounters& counters = context_.counters;
    add_metric(metrics, "buddy_gateway_connections", "NBD connections.", connections_.size());
    add_metric(metrics, "buddy_gateway_buffer_bytes", "Memory reserved for requests and replies.",
               context_.memory.get_used_bytes());
    add_metric(metrics, "buddy_gateway_requests_total", "NBD commands.", counters.request_count);
    add_metric(metrics, "buddy_gateway_read_bytes_total", "Bytes read.", counters.read_bytes);
    add_metric(metrics, "buddy_gateway_written_bytes_total", "Bytes written.",
               counters.written_bytes);
    add_metric(metrics, "buddy_gateway_error_replies_total",
               "NBD commands that were answered with an error.", counters.error_reply_count);
    add_metric(metrics, "buddy_gateway_aborted_connections_total",
               "Connections closed by an I/O timeout, or by a fenced or deleted volume.",
               counters.aborted_connection_count);
    add_metric(metrics, "buddy_gateway_refused_connections_total",
               "Connections refused at the connection limit.", counters.refused_connection_count);
    client_->collect_metrics(metrics);
  }

 private:
  void accept(std::unique_ptr<Stream> stream, size_t address_index) {
    const LoopGroup* group = context_.options.loop_group;
    if ((group != nullptr ? group->connection_count.load() : connections_.size()) >=
        context_.options.max_connection_count) {
      ++context_.counters.refused_connection_count;
      return log_event(LogLevel::kWarning, "nbd_connection_refused", "max_connection_count={}",
                       context_.options.max_connection_count);
    }
    add_connection(std::move(stream), address_index).start_handshake();
  }

  NbdConnection& add_connection(std::unique_ptr<Stream> stream, size_t address_index) {
    if (LoopGroup* group = context_.options.loop_group) ++group->connection_count;
    const uint64_t number = ++last_connection_number_;
    return connections_
        .try_emplace(number, context_, std::move(stream), address_index,
                     *session_files_[address_index], [this, number] { remove_connection(number); })
        .first->second;
  }

  void remove_connection(uint64_t number) {
    if (LoopGroup* group = context_.options.loop_group) --group->connection_count;
    connections_.erase(number);
    stop_if_drained();
  }

  void stop_if_drained() {
    if (on_stopped_ && connections_.empty() && !context_.arbiter.has_unfinished_change() &&
        !context_.sessions.get_recorder().has_unfinished_update()) {
      context_.sessions.call_when_durable([this](const Result<>&) {
        if (on_stopped_) stop_timer_->start(Duration::zero());
      });
    }
  }

  std::unique_ptr<Client> client_;
  std::unique_ptr<SnapshotClient> snapshot_client_;
  GatewayContext context_;
  std::map<uint64_t, NbdConnection> connections_;
  uint64_t last_connection_number_ = 0;
  bool is_stopping_ = false;
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::vector<SessionFile*> session_files_;  // By listen address.
  std::function<void()> on_stopped_;
  std::unique_ptr<Timer> stop_timer_;
};

}  // namespace

Result<std::unique_ptr<Gateway>> start_gateway(Runtime& runtime, const GatewayOptions& options) {
  return start_gateway(runtime, options, create_client(runtime, options.client));
}

Result<std::unique_ptr<Gateway>> start_gateway(Runtime& runtime, const GatewayOptions& options,
                                               std::unique_ptr<Client> client) {
  RETURN_IF_ERROR(validate_options(options));
  auto gateway = std::make_unique<NbdGateway>(runtime, options, std::move(client));
  RETURN_IF_ERROR(gateway->listen());
  return gateway;
}

}  // namespace buddy
