#pragma once

#include <future>
#include <mutex>
#include <thread>

#include "admin/admin_client.h"
#include "buddy/client.h"
#include "client/snapshot_client.h"
#include "runtime/io_uring_runtime.h"

namespace buddy::api {

Error convert_error(const buddy::Error& error);

template <typename Value>
Value get_value_or_throw(Result<Value> result) {
  if (!result) throw convert_error(result.error());
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

// A native client on an event loop of its own.
class ClientThread {
 public:
  // Throws Error.
  ClientThread(std::filesystem::path config_path, ClientOptions options);
  ClientThread(const ClientThread&) = delete;
  ClientThread& operator=(const ClientThread&) = delete;
  // May run in a callback.
  ~ClientThread();

  // Whether the caller is any client's thread. It must not wait for another, which may wait for it.
  static bool is_in_callback();
  bool is_current_thread() const { return thread_.get_id() == std::this_thread::get_id(); }
  // These three are only for the loop's thread.
  Runtime& get_loop() const { return *loop_; }
  buddy::Client& get_client() const { return *client_; }
  SnapshotClient& get_snapshot_client() const { return *snapshot_client_; }

  const ClientOptions& get_options() const { return options_; }

  // For one call within io_timeout, on the calling thread, so that it does not delay the volumes'
  // requests. Throws Error.
  std::unique_ptr<AdminClient> connect_admin_client() const;

  // Functions that one thread posts run in order.
  void post(std::function<void()> function) const;

  // Runs `start` on the loop with a callback, and waits for the callback's result. Throws Error.
  template <typename Value, typename Starter>
  Value call_and_wait(Starter start) const {
    check_blocking_allowed();
    const auto promise = std::make_shared<std::promise<Result<Value>>>();
    std::future<Result<Value>> future = promise->get_future();
    post([promise, start = std::move(start)]() mutable {
      start([promise](Result<Value> result) { promise->set_value(std::move(result)); });
    });
    return get_value_or_throw(future.get());
  }

 private:
  static void check_blocking_allowed();
  // Does not use `this` after it has reported to `started`.
  void run_loop(ClientOptions options, std::promise<Result<>> started);

  const std::filesystem::path config_path_;
  const ClientOptions options_;
  EventLoop* loop_ = nullptr;
  buddy::Client* client_ = nullptr;
  SnapshotClient* snapshot_client_ = nullptr;
  // Keeps the thread from destroying the loop while the destructor is still inside stop().
  const std::shared_ptr<std::mutex> stop_mutex_ = std::make_shared<std::mutex>();
  std::thread thread_;
};

}  // namespace buddy::api
