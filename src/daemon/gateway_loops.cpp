#include "daemon/gateway_loops.h"

#include <algorithm>
#include <filesystem>

#include "client/volume_throttle.h"
#include "common/checksum.h"
#include "common/log.h"

namespace buddy {
namespace {

// Adds up the loops' samples. A metric that is a condition holds if it does in every sample.
MetricList combine_metrics(MetricList samples) {
  MetricList metrics;
  for (Metric& sample : samples) {
    const auto metric = std::ranges::find_if(metrics, [&](const Metric& other) {
      return other.name == sample.name && other.labels == sample.labels;
    });
    if (metric == metrics.end()) {
      metrics.push_back(std::move(sample));
    } else if (sample.name.ends_with("_connected")) {
      metric->value = std::min(metric->value, sample.value);
    } else {
      metric->value += sample.value;
    }
  }
  return metrics;
}

void post_callback(Runtime& loop, std::function<void()> callback) {
  dynamic_cast<EventLoop&>(loop).post(std::move(callback));
}

}  // namespace

GatewayLoops::GatewayLoops(EventLoop& main_loop, GatewayOptions options)
    : main_loop_(main_loop), routes_(main_loop, post_callback), options_(std::move(options)) {
  options_.loop_group = this;
  options_.client.shared_routes = &routes_;
  options_.client.shared_rate_limits = std::make_shared<SharedRateLimits>();
}

Result<> GatewayLoops::start() {
  RETURN_IF_ERROR(start_on(main_loop_, 0));
  GatewayOptions options = options_;
  for (options.loop_index = 1; options.loop_index < kLoopCount; ++options.loop_index) {
    std::error_code error;
    if (std::filesystem::exists(get_state_file_path(options, "markers"), error)) {
      ensure_started(options.loop_index);
    }
  }
  return {};
}

void GatewayLoops::shut_down(std::function<void()> on_stopped) {
  if (std::exchange(is_stopping_, true)) return;
  const auto count_stop = [this, on_stopped = std::move(on_stopped)] {
    if (--running_count_ == 0) on_stopped();
  };
  for (Member& member : members_) {
    if (member.loop == nullptr) continue;
    member.loop->post([=, this, &member] {
      member.gateway->shut_down([=, this] { main_loop_.post(count_stop); });
    });
  }
}

void GatewayLoops::collect_metrics(std::function<void(MetricList)> on_collected) {
  std::vector<MetricSource> sources{
      {&main_loop_, std::bind_front(&SharedRoutes::collect_metrics, &routes_)}};
  for (Member& member : members_) {
    if (member.loop == nullptr) continue;
    sources.push_back({member.loop, [&member](MetricList& metrics) {
                         member.gateway->collect_metrics(metrics);
                       }});
  }
  collect_from_loops(main_loop_, sources,
                     [on_collected = std::move(on_collected)](MetricList samples) {
                       on_collected(combine_metrics(std::move(samples)));
                     });
}

size_t GatewayLoops::get_loop_index(const std::string& volume_name) {
  return compute_checksum(std::as_bytes(std::span(volume_name))) % kLoopCount;
}

bool GatewayLoops::try_move_connection(size_t source_index, Stream& stream,
                                       const MovedConnection& connection) {
  const auto socket =
      std::make_shared<FileDescriptor>(members_[source_index].loop->try_release_socket(stream));
  if (!socket->is_open()) return false;
  main_loop_.post([this, socket, connection] {
    if (is_stopping_ || !ensure_started(connection.loop_index)) return;
    Member& member = members_[connection.loop_index];
    member.loop->post([&member, socket, connection] {
      member.gateway->adopt_connection(member.loop->adopt_socket(std::move(*socket)), connection);
    });
  });
  return true;
}

Result<> GatewayLoops::start_on(EventLoop& loop, size_t index) {
  GatewayOptions options = options_;
  options.loop_index = index;
  auto gateway = start_gateway(loop, options);
  RETURN_IF_ERROR(gateway);
  members_[index].loop = &loop;
  members_[index].gateway = std::move(*gateway);
  ++running_count_;
  return {};
}

bool GatewayLoops::ensure_started(size_t index) {
  Member& member = members_[index];
  if (member.loop != nullptr) return true;
  member.thread = std::make_unique<LoopThread>();
  const Result<> result =
      member.thread->start([&](EventLoop& loop) { return start_on(loop, index); },
                           [&member] { member.gateway.reset(); });
  if (result) return true;
  log_event(LogLevel::kError, "gateway_loop_failed", "loop={} error=\"{}\"", index,
            result.error().message);
  member.thread.reset();
  return false;
}

}  // namespace buddy
