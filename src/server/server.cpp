#include "server/server.h"

#include "common/log.h"
#include "common/quantities.h"
#include "health/stall_bound.h"
#include "replication/spare_space.h"
#include "server/disk_service.h"
#include "server/store_admission.h"

namespace buddy {
namespace {

constexpr Duration kHandoverTimeout = kStallBound;
constexpr Duration kHandoverCheckInterval = 20ms;

// Owns the ports and the store's life cycle: open, convert once admitted, serve, reopen when this
// process is fenced, and quarantine and format anew when the store turns out to be old or damaged.
class StorageServer final : public Server {
 public:
  StorageServer(Runtime& runtime, ServerOptions options, std::function<void(Result<>)> on_stopped)
      : runtime_(runtime),
        options_(std::move(options)),
        on_stopped_(std::move(on_stopped)),
        step_timer_(runtime.create_timer([this] { std::exchange(next_step_, {})(); })) {
    schedule_step(Duration::zero(), [this] { start(); });
  }

  void shut_down() override {
    if (!on_stopped_ || handover_deadline_) return;
    handover_deadline_ = runtime_.get_time() + kHandoverTimeout;
    if (service_) service_->start_handover();
    schedule_step(kHandoverCheckInterval, [this] { check_handover(); });
  }

  void collect_metrics(MetricList& metrics) const override {
    if (service_) service_->collect_metrics(metrics);
  }

  Store* get_store() override { return service_ || admission_ ? store_.get() : nullptr; }

 private:
  // Steps may destroy the store and the service, so they never run inside those objects' callbacks.
  void schedule_step(Duration delay, std::function<void()> step) {
    next_step_ = std::move(step);
    step_timer_->start(delay);
  }

  void start() {
    if (Result<> result = open_listeners(); !result) return stop(std::move(result));
    open_disk();
  }

  Result<> open_listeners() {
    auto listener = runtime_.listen(options_.listen_address, [this](auto stream) {
      if (service_) service_->accept_stream(std::move(stream));
    });
    RETURN_IF_ERROR(listener);
    listener_ = std::move(*listener);
    listener = runtime_.listen(options_.fill_listen_address, [this](auto stream) {
      if (service_) service_->accept_fill_stream(std::move(stream));
    });
    RETURN_IF_ERROR(listener);
    fill_listener_ = std::move(*listener);
    return {};
  }

  void open_disk() {
    store_ = open_store(runtime_, options_.make_store_options(may_convert_),
                        [this](const Result<>& result) { handle_opened(result); });
  }

  void handle_opened(Result<> result) {
    if (handover_deadline_) return;
    // Stored views may be outdated, so they prevent only a start with a lowered capacity.
    if (result && options_.capacity_bytes < ControlSession::load_capacity_bytes(*store_))
      result = check_reservations_fit(*store_, options_);
    const auto dispose_store = [this](StoreDisposal disposal, const std::string& reason) {
      may_convert_ = disposal == StoreDisposal::kConvert;
      disposal == StoreDisposal::kQuarantine ? retire_disk(reason) : reopen_disk(reason);
    };
    if (result && store_->needs_conversion()) {
      log_event(LogLevel::kInfo, "store_awaits_admission", "path=\"{}\" format_version={}",
                options_.store_path, store_->get_format_version());
      admission_ = std::make_unique<StoreAdmission>(runtime_, options_, *store_, dispose_store);
    } else if (result) {
      service_ = std::make_unique<DiskService>(runtime_, options_, *store_, dispose_store);
    } else if (result.error().code == ErrorCode::kDamaged) {
      retire_disk(result.error().message);
    } else {
      schedule_step(Duration::zero(), [this, result] { stop(result); });
    }
  }

  void reopen_disk(const std::string& reason) {
    schedule_step(Duration::zero(), [this, reason] {
      close_disk();
      log_event(LogLevel::kWarning, "disk_reopened", "reason=\"{}\"", reason);
      if (handover_deadline_) return stop({});
      open_disk();
    });
  }

  // The file is kept, since it may hold the last copy of something.
  void retire_disk(const std::string& reason) {
    schedule_step(Duration::zero(), [this, reason] {
      close_disk();
      const std::string quarantine_path = fmt::format("{}{}{:016x}", options_.store_path,
                                                      kQuarantineInfix, runtime_.generate_random());
      log_event(LogLevel::kError, "disk_quarantined", "path=\"{}\" reason=\"{}\"", quarantine_path,
                reason);
      Result<> result = runtime_.rename_file(options_.store_path, quarantine_path);
      if (!result || handover_deadline_) return stop(std::move(result));
      open_disk();
    });
  }

  void check_handover() {
    if (!service_ || service_->is_handover_finished() ||
        runtime_.get_time() >= handover_deadline_) {
      return stop({});
    }
    schedule_step(kHandoverCheckInterval, [this] { check_handover(); });
  }

  void close_disk() {
    admission_.reset();
    service_.reset();
    store_.reset();
  }

  void stop(Result<> result) {
    close_disk();
    listener_.reset();
    fill_listener_.reset();
    std::exchange(on_stopped_, {})(std::move(result));
  }

  Runtime& runtime_;
  const ServerOptions options_;
  std::function<void(Result<>)> on_stopped_;
  std::function<void()> next_step_;
  std::unique_ptr<Timer> step_timer_;
  std::optional<MonotonicTime> handover_deadline_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Listener> fill_listener_;
  std::unique_ptr<Store> store_;
  bool may_convert_ = false;
  // At most one of these exists.
  std::unique_ptr<StoreAdmission> admission_;
  std::unique_ptr<DiskService> service_;
};

}  // namespace

Result<> check_reservations_fit(const Store& store, const ServerOptions& options) {
  // Releases before 0.3.0 recorded neither the capacity nor which copies have a reservation.
  const bool are_reservations_recorded = ControlSession::load_capacity_bytes(store) != 0;
  const uint64_t reserved_bytes = sum_stored_reservations(store, are_reservations_recorded);
  const uint64_t usable_bytes = store.get_space_usage().capacity_bytes;
  if (reserved_bytes <= usable_bytes) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "capacity and loops = {} leave {} for copies in {}, but its volumes have "
                    "reserved {}: raise capacity or restore the earlier values, and drain server "
                    "{} before this change",
                    options.loop_count, format_size(usable_bytes), options.store_path,
                    format_size(reserved_bytes), options.name);
}

std::unique_ptr<Server> start_server(Runtime& runtime, ServerOptions options,
                                     std::function<void(Result<>)> on_stopped) {
  return std::make_unique<StorageServer>(runtime, std::move(options), std::move(on_stopped));
}

}  // namespace buddy
