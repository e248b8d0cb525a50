#pragma once

#include <cstdint>
#include <map>
#include <tuple>

#include "rpc/rpc.h"
#include "rpc/storage_messages.h"
#include "runtime/memory_budget.h"
#include "runtime/semaphore.h"

namespace spindown {

// Keeps the reads of a node's homes or logs within MemoryUse::kDiskReads. Above the limit, each
// queue has one read at a time, so it never waits for the disk or the manager of another.
class ReadAdmission {
 public:
  using QueueKey = std::tuple<VolumeId, uint32_t, IoPriority>;  // With the disk index.

  explicit ReadAdmission(MemoryBudget& memory) : memory_(memory) {}

  // Starts `read` once it is admitted, and charges `memory_size` until the connection takes the
  // response.
  Task<> ServeRead(QueueKey key, uint64_t memory_size, Task<Result<DataResponse>> read,
                   Reply<DataResponse> reply);

 private:
  bool HasFreeSize(uint64_t size) const {
    return size <= memory_.GetFreeSize(MemoryUse::kDiskReads);
  }
  void ReleaseQueue(QueueKey key, Semaphore::Permit& permit);

  MemoryBudget& memory_;
  std::map<QueueKey, Semaphore> queues_;
};

}  // namespace spindown
