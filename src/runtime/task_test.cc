#include "runtime/task.h"

#include <gmock/gmock.h>

#include <vector>

#include "runtime/future.h"
#include "runtime/semaphore.h"

namespace spindown {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Task<int> DoubleValue(Future<int> future) { co_return 2 * co_await future; }

Task<> AppendDoubledValue(Future<int> future, std::vector<int>* values) {
  values->push_back(co_await DoubleValue(future));
}

Task<> HoldPermit(Semaphore* semaphore, int count, WaitQueue* release, std::vector<int>* granted) {
  const Semaphore::Permit permit = co_await semaphore->Acquire(count);
  granted->push_back(count);
  co_await release->Wait();
}

Task<> AppendZeroAfterJoin(TaskScope* scope, std::vector<int>* values) {
  co_await scope->Join();
  values->push_back(0);
}

TEST(TaskTest, PromiseResumesItsWaiterFromTheReadyQueue) {
  std::vector<int> values;
  const Promise<int> promise;
  TaskScope scope;
  TaskScope joiner;
  scope.Spawn(AppendDoubledValue(promise.GetFuture(), &values));
  joiner.Spawn(AppendZeroAfterJoin(&scope, &values));
  promise.SetValue(21);
  EXPECT_THAT(values, IsEmpty());
  RunReadyCoroutines();
  EXPECT_THAT(values, ElementsAre(42, 0));
}

TEST(TaskTest, CancelledReadyTaskIsNotResumed) {
  std::vector<int> values;
  const Promise<int> promise;
  TaskScope scope;
  scope.Spawn(AppendDoubledValue(promise.GetFuture(), &values));
  promise.SetValue(1);
  scope.CancelAll();
  RunReadyCoroutines();
  EXPECT_THAT(values, IsEmpty());
}

TEST(SemaphoreTest, SmallRequestDoesNotOvertakeLargeRequest) {
  std::vector<int> granted;
  Semaphore semaphore(4);
  WaitQueue release;
  TaskScope scope;
  for (const int count : {2, 3, 1}) scope.Spawn(HoldPermit(&semaphore, count, &release, &granted));
  EXPECT_THAT(granted, ElementsAre(2));
  release.NotifyAll();
  RunReadyCoroutines();
  EXPECT_THAT(granted, ElementsAre(2, 3, 1));
  scope.CancelAll();
  EXPECT_EQ(semaphore.available(), 4);
}

}  // namespace
}  // namespace spindown
