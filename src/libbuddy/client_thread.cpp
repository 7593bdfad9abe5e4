#include "libbuddy/client_thread.h"

#include <csignal>

#include "runtime/timer_queue.h"

namespace buddy::api {
namespace {

// When the running function was posted. Empty in the loop's own callbacks.
thread_local std::optional<MonotonicTime> current_post_time;
thread_local bool is_client_thread = false;

Duration get_submit_delay() {
  return current_post_time ? read_clock() - *current_post_time : Duration::zero();
}

ErrorCode convert_error_code(buddy::ErrorCode code) {
  switch (code) {
    case buddy::ErrorCode::kInvalidArgument:
      return ErrorCode::kInvalidArgument;
    case buddy::ErrorCode::kNotFound:
    case buddy::ErrorCode::kNameReused:
      return ErrorCode::kNotFound;
    case buddy::ErrorCode::kOutOfRange:
      return ErrorCode::kOutOfRange;
    case buddy::ErrorCode::kFailedPrecondition:
      return ErrorCode::kFailedPrecondition;
    case buddy::ErrorCode::kNoSpace:
      return ErrorCode::kNoSpace;
    case buddy::ErrorCode::kDamaged:
    case buddy::ErrorCode::kDamagedOnReachableCopies:
      return ErrorCode::kDamaged;
    case buddy::ErrorCode::kAttachedElsewhere:
      return ErrorCode::kAttachedElsewhere;
    case buddy::ErrorCode::kFenced:
      return ErrorCode::kFenced;
    case buddy::ErrorCode::kAlreadyExists:
      return ErrorCode::kAlreadyExists;
    default:
      return is_retryable(code) ? ErrorCode::kTimeout : ErrorCode::kOther;
  }
}

// Signals belong to the application's threads.
void block_all_signals() {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

Error convert_error(const buddy::Error& error) {
  return {convert_error_code(error.code), error.message};
}

ClientThread::ClientThread(std::filesystem::path config_path, ClientOptions options)
    : config_path_(std::move(config_path)), options_(std::move(options)) {
  std::promise<Result<>> started;
  std::future<Result<>> future = started.get_future();
  thread_ = std::thread(&ClientThread::run_loop, this, options_, std::move(started));
  if (const Result<> result = future.get(); !result) {
    thread_.join();
    throw convert_error(result.error());
  }
}

ClientThread::~ClientThread() {
  {
    const std::lock_guard lock(*stop_mutex_);
    loop_->stop();
  }
  if (is_in_callback()) {
    thread_.detach();
  } else {
    thread_.join();
  }
}

void ClientThread::post(std::function<void()> function) const {
  loop_->post([function = std::move(function), post_time = read_clock()] {
    current_post_time = post_time;
    function();
    current_post_time.reset();
  });
}

bool ClientThread::is_in_callback() {
  return is_client_thread;
}

void ClientThread::check_blocking_allowed() {
  if (is_in_callback()) {
    throw Error(ErrorCode::kFailedPrecondition, "a callback must not call a blocking method");
  }
}

std::unique_ptr<AdminClient> ClientThread::connect_admin_client() const {
  check_blocking_allowed();
  auto client = get_value_or_throw(AdminClient::connect(config_path_, options_.io_timeout));
  client->set_deadline(options_.io_timeout);
  return client;
}

void ClientThread::run_loop(ClientOptions options, std::promise<Result<>> started) {
  block_all_signals();
  is_client_thread = true;
  options.get_submit_delay = get_submit_delay;
  const std::shared_ptr<std::mutex> stop_mutex = stop_mutex_;
  const Result<std::unique_ptr<EventLoop>> loop = create_event_loop();
  if (!loop) return started.set_value(tl::unexpected(loop.error()));
  const std::unique_ptr<SnapshotClient> snapshot_client = create_snapshot_client(**loop, options);
  const std::unique_ptr<buddy::Client> client = create_client(**loop, std::move(options));
  loop_ = loop->get();
  client_ = client.get();
  snapshot_client_ = snapshot_client.get();
  started.set_value({});
  (*loop)->run();
  const std::lock_guard lock(*stop_mutex);
}

}  // namespace buddy::api
