#pragma once

#include <sys/epoll.h>

#include <cstdint>
#include <vector>

#include "runtime/posix/file_descriptor.h"
#include "runtime/wait_queue.h"

namespace spindown {

// The level-triggered epoll instance of an event loop.
class Poller {
 public:
  Poller();

  // Both make the waiters of the ready descriptors ready, and resume no coroutine. They return
  // false if no descriptor was ready.
  bool PollEvents() { return DispatchEvents(/*timeout_ms=*/0); }
  bool WaitForEvents() { return DispatchEvents(/*timeout_ms=*/-1); }

 private:
  friend class DescriptorWatch;

  bool DispatchEvents(int timeout_ms);

  FileDescriptor epoll_;
  size_t subscription_count_ = 0;
  std::vector<epoll_event> events_;  // One call returns all ready descriptors.
};

// Waits for the readiness of a descriptor, which it does not own. An error or a hangup completes
// every wait, so a waiter must accept that its next system call would block.
//
// An event stays subscribed until it occurs without a waiter. A coroutine that alternates between
// waiting and reading therefore makes no call of epoll_ctl.
class DescriptorWatch {
 public:
  // `descriptor` must stay open until Stop or the destruction, and have no other watch.
  DescriptorWatch(Poller& poller, int descriptor) : poller_(poller), descriptor_(descriptor) {}
  DescriptorWatch(const DescriptorWatch&) = delete;
  DescriptorWatch& operator=(const DescriptorWatch&) = delete;
  ~DescriptorWatch() { Subscribe(0); }

  WaitQueue::Awaiter WaitUntilReadable();
  WaitQueue::Awaiter WaitUntilWritable() { return SubscribeToOutput().Wait(); }
  // Returns the queue of WaitUntilWritable, for one wait that starts before the caller suspends.
  WaitQueue& SubscribeToOutput();
  // Completes the waits in progress. No wait may start afterwards.
  void Stop();

 private:
  friend class Poller;

  void HandleEvents(uint32_t events);
  void Subscribe(uint32_t events);

  Poller& poller_;
  int descriptor_;
  uint32_t subscribed_events_ = 0;  // The descriptor is in the epoll set unless this is 0.
  WaitQueue readers_;
  WaitQueue writers_;
};

}  // namespace spindown
