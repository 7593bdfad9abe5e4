// No byte sequence may crash the dashboard's HTTP server, or keep its connection open.

#include "common/check.h"
#include "daemon/dashboard/dashboard.h"
#include "daemon/http/http_server.h"
#include "simulator/cluster/deployment.h"

namespace buddy {
namespace {

// The input arrives in parts of `part_bytes`.
void run_connection(size_t part_bytes, ByteSpan input) {
  SimulatedWorld world(1);
  SimulatedLog log(world);
  SimulatedHost& host = world.add_host("controller");
  const ControllerOptions options{.name = "controller",
                                  .controller_addresses = {"controller:1"},
                                  .listen_address = "controller:1",
                                  .credential = Deployment::get_credential(),
                                  .position_path = "position"};
  const auto controller = *start_controller(host, options, log.create_client(host));
  const auto dashboard = *start_dashboard(host, "0.0.0.0:2", options, *controller);
  CHECK(world.run_until([&] { return controller->is_leader(); }, 60s));
  world.run_for(500ms);

  bool is_closed = false;
  const std::unique_ptr<Stream> stream = world.add_host("browser").connect("controller:2");
  stream->set_handlers(
      {.on_data = [](ByteSpan) {}, .on_closed = [&](const Error&) { is_closed = true; }});
  while (!input.empty() && !is_closed) {
    const ByteSpan part = input.first(std::min(part_bytes, input.size()));
    stream->send_copy(part);
    input = input.subspan(part.size());
    world.run_for(1ms);
  }
  CHECK(world.run_until([&] { return is_closed; }, kHttpConnectionTimeout + 1s));
}

}  // namespace
}  // namespace buddy

// The first byte selects a valid beginning, and the second one the size of the parts.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 2) return 0;
  std::string text(data + 2, data + size);
  if (data[0] % 4 == 1) text = "GET /api/volumes?" + text + " HTTP/1.0\r\n\r\n";
  if (data[0] % 4 == 2) text = "GET /api/summary HTTP/1.0\r\n" + text + "\r\n\r\n";
  buddy::run_connection(data[1] + 1, std::as_bytes(std::span(text)));
  return 0;
}
