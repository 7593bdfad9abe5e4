// No administrative request, route request or client request may crash a controller or a server,
// or keep it from starting again.

#include <fuzzer/FuzzedDataProvider.h>

#include "common/check.h"
#include "rpc/client_messages.h"
#include "simulator/cluster/deployment.h"

namespace buddy {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

constexpr size_t kMaxRequestCount = 24;
constexpr size_t kMaxPayloadWordCount = 16;

// Prefers the values that pass a first check, and those at which arithmetic overflows.
uint64_t consume_number(FuzzedDataProvider& input) {
  const auto selector = input.ConsumeIntegral<uint8_t>();
  if (selector < 128) return selector % 8;
  if (selector == 255) return input.ConsumeIntegral<uint64_t>();
  const uint64_t power = uint64_t{1} << (selector % 64);
  return input.PickValueInArray({power, power - 1, power + 1, -power});
}

std::string consume_text(FuzzedDataProvider& input) {
  const std::string name = input.PickValueInArray(
      {"disk", "clone", "first", "second", "disk@first", "server-0", "server-1", "zone-0", ""});
  return name.empty() ? input.ConsumeRandomLengthString(300) : name;
}

void add_random_fields(FuzzedDataProvider& input, Message& message, size_t max_count);

void add_random_value(FuzzedDataProvider& input, Message& message, const FieldDescriptor* field) {
  using Reflection = google::protobuf::Reflection;
  const Reflection* reflection = message.GetReflection();
  const auto store_value = [&](auto add, auto set, auto value) {
    (reflection->*(field->is_repeated() ? add : set))(&message, field, value);
  };
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return add_random_fields(input,
                               field->is_repeated() ? *reflection->AddMessage(&message, field)
                                                    : *reflection->MutableMessage(&message, field),
                               /*max_count=*/4);
    case FieldDescriptor::CPPTYPE_STRING:
      return store_value(&Reflection::AddString, &Reflection::SetString, consume_text(input));
    case FieldDescriptor::CPPTYPE_BOOL:
      return store_value(&Reflection::AddBool, &Reflection::SetBool, input.ConsumeBool());
    case FieldDescriptor::CPPTYPE_ENUM:
      return store_value(&Reflection::AddEnumValue, &Reflection::SetEnumValue,
                         consume_number(input));
    case FieldDescriptor::CPPTYPE_DOUBLE: {
      const uint64_t number = consume_number(input);
      return store_value(
          &Reflection::AddDouble, &Reflection::SetDouble,
          input.ConsumeBool() ? std::bit_cast<double>(number) : static_cast<double>(number));
    }
    case FieldDescriptor::CPPTYPE_INT64:
      return store_value(&Reflection::AddInt64, &Reflection::SetInt64, consume_number(input));
    case FieldDescriptor::CPPTYPE_UINT32:
      return store_value(&Reflection::AddUInt32, &Reflection::SetUInt32, consume_number(input));
    default:
      return store_value(&Reflection::AddUInt64, &Reflection::SetUInt64, consume_number(input));
  }
}

void add_random_fields(FuzzedDataProvider& input, Message& message, size_t max_count) {
  const auto* descriptor = message.GetDescriptor();
  if (descriptor->field_count() == 0) return;
  for (auto count = input.ConsumeIntegralInRange<size_t>(1, max_count); count > 0; --count) {
    const int index = input.ConsumeIntegralInRange(0, descriptor->field_count() - 1);
    add_random_value(input, message, descriptor->field(index));
  }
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
      ClientReply reply;
      if (frame.type == ClientReply::kType && frame.decode_header(reply) && reply.epoch != Epoch{})
        last_reply_ = reply;
      proto::AttachmentResult result;
      if (frame.decode_message(result) && result.has_attachment()) last_result_ = result;
    };
    return connect_channel(host_, address, Deployment::get_credential(), service,
                           {.on_frame = on_frame, .on_closed = [](const Error&) {}});
  }

  void send_admin_request() {
    proto::AdminRequest request;
    add_random_fields(input_, request, /*max_count=*/2);
    cluster_.get_administrator().submit_request(request);
  }

  void send_route_request() {
    proto::RouteRequest request;
    add_random_fields(input_, request, /*max_count=*/4);
    for (const auto& channel : controllers_)
      channel->send_message(FrameType::kRouteRequest, request);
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
  VolumeId volume_{};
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
