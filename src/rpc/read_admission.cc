#include "rpc/read_admission.h"

#include <utility>

namespace spindown {

Task<> ReadAdmission::ServeRead(QueueKey key, uint64_t memory_size, Task<Result<DataResponse>> read,
                                Reply<DataResponse> reply) {
  Semaphore::Permit permit;
  bool exceeds_limit = !HasFreeSize(memory_size);
  if (exceeds_limit) {
    permit = co_await queues_.try_emplace(key, 1).first->second.Acquire();
    exceeds_limit = !HasFreeSize(memory_size);
    if (!exceeds_limit) ReleaseQueue(key, permit);
  }
  const MemoryCharge charge(memory_, MemoryUse::kDiskReads, memory_size);
  Result<DataResponse> response = co_await read;
  if (response && memory_size > 0 && reply.IsCongested()) co_await reply.AwaitSendCapacity();
  reply.Send(std::move(response));
  if (exceeds_limit) ReleaseQueue(key, permit);
}

void ReadAdmission::ReleaseQueue(QueueKey key, Semaphore::Permit& permit) {
  permit = {};
  if (queues_.at(key).available() > 0) queues_.erase(key);
}

}  // namespace spindown
