#include "gateway/nbd/buffer_pool.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace spindown::nbd {
namespace {

// Both divide the capacity.
constexpr uint64_t kReserveDivisor = 4;
constexpr uint64_t kGuaranteedShareDivisor = 256;
constexpr Duration kEvictionRetryInterval = 200ms;

}  // namespace

BufferPool::Lease BufferPool::TryAcquire(VolumeId volume, uint64_t size) {
  const uint64_t reserve_size = IsBelowGuaranteedShare(volume) ? 0 : capacity_ / kReserveDivisor;
  if (free_size_ < size + reserve_size) return nullptr;
  free_size_ -= size;
  held_sizes_[volume] += size;
  return {this, {volume, size}};
}

Task<BufferPool::Lease> BufferPool::Acquire(VolumeId volume, uint64_t size) {
  ++waiter_count_;
  const absl::Cleanup decrement = [this] { --waiter_count_; };
  while (true) {
    if (Lease lease = TryAcquire(volume, size)) co_return std::move(lease);
    if (IsBelowGuaranteedShare(volume)) EvictOldestRead();
    co_await clock_.WaitFor(released_, kEvictionRetryInterval);
  }
}

void BufferPool::Release(VolumeId volume, uint64_t size) {
  free_size_ += size;
  const auto entry = held_sizes_.find(volume);
  entry->second -= size;
  if (entry->second == 0) held_sizes_.erase(entry);
  released_.NotifyAll();
}

bool BufferPool::IsBelowGuaranteedShare(VolumeId volume) const {
  const auto entry = held_sizes_.find(volume);
  return entry == held_sizes_.end() || entry->second < capacity_ / kGuaranteedShareDivisor;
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
