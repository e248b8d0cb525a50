#pragma once

#include <algorithm>
#include <vector>

#include "base/result.h"
#include "rpc/volume_messages.h"
#include "runtime/task.h"

namespace spindown {

template <typename T>
Task<> StoreResult(Task<T> task, T& result) {
  result = co_await task;
}

// Runs `make_task(part)` concurrently for each part of `range` that fits one request, and returns
// the results in offset order.
template <typename T, typename MakeTask>
Task<std::vector<Result<T>>> RunForEachPart(ByteRange range, MakeTask make_task) {
  std::vector<Result<T>> results(DivideRoundingUp(range.length, kMaxVolumeRequestSize));
  TaskScope scope;
  for (uint64_t offset = range.offset; Result<T>& result : results) {
    const ByteRange part{offset, std::min(kMaxVolumeRequestSize, range.end() - offset)};
    scope.Spawn(StoreResult(make_task(part), result));
    offset = part.end();
  }
  co_await scope.Join();
  co_return results;
}

}  // namespace spindown
