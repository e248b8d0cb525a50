#include "runtime/posix/event_loop.h"

#include <absl/cleanup/cleanup.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>

#include <csignal>
#include <thread>

#include "runtime/posix/asio_completion.h"
#include "runtime/timer_queue.h"

namespace spindown {
namespace asio = boost::asio;

// Multiplexes all timers onto one Asio timer.
class EventLoop::Reactor final : public Clock {
 public:
  TimePoint GetTime() const override { return std::chrono::steady_clock::now(); }
  WallTime GetWallTime() const override { return std::chrono::system_clock::now(); }
  void Arm(Timer& timer, TimePoint deadline) override { timers_.Push(timer, deadline); }
  void Disarm(Timer& timer) override { timers_.Remove(timer); }

  asio::io_context& io_context() { return io_context_; }
  PollingPolicy& polling_policy() { return polling_policy_; }

  // Blocks until a descriptor is ready or the earliest deadline passes. Asio handlers only make
  // coroutines ready, so that one iteration processes all available input before it writes.
  void PollEvents() {
    ScheduleWakeup();
    if (TryBusyPoll()) return;
    io_context_.run_one();
    io_context_.poll();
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
      if (io_context_.poll() > 0) return true;
      // The kernel tends to wake a peer or an I/O worker on this core.
      std::this_thread::yield();
    } while (GetTime() < start_time + PollingPolicy::kPollTimeout);
    polling_policy_.RecordPollTimeout(start_time);
    return false;
  }

  // Never postpones the wakeup: most timers are timeouts that get disarmed, and an early wakeup is
  // cheaper than a system call for each of them.
  void ScheduleWakeup() {
    if (timers_.GetNextDeadline() >= wakeup_time_) return;
    wakeup_time_ = timers_.GetNextDeadline();
    wakeup_timer_.expires_at(wakeup_time_);
    wakeup_timer_.async_wait([this](boost::system::error_code error) {
      if (!error) wakeup_time_ = TimePoint::max();
    });
  }

  asio::io_context io_context_{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE_IO};
  asio::executor_work_guard<asio::io_context::executor_type> work_{io_context_.get_executor()};
  asio::steady_timer wakeup_timer_{io_context_};
  TimePoint wakeup_time_ = TimePoint::max();
  TimerQueue timers_;
  PollingPolicy polling_policy_;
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
  asio::posix::stream_descriptor registration(io_context(), descriptor);
  const absl::Cleanup release_descriptor = [&] { registration.release(); };
  co_await registration.async_wait(asio::posix::descriptor_base::wait_read, kUseFuture);
}

Clock& EventLoop::clock() { return *reactor_; }

PollingPolicy& EventLoop::polling_policy() { return reactor_->polling_policy(); }

asio::io_context& EventLoop::io_context() { return reactor_->io_context(); }

}  // namespace spindown
