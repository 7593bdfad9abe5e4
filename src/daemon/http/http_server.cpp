#include "daemon/http/http_server.h"

#include <sstream>

#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>

#include "api/http_request_parser.h"

namespace buddy {
namespace {

namespace http = boost::beast::http;

class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  // `close` destroys the connection.
  HttpConnection(Runtime& runtime, std::unique_ptr<Stream> stream, const HttpRoutes& routes,
                 const std::function<void()>& close)
      : stream_(std::move(stream)), deadline_(runtime.create_timer(close)), routes_(routes) {
    deadline_->start(kHttpConnectionTimeout);
    stream_->set_handlers({.on_data = [this](ByteSpan bytes) { receive(bytes); },
                           .on_drained = close,
                           .on_closed = [close](const Error&) { close(); }});
  }

 private:
  void receive(ByteSpan bytes) {
    if (has_request_) return;
    input_.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    const std::optional<HttpRefusal> refusal = parser_.consume_input(input_);
    if (!refusal && !parser_.has_header()) return;
    has_request_ = true;
    stream_->set_receive_paused(true);
    if (refusal) {
      respond({.status = refusal->status, .body = refusal->message + "\n"});
    } else {
      route_request();
    }
  }

  void route_request() {
    const auto& request = parser_.get_request();
    const std::string target(request.target());
    const size_t path_size = std::min(target.find('?'), target.size());
    const auto route = routes_.find(target.substr(0, path_size));
    if (request.method() != http::verb::get && request.method() != http::verb::head) {
      respond({.status = 405, .body = "this endpoint is read-only\n"});
    } else if (route == routes_.end()) {
      respond({.status = 404, .body = "no such path\n"});
    } else {
      route->second(target.substr(std::min(path_size + 1, target.size())),
                    [weak = weak_from_this()](HttpResponse response) {
                      if (const auto connection = weak.lock())
                        connection->respond(std::move(response));
                    });
    }
  }

  void respond(HttpResponse content) {
    http::response<http::string_body> response;
    response.result(content.status);
    response.set(http::field::content_type, content.content_type);
    response.set(http::field::allow, "GET, HEAD");
    response.set(http::field::cache_control, "no-store");
    response.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
    response.set("X-Content-Type-Options", "nosniff");
    response.keep_alive(false);
    response.content_length(content.body.size());
    if (parser_.get_request().method() != http::verb::head)
      response.body() = std::move(content.body);
    std::ostringstream text;
    text << response;
    stream_->send_copy(std::as_bytes(std::span(text.view())));
  }

  std::unique_ptr<Stream> stream_;
  std::unique_ptr<Timer> deadline_;
  const HttpRoutes& routes_;
  HttpRequestParser parser_;
  std::string input_;
  bool has_request_ = false;
};

class HttpServer : public Listener {
 public:
  HttpServer(Runtime& runtime, HttpRoutes routes) : runtime_(runtime), routes_(std::move(routes)) {}

  Result<> listen(const std::string& address) {
    return runtime_.listen(address, [this](auto stream) { accept(std::move(stream)); })
        .map([this](std::unique_ptr<Listener> listener) { listener_ = std::move(listener); });
  }

 private:
  void accept(std::unique_ptr<Stream> stream) {
    if (connections_.size() >= kMaxHttpConnections) connections_.erase(connections_.begin());
    const uint64_t number = ++connection_count_;
    connections_[number] =
        std::make_shared<HttpConnection>(runtime_, std::move(stream), routes_,
                                         [this, number] { connections_.erase(uint64_t{number}); });
  }

  Runtime& runtime_;
  HttpRoutes routes_;
  std::map<uint64_t, std::shared_ptr<HttpConnection>> connections_;
  uint64_t connection_count_ = 0;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

Result<std::unique_ptr<Listener>> start_http_server(Runtime& runtime, const std::string& address,
                                                    HttpRoutes routes) {
  auto server = std::make_unique<HttpServer>(runtime, std::move(routes));
  RETURN_IF_ERROR(server->listen(address));
  return server;
}

}  // namespace buddy
