#pragma once

#include "runtime/clock.h"
#include "runtime/task.h"

namespace spindown {

// An auto-reset event with one waiter. A Set that precedes the wait is not lost.
class Trigger {
 public:
  void Set() {
    is_set_ = true;
    ++set_count_;
    queue_.NotifyAll();
    if (follower_ != nullptr) follower_->Set();
  }
  bool is_set() const { return is_set_; }
  uint64_t set_count() const { return set_count_; }
  // Each later Set also sets `follower`, which lets a second task wait. Null ends that.
  void set_follower(Trigger* follower) { follower_ = follower; }

  Task<> WaitUntil(Clock& clock, TimePoint deadline = TimePoint::max()) {
    if (!is_set_) co_await clock.WaitUntil(queue_, deadline);
    is_set_ = false;
  }

 private:
  bool is_set_ = false;
  uint64_t set_count_ = 0;
  Trigger* follower_ = nullptr;
  WaitQueue queue_;
};

}  // namespace spindown
