#include "runtime/posix/event_loop.h"

#include <sys/timerfd.h>

#include <csignal>
#include <thread>

#include "runtime/posix/worker_pool.h"
#include "runtime/timer_queue.h"

namespace spindown {

// Multiplexes all timers onto one timerfd.
class EventLoop::Reactor final : public Clock {
 public:
  Reactor() {
    SPINDOWN_CHECK(wakeup_timer_.is_valid());
    tasks_.Spawn(WatchWakeupTimer());
  }

  TimePoint GetTime() const override { return std::chrono::steady_clock::now(); }
  WallTime GetWallTime() const override { return std::chrono::system_clock::now(); }
  void Arm(Timer& timer, TimePoint deadline) override { timers_.Push(timer, deadline); }
  void Disarm(Timer& timer) override { timers_.Remove(timer); }

  Poller& poller() { return poller_; }
  PollingPolicy& polling_policy() { return polling_policy_; }

  // Blocks until a descriptor is ready or the earliest deadline passes. Events only make
  // coroutines ready, so that one iteration processes all available input before it writes.
  void PollEvents() {
    ScheduleWakeup();
    if (!TryBusyPoll()) poller_.WaitForEvents();
  }

  void FireExpiredTimers() {
    const TimePoint now = GetTime();
    while (timers_.GetNextDeadline() <= now) {
      timers_.Pop().Fire();
      RunReadyCoroutines();
    }
  }

 private:
  // Returns true if an event has arrived.
  bool TryBusyPoll() {
    const TimePoint start_time = GetTime();
    if (!polling_policy_.BeginWait(start_time)) return false;
    do {
      if (poller_.PollEvents()) return true;
      // The kernel tends to wake a peer or an I/O worker on this core.
      std::this_thread::yield();
    } while (GetTime() < start_time + PollingPolicy::kPollTimeout);
    polling_policy_.RecordPollTimeout(start_time);
    return false;
  }

  // Never postpones the wakeup: most timers are timeouts that get disarmed, and an early wakeup is
  // cheaper than a system call for each of them.
  void ScheduleWakeup() {
    if (wakeup_time_ && timers_.GetNextDeadline() >= *wakeup_time_) return;
    wakeup_time_ = timers_.GetNextDeadline();
    // A value of 0 would disarm the timer. The call also ends its readability.
    const Duration time = std::max<Duration>(*wakeup_time_ - GetTime(), 1ns);
    const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s) / 1ns}};
    SPINDOWN_CHECK(timerfd_settime(wakeup_timer_.value(), /*flags=*/0, &setting, nullptr) == 0);
  }

  Task<> WatchWakeupTimer() {
    DescriptorWatch watch(poller_, wakeup_timer_.value());
    while (true) {
      co_await watch.WaitUntilReadable();
      wakeup_time_.reset();
    }
  }

  Poller poller_;
  FileDescriptor wakeup_timer_{timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)};
  std::optional<TimePoint> wakeup_time_;  // Unset once `wakeup_timer_` has expired.
  TimerQueue timers_;
  PollingPolicy polling_policy_;
  TaskScope tasks_;
};

EventLoop::EventLoop() : reactor_(std::make_unique<Reactor>()) { std::signal(SIGPIPE, SIG_IGN); }

EventLoop::~EventLoop() = default;

void EventLoop::Run(Task<> task) {
  TaskScope scope;
  scope.Spawn(std::move(task));
  while (true) {
    // Input precedes timers, so that a response that arrived during a stall is not a timeout.
    RunReadyCoroutines();
    reactor_->FireExpiredTimers();
    while (!end_of_iteration_.empty()) {
      end_of_iteration_.NotifyOne();
      RunReadyCoroutines();
    }
    if (scope.empty()) return;
    reactor_->PollEvents();
  }
}

Task<> EventLoop::WaitUntilReadable(int descriptor) {
  DescriptorWatch watch(poller(), descriptor);
  co_await watch.WaitUntilReadable();
}

Clock& EventLoop::clock() { return *reactor_; }

PollingPolicy& EventLoop::polling_policy() { return reactor_->polling_policy(); }

Poller& EventLoop::poller() { return reactor_->poller(); }

WorkerPool& EventLoop::GetResolverPool() {
  if (!resolver_pool_) resolver_pool_ = std::make_unique<WorkerPool>(*this, 1);
  return *resolver_pool_;
}

WorkerPool* EventLoop::GetHandshakePool(bool is_server) {
  std::unique_ptr<WorkerPool>& pool = is_server ? server_handshake_pool_ : client_handshake_pool_;
  if (!pool && handshake_thread_count_ > 0) {
    pool = std::make_unique<WorkerPool>(*this, handshake_thread_count_);
  }
  return pool.get();
}

}  // namespace spindown
