#pragma once

// Test doubles for a controller and for storage servers, on simulated hosts.

#include <deque>
#include <list>
#include <map>
#include <optional>

#include "attachment/attachment.pb.h"
#include "common/check.h"
#include "rpc/channel.h"
#include "rpc/client_messages.h"
#include "rpc/control.pb.h"

namespace buddy::test {

// Accepts channels at port 1. Closed channels stay in the list, so references remain valid.
class ScriptedEndpoint {
 public:
  ScriptedEndpoint(Runtime& runtime, Service service) : runtime_(runtime), service_(service) {
    start();
  }
  virtual ~ScriptedEndpoint() = default;

  void start() {
    listener_ = *runtime_.listen("0.0.0.0:1", [this](std::unique_ptr<Stream> stream) {
      std::unique_ptr<Channel>& channel = channels_.emplace_back();
      channel = accept_channel(
          runtime_, std::move(stream), Credential{}, service_,
          {.on_ready = [this, &channel] { handle_ready(*channel); },
           .on_frame = [this, &channel](Frame& frame) { handle_frame(*channel, frame); },
           .on_closed = [](const Error&) {}});
    });
  }

  void stop() {
    listener_.reset();
    channels_.clear();
  }

  size_t get_accepted_count() const { return channels_.size(); }

 protected:
  virtual void handle_ready(Channel&) {}
  virtual void handle_frame(Channel& channel, Frame& frame) = 0;

  Runtime& runtime_;
  const Service service_;
  std::unique_ptr<Listener> listener_;
  std::list<std::unique_ptr<Channel>> channels_;
};

// Disk n is at "server-n:1", unless it is in moved_disks.
class ScriptedController final : public ScriptedEndpoint {
 public:
  static constexpr int kDiskCount = 3;
  static constexpr int kPageSize = 2;

  explicit ScriptedController(Runtime& runtime)
      : ScriptedEndpoint(runtime, Service::kController), timer_(runtime.create_timer([this] {
          for (const auto& channel : channels_) handle_ready(*channel);
        })) {}

  void push_update(proto::RouteUpdate update) {
    for (int disk = 1; disk <= kDiskCount; ++disk) {
      proto::DiskAddress& entry = *update.add_addresses();
      entry.set_disk(disk);
      entry.set_address(moved_disks.contains(disk) ? moved_disks.at(disk)
                                                   : fmt::format("server-{}:1", disk));
    }
    for (const auto& channel : channels_) channel->send_message(FrameType::kRouteUpdate, update);
  }

  void push_route(const std::string& name) {
    proto::RouteUpdate update;
    *update.add_routes() = routes.at(name);
    push_update(update);
  }

  std::map<std::string, proto::Route> routes;
  std::map<std::string, proto::NameReferral> referrals;
  CellId cell = kRootCell;
  uint32_t cell_count = 0;
  std::map<int, std::string> moved_disks;
  std::vector<proto::RouteRequest> requests;

 private:
  void handle_ready(Channel& channel) override {
    proto::Leadership leadership;
    leadership.set_is_leader(true);
    leadership.set_term(1);
    leadership.set_cell(to_integer(cell));
    leadership.set_cell_count(cell_count);
    channel.send_message(FrameType::kLeadership, leadership);
    timer_->start(1s);
  }

  void handle_frame(Channel&, Frame& frame) override {
    proto::RouteRequest& request = requests.emplace_back();
    CHECK(frame.decode_message(request));
    proto::RouteUpdate update;
    for (const std::string& name : request.names()) {
      if (routes.contains(name)) {
        (*update.add_routes() = routes.at(name)).set_name(name);
      } else if (referrals.contains(name)) {
        (*update.add_referrals() = referrals.at(name)).set_name(name);
      } else {
        update.add_unknown_names(name);
      }
    }
    for (const auto& [name, route] : routes) {
      if (std::ranges::count(request.volumes(), route.volume()) > 0) *update.add_routes() = route;
    }
    if (request.has_list_names_after()) {
      proto::NamePage& page = *update.mutable_name_page();
      auto next = routes.upper_bound(request.list_names_after());
      while (next != routes.end() && page.names_size() < kPageSize) page.add_names(next++->first);
    }
    push_update(update);
  }

  std::unique_ptr<Timer> timer_;
};

// Echoes pings, and keeps each request until the test replies to it.
class ScriptedServer final : public ScriptedEndpoint {
 public:
  struct ReceivedRequest : ClientRequest {
    Buffer payload;
    Channel* channel = nullptr;

    void reply(ClientReply reply = {}, Buffer reply_payload = {}) const {
      reply.request_id = request_id;
      channel->send(reply, std::move(reply_payload));
    }
    // For a change. `generation` is also the table's version.
    void reply_with_generation(uint64_t generation, ReplyStatus status = ReplyStatus::kOk) const {
      proto::AttachmentResult result;
      result.mutable_table()->set_version(generation);
      result.mutable_attachment()->set_generation(generation);
      reply_with_result(result, status);
    }
    void reply_with_result(const proto::AttachmentResult& result,
                           ReplyStatus status = ReplyStatus::kOk) const {
      const std::string encoded = result.SerializeAsString();
      reply({.status = status}, Buffer::copy_from(std::as_bytes(std::span(encoded))));
    }
    proto::AttachmentChange decode_change() const {
      proto::AttachmentChange change;
      CHECK(operation == Operation::kChangeAttachments);
      CHECK(change.ParseFromArray(payload.data(), static_cast<int>(payload.size())));
      return change;
    }
  };

  explicit ScriptedServer(Runtime& runtime) : ScriptedEndpoint(runtime, Service::kServer) {}

  std::deque<ReceivedRequest> requests;
  // If set, it receives the requests instead.
  std::function<void(const ReceivedRequest&)> on_request;
  size_t ping_count = 0;
  ClientId last_client{};

 private:
  void handle_frame(Channel& channel, Frame& frame) override {
    if (frame.type == FrameType::kClientPing) {
      ++ping_count;
      channel.send_frame(frame.type, frame.header, std::move(frame.payload), Priority::kUrgent);
    }
    if (ClientHello hello; frame.type == hello.kType && frame.decode_header(hello))
      last_client = hello.client;
    if (frame.type != FrameType::kClientRequest) return;
    ClientRequest header;
    CHECK(frame.decode_header(header));
    const ReceivedRequest request{header, frame.payload, &channel};
    if (on_request) return on_request(request);
    requests.push_back(request);
  }
};

}  // namespace buddy::test
