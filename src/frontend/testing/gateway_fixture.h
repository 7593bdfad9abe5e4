#pragma once

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "attachment/endpoint.h"
#include "frontend/gateway.h"
#include "frontend/nbd/nbd_protocol.h"
#include "frontend/testing/memory_client.h"
#include "simulator/simulated_world.h"

namespace buddy::test {

template <PackedStruct Value>
std::string encode_to_string(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

inline std::string encode_with_length(const std::string& text) {
  return encode_to_string(nbd::Big32(text.size())) + text;
}

// A blocking NBD client: each receive runs the simulation until the bytes have arrived.
class NbdTestClient {
 public:
  struct OptionReply {
    uint32_t type = 0;
    std::string data;
  };

  // Reads the greeting and sends the client flags.
  NbdTestClient(SimulatedWorld& world, Runtime& runtime,
                uint32_t flags = nbd::kFixedNewstyleFlag | nbd::kNoZeroesFlag)
      : stream(runtime.connect("gateway:1")), world_(world) {
    stream->set_handlers({.on_data =
                              [this](ByteSpan bytes) {
                                received_.append(reinterpret_cast<const char*>(bytes.data()),
                                                 bytes.size());
                              },
                          .on_closed = [this](const Error&) { is_closed_ = true; }});
    EXPECT_EQ(receive_bytes(sizeof(nbd::Greeting)), std::string("NBDMAGICIHAVEOPT\0\3", 18));
    send_bytes(encode_to_string(nbd::Big32(flags)));
  }

  void send_bytes(const std::string& bytes) const {
    stream->send_copy(std::as_bytes(std::span(bytes)));
  }

  std::string receive_bytes(size_t size) {
    if (!world_.run_until([&] { return received_.size() >= size; }, reply_timeout)) {
      throw std::runtime_error(fmt::format("received {} of {} bytes", received_.size(), size));
    }
    std::string bytes = received_.substr(0, size);
    received_.erase(0, size);
    return bytes;
  }

  template <PackedStruct Value>
  Value receive_struct() {
    Value value;
    std::ranges::copy(receive_bytes(sizeof(value)), reinterpret_cast<char*>(&value));
    return value;
  }

  // Also fails if unread bytes precede the close.
  [[nodiscard]] bool wait_until_closed(Duration timeout = 1s) {
    return world_.run_until([&] { return is_closed_; }, timeout) && received_.empty();
  }

  void send_option(uint32_t option, const std::string& data = "") const {
    send_bytes(encode_to_string(nbd::OptionHeader{.option = option, .length_bytes = data.size()}) +
               data);
  }

  // Returns the replies up to and including the acknowledgement or the error.
  std::vector<OptionReply> run_option(uint32_t option, const std::string& data = "") {
    send_option(option, data);
    std::vector<OptionReply> replies;
    do {
      const auto header = receive_struct<nbd::OptionReplyHeader>();
      EXPECT_EQ(header.option, option);
      replies.push_back({header.type, receive_bytes(header.length_bytes)});
    } while (replies.back().type != nbd::kReplyAck && replies.back().type < nbd::kReplyUnsupported);
    return replies;
  }

  std::vector<OptionReply> request_export(const std::string& name,
                                          nbd::Option option = nbd::kOptionGo) {
    return run_option(option, encode_with_length(name) + encode_to_string(nbd::Big16(0)));
  }

  void select_allocation_context(const std::string& name) {
    run_option(nbd::kOptionStructuredReply);
    run_option(nbd::kOptionSetMetaContext, encode_with_length(name) +
                                               encode_to_string(nbd::Big32(1)) +
                                               encode_with_length("base:allocation"));
  }

  void send_command(uint16_t command, uint64_t offset_bytes = 0, uint32_t length_bytes = 0,
                    uint16_t flags = 0) {
    send_bytes(encode_to_string(nbd::RequestHeader{.flags = flags,
                                                   .command = command,
                                                   .cookie = ++last_cookie,
                                                   .offset_bytes = offset_bytes,
                                                   .length_bytes = length_bytes}));
  }

  void send_write(uint64_t offset_bytes, const std::string& data) {
    send_command(nbd::kWrite, offset_bytes, data.size());
    send_bytes(data);
  }

  // Returns the error number.
  uint32_t receive_simple_reply() {
    const auto reply = receive_struct<nbd::SimpleReply>();
    EXPECT_EQ(reply.magic, nbd::kSimpleReplyMagic);
    return reply.error;
  }

  std::string receive_chunk(nbd::ChunkType expected_type) {
    const auto header = receive_struct<nbd::ChunkHeader>();
    EXPECT_EQ(header.magic, nbd::kChunkMagic);
    EXPECT_EQ(header.flags, nbd::kDoneFlag);
    EXPECT_EQ(header.type, expected_type);
    EXPECT_EQ(header.cookie, last_cookie);
    return receive_bytes(header.length_bytes);
  }

  // With simple replies.
  std::string read_range(uint64_t offset_bytes, uint32_t length_bytes) {
    send_command(nbd::kRead, offset_bytes, length_bytes);
    EXPECT_EQ(receive_simple_reply(), nbd::kSuccess);
    return receive_bytes(length_bytes);
  }

  std::unique_ptr<Stream> stream;
  uint64_t last_cookie = 0;
  Duration reply_timeout = 1s;

 private:
  SimulatedWorld& world_;
  std::string received_;
  bool is_closed_ = false;
};

class GatewayFixture : public testing::Test {
 protected:
  // The pid of a peer that the gateway sees only as an address.
  static constexpr uint32_t kRemote = 0;

  GatewayFixture() { select_peer(1); }

  static ProcessId make_process_id(uint32_t pid) { return {1, 1, pid, 1}; }

  // The next connections come from this process, which runs unless the test has said otherwise.
  void select_peer(uint32_t pid, std::vector<std::string> arguments = {"/bin/qemu-system-x86_64"},
                   std::optional<ProcessId> forking_parent = {}) {
    if (pid == kRemote) return client_host->set_identity(PeerIdentity{"address"});
    const ProcessId process = make_process_id(pid);
    client_host->set_identity(
        PeerIdentity{fmt::format("pid {}", pid), process, std::move(arguments), forking_parent});
    if (host.get_process_state(process) == ProcessState::kUnknown) {
      host.set_process_state(process, ProcessState::kRunning);
    }
  }

  // The endpoint of a new token. `options` has the text format of AttachmentChange.Attach.
  std::string attach_token(const std::string& options = "name: 'vm'",
                           const std::string& name = "disk") {
    const auto result = run_command(fmt::format("attach {{ gateway: 'a' {} }}", options), name);
    return format_endpoint({name, cluster.get_volume(name)->id, result.attachment().token()});
  }

  // `text` has the text format of AttachmentChange.
  proto::AttachmentResult run_command(const std::string& text, const std::string& name = "disk") {
    proto::AttachmentChange change;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &change));
    return cluster.apply_change(*cluster.get_volume(name), change).value();
  }

  const proto::AttachmentTable& get_table() { return cluster.get_volume("disk")->table; }

  // For example "writer reader".
  std::string list_roles() {
    std::string roles;
    for (const proto::Attachment& attachment : get_table().attachments()) {
      roles += (roles.empty() ? "" : " ") + get_role_name(attachment.role());
    }
    return roles;
  }

  // The first call starts the gateway with `options`.
  NbdTestClient& connect(uint32_t flags = nbd::kFixedNewstyleFlag | nbd::kNoZeroesFlag) {
    if (gateway == nullptr) {
      gateway = start_gateway(host, options, std::make_unique<MemoryClient>(host, cluster)).value();
    }
    return clients.emplace_back(world, *client_host, flags);
  }

  NbdTestClient& open_export(const std::string& name = "disk") {
    NbdTestClient& client = connect();
    EXPECT_EQ(client.request_export(name).back().type, nbd::kReplyAck);
    return client;
  }

  static uint32_t write_text(NbdTestClient& client, const std::string& text) {
    client.send_write(0, text);
    return client.receive_simple_reply();
  }

  double get_metric(const std::string& name) const {
    MetricList metrics;
    gateway->collect_metrics(metrics);
    return std::ranges::find(metrics, "buddy_gateway_" + name, &Metric::name)->value;
  }

  SimulatedWorld world;
  SimulatedHost& host = world.add_host("gateway");
  SimulatedHost& guest_host = world.add_host("guest");
  SimulatedHost* client_host = &guest_host;  // Of the next connection.
  MemoryCluster cluster{.data = std::vector<std::byte>(kMiB)};
  GatewayOptions options{.client = {.gateway_name = "a"}, .listen_addresses = {"0.0.0.0:1"}};
  std::unique_ptr<Gateway> gateway;
  std::deque<NbdTestClient> clients;
};

}  // namespace buddy::test
