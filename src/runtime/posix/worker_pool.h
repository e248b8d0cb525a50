#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <type_traits>
#include <vector>

#include "runtime/future.h"
#include "runtime/posix/event_loop.h"

namespace boost::asio {
class thread_pool;  // NOLINT(readability-identifier-naming)
}

namespace spindown {

// Threads that make blocking system calls for an event loop.
class WorkerPool {
 public:
  WorkerPool(EventLoop& loop, uint32_t thread_count);
  // Blocks until the running calls have returned. The futures of the others never complete.
  ~WorkerPool();

  // Calls `function` on a worker. It is destroyed on the loop's thread, so it may own a Payload.
  template <typename Function, typename T = std::invoke_result_t<Function&>>
  Future<T> Call(Function function) {
    const Promise<T> promise;
    const auto result = std::make_shared<std::optional<T>>();
    Enqueue({.run = [function = std::move(function), result] { result->emplace(function()); },
             .complete = [promise, result] { promise.SetValue(std::move(**result)); }});
    return promise.GetFuture();
  }
  // Like Call. After a cancellation `function` may still run.
  Task<> Run(std::function<void()> function) {
    co_await Call([owned_function = std::move(function)] {
      owned_function();
      return true;
    });
  }

 private:
  struct Job {
    std::function<void()> run;
    std::function<void()> complete;
  };

  void Enqueue(Job job);
  Task<> AwaitFinishedJobs(EventLoop& loop);
  void CompleteFinishedJobs();

  std::mutex mutex_;  // Guards `finished_jobs_`.
  std::vector<std::unique_ptr<Job>> finished_jobs_;
  FileDescriptor finish_event_;
  std::unique_ptr<boost::asio::thread_pool> threads_;
  TaskScope tasks_;
};

}  // namespace spindown
