#include "manager/read/queue_timeout.h"

#include <utility>

namespace spindown::manager {
namespace {

Task<> AcquirePermit(Semaphore& semaphore, TimePoint issue_time,
                     std::optional<Semaphore::Permit>& permit, WaitQueue& acquired) {
  permit = co_await semaphore.AcquireInOrder(issue_time);
  acquired.NotifyAll();
}

}  // namespace

Task<std::optional<Semaphore::Permit>> AcquireWithTimeout(VolumeContext& volume,
                                                          Semaphore& semaphore,
                                                          TimePoint issue_time,
                                                          Duration min_timeout) {
  std::optional<Semaphore::Permit> permit;
  WaitQueue acquired;
  TaskScope acquisition;
  acquisition.Spawn(AcquirePermit(semaphore, issue_time, permit, acquired));
  if (!permit) {
    // With equal timeouts, all old reads could be in their retry delay at every release.
    const Duration jitter(volume.host().runtime.random.DrawBelow(min_timeout.count()));
    co_await volume.clock().WaitFor(acquired, min_timeout + jitter);
  }
  co_return std::move(permit);
}

}  // namespace spindown::manager
