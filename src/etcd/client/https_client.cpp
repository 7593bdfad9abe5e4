#include "etcd/client/https.h"

#include <numeric>
#include <optional>
#include <utility>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/connect.hpp>
#include <boost/asio/post.hpp>
#include <boost/beast/http.hpp>
#include <nlohmann/json.hpp>

#include "etcd/client/tls_connection.h"
#include "runtime/host_cache.h"

namespace buddy {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Clock = std::chrono::steady_clock;
using AsioError = boost::system::error_code;
using asio::ip::tcp;

// How long the client stays with another address before it tries the first one again.
constexpr Duration kFailbackDelay = 10s;
// A hedge costs both sides a TLS handshake, so hedges of merely slow requests would keep slow
// processors overloaded. The interval is therefore at least twice the usual latency, up to this.
constexpr Duration kMaxAdaptiveHedgeInterval = 300ms;
constexpr int kLatencySmoothingDivisor = 4;

std::string extract_error_message(const std::string& body) {
  const auto document = nlohmann::json::parse(body, nullptr, /*allow_exceptions=*/false);
  const auto message = document.find("message");
  return message != document.end() && message->is_string() ? message->get<std::string>() : body;
}

// One request at one address. Its pending handler keeps it alive.
struct Attempt : std::enable_shared_from_this<Attempt> {
  // Returns a completion handler that continues with `step` unless the attempt has failed.
  template <typename Step>
  auto bind_step(Step step) {
    return [self = shared_from_this(), step](AsioError error, const auto&... results) {
      if (self->connection->is_closed) error = asio::error::operation_aborted;
      if (error) {
        self->outcome = error;
      } else {
        step(results...);
      }
    };
  }

  // A lookup outlives the attempt, so a later attempt finds its result.
  void resolve_and_connect(const std::shared_ptr<asio::io_context>& io,
                           const std::string& address) {
    await_cached_address(address, [weak_io = std::weak_ptr(io),
                                   weak_self = weak_from_this()](Resolution resolution) {
      const auto io = weak_io.lock();
      if (!io) return;
      asio::post(*io, [weak_self, resolution = std::move(resolution)] {
        if (const auto self = weak_self.lock()) self->connect(resolution);
      });
    });
  }

  void connect(const Resolution& resolution) {
    if (!resolution) {
      outcome = AsioError(asio::error::host_not_found);
      return;
    }
    std::vector<tcp::endpoint> endpoints;
    for (const SocketAddress& address : *resolution) {
      std::memcpy(endpoints.emplace_back().data(), address.get(), address.size);
    }
    const auto record_address = [this](AsioError, const tcp::endpoint& endpoint) {
      std::memcpy(&connecting_address.emplace().storage, endpoint.data(), endpoint.size());
      return true;
    };
    asio::async_connect(connection->stream.next_layer(), endpoints, record_address,
                        bind_step([this](const auto&) { start_handshake(); }));
  }

  void start_handshake() {
    connecting_address.reset();
    is_in_handshake = true;
    AsioError ignored;
    (void)connection->stream.next_layer().set_option(tcp::no_delay(true), ignored);
    connection->stream.async_handshake(asio::ssl::stream_base::client,
                                       bind_step([this] { write_request(); }));
  }

  void write_request() {
    is_in_handshake = false;
    http::async_write(connection->stream, request, bind_step([this](size_t) { read_response(); }));
  }

  void read_response() {
    http::async_read(connection->stream, connection->buffer, parser,
                     bind_step([this](size_t) { outcome = AsioError(); }));
  }

  size_t server_index = 0;
  std::unique_ptr<TlsConnection> connection;
  std::optional<SocketAddress> connecting_address;
  bool is_connection_reused = false;
  bool is_in_handshake = false;
  Clock::time_point start_time = Clock::now();
  http::request<http::string_body> request;
  http::response_parser<http::string_body> parser;
  std::optional<AsioError> outcome;
};

class HedgingClient final : public HttpsClient {
 public:
  struct Server {
    std::string address;
    std::unique_ptr<TlsConnection> idle_connection;
  };

  HedgingClient(asio::ssl::context tls, std::vector<Server> servers)
      : tls_(std::move(tls)), servers_(std::move(servers)), secondary_order_(servers_.size()) {
    std::iota(secondary_order_.begin(), secondary_order_.end(), 0);
  }

  Result<HttpsResponse> send_request(const HttpRequest& request) override {
    if (Clock::now() >= failback_time_) preferred_index_ = 0;
    Result<HttpsResponse> response = run_attempts(request);
    if (!response && request.excluded_indexes.empty()) switch_address();
    for (const auto& attempt : std::exchange(attempts_, {})) {
      attempt->connection->close();
      if (attempt->connecting_address) {
        demote_cached_address(servers_[attempt->server_index].address,
                              *attempt->connecting_address);
      }
      if (response && response->address_index == attempt->server_index) continue;
      std::erase(secondary_order_, attempt->server_index);
      secondary_order_.push_back(attempt->server_index);
    }
    return response;
  }

  size_t get_address_count() const override { return servers_.size(); }
  void switch_address() override { set_preferred_index((preferred_index_ + 1) % servers_.size()); }
  void redirect_requests(size_t index) override {
    asio::post(*io_, [this, index] {
      set_preferred_index(index);
      is_redirected_ = true;
    });
  }
  void cancel() override { io_->stop(); }

 private:
  // The addresses that may receive `request`, the preferred one first.
  std::vector<size_t> list_candidates(const HttpRequest& request) const {
    std::vector<size_t> indexes;
    for (size_t offset = 0; offset < servers_.size(); ++offset) {
      const size_t index = request.excluded_indexes.empty()
                               ? (preferred_index_ + offset) % servers_.size()
                               : secondary_order_[offset];
      if (!request.excluded_indexes.contains(index)) indexes.push_back(index);
    }
    return indexes;
  }

  Result<HttpsResponse> run_attempts(const HttpRequest& request) {
    const size_t candidate_count = list_candidates(request).size();
    if (candidate_count == 0) {
      return make_error(ErrorCode::kUnavailable, "excluded_indexes leaves no address");
    }
    const auto deadline = Clock::now() + request.timeout;
    auto hedge_time = Clock::now();
    size_t attempt_count = 0;
    bool has_refusal = false;
    Error error{ErrorCode::kTimeout, "no answer before the timeout"};
    while (Clock::now() < deadline && !io_->stopped()) {
      if (std::exchange(is_redirected_, false) &&
          !request.excluded_indexes.contains(preferred_index_)) {
        start_attempt(request, preferred_index_);
      }
      if (Clock::now() >= hedge_time) {
        const size_t index = list_candidates(request)[attempt_count++ % candidate_count];
        if (!has_pending_handshake(index)) start_attempt(request, index);
        hedge_time = Clock::now() + std::max(request.hedge_interval,
                                             std::min(2 * latency_, kMaxAdaptiveHedgeInterval));
      }
      io_->run_one_until(std::min(deadline, hedge_time));
      const std::shared_ptr<Attempt> attempt = take_finished_attempt();
      if (!attempt) continue;

      Result<HttpsResponse> response = finish_attempt(*attempt, request);
      if (response) return response;
      // A server's own refusal explains more than another server's absence.
      const bool is_refusal = attempt->outcome == AsioError();
      if (is_refusal || !has_refusal) error = std::move(response.error());
      has_refusal |= is_refusal;
      if (attempt->is_connection_reused && !is_refusal) {
        start_attempt(request, attempt->server_index);  // The server may have restarted.
      } else if (attempt_count < candidate_count) {
        hedge_time = Clock::now();
      } else if (attempts_.empty()) {
        break;
      }
    }
    return tl::unexpected(std::move(error));
  }

  // A second handshake would only wait behind the first.
  bool has_pending_handshake(size_t server_index) const {
    return std::ranges::any_of(attempts_, [server_index](const auto& attempt) {
      return attempt->server_index == server_index && attempt->is_in_handshake;
    });
  }

  void start_attempt(const HttpRequest& request, size_t server_index) {
    Server& server = servers_[server_index];
    Attempt& attempt = *attempts_.emplace_back(std::make_shared<Attempt>());
    attempt.server_index = server_index;
    attempt.request = {request.body.empty() ? http::verb::get : http::verb::post, request.target,
                       /*version=*/11, request.body};
    attempt.request.set(http::field::host, server.address);
    for (const auto& [name, value] : request.headers) attempt.request.set(name, value);
    attempt.request.prepare_payload();
    attempt.parser.body_limit(request.max_response_bytes);
    if (server.idle_connection) {
      const int socket = server.idle_connection->stream.next_layer().native_handle();
      if (is_address_reassigned(server.address, get_peer_address(socket))) {
        server.idle_connection.reset();
      }
    }
    attempt.is_connection_reused = server.idle_connection != nullptr;
    if (attempt.is_connection_reused) {
      attempt.connection = std::move(server.idle_connection);
      attempt.write_request();
    } else {
      attempt.connection = std::make_unique<TlsConnection>(*io_, tls_);
      attempt.resolve_and_connect(io_, server.address);
    }
  }

  std::shared_ptr<Attempt> take_finished_attempt() {
    const auto finished = std::ranges::find_if(
        attempts_, [](const auto& attempt) { return attempt->outcome.has_value(); });
    if (finished == attempts_.end()) return nullptr;
    std::shared_ptr<Attempt> attempt = std::move(*finished);
    attempts_.erase(finished);
    return attempt;
  }

  Result<HttpsResponse> finish_attempt(Attempt& attempt, const HttpRequest& request) {
    Server& server = servers_[attempt.server_index];
    if (const AsioError error = attempt.outcome.value_or(AsioError())) {
      return make_error(ErrorCode::kUnavailable, "{}: {}", server.address, error.message());
    }
    if (attempt.parser.keep_alive()) server.idle_connection = std::move(attempt.connection);
    HttpsResponse response{attempt.parser.get().result_int(),
                           std::move(attempt.parser.get().body()), attempt.server_index};
    if (request.requires_status_ok && attempt.parser.get().result() != http::status::ok) {
      return make_error(ErrorCode::kUnavailable, "{}: status {}: {:.200}", server.address,
                        response.status, extract_error_message(response.body));
    }
    latency_ += (Clock::now() - attempt.start_time - latency_) / kLatencySmoothingDivisor;
    for (const auto& field : attempt.parser.get()) {
      response.headers[boost::to_lower_copy(std::string(field.name_string()))] =
          std::string(field.value());
    }
    if (!request.excluded_indexes.empty()) {
      std::erase(secondary_order_, attempt.server_index);
      secondary_order_.insert(secondary_order_.begin(), attempt.server_index);
    } else if (attempt.server_index != preferred_index_) {
      set_preferred_index(attempt.server_index);
    }
    return response;
  }

  void set_preferred_index(size_t index) {
    preferred_index_ = index;
    failback_time_ = Clock::now() + kFailbackDelay;
  }

  asio::ssl::context tls_;
  const std::shared_ptr<asio::io_context> io_ = std::make_shared<asio::io_context>();
  asio::executor_work_guard<asio::io_context::executor_type> work_{io_->get_executor()};
  std::vector<Server> servers_;
  std::vector<size_t> secondary_order_;  // For requests with excluded_indexes; silent ones last.
  std::vector<std::shared_ptr<Attempt>> attempts_;
  size_t preferred_index_ = 0;
  Clock::time_point failback_time_;
  bool is_redirected_ = false;
  Duration latency_{};  // Smoothed, of the successful attempts.
};

}  // namespace

Result<std::unique_ptr<HttpsClient>> HttpsClient::create(
    const TlsFiles& tls, const std::vector<std::string>& addresses) {
  if (addresses.empty()) return make_error(ErrorCode::kInvalidArgument, "no etcd address is given");
  Result<asio::ssl::context> context = create_tls_context(tls);
  if (!context) return tl::unexpected(context.error());
  std::vector<HedgingClient::Server> servers;
  for (const std::string& address : addresses) {
    RETURN_IF_ERROR(parse_host_and_port(address));
    find_cached_address(address);  // Before a failover needs it.
    servers.push_back({address});
  }
  return std::make_unique<HedgingClient>(std::move(*context), std::move(servers));
}

}  // namespace buddy
