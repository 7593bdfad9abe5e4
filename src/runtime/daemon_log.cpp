#include "runtime/daemon_log.h"

#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <mutex>
#include <thread>
#include <vector>

#include <spdlog/logger.h>
#include <spdlog/sinks/null_sink.h>
#include <spdlog/sinks/stdout_sinks.h>

#include "runtime/log_rate_limiter.h"

namespace buddy {
namespace {

constexpr Duration kSummaryInterval = 5s;
constexpr Duration kFlushTimeout = 2s;
constexpr size_t kMaxQueuedRecords = 4096;
constexpr size_t kMaxFieldsBytes = 4096;

// The exit flushes stderr, and would wait for its lock while a write is blocked. So the log has its
// own stream, without a buffer that the exit would flush.
spdlog::sink_ptr create_error_sink() {
  FILE* stream = fdopen(STDERR_FILENO, "w");
  if (stream == nullptr) return std::make_shared<spdlog::sinks::null_sink_st>();  // Not writable.
  std::setvbuf(stream, nullptr, _IONBF, 0);
  return std::make_shared<spdlog::sinks::stdout_sink_base<spdlog::details::console_nullmutex>>(
      stream);
}

// Writes on its own thread, so that a slow standard error never blocks an event loop. The thread
// sleeps while nothing is logged.
class DaemonLog {
 public:
  DaemonLog() {
    logger_.set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
    logger_.set_level(spdlog::level::debug);
    thread_ = std::jthread([this](const std::stop_token& stop) { run_writer(stop); });
  }

  void write_record(LogLevel level, std::string_view event, std::string_view fields) {
    const std::lock_guard lock(mutex_);
    limiter_.write_record(level, event, fields.substr(0, kMaxFieldsBytes));
  }

  void flush() {
    std::unique_lock lock(mutex_);
    limiter_.finish_interval();
    condition_.notify_all();
    condition_.wait_for(lock, kFlushTimeout, [this] { return queue_.empty() && !is_writing_; });
  }

 private:
  struct Record {
    spdlog::log_clock::time_point time;
    spdlog::level::level_enum level;
    std::string text;
  };

  void queue_record(LogLevel level, std::string_view event, std::string_view fields) {
    static constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info,
                                           spdlog::level::warn, spdlog::level::err};
    if (queue_.size() >= kMaxQueuedRecords) return;
    std::string text = fmt::format("{} {}", event, fields);
    // A field may quote a peer's input, which must not forge a line.
    std::ranges::replace_if(
        text, [](unsigned char character) { return character < ' '; }, ' ');
    queue_.push_back({spdlog::log_clock::now(), kLevels[to_integer(level)], std::move(text)});
    condition_.notify_all();
  }

  void run_writer(const std::stop_token& stop) {
    const auto has_records = [this] { return !queue_.empty(); };
    std::unique_lock lock(mutex_);
    while (condition_.wait(lock, stop, has_records)) {
      const auto deadline = std::chrono::steady_clock::now() + kSummaryInterval;
      do {
        write_queue(lock);
      } while (condition_.wait_until(lock, stop, deadline, has_records) &&
               std::chrono::steady_clock::now() < deadline);
      limiter_.finish_interval();
    }
  }

  void write_queue(std::unique_lock<std::mutex>& lock) {
    const std::vector<Record> records = std::exchange(queue_, {});
    is_writing_ = true;
    lock.unlock();
    for (const Record& record : records) logger_.log(record.time, {}, record.level, record.text);
    lock.lock();
    is_writing_ = false;
    condition_.notify_all();
  }

  spdlog::logger logger_{"", create_error_sink()};
  std::mutex mutex_;
  std::condition_variable_any condition_;
  LogRateLimiter limiter_{std::bind_front(&DaemonLog::queue_record, this)};
  std::vector<Record> queue_;
  bool is_writing_ = false;
  std::jthread thread_;
};

// Never destroyed, so that other threads and static destructors can log during exit.
DaemonLog* installed_log = nullptr;

}  // namespace

void install_daemon_log(LogLevel minimum_level) {
  std::signal(SIGPIPE, SIG_IGN);
  installed_log = new DaemonLog;
  set_log_sink(minimum_level, std::bind_front(&DaemonLog::write_record, installed_log));
  std::atexit(flush_daemon_log);
}

void flush_daemon_log() {
  if (installed_log != nullptr) installed_log->flush();
}

}  // namespace buddy
