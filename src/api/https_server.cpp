#include "api/https_server.h"

#include <poll.h>

#include <array>
#include <list>
#include <thread>
#include <utility>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>

#include "api/http_request_parser.h"
#include "runtime/socket_address.h"

namespace buddy {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using Tcp = asio::ip::tcp;
using TlsStream = beast::ssl_stream<beast::tcp_stream>;

constexpr size_t kReadBytes = 4 * kKiB;
constexpr size_t kMaxConnectionCount = 1024;
// For each of the TLS handshake, a request's body and a response.
constexpr Duration kTransferTimeout = 10s;
// Until the end of a request's header.
constexpr Duration kIdleTimeout = 60s;
// Closing a socket with unread input sends a reset, which can overtake the last response.
constexpr Duration kLingerTimeout = 1s;
constexpr Duration kAcceptRetryDelay = 50ms;

constexpr auto kAwait = asio::as_tuple(asio::use_awaitable);

http::response<http::string_body> encode_response(HttpsResponse content, bool is_kept_alive) {
  http::response<http::string_body> response;
  response.result(content.status);
  response.set(http::field::cache_control, "no-store");
  if (content.status == 401) response.set(http::field::www_authenticate, "Bearer");
  if (content.status == 429 || content.status == 503) response.set(http::field::retry_after, "1");
  response.keep_alive(is_kept_alive);
  if (content.body.empty()) return response;
  response.set(http::field::content_type, "application/json");
  response.body() = std::move(content.body);
  response.prepare_payload();
  return response;
}

// A caller that has timed out closes its connection, and may have sent later changes elsewhere.
bool has_peer_closed(int socket) {
  pollfd descriptor{.fd = socket, .events = POLLRDHUP, .revents = 0};
  return poll(&descriptor, 1, /*timeout=*/0) > 0;
}

class BeastServer final : public HttpsServer {
 public:
  explicit BeastServer(Handler handler) : handler_(std::move(handler)) {}
  ~BeastServer() override {
    if (thread_.joinable()) shut_down({});
  }

  // Both throw boost::system::system_error.
  void load_certificate(const HttpsServerOptions& options) {
    SSL_CTX_set_min_proto_version(tls_.native_handle(), TLS1_2_VERSION);
    // A handshake with P-384 takes about 7 ms in OpenSSL 3.0, against 1 ms with these.
    SSL_CTX_set1_groups_list(tls_.native_handle(), "X25519:P-256");
    tls_.use_certificate_chain_file(options.certificate_path);
    tls_.use_private_key_file(options.private_key_path, asio::ssl::context::pem);
  }
  void listen(const HostAndPort& address) {
    const auto endpoints = Tcp::resolver(context_).resolve(
        address.host, std::to_string(address.port), Tcp::resolver::passive);
    acceptor_ = Tcp::acceptor(context_, endpoints.begin()->endpoint());
  }

  void start_serving() override {
    asio::co_spawn(context_, accept_connections(), asio::detached);
    thread_ = std::jthread([this] {
      context_.run();
      if (on_stopped_) on_stopped_();
    });
  }

  void shut_down(std::function<void()> on_stopped) override {
    asio::post(context_, [this, on_stopped = std::move(on_stopped)] {
      on_stopped_ = on_stopped;
      acceptor_.close();
      for (TlsStream& stream : waiting_streams_) get_lowest_layer(stream).close();
    });
  }

 private:
  using StreamList = std::list<TlsStream>;

  asio::awaitable<void> accept_connections() {
    while (acceptor_.is_open()) {
      auto [error, socket] = co_await acceptor_.async_accept(kAwait);
      if (error) {
        asio::steady_timer timer(context_, kAcceptRetryDelay);
        co_await timer.async_wait(kAwait);
      } else if (acceptor_.is_open() && try_reserve_connection()) {
        const auto stream =
            waiting_streams_.emplace(waiting_streams_.end(), std::move(socket), tls_);
        asio::co_spawn(context_, serve_connection(stream), asio::detached);
      }
    }
  }

  // At the limit, the connection that has waited longest yields, so idle ones keep nobody out.
  bool try_reserve_connection() {
    if (waiting_streams_.size() + busy_streams_.size() < kMaxConnectionCount) return true;
    for (TlsStream& stream : waiting_streams_) {
      if (!get_lowest_layer(stream).socket().is_open()) continue;
      get_lowest_layer(stream).close();
      return true;
    }
    return false;
  }

  asio::awaitable<void> serve_connection(StreamList::iterator stream) {
    beast::tcp_stream& connection = get_lowest_layer(*stream);
    beast::error_code error;
    error = connection.socket().set_option(Tcp::no_delay(true), error);
    const std::string peer_host = connection.socket().remote_endpoint(error).address().to_string();
    connection.expires_after(kTransferTimeout);
    std::tie(error) = co_await stream->async_handshake(asio::ssl::stream_base::server, kAwait);
    std::string input;
    for (bool is_open = !error; is_open && acceptor_.is_open();)
      is_open = co_await serve_request(stream, input, peer_host);

    error = connection.socket().shutdown(Tcp::socket::shutdown_send, error);
    connection.expires_after(kLingerTimeout);
    input.resize(kReadBytes);
    while (!error && acceptor_.is_open()) {
      std::tie(error, std::ignore) =
          co_await connection.async_read_some(asio::buffer(input), kAwait);
    }
    waiting_streams_.erase(stream);
  }

  // Returns whether the connection can carry another request.
  asio::awaitable<bool> serve_request(StreamList::iterator stream, std::string& input,
                                      const std::string& peer_host) {
    HttpRequestParser parser;
    const std::optional<HttpRefusal> refusal = co_await read_request(*stream, input, parser);
    if (!refusal && !parser.is_complete()) co_return false;

    busy_streams_.splice(busy_streams_.end(), waiting_streams_, stream);
    auto& message = parser.get_request();
    const int socket = get_lowest_layer(*stream).socket().native_handle();
    HttpsResponse content;
    if (refusal) {
      const char* code = refusal->status == 400 ? "invalid_argument" : "too_large";
      content = make_error_response(static_cast<int>(refusal->status), code, refusal->message);
    } else if (message.method() != http::verb::get && has_peer_closed(socket)) {
      content = make_error_response(
          {ErrorCode::kUnavailable,
           "the request is not executed, because its sender has closed the connection"});
    } else {
      const HttpsRequest request{std::string(message.method_string()),
                                 std::string(message.target()),
                                 std::string(message[http::field::authorization]),
                                 std::move(message.body()),
                                 peer_host,
                                 [socket] { return has_peer_closed(socket); }};
      content = co_await run_handler(request);
    }
    auto response = encode_response(std::move(content),
                                    !refusal && message.keep_alive() && acceptor_.is_open());
    if (message.method() == http::verb::head) response.body().clear();
    waiting_streams_.splice(waiting_streams_.end(), busy_streams_, stream);
    get_lowest_layer(*stream).expires_after(kTransferTimeout);
    const auto [write_error, size_bytes] = co_await http::async_write(*stream, response, kAwait);
    co_return !write_error && response.keep_alive();
  }

  // If the connection ends, it returns no refusal and leaves the request incomplete.
  static asio::awaitable<std::optional<HttpRefusal>> read_request(TlsStream& stream,
                                                                  std::string& input,
                                                                  HttpRequestParser& parser) {
    get_lowest_layer(stream).expires_after(kIdleTimeout);
    for (;;) {
      const bool had_header = parser.has_header();
      std::optional<HttpRefusal> refusal = parser.consume_input(input);
      if (refusal || parser.is_complete()) co_return refusal;
      if (parser.has_header() && !had_header) {
        get_lowest_layer(stream).expires_after(kTransferTimeout);
        if (beast::iequals(parser.get_request()[http::field::expect], "100-continue")) {
          http::response<http::string_body> permission;
          permission.result(http::status::continue_);
          co_await http::async_write(stream, permission, kAwait);
        }
      }
      std::array<char, kReadBytes> buffer{};
      const auto [error, size_bytes] =
          co_await stream.async_read_some(asio::buffer(buffer), kAwait);
      if (error) co_return std::nullopt;
      input.append(buffer.data(), size_bytes);
    }
  }

  asio::awaitable<HttpsResponse> run_handler(const HttpsRequest& request) {
    HttpsResponse response;
    asio::steady_timer completion(context_, asio::steady_timer::time_point::max());
    std::jthread worker;
    try {
      worker = std::jthread([&] {
        response = handler_(request);
        asio::post(context_, [&] { completion.cancel(); });
      });
    } catch (const std::system_error& error) {
      co_return make_error_response(
          {ErrorCode::kUnavailable, fmt::format("cannot start a thread: {}", error.what())});
    }
    co_await completion.async_wait(kAwait);
    co_return response;
  }

  const Handler handler_;
  std::function<void()> on_stopped_;
  asio::ssl::context tls_{asio::ssl::context::tls_server};
  asio::io_context context_{1};
  Tcp::acceptor acceptor_{context_};
  StreamList waiting_streams_;  // For their clients. The longest wait comes first.
  StreamList busy_streams_;     // Their handlers are running.
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<HttpsServer>> open_https_server(const HttpsServerOptions& options,
                                                       HttpsServer::Handler handler) {
  const Result<HostAndPort> address = parse_host_and_port(options.listen_address);
  RETURN_IF_ERROR(address);
  auto server = std::make_unique<BeastServer>(std::move(handler));
  std::string operation = fmt::format("load the certificate {} with the private key {}",
                                      options.certificate_path, options.private_key_path);
  try {
    server->load_certificate(options);
    operation = "listen on " + options.listen_address;
    server->listen(*address);
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot {}: {}", operation,
                      error.code().message());
  }
  return server;
}

}  // namespace buddy
