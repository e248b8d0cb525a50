#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include <coroutine>
#include <optional>
#include <utility>

#include "base/pool.h"
#include "base/prefetch.h"
#include "runtime/wait_queue.h"

namespace spindown {

template <typename T>
struct FutureState : Pooled,
                     boost::intrusive_ref_counter<FutureState<T>, boost::thread_unsafe_counter> {
  std::optional<T> value;
  WaitQueue completed;
};

// The result of an operation that has already started. `co_await future` moves the value out, so
// await it once. Destroying a future discards the result and does not cancel the operation.
template <typename T>
class Future {
 public:
  explicit Future(boost::intrusive_ptr<FutureState<T>> state) : state_(std::move(state)) {}

  bool is_ready() const { return state_->value.has_value(); }
  // Requires is_ready(). The value is in its moved-from state once the future was awaited.
  const T& PeekValue() const { return *state_->value; }
  // Notified when the future becomes ready. Use it with Clock::WaitUntil.
  WaitQueue& completed() const { return state_->completed; }

  auto operator co_await() const {
    struct Awaiter : WaitQueue::Awaiter {
      FutureState<T>* state;
      bool await_ready() const { return state->value.has_value(); }
      T await_resume() const { return std::move(*state->value); }
    };
    return Awaiter{state_->completed.Wait(), state_.get()};
  }

 private:
  boost::intrusive_ptr<FutureState<T>> state_;
};

// Completes a Future. Copies share one state, and only the first SetValue has an effect. If no copy
// sets a value, the future never completes.
template <typename T>
class Promise {
 public:
  Future<T> GetFuture() const { return Future<T>(state_); }
  bool is_set() const { return state_->value.has_value(); }
  // True if this is the only copy and no future is left.
  bool is_abandoned() const { return state_->use_count() == 1; }
  // Hides the memory latency of a later SetValue.
  void Prefetch() const { PrefetchObject(*state_); }

  void SetValue(T value) const {
    if (is_set()) return;
    state_->value.emplace(std::move(value));
    state_->completed.NotifyAll();
  }

 private:
  boost::intrusive_ptr<FutureState<T>> state_{new FutureState<T>};
};

template <typename T>
Future<T> MakeReadyFuture(T value) {
  const Promise<T> promise;
  promise.SetValue(std::move(value));
  return promise.GetFuture();
}

}  // namespace spindown
