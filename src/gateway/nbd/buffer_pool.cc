#include "gateway/nbd/buffer_pool.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace spindown::nbd {
namespace {

// Both divide the capacity.
constexpr uint64_t kReserveDivisor = 4;
constexpr uint64_t kGuaranteedShareDivisor = 256;
constexpr Duration kEvictionRetryInterval = 200ms;
// A request that does not fit alternately blocks later ones and lets them pass, for this long.
constexpr Duration kBlockingDuration = 5s;

}  // namespace

BufferPool::Lease BufferPool::TryAcquire(VolumeId volume, uint64_t size) {
  LeaseRequest request{.volume = volume, .size = size, .arrival_time = clock_.GetTime()};
  waiters_.push_back(request);
  GrantLeases();
  return std::move(request.lease);
}

Task<BufferPool::Lease> BufferPool::Acquire(VolumeId volume, uint64_t size) {
  // A cancelled request may have blocked later ones.
  absl::Cleanup unblock = [this] { GrantLeases(); };
  LeaseRequest request{.volume = volume, .size = size, .arrival_time = clock_.GetTime()};
  waiters_.push_back(request);
  GrantLeases();
  while (!request.lease) {
    if (IsBelowGuaranteedShare(volume)) EvictOldestRead();
    co_await clock_.WaitFor(changed_, kEvictionRetryInterval);
    if (!request.lease && &request == &waiters_.front()) GrantLeases();
  }
  std::move(unblock).Cancel();
  co_return std::move(request.lease);
}

void BufferPool::GrantLeases() {
  bool has_earlier_waiter = false;
  bool is_bypassing = false;
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    LeaseRequest& request = *next++;
    if (IsBelowGuaranteedShare(request.volume)) {
      if (free_size_ < request.size) {
        const Duration age = clock_.GetTime() - request.arrival_time;
        if (!is_bypassing && age % (2 * kBlockingDuration) < kBlockingDuration) return;
        is_bypassing = has_earlier_waiter = true;
        continue;
      }
    } else if (has_earlier_waiter || free_size_ < request.size + (capacity_ / kReserveDivisor)) {
      has_earlier_waiter = true;
      continue;
    }
    free_size_ -= request.size;
    held_sizes_[request.volume] += request.size;
    request.lease = {this, {request.volume, request.size}};
    request.unlink();
    changed_.NotifyAll();
  }
}

void BufferPool::Release(VolumeId volume, uint64_t size) {
  free_size_ += size;
  const auto entry = held_sizes_.find(volume);
  entry->second -= size;
  if (entry->second == 0) held_sizes_.erase(entry);
  GrantLeases();
  changed_.NotifyAll();
}

// The sum of all shares excludes the reserve, however many volumes hold memory.
bool BufferPool::IsBelowGuaranteedShare(VolumeId volume) const {
  const auto entry = held_sizes_.find(volume);
  if (entry == held_sizes_.end()) return true;
  const uint64_t equal_share = (capacity_ - (capacity_ / kReserveDivisor)) / held_sizes_.size();
  return entry->second < std::min(equal_share, capacity_ / kGuaranteedShareDivisor);
}

void BufferPool::EvictOldestRead() {
  const auto read = std::ranges::find_if(
      pending_reads_,
      [now = clock_.GetTime()](const auto& each) { return each.earliest_eviction_time <= now; });
  if (read == pending_reads_.end()) return;
  read->is_evicted = true;
  read->changed.NotifyAll();
  read->unlink();
}

}  // namespace spindown::nbd
