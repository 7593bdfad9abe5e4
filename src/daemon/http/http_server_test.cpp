#include "daemon/http/http_server.h"

#include <list>

#include <gmock/gmock.h>

#include "daemon/http/metrics_endpoint.h"
#include "simulator/simulated_world.h"

namespace buddy {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class HttpServerTest : public testing::Test {
 protected:
  struct TestClient {
    std::unique_ptr<Stream> stream;
    std::string received;
    bool is_closed = false;
  };

  HttpServerTest() {
    const HttpRoutes routes = {
        {"/now", [](std::string_view /*query*/,
                    const HttpResponder& respond) { respond({.body = "content"}); }},
        {"/later", [this](std::string_view /*query*/, HttpResponder respond) {
           deferred_responder_ = std::move(respond);
         }}};
    server_ = start_http_server(host_, "0.0.0.0:80", routes).value();
  }

  TestClient& connect_client() {
    TestClient& client = clients_.emplace_back(TestClient{client_host_.connect("server:80")});
    const auto on_data = [&client](ByteSpan bytes) {
      client.received.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    };
    client.stream->set_handlers(
        {.on_data = on_data, .on_closed = [&client](const Error&) { client.is_closed = true; }});
    return client;
  }

  void send_text(TestClient& client, std::string_view text) {
    client.stream->send_copy(std::as_bytes(std::span(text)));
    world_.run_for(50ms);
  }

  std::string fetch_response(std::string_view request) {
    TestClient& client = connect_client();
    send_text(client, request);
    EXPECT_TRUE(client.is_closed);
    return client.received;
  }

  SimulatedWorld world_;
  SimulatedHost& host_ = world_.add_host("server");
  SimulatedHost& client_host_ = world_.add_host("client");
  HttpResponder deferred_responder_;
  std::unique_ptr<Listener> server_;
  std::list<TestClient> clients_;
};

TEST_F(HttpServerTest, AnswersARequestThatArrivesByteByByte) {
  TestClient& client = connect_client();
  for (const char& character : std::string_view("GET /now?x=1 HTTP/1.1\r\nHost: a\r\n\r\n")) {
    send_text(client, {&character, 1});
  }
  EXPECT_THAT(client.received, AllOf(StartsWith("HTTP/1.1 200"), EndsWith("\r\n\r\ncontent")));
}

TEST_F(HttpServerTest, OmitsTheBodyForHead) {
  EXPECT_THAT(fetch_response("HEAD /now HTTP/1.0\r\n\r\n"),
              AllOf(HasSubstr("Content-Length: 7"), EndsWith("\r\n\r\n")));
}

TEST_F(HttpServerTest, RejectsOtherRequests) {
  EXPECT_THAT(fetch_response("GET /absent HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(fetch_response("DELETE /now HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.1 405"));
  EXPECT_THAT(fetch_response("\x16\x03\x01\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(fetch_response("GET /" + std::string(10'000, 'x')), StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpServerTest, IdleConnectionsNeitherBlockOthersNorLast) {
  for (size_t index = 0; index < kMaxHttpConnections; ++index) send_text(connect_client(), "G");
  EXPECT_THAT(fetch_response("GET /now HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.1 200"));
  EXPECT_TRUE(clients_.front().is_closed);
  world_.run_for(kHttpConnectionTimeout);
  EXPECT_THAT(clients_, testing::Each(testing::Field(&TestClient::is_closed, true)));
}

TEST_F(HttpServerTest, IgnoresAResponseForAClosedConnection) {
  TestClient& client = connect_client();
  send_text(client, "GET /later HTTP/1.0\r\n\r\n");
  world_.run_for(kHttpConnectionTimeout);
  deferred_responder_({});
  world_.run_for(1s);
  EXPECT_EQ(client.received, "");
}

TEST(MetricsFormatTest, GroupsSamplesAndEscapesText) {
  const MetricList metrics = {{"b_total", "B", MetricType::kCounter, 1, {{"zone", "a\"\\\n"}}},
                              {"a", "A", MetricType::kGauge, 0.5},
                              {"b_total", "B", MetricType::kCounter, 2, {{"x", "1"}, {"y", "2"}}}};
  EXPECT_EQ(format_metrics(metrics), R"(# HELP a A
# TYPE a gauge
a 0.5
# HELP b_total B
# TYPE b_total counter
b_total{zone="a\"\\\n"} 1
b_total{x="1",y="2"} 2
)");
}

}  // namespace
}  // namespace buddy
