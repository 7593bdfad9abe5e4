#include "daemon/gateway_loops.h"

#include <algorithm>
#include <filesystem>
#include <map>

#include "client/volume_throttle.h"
#include "common/check.h"
#include "common/checksum.h"
#include "common/log.h"
#include "frontend/commands/guest_statistics.h"
#include "frontend/exports/export_name.h"
#include "frontend/vhost_user/guest_registry.h"
#include "rpc/admin.pb.h"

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
  options_.guest_registry = std::make_shared<vhost_user::GuestRegistry>();
  options_.client.serve_request = std::bind_front(&GatewayLoops::serve_request, this);
  options_.client.shared_routes = &routes_;
  options_.client.shared_rate_limits = std::make_shared<SharedRateLimits>();
}

Result<> GatewayLoops::start() {
  RETURN_IF_ERROR(start_on(main_loop_, 0));
  GatewayOptions options = options_;
  for (options.loop_index = 1; options.loop_index < kLoopCount; ++options.loop_index) {
    std::error_code error;
    if (std::filesystem::exists(get_state_file_path(options, "markers"), error) ||
        std::filesystem::exists(get_state_file_path(options, "sockets"), error)) {
      ensure_started(options.loop_index);
    }
  }
  return {};
}

void GatewayLoops::shut_down(std::function<void()> on_stopped) {
  if (std::exchange(is_stopping_, true)) return;
  post_to_members([count_stop = make_barrier(running_count_, std::move(on_stopped))](
                      size_t, Member& member) { member.gateway->shut_down(count_stop); });
}

void GatewayLoops::hand_over(const RecordSender& send, std::function<void()> on_released,
                             std::function<void()> on_finished) {
  is_being_replaced_ = true;
  const auto count_release = make_barrier(running_count_, std::move(on_released));
  const auto count_finish = make_barrier(running_count_, std::move(on_finished));
  post_to_members([=](size_t index, Member& member) {
    member.gateway->hand_over({*member.loop, std::bind_front(send, index)}, count_release,
                              count_finish);
  });
}

Result<> GatewayLoops::take_over(RecordSender send, std::vector<ReplacementRecord> records,
                                 std::function<void()> on_finished) {
  // Loop 0 gets the handshakes.
  std::map<size_t, std::vector<proto::AnnouncedGroup>> groups_by_loop{{0, {}}};
  const auto records_by_loop =
      std::make_shared<std::array<std::vector<ReplacementRecord>, kLoopCount>>();
  for (ReplacementRecord& record : records) {
    const uint32_t index = record.message.loop_index();
    if (record.message.has_group()) groups_by_loop[index].push_back(record.message.group());
    if (!record.message.has_vhost_user_socket() && !record.message.has_acknowledgement()) continue;
    groups_by_loop.try_emplace(index);
    records_by_loop->at(index).push_back(std::exchange(record, {}));
  }
  const auto count_finish = make_barrier(groups_by_loop.size(), std::move(on_finished));
  for (const auto& [index, groups] : groups_by_loop) {
    Member& member = members_.at(index);
    member.on_started = [=, &member, index = index, groups = groups] {
      member.gateway->take_over({*member.loop, std::bind_front(send, index)}, groups, count_finish);
      for (ReplacementRecord& record : records_by_loop->at(index)) {
        member.gateway->handle_replacement_record(std::move(record));
      }
    };
  }
  RETURN_IF_ERROR(start());
  for (const auto& [index, groups] : groups_by_loop) {
    if (ensure_started(index)) continue;
    return make_error(ErrorCode::kIoError, "loop {} has connections, and cannot start", index);
  }
  for (ReplacementRecord& record : records) {
    if (record.message.has_connection()) deliver_record(std::move(record));
  }
  return {};
}

void GatewayLoops::deliver_record(ReplacementRecord record) {
  const proto::ReplacementMessage& message = record.message;
  if (message.has_started()) {
    return post_to_members([message](size_t, Member& member) {
      member.gateway->handle_replacement_record({message});
    });
  }
  const bool is_handshake = message.connection().has_nbd() && message.connection().group_id() == 0;
  Member& member = members_.at(is_handshake ? 0 : message.loop_index());
  CHECK(member.loop != nullptr);
  member.loop->post([&member, shared = std::make_shared<ReplacementRecord>(std::move(record))] {
    member.gateway->handle_replacement_record(std::move(*shared));
  });
}

void GatewayLoops::handle_predecessor_exit() {
  post_to_members([](size_t, Member& member) { member.gateway->handle_predecessor_exit(); });
}

void GatewayLoops::collect_metrics(std::function<void(MetricList)> on_collected) {
  std::vector<MetricSource> sources = list_metric_sources(
      [](Gateway& gateway, MetricList& metrics) { gateway.collect_metrics(metrics); });
  sources.push_back({&main_loop_, std::bind_front(&SharedRoutes::collect_metrics, &routes_)});
  collect_from_loops(main_loop_, sources,
                     [on_collected = std::move(on_collected)](MetricList samples) {
                       on_collected(combine_metrics(std::move(samples)));
                     });
}

// A volume is on one loop, so no samples need to be combined.
void GatewayLoops::collect_guest_metrics(std::function<void(MetricList)> on_collected) {
  const auto collect = [](Gateway& gateway, MetricList& metrics) {
    gateway.get_guest_statistics().collect_metrics(metrics);
  };
  collect_from_loops(main_loop_, list_metric_sources(collect), std::move(on_collected));
}

std::vector<MetricSource> GatewayLoops::list_metric_sources(void (*collect)(Gateway&,
                                                                            MetricList&)) {
  std::vector<MetricSource> sources;
  for (Member& member : members_) {
    if (member.loop == nullptr) continue;
    sources.push_back({member.loop, [&member, collect](MetricList& metrics) {
                         collect(*member.gateway, metrics);
                       }});
  }
  return sources;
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
    // Any loop passes a handshake to the next process, and a further one would open state files.
    const size_t index = is_being_replaced_ ? 0 : connection.loop_index;
    if (is_stopping_ || !ensure_started(index)) return;
    Member& member = members_[index];
    member.loop->post([&member, socket, connection] {
      member.gateway->adopt_connection(member.loop->adopt_socket(std::move(*socket)), connection);
    });
  });
  return true;
}

void GatewayLoops::serve_request(const proto::AdminRequest& request,
                                 std::function<void(const Result<proto::AdminReply>&)> callback) {
  const bool is_listing = request.has_list_guests();
  std::string name = is_listing ? request.list_guests().name() : request.check_sockets().name();
  if (request.has_open_socket()) name = request.open_socket().endpoint();
  const size_t index = get_loop_index(get_volume_name(name));
  if (is_stopping_ || is_being_replaced_ || !ensure_started(index)) {
    return callback(
        make_error(ErrorCode::kUnavailable, "the gateway's loop {} does not run", index));
  }
  const auto finish = [this,
                       callback = std::move(callback)](const Result<proto::AdminReply>& reply) {
    main_loop_.post([=] { callback(reply); });
  };
  Member& member = members_[index];
  member.loop->post([=, this, &member] {
    if (is_listing) {
      proto::AdminReply reply;
      proto::GuestList& list = *reply.mutable_guest_list();
      member.gateway->get_guest_statistics().list_guests(name, list);
      for (proto::GuestTraffic& guest : *list.mutable_guests())
        guest.set_gateway(options_.client.gateway_name);
      return finish(reply);
    }
    member.gateway->update_sockets(name, [finish](const Result<std::string>& result) {
      finish(result.map([](const std::string& path) {
        proto::AdminReply reply;
        reply.set_socket_path(path);
        return reply;
      }));
    });
  });
}

Result<> GatewayLoops::start_on(EventLoop& loop, size_t index) {
  GatewayOptions options = options_;
  options.loop_index = index;
  options.descriptor_loop = &loop;
  auto gateway = start_gateway(loop, options);
  RETURN_IF_ERROR(gateway);
  members_[index].loop = &loop;
  members_[index].gateway = std::move(*gateway);
  ++running_count_;
  if (members_[index].on_started) std::exchange(members_[index].on_started, nullptr)();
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

void GatewayLoops::post_to_members(const std::function<void(size_t, Member&)>& callback) {
  for (size_t index = 0; index < kLoopCount; ++index) {
    Member& member = members_[index];
    if (member.loop != nullptr) member.loop->post([=, &member] { callback(index, member); });
  }
}

std::function<void()> GatewayLoops::make_barrier(size_t count, std::function<void()> callback) {
  return [this, remaining_count = std::make_shared<std::atomic<size_t>>(count),
          callback = std::move(callback)] {
    if (--*remaining_count == 0) main_loop_.post(callback);
  };
}

}  // namespace buddy
