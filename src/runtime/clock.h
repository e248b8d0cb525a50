#pragma once

#include <coroutine>
#include <cstdint>

#include "base/units.h"
#include "runtime/wait_queue.h"

namespace spindown {

// An intrusive timer. Its owner disarms it before destroying it.
class Timer {
 public:
  static constexpr uint32_t kDisarmed = UINT32_MAX;

  Timer() = default;
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  virtual ~Timer() = default;

  // Called from the event loop, after the timer has been disarmed.
  virtual void Fire() = 0;
  bool is_armed() const { return queue_index != kDisarmed; }

  // Both are maintained by the Clock.
  uint32_t queue_index = kDisarmed;
  uint32_t group = 0;  // The virtual runtime pauses the timers of a group together.
};

class Clock {
 public:
  class [[nodiscard]] Awaiter final : public Timer {
   public:
    Awaiter(Clock& clock, TimePoint deadline, WaitQueue* queue)
        : clock_(&clock), deadline_(deadline), queue_(queue) {}
    ~Awaiter() override {
      if (is_armed()) clock_->Disarm(*this);
    }

    bool await_ready() const { return false; }
    void await_suspend(std::coroutine_handle<> coroutine) {
      waiter_.coroutine = coroutine;
      if (queue_ != nullptr) queue_->AddWaiter(waiter_);
      if (deadline_ != TimePoint::max()) clock_->Arm(*this, deadline_);
    }
    bool await_resume() const { return !has_expired_; }

   private:
    void Fire() override {
      has_expired_ = true;
      MakeReady(waiter_);
    }

    Clock* clock_;
    TimePoint deadline_;
    WaitQueue* queue_;
    Waiter waiter_;
    bool has_expired_ = false;
  };

  virtual ~Clock() = default;

  virtual TimePoint GetTime() const = 0;
  virtual WallTime GetWallTime() const = 0;
  // Requires a disarmed `timer`. Timers with equal deadlines fire in the order of arming. A
  // deadline in the past fires as soon as possible, never inline.
  virtual void Arm(Timer& timer, TimePoint deadline) = 0;
  // Requires an armed `timer`.
  virtual void Disarm(Timer& timer) = 0;

  Awaiter SleepUntil(TimePoint deadline) { return {*this, deadline, nullptr}; }
  Awaiter SleepFor(Duration duration) { return SleepUntil(GetTime() + duration); }
  // Awaiting either yields true if `queue` was notified, and false on timeout.
  Awaiter WaitUntil(WaitQueue& queue, TimePoint deadline) { return {*this, deadline, &queue}; }
  Awaiter WaitFor(WaitQueue& queue, Duration timeout) {
    return WaitUntil(queue, GetTime() + timeout);
  }
};

}  // namespace spindown
