// No byte sequence may crash the gateway, reach the volume out of range, or leave memory reserved
// after its connection has closed.

#include "frontend/gateway.h"
#include "frontend/nbd/nbd_protocol.h"
#include "frontend/testing/memory_client.h"
#include "simulator/simulated_world.h"

namespace buddy {
namespace {

// The low bits of `mode` select how much of a valid handshake precedes the input.
void send_prologue(Stream& stream, uint8_t mode) {
  const auto send_option = [&](nbd::Option option, std::string_view data) {
    stream.send_copy(
        encode_struct(nbd::OptionHeader{.option = option, .length_bytes = data.size()}));
    stream.send_copy(std::as_bytes(std::span(data)));
  };
  using namespace std::string_view_literals;
  if (mode % 4 >= 1) stream.send_copy(encode_struct(nbd::Big32(nbd::kFixedNewstyleFlag)));
  if (mode % 4 == 3) {
    send_option(nbd::kOptionStructuredReply, "");
    send_option(nbd::kOptionSetMetaContext, "\0\0\0\1v\0\0\0\1\0\0\0\17base:allocation"sv);
  }
  if (mode % 4 >= 2) send_option(nbd::kOptionExportName, "v");
}

void run_connection(uint8_t mode, ByteSpan input) {
  SimulatedWorld world(mode);
  SimulatedHost& host = world.add_host("gateway");
  test::MemoryCluster cluster{.data = std::vector<std::byte>(4 * kBlockBytes)};
  const auto gateway = *start_gateway(host, {.listen_addresses = {"0.0.0.0:1"}},
                                      std::make_unique<test::MemoryClient>(host, cluster));
  std::unique_ptr<Stream> stream = world.add_host("guest").connect("gateway:1");
  stream->set_handlers({.on_data = [](ByteSpan) {}, .on_closed = [](const Error&) {}});
  send_prologue(*stream, mode);
  stream->send_copy(input);
  // Sometimes closes while requests are outstanding.
  world.run_for(mode * 20us);
  stream.reset();
  world.run_for(GatewayOptions().handshake_timeout + 1s);

  MetricList metrics;
  gateway->collect_metrics(metrics);
  for (const Metric& metric : metrics)
    CHECK(metric.type != MetricType::kGauge || metric.value == 0);
}

}  // namespace
}  // namespace buddy

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size > 0) buddy::run_connection(data[0], std::as_bytes(std::span(data + 1, size - 1)));
  return 0;
}
