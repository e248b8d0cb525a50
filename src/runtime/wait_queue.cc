#include "runtime/wait_queue.h"

namespace spindown {
namespace {

// A thread runs at most one event loop.
thread_local WaiterList ready_queue;

}  // namespace

void MakeReady(Waiter& waiter) {
  waiter.unlink();
  ready_queue.push_back(waiter);
}

void RunReadyCoroutines() {
  WaiterList& queue = ready_queue;
  while (!queue.empty()) {
    const std::coroutine_handle<> coroutine = queue.front().coroutine;
    queue.pop_front();
    coroutine.resume();
  }
}

}  // namespace spindown
