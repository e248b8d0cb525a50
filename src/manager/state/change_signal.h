#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "runtime/clock.h"
#include "runtime/task.h"

namespace spindown::manager {

// Wakes reconciliation loops. Unlike with a WaitQueue, a loop does not miss a notification that
// arrives while it is suspended elsewhere.
class ChangeSignal {
 public:
  // One loop's subscription. It must not outlive the signal.
  class Subscription {
   public:
    Subscription(ChangeSignal& signal, Clock& clock)
        : signal_(signal), clock_(clock), seen_count_(signal.change_count_) {}

    // These complete at once if the signal was notified since the previous wait completed.
    Task<> Wait() { return WaitUntil(TimePoint::max()); }
    Task<> WaitFor(Duration timeout) { return WaitUntil(clock_.GetTime() + timeout); }
    Task<> WaitUntil(TimePoint deadline) {
      if (seen_count_ == signal_.change_count_) {
        co_await clock_.WaitUntil(signal_.waiters_, deadline);
      }
      seen_count_ = signal_.change_count_;
    }

   private:
    ChangeSignal& signal_;
    Clock& clock_;
    uint64_t seen_count_;
  };

  ChangeSignal() = default;
  // Each notification is passed on to `dependents`.
  explicit ChangeSignal(std::vector<ChangeSignal*> dependents)
      : dependents_(std::move(dependents)) {}

  void Notify() {
    ++change_count_;
    waiters_.NotifyAll();
    for (ChangeSignal* const dependent : dependents_) dependent->Notify();
  }

 private:
  uint64_t change_count_ = 0;
  WaitQueue waiters_;
  std::vector<ChangeSignal*> dependents_;
};

}  // namespace spindown::manager
