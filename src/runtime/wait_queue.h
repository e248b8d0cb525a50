#pragma once

#include <boost/intrusive/list.hpp>

#include <coroutine>

namespace spindown {

// A suspended coroutine, linked into a WaitQueue or the ready queue. It lives in the coroutine's
// frame and unlinks itself on destruction, so destroying a suspended coroutine cancels its wait.
struct Waiter
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  std::coroutine_handle<> coroutine;
};

using WaiterList = boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>>;

// Moves `waiter` to the end of this thread's ready queue. Never resumes it inline.
void MakeReady(Waiter& waiter);

// Resumes ready coroutines in FIFO order until none is left. Only an event loop calls this, after
// each external event.
void RunReadyCoroutines();

// A condition variable for the coroutines of one event loop. A woken coroutine runs later and must
// check its condition again. Waiters of a destroyed queue stay suspended.
class WaitQueue {
 public:
  class [[nodiscard]] Awaiter : public std::suspend_always {
   public:
    explicit Awaiter(WaitQueue& queue) : queue_(&queue) {}
    void await_suspend(std::coroutine_handle<> coroutine) {
      waiter_.coroutine = coroutine;
      queue_->AddWaiter(waiter_);
    }

   private:
    WaitQueue* queue_;
    Waiter waiter_;
  };

  Awaiter Wait() { return Awaiter(*this); }
  void AddWaiter(Waiter& waiter) { waiters_.push_back(waiter); }
  bool empty() const { return waiters_.empty(); }

  void NotifyOne() {
    if (!empty()) MakeReady(waiters_.front());
  }
  void NotifyAll() {
    while (!empty()) MakeReady(waiters_.front());
  }

 private:
  WaiterList waiters_;
};

// `co_await Yield()` resumes after the coroutines that are ready now. No time passes.
class [[nodiscard]] Yield : public std::suspend_always {
 public:
  void await_suspend(std::coroutine_handle<> coroutine) {
    waiter_.coroutine = coroutine;
    MakeReady(waiter_);
  }

 private:
  Waiter waiter_;
};

}  // namespace spindown
