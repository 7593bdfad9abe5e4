#pragma once

// Coroutines for the store's multi-step I/O. A task starts when it is called, so calling several
// before awaiting them runs their I/O in parallel. Tasks are never cancelled one by one: await
// each, or pass it to a TaskScope that is destroyed together with the store's file.

#include <coroutine>
#include <cstdlib>
#include <list>
#include <utility>

#include <boost/intrusive/list.hpp>

#include "common/recycling_allocator.h"

namespace buddy::storage {

// A base of promise types.
struct RecycledFrame {
  // NOLINTNEXTLINE(misc-new-delete-overloads): a coroutine calls the sized operator delete.
  static void* operator new(size_t size_bytes) { return allocate_recycled(size_bytes); }
  static void operator delete(void* frame, size_t size_bytes) { free_recycled(frame, size_bytes); }
};

template <typename Value>
struct TaskResult {
  void return_value(Value result) { value = std::move(result); }
  Value take_value() { return std::move(value); }
  Value value{};
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void take_value() {}
};

template <typename Value = void>
class [[nodiscard]] Task {
 public:
  struct promise_type;
  using Handle = std::coroutine_handle<promise_type>;

  struct ResumeCaller : std::suspend_always {
    std::coroutine_handle<> await_suspend(Handle task) noexcept { return task.promise().caller; }
  };

  struct promise_type : TaskResult<Value>, RecycledFrame {
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_never initial_suspend() { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::abort(); }
    std::coroutine_handle<> caller = std::noop_coroutine();
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const { return handle_.done(); }
  void await_suspend(std::coroutine_handle<> caller) { handle_.promise().caller = caller; }
  Value await_resume() { return handle_.promise().take_value(); }

 private:
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Owns tasks that nothing awaits, until they finish or the scope is destroyed.
class TaskScope {
 public:
  ~TaskScope() {
    while (!roots_.empty()) std::coroutine_handle<Promise>::from_promise(roots_.front()).destroy();
  }

  void adopt(Task<> task) {
    if (!task.await_ready()) await_task(*this, std::move(task));
  }

 private:
  struct Promise;
  struct Root {
    using promise_type = Promise;
  };
  using Hook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  struct Promise : Hook, RecycledFrame {
    Promise(TaskScope& scope, Task<>& /*task*/) { scope.roots_.push_back(*this); }
    Root get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::abort(); }
  };

  static Root await_task(TaskScope& /*scope*/, Task<> task) { co_await task; }

  boost::intrusive::list<Promise, boost::intrusive::constant_time_size<false>> roots_;
};

// A condition variable for tasks. Waiters resume in order, inside the notifying call.
class Condition {
 public:
  struct Awaiter : std::suspend_always {
    explicit Awaiter(Condition& owner) : condition(owner) {}
    void await_suspend(std::coroutine_handle<> task) { condition.waiters_.push_back(task); }
    Condition& condition;
  };

  Awaiter wait() { return Awaiter(*this); }

  bool has_waiters() const { return !waiters_.empty(); }

  void notify_one() {
    if (waiters_.empty()) return;
    const std::coroutine_handle<> task = waiters_.front();
    waiters_.pop_front();
    task.resume();
  }

  void notify_all() {
    for (const std::coroutine_handle<> task : std::exchange(waiters_, {})) task.resume();
  }

 private:
  std::list<std::coroutine_handle<>> waiters_;
};

}  // namespace buddy::storage
