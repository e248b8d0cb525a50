#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <utility>
#include <vector>

#include "runtime/future.h"
#include "runtime/runtime.h"

namespace spindown {

// Collects the operations that wait for one server, and sends them in batches.
//
// Normally one request is in flight, so an operation of an idle queue leaves at once, and batches
// grow with the server's latency. Only an overdue request is overtaken. After a transport error the
// next request waits for a jittered backoff, however many callers retry. An operation leaves after
// its submission, at most once, and not at all if its caller is cancelled before that.
template <typename Input, typename Output>
class BatchQueue {
 public:
  struct Operation {
    Input input;
    TimePoint submission_time;
    Promise<Result<Output>> result;
  };
  using Batch = std::vector<Operation>;
  using Operations = std::deque<Operation>;

  // `take_batch` removes at least the first operation. `send_batch` completes the operations, or
  // returns the error of those that it has not completed.
  BatchQueue(Runtime& runtime, std::function<Batch(Operations&)> take_batch,
             std::function<Task<Result<>>(const Batch&)> send_batch)
      : runtime_(runtime), take_batch_(std::move(take_batch)), send_batch_(std::move(send_batch)) {}

  Task<Result<Output>> Submit(Input input) {
    operations_.push_back({std::move(input), runtime_.clock.GetTime(), {}});
    const Future<Result<Output>> result = operations_.back().result.GetFuture();
    if (dispatcher_.empty()) dispatcher_.Spawn(DispatchBatches());
    co_return co_await result;
  }

 private:
  static constexpr int kMaxRequestCount = 3;
  // A request is overdue after this time, or after kOverdueLatencyFactor times the last latency.
  static constexpr Duration kMinOverdueAge = 100ms;
  static constexpr int kOverdueLatencyFactor = 3;
  static constexpr Duration kMinBackoff = 20ms;
  static constexpr Duration kMaxBackoff = 500ms;
  // A transport error also fails the operations that have been queued for this time. While the
  // server answers, they keep waiting.
  static constexpr Duration kQueueTimeout = 3s;

  Task<> DispatchBatches() {
    co_await Yield();  // The coroutines of the same event join the first batch.
    while (!operations_.empty()) {
      const TimePoint now = runtime_.clock.GetTime();
      const TimePoint send_time = GetNextSendTime();
      if (now < send_time) {
        co_await runtime_.clock.WaitUntil(request_completed_, send_time);
        continue;
      }
      std::erase_if(operations_,
                    [](const Operation& entry) { return entry.result.is_abandoned(); });
      if (operations_.empty()) break;
      overdue_time_ = now + std::max(kMinOverdueAge, kOverdueLatencyFactor * last_latency_);
      requests_.Spawn(SendBatch(take_batch_(operations_)));
    }
  }

  TimePoint GetNextSendTime() const {
    if (request_count_ >= kMaxRequestCount) return TimePoint::max();
    return std::max(overdue_time_, backoff_end_time_);
  }

  Task<> SendBatch(Batch batch) {
    const TimePoint start_time = runtime_.clock.GetTime();
    const uint64_t request_number = ++last_request_number_;
    ++request_count_;
    const Result<> sent = co_await send_batch_(batch);
    --request_count_;
    const TimePoint now = runtime_.clock.GetTime();
    if (request_number == last_request_number_) overdue_time_ = now;
    if (!sent) {
      for (const Operation& operation : batch) operation.result.SetValue(ForwardError(sent));
    }
    if (IsTransportError(sent)) {
      backoff_ = std::clamp(2 * backoff_, kMinBackoff, kMaxBackoff);
      backoff_end_time_ =
          now + backoff_ - Duration(runtime_.random.DrawBelow(backoff_.count() / 2));
      while (!operations_.empty() && now - operations_.front().submission_time >= kQueueTimeout) {
        operations_.front().result.SetValue(ForwardError(sent));
        operations_.pop_front();
      }
    } else {
      backoff_ = {};
      backoff_end_time_ = now;
      last_latency_ = now - start_time;
    }
    request_completed_.NotifyAll();
  }

  Runtime& runtime_;
  std::function<Batch(Operations&)> take_batch_;
  std::function<Task<Result<>>(const Batch&)> send_batch_;
  Operations operations_;  // Unsent, in the order of their submission.
  int request_count_ = 0;
  uint64_t last_request_number_ = 0;
  TimePoint overdue_time_;  // Of the last request.
  Duration last_latency_{};
  Duration backoff_{};
  TimePoint backoff_end_time_;
  WaitQueue request_completed_;
  TaskScope requests_;
  TaskScope dispatcher_;
};

}  // namespace spindown
