#include "etcd/client/etcd_log.h"

#include <algorithm>
#include <atomic>
#include <thread>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "common/check.h"
#include "common/log.h"
#include "etcd/client/leader_watchdog.h"
#include "etcd/client/log_operations.h"

namespace buddy {
namespace {

using Clock = std::chrono::steady_clock;

// Of `read` and `append`, from the call. Repetitions within the call cover a lost member, so a
// shorter timeout would only discard the answers of a slow one.
constexpr Duration kCallTimeout = 1500ms;
// Keeps a caller that retries at once from spinning while every member refuses connections.
constexpr Duration kFailureDelay = 20ms;
constexpr Duration kFailureLogInterval = 5s;
constexpr size_t kTargetPageBytes = 512 * kKiB;
constexpr size_t kMaxPageRecordCount = 256;

// A thread with its own connections, so that a record never waits for a snapshot.
struct Worker {
  Worker(const char* name, std::unique_ptr<HttpsClient> client)
      : name(name), client(std::move(client)) {}
  ~Worker() { client.get_https_client().cancel(); }

  void log_failure(const Error& error) {
    if (failure_log_time && Clock::now() - *failure_log_time < kFailureLogInterval) return;
    failure_log_time = Clock::now();
    log_event(LogLevel::kWarning, "etcd_request_failed", "operation={} error=\"{}\"", name,
              error.message);
  }

  void log_recovery() {
    if (!std::exchange(failure_log_time, std::nullopt)) return;
    log_event(LogLevel::kInfo, "etcd_request_succeeded", "operation={}", name);
  }

  const char* name;
  // Set while requests fail. Used on the loop's thread only.
  std::optional<Clock::time_point> failure_log_time;
  ConfirmingClient client;
  boost::asio::thread_pool thread{1};
};

// etcd limits a range by count only, so the count follows the size of the latest records.
size_t adapt_page_record_count(size_t record_count, const Result<LogPage>& page) {
  if (!page) return 1;
  if (page->records.empty()) return record_count;
  const size_t largest_bytes =
      std::ranges::max_element(page->records, {}, &std::string::size)->size();
  return std::clamp<size_t>(std::min(2 * record_count, kTargetPageBytes / (largest_bytes + 1)), 1,
                            kMaxPageRecordCount);
}

class EtcdLog final : public DurableLog {
 public:
  using Clients = std::array<std::unique_ptr<HttpsClient>, 2>;

  EtcdLog(EventLoop& loop, Clients clients)
      : loop_(loop),
        record_worker_("record", std::move(clients[0])),
        snapshot_worker_("snapshot", std::move(clients[1])) {}

  Result<> start_watchdog(const EtcdLogOptions& options) {
    const auto on_replaced = [this](size_t index) {
      record_worker_.client.get_https_client().redirect_requests(index);
    };
    auto watchdog =
        LeaderWatchdog::create(options, {[this] { return is_urgent_.load(); }, on_replaced});
    RETURN_IF_ERROR(watchdog);
    watchdog_ = std::move(*watchdog);
    return {};
  }

  void set_urgent(bool is_urgent) override { is_urgent_ = is_urgent; }

  void read(uint64_t first_index, Callback<LogPage> callback) override {
    run_on_worker(
        record_worker_, std::move(callback),
        [this, first_index, deadline = Clock::now() + kCallTimeout](ConfirmingClient& client) {
          auto page =
              read_log_page(client, first_index, page_record_count_, deadline - Clock::now());
          page_record_count_ = adapt_page_record_count(page_record_count_, page);
          return page;
        });
  }

  void append(LogHead expected, uint64_t term, std::string record,
              Callback<bool> callback) override {
    CHECK_LE(record.size(), kMaxLogRecordBytes);
    AppendRequest request{expected, term, std::move(record), loop_.generate_random()};
    run_on_worker(record_worker_, std::move(callback),
                  [request = std::move(request),
                   deadline = Clock::now() + kCallTimeout](ConfirmingClient& client) {
                    return append_log_record(client, request, deadline - Clock::now());
                  });
  }

  void write_snapshot(LogSnapshot snapshot, Callback<void> callback) override {
    run_on_worker(
        snapshot_worker_, std::move(callback),
        [snapshot = std::move(snapshot), nonce = loop_.generate_random()](
            ConfirmingClient& client) { return write_log_snapshot(client, snapshot, nonce); });
  }

  void read_snapshot(Callback<LogSnapshot> callback) override {
    run_on_worker(snapshot_worker_, std::move(callback), read_log_snapshot);
  }

 private:
  template <typename Value, typename Operation>
  void run_on_worker(Worker& worker, Callback<Value> callback, Operation operation) {
    boost::asio::post(worker.thread, [this, &worker, callback = std::move(callback),
                                      operation = std::move(operation)]() mutable {
      const auto start_time = Clock::now();
      Result<Value> result = operation(worker.client);
      if (!result) std::this_thread::sleep_until(start_time + kFailureDelay);
      loop_.post([&worker, lifetime = std::weak_ptr(lifetime_), callback = std::move(callback),
                  result = std::move(result)]() mutable {
        if (lifetime.expired()) return;
        result ? worker.log_recovery() : worker.log_failure(result.error());
        callback(std::move(result));
      });
    });
  }

  EventLoop& loop_;
  const std::shared_ptr<int> lifetime_ = std::make_shared<int>();
  size_t page_record_count_ = 1;  // Used on record_worker_'s thread only.
  // A standby's reads keep the connection open that its takeover needs.
  Worker record_worker_;
  Worker snapshot_worker_;
  std::atomic<bool> is_urgent_ = false;
  std::unique_ptr<LeaderWatchdog> watchdog_;
};

}  // namespace

Result<std::unique_ptr<DurableLog>> create_etcd_log(EventLoop& loop,
                                                    const EtcdLogOptions& options) {
  EtcdLog::Clients clients;
  for (std::unique_ptr<HttpsClient>& client : clients) {
    auto created = HttpsClient::create(options.tls, options.endpoints);
    if (!created) return tl::unexpected(created.error());
    client = std::move(*created);
  }
  auto log = std::make_unique<EtcdLog>(loop, std::move(clients));
  RETURN_IF_ERROR(log->start_watchdog(options));
  return log;
}

}  // namespace buddy
