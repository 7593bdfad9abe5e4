#include "fleet/metered_runtime.h"

#include <algorithm>
#include <ctime>
#include <utility>

namespace buddy::fleet {
namespace {

constexpr Duration kMinPause = 1ms;
// The processor time of etcd and of the controller's log thread, as measured on a loaded machine.
constexpr Duration kLogCallTime = 4ms;

Duration read_thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Duration SharedCores::add_work(Duration now, Duration duration) {
  if (free_times_.empty()) return {};
  Duration& free_time = *std::ranges::min_element(free_times_);
  const Duration start_time = std::max(free_time, now);
  free_time = start_time + duration;
  return start_time - now;
}

template <typename... Arguments>
std::function<void(Arguments...)> MeteredRuntime::wrap_callback(
    std::function<void(Arguments...)> callback) {
  if (!callback) return {};
  return [this, callback = std::move(callback)](Arguments... arguments) {
    // The callback may destroy this closure.
    MeteredRuntime* runtime = this;
    const auto start_time = std::chrono::steady_clock::now();
    callback(std::forward<Arguments>(arguments)...);
    runtime->record_callback(start_time);
  };
}

// The thread's clock is too slow to read for every callback, so it only corrects the long ones for
// the time during which the thread was preempted.
void MeteredRuntime::record_callback(std::chrono::steady_clock::time_point start_time) {
  const auto now = std::chrono::steady_clock::now();
  Duration elapsed = now - start_time;
  if (now - sample_time_ >= kMinPause) {
    const Duration thread_time = read_thread_time();
    const Duration preempted_time = (now - sample_time_) - (thread_time - sampled_thread_time_);
    elapsed = std::clamp(elapsed - preempted_time, Duration::zero(), elapsed);
    sample_time_ = now;
    sampled_thread_time_ = thread_time;
  }
  use_.total += elapsed;
  use_.longest_callback = std::max(use_.longest_callback, elapsed);
  ++callback_count_;
  if (is_time_charged_) uncharged_time_ += elapsed;
  if (uncharged_time_ < kMinPause) return;
  const Duration duration = std::exchange(uncharged_time_, {});
  world_.occupy_group(host_.get_event_group(),
                      cores_.add_work(world_.get_time(), duration) + duration);
}

void MeteredRuntime::record_log_call() {
  if (is_time_charged_) cores_.add_work(world_.get_time(), kLogCallTime);
}

void MeteredRuntime::record_packet() {
  ++use_.packet_count;
  uncharged_time_ += packet_time_;
}

class MeteredRuntime::MeteredStream final : public Stream {
 public:
  MeteredStream(MeteredRuntime& runtime, std::unique_ptr<Stream> stream)
      : runtime_(runtime), stream_(std::move(stream)) {}

  void set_handlers(Handlers handlers) override {
    handlers.on_data = [&runtime = runtime_, on_data = std::move(handlers.on_data)](auto data) {
      runtime.record_packet();
      on_data(std::move(data));
    };
    stream_->set_handlers({runtime_.wrap_callback(std::move(handlers.on_data)),
                           runtime_.wrap_callback(std::move(handlers.on_drained)),
                           runtime_.wrap_callback(std::move(handlers.on_closed))});
  }
  void send(Buffer buffer) override {
    record_send();
    stream_->send(std::move(buffer));
  }
  void send_copy(ByteSpan bytes) override {
    record_send();
    stream_->send_copy(bytes);
  }
  size_t get_unsent_bytes() const override { return stream_->get_unsent_bytes(); }
  bool has_peer_closed() const override { return stream_->has_peer_closed(); }
  void set_send_deadline(MonotonicTime deadline) override { stream_->set_send_deadline(deadline); }
  void set_receive_paused(bool is_paused) override { stream_->set_receive_paused(is_paused); }

 private:
  void record_send() {
    const uint64_t number = runtime_.callback_count_;
    if (std::exchange(send_callback_number_, number) != number) runtime_.record_packet();
  }

  MeteredRuntime& runtime_;
  std::unique_ptr<Stream> stream_;
  uint64_t send_callback_number_ = 0;
};

class MeteredRuntime::MeteredLog final : public DurableLog {
 public:
  MeteredLog(MeteredRuntime& runtime, std::unique_ptr<DurableLog> log)
      : runtime_(runtime), log_(std::move(log)) {}

  void read(uint64_t first_index, Callback<LogPage> callback) override {
    runtime_.record_log_call();
    log_->read(first_index, runtime_.wrap_callback(std::move(callback)));
  }
  void append(LogHead expected, uint64_t term, std::string record,
              Callback<bool> callback) override {
    runtime_.record_log_call();
    log_->append(expected, term, std::move(record), runtime_.wrap_callback(std::move(callback)));
  }
  void write_snapshot(LogSnapshot snapshot, Callback<void> callback) override {
    log_->write_snapshot(std::move(snapshot), runtime_.wrap_callback(std::move(callback)));
  }
  void read_snapshot(Callback<LogSnapshot> callback) override {
    log_->read_snapshot(runtime_.wrap_callback(std::move(callback)));
  }

 private:
  MeteredRuntime& runtime_;
  std::unique_ptr<DurableLog> log_;
};

std::unique_ptr<DurableLog> MeteredRuntime::wrap_log(std::unique_ptr<DurableLog> log) {
  return std::make_unique<MeteredLog>(*this, std::move(log));
}

std::unique_ptr<Timer> MeteredRuntime::create_timer(std::function<void()> callback) {
  return host_.create_timer(wrap_callback(std::move(callback)));
}

Result<std::unique_ptr<Listener>> MeteredRuntime::listen(const std::string& address,
                                                         AcceptHandler on_accept) {
  return host_.listen(address, [this, on_accept = wrap_callback(std::move(on_accept))](
                                   std::unique_ptr<Stream> stream) {
    on_accept(std::make_unique<MeteredStream>(*this, std::move(stream)));
  });
}

std::unique_ptr<Stream> MeteredRuntime::connect(const std::string& address) {
  return std::make_unique<MeteredStream>(*this, host_.connect(address));
}

}  // namespace buddy::fleet
