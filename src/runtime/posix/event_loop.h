#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>
#include <utility>

#include "runtime/clock.h"
#include "runtime/posix/descriptor_watch.h"
#include "runtime/posix/polling_policy.h"
#include "runtime/task.h"

namespace spindown {

class WorkerPool;

// The event loop of one thread. It must outlive every object that is created with it. Constructing
// it makes the process ignore SIGPIPE.
class EventLoop {
 public:
  EventLoop();
  ~EventLoop();

  // Both run the loop until `task` completes. Other tasks stay suspended until the next call.
  void Run(Task<> task);
  template <typename T>
  T Run(Task<T> task) {
    std::optional<T> result;
    Run(StoreResult(std::move(task), result));
    return *std::move(result);
  }

  // Resumes when no other coroutine is ready, before the loop polls for events. Awaiting it before
  // a system call batches the work of one iteration.
  WaitQueue::Awaiter WaitForEndOfIteration() { return end_of_iteration_.Wait(); }
  // Completes when `descriptor`, such as a pipe or a pidfd, is readable. Does not close it. A
  // descriptor has at most one waiter.
  Task<> WaitUntilReadable(int descriptor);

  // If set, this loop's TCP connections on loopback require a peer of that user, of root or of
  // this process's user.
  void set_cluster_owner(std::optional<uid_t> owner) { cluster_owner_ = owner; }
  std::optional<uid_t> cluster_owner() const { return cluster_owner_; }

  Clock& clock();
  PollingPolicy& polling_policy();
  Poller& poller();
  // Has one thread, for host name resolution. The first call starts it.
  WorkerPool& GetResolverPool();
  // A TLS handshake takes milliseconds of CPU time, and a new leader meets one for each node and
  // BMC at once. With the default of 0 threads, handshakes run on the loop.
  void set_handshake_thread_count(uint32_t count) { handshake_thread_count_ = count; }
  // Null without such threads. The first call starts them. Each side has its own threads, so that a
  // burst of clients does not make this process's own peers seem unreachable.
  WorkerPool* GetHandshakePool(bool is_server);

 private:
  class Reactor;

  template <typename T>
  static Task<> StoreResult(Task<T> task, std::optional<T>& result) {
    result.emplace(co_await task);
  }

  std::unique_ptr<Reactor> reactor_;
  std::unique_ptr<WorkerPool> resolver_pool_;
  uint32_t handshake_thread_count_ = 0;
  std::unique_ptr<WorkerPool> client_handshake_pool_;
  std::unique_ptr<WorkerPool> server_handshake_pool_;
  WaitQueue end_of_iteration_;
  std::optional<uid_t> cluster_owner_;
};

}  // namespace spindown
