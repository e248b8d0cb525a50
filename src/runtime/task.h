#pragma once

// Structured coroutines for one event loop. Cancellation is destruction: destroying a Task or a
// TaskScope destroys the suspended frames, whose awaiters deregister themselves. An exception that
// leaves a coroutine terminates the process.

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include "base/pool.h"
#include "base/prefetch.h"
#include "runtime/wait_queue.h"

namespace spindown {

template <typename T = void>
class Task;

// Owns concurrent tasks and cancels the unfinished ones on destruction. Declare it as the last
// member, so that the tasks are destroyed before the state that they use. A task must not destroy
// or cancel its own scope.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { CancelAll(); }

  // Runs `task` inline until its first suspension. The task outlives the calling expression: pass
  // its parameters by value, and never spawn a lambda coroutine that has captures.
  void Spawn(Task<> task);
  void CancelAll();
  // Completes when the scope has no task.
  Task<> Join();
  bool empty() const { return tasks_.empty(); }
  // Adds the start of each task's coroutine frame.
  void AddFramesTo(WorkingSet& working_set) const {
    constexpr size_t kFramePrefixSize = 3 * kCacheLineSize;
    for (const Waiter& task : tasks_) {
      working_set.AddBytes(task.coroutine.address(), kFramePrefixSize);
    }
  }

 private:
  friend struct TaskPromiseBase;

  WaiterList tasks_;
  WaitQueue emptied_;
};

struct TaskPromiseBase : Pooled {
  struct FinalAwaiter : std::suspend_always {
    template <typename Promise>
    std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> coroutine) noexcept {
      return coroutine.promise().Finish();
    }
  };

  std::suspend_always initial_suspend() const noexcept { return {}; }
  FinalAwaiter final_suspend() const noexcept { return {}; }
  void unhandled_exception() const noexcept { std::terminate(); }

  // Returns the coroutine to resume next. Destroys the frame of a spawned task.
  std::coroutine_handle<> Finish() const noexcept {
    TaskScope* const owner = scope;
    if (owner == nullptr) return continuation;
    scope_link.coroutine.destroy();
    if (owner->empty()) owner->emptied_.NotifyAll();
    return std::noop_coroutine();
  }

  std::coroutine_handle<> continuation;
  TaskScope* scope = nullptr;
  Waiter scope_link;
};

template <typename T>
struct TaskPromise : TaskPromiseBase {
  Task<T> get_return_object() { return Task<T>(*this); }
  template <typename Value = T>
  void return_value(Value&& returned) {
    value.emplace(std::forward<Value>(returned));
  }
  T TakeValue() { return std::move(*value); }

  std::optional<T> value;
};

template <>
struct TaskPromise<void> : TaskPromiseBase {
  Task<> get_return_object();
  void return_void() const {}
  void TakeValue() const {}
};

// A lazy coroutine: it starts when it is awaited or spawned.
template <typename T>
class [[nodiscard]] Task {
 public:
  using promise_type = TaskPromise<T>;

  explicit Task(promise_type& promise)
      : coroutine_(std::coroutine_handle<promise_type>::from_promise(promise)) {}
  Task(Task&& other) noexcept : coroutine_(std::exchange(other.coroutine_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(coroutine_, other.coroutine_);
    return *this;
  }
  ~Task() {
    if (coroutine_) coroutine_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) noexcept {
    coroutine_.promise().continuation = continuation;
    return coroutine_;
  }
  T await_resume() { return coroutine_.promise().TakeValue(); }

 private:
  friend class TaskScope;

  std::coroutine_handle<promise_type> coroutine_;
};

inline Task<> TaskPromise<void>::get_return_object() { return Task<>(*this); }

inline void TaskScope::Spawn(Task<> task) {
  const auto coroutine = std::exchange(task.coroutine_, nullptr);
  TaskPromise<void>& promise = coroutine.promise();
  promise.scope = this;
  promise.scope_link.coroutine = coroutine;
  tasks_.push_back(promise.scope_link);
  coroutine.resume();
}

inline void TaskScope::CancelAll() {
  while (!empty()) tasks_.back().coroutine.destroy();
  emptied_.NotifyAll();
}

inline Task<> TaskScope::Join() {
  while (!empty()) co_await emptied_.Wait();
}

}  // namespace spindown
