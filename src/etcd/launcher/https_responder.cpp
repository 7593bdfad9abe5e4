#include "etcd/client/https.h"

#include <list>
#include <thread>
#include <utility>

#include <boost/asio/ip/v6_only.hpp>
#include <boost/beast/http.hpp>

#include "etcd/client/tls_connection.h"
#include "runtime/socket_address.h"

namespace buddy {
namespace {

// A killed etcd holds its port until its last thread has exited.
constexpr int kMaxListenAttempts = 100;
constexpr std::chrono::milliseconds kListenRetryDelay{20};

namespace asio = boost::asio;
namespace http = boost::beast::http;
using AsioError = boost::system::error_code;
using asio::ip::tcp;

constexpr size_t kMaxResponderConnections = 64;

class ThreadResponder final : public HttpsResponder {
 public:
  ThreadResponder(asio::ssl::context tls, const tcp::endpoint& endpoint, Handler handler)
      : tls_(std::move(tls)), handler_(std::move(handler)), acceptor_(io_, endpoint.protocol()) {
    acceptor_.set_option(tcp::acceptor::reuse_address(true));
    if (endpoint.address().is_v6()) acceptor_.set_option(asio::ip::v6_only(false));
    acceptor_.bind(endpoint);
    acceptor_.listen();
    accept_connection();
    thread_ = std::jthread([this] { io_.run(); });
  }

  ~ThreadResponder() override { io_.stop(); }

 private:
  struct Session : TlsConnection {
    using TlsConnection::TlsConnection;
    http::request<http::string_body> request;
    http::response<http::string_body> response;
  };

  // The oldest connection is evicted, so silent peers cannot exhaust the responder.
  void accept_connection() {
    const auto session = std::make_shared<Session>(io_, tls_);
    sessions_.push_back(session);
    if (sessions_.size() > kMaxResponderConnections) {
      if (const auto oldest = sessions_.front().lock()) oldest->close();
      sessions_.pop_front();
    }
    acceptor_.async_accept(session->stream.next_layer(), [this, session](AsioError) {
      accept_connection();
      session->stream.async_handshake(asio::ssl::stream_base::server,
                                      [this, session](AsioError error) {
                                        if (!error) answer_request(session);
                                      });
    });
  }

  void answer_request(const std::shared_ptr<Session>& session) {
    http::async_read(session->stream, session->buffer, session->request,
                     [this, session](AsioError error, size_t) {
                       if (!error) write_response(session);
                     });
  }

  void write_response(const std::shared_ptr<Session>& session) {
    HttpsResponse response =
        handler_({std::string(session->request.target()), std::move(session->request.body())});
    session->response.result(response.status);
    session->response.body() = std::move(response.body);
    session->response.keep_alive(false);
    session->response.prepare_payload();
    http::async_write(session->stream, session->response, [session](AsioError, size_t) {});
  }

  asio::ssl::context tls_;
  const Handler handler_;
  asio::io_context io_;
  tcp::acceptor acceptor_;
  std::list<std::weak_ptr<Session>> sessions_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<HttpsResponder>> HttpsResponder::create(const TlsFiles& tls,
                                                               const std::string& listen_address,
                                                               const Handler& handler) {
  const Result<HostAndPort> parsed = parse_host_and_port(listen_address);
  if (!parsed) return tl::unexpected(parsed.error());
  for (int attempt = 1;; ++attempt) {
    Result<asio::ssl::context> context = create_tls_context(tls);
    if (!context) return tl::unexpected(context.error());
    try {
      return std::make_unique<ThreadResponder>(
          std::move(*context), tcp::endpoint(asio::ip::make_address(parsed->host), parsed->port),
          handler);
    } catch (const boost::system::system_error& error) {
      if (error.code() != asio::error::address_in_use || attempt == kMaxListenAttempts) {
        return make_error(ErrorCode::kIoError, "cannot listen on {}: {}", listen_address,
                          error.code().message());
      }
    }
    std::this_thread::sleep_for(kListenRetryDelay);
  }
}

}  // namespace buddy
