// No administrative request, route request or client request may crash a controller or a server,
// or keep it from starting again. A key that may neither manage nor use the volume changes nothing.

#include "common/check.h"
#include "rpc/admin_ticket.h"
#include "rpc/client_messages.h"
#include "rpc/rights.h"
#include "simulator/cluster/deployment.h"
#include "simulator/random_message.h"

namespace buddy {
namespace {

constexpr size_t kMaxRequestCount = 24;
constexpr size_t kMaxPayloadWordCount = 16;

Credential consume_credential(FuzzedDataProvider& input) {
  const KeyRole role =
      input.PickValueInArray({KeyRole::kAdministrator, KeyRole::kAdministrator, KeyRole::kServer,
                              KeyRole::kGateway, KeyRole::kOrchestrator, KeyRole::kReadOnly});
  return derive_credential(Deployment::get_credential(), {"sender", role});
}

class RequestSender {
 public:
  explicit RequestSender(FuzzedDataProvider& input) : input_(input) {
    CHECK(world_.run_until([this] { return cluster_.get_state().disks.size() == 3; }, 60s));
    execute_request(make_create_request("disk", kMiB));
    proto::AdminRequest request;
    request.mutable_create_snapshot()->set_volume("disk");
    request.mutable_create_snapshot()->set_name("first");
    execute_request(request);

    const ClusterState& state = cluster_.get_state();
    const Volume& volume = *state.volumes.find(state.volume_ids.at("disk"));
    volume_ = volume.id;
    last_change_id_ = state.recent_requests.back().id();
    last_reply_.epoch = volume.epoch;
    for (const DiskId disk : {volume.primary, volume.buddy}) {
      servers_.push_back(open_channel(state.disks.find(disk)->address, Service::kServer));
      servers_.back()->send(
          ClientHello{.client = ClientId{consume_number(input) ^ 1}, .server = disk});
    }
    for (const std::string& address : cluster_.get_controller_addresses())
      controllers_.push_back(open_channel(address, Service::kController));
  }

  void send_random_request() {
    (this->*input_.PickValueInArray({&RequestSender::send_client_request,
                                     &RequestSender::send_admin_request,
                                     &RequestSender::send_route_request}))();
    world_.run_for(input_.PickValueInArray<Duration>({30ms, 0ms}));
  }

  void verify_restart() {
    world_.run_for(200ms);
    if (is_sender_powerless())
      CHECK_EQ(cluster_.get_state().recent_requests.back().id(), last_change_id_);
    for (SimulatedProcess* process : cluster_.list_processes()) {
      process->kill();
      process->start();
    }
    proto::AdminRequest request;
    request.mutable_get_status();
    execute_request(request);
    world_.run_for(200ms);
  }

 private:
  bool is_sender_powerless() const {
    const Principal principal = credential_.get_key()->principal;
    return !has_right(principal, Right::kManageVolumes) &&
           !has_right(principal, Right::kUseAnyVolume);
  }

  void handle_admin_reply(const Frame& frame) {
    proto::AdminReply reply;
    CHECK(frame.decode_message(reply));
    if (reply.request_id() == admin_request_.request_id() && reply.has_ticket() &&
        adopt_ticket(admin_request_, reply))
      send_to_controllers(FrameType::kAdminRequest, admin_request_);
  }

  void send_to_controllers(FrameType type, const google::protobuf::Message& message) {
    for (const auto& channel : controllers_) channel->send_message(type, message);
  }

  void execute_request(const proto::AdminRequest& request) {
    // The cluster's own administrator repeats malformed requests, which close its connection.
    SimulatedAdministrator administrator(host_, cluster_.get_controller_addresses(),
                                         Deployment::get_credential());
    bool has_reply = false;
    administrator.submit_request(request, [&](const auto& reply) {
      CHECK(reply.has_value());
      has_reply = true;
    });
    CHECK(world_.run_until([&] { return has_reply; }, 60s));
  }

  std::unique_ptr<Channel> open_channel(const std::string& address, Service service) {
    const auto on_frame = [this](Frame& frame) {
      if (frame.type == FrameType::kAdminReply) return handle_admin_reply(frame);
      ClientReply reply;
      if (frame.type == ClientReply::kType && frame.decode_header(reply) && reply.epoch != Epoch{})
        last_reply_ = reply;
      proto::AttachmentResult result;
      if (frame.type != ClientReply::kType || !frame.decode_message(result) ||
          !result.has_attachment())
        return;
      CHECK(!is_sender_powerless());
      last_result_ = result;
    };
    return connect_channel(host_, address, credential_, service,
                           {.on_frame = on_frame, .on_closed = [](const Error&) {}});
  }

  void send_admin_request() {
    admin_request_.Clear();
    admin_request_.set_request_id(host_.generate_random());
    add_random_fields(input_, admin_request_, /*max_count=*/2);
    send_to_controllers(FrameType::kAdminRequest, admin_request_);
  }

  void send_route_request() {
    proto::RouteRequest request;
    add_random_fields(input_, request, /*max_count=*/4);
    send_to_controllers(
        input_.PickValueInArray({FrameType::kRouteRequest, FrameType::kStandbyRouteRequest}),
        request);
  }

  // The fencing values are relative to the last replies', so that most requests pass the checks.
  void send_client_request() {
    const auto consume_change = [this] {
      return input_.ConsumeIntegral<uint8_t>() < 224 ? 0 : consume_number(input_);
    };
    const ClientRequest request{
        .request_id = ++request_count_,
        .volume = VolumeId{to_integer(volume_) + consume_change()},
        .epoch = Epoch{to_integer(last_reply_.epoch) + consume_change()},
        .generation = last_result_.attachment().generation() + consume_change(),
        .rollback_count = last_result_.table().rollback_count() + consume_change(),
        .connection_number = consume_change(),
        .read_count = last_reply_.read_count + consume_change(),
        .offset_bytes = consume_number(input_),
        .length_bytes = consume_number(input_),
        .snapshots = {consume_change(), consume_change()},
        .operation = static_cast<Operation>(input_.ConsumeIntegralInRange(0, 10)),
        .flags = input_.ConsumeIntegral<uint8_t>()};
    if (request.operation == Operation::kChangeAttachments && input_.ConsumeBool()) {
      proto::AttachmentChange change;
      add_random_fields(input_, change, /*max_count=*/2);
      change.set_expected_version(last_result_.table().version() + consume_change());
      const std::string encoded = change.SerializeAsString();
      return servers_[0]->send(request, Buffer::copy_from(std::as_bytes(std::span(encoded))));
    }
    std::vector<uint64_t> words(input_.ConsumeIntegralInRange<size_t>(0, kMaxPayloadWordCount));
    for (uint64_t& word : words) word = consume_number(input_);
    size_t payload_bytes = words.size() * sizeof(uint64_t);
    if (request.operation == Operation::kWrite && request.length_bytes <= 2 * kMaxRequestBytes) {
      payload_bytes = request.length_bytes;
      words.resize(payload_bytes / sizeof(uint64_t) + 1);
    }
    servers_[consume_change() % 2]->send(
        request, Buffer::copy_from(std::as_bytes(std::span(words)).first(payload_bytes)));
  }

  FuzzedDataProvider& input_;
  Deployment cluster_{{.server_count = 3, .client_count = 0, .capacity_bytes = kGiB}};
  SimulatedWorld& world_ = cluster_.get_world();
  SimulatedHost& host_ = world_.add_host("sender");
  const Credential credential_ = consume_credential(input_);
  VolumeId volume_{};
  uint64_t last_change_id_ = 0;
  proto::AdminRequest admin_request_;
  ClientReply last_reply_;
  proto::AttachmentResult last_result_;
  uint64_t request_count_ = 0;
  std::vector<std::unique_ptr<Channel>> servers_;
  std::vector<std::unique_ptr<Channel>> controllers_;
};

}  // namespace
}  // namespace buddy

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  buddy::RequestSender sender(input);
  for (size_t count = 0; count < buddy::kMaxRequestCount && input.remaining_bytes() > 0; ++count)
    sender.send_random_request();
  sender.verify_restart();
  return 0;
}
