#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>

#include "base/identifiers.h"
#include "gateway/auto_unlink_list.h"
#include "runtime/clock.h"
#include "runtime/task.h"

namespace spindown::nbd {

// Divides the memory for request data among the volumes of a gateway. Any volume can use three
// quarters of it. The rest is reserved for volumes that hold less than their guaranteed share. If
// such a volume still finds no memory, it evicts reads that have waited long. Memory is granted
// in arrival order, except that a volume below its share precedes the waiting ones above theirs,
// and that a request that does not fit blocks later ones for only half of the time.
class BufferPool {
 public:
  struct Releaser {
    void operator()(BufferPool* pool) const { pool->Release(volume, size); }

    VolumeId volume;
    uint64_t size;
  };
  // Holds memory until it is destroyed or reset. It must not outlive the pool.
  using Lease = std::unique_ptr<BufferPool, Releaser>;

  // A read that holds a Lease for data that has not arrived. After `is_evicted` is set, its owner
  // must cancel it and release the lease.
  struct PendingRead : AutoUnlinkHook {
    TimePoint earliest_eviction_time;
    bool is_evicted = false;
    WaitQueue changed;
  };

  BufferPool(Clock& clock, uint64_t capacity)
      : clock_(clock), capacity_(capacity), free_size_(capacity) {}

  // Returns null if `volume` must wait. Requires a `size` of at most the capacity.
  Lease TryAcquire(VolumeId volume, uint64_t size);
  Task<Lease> Acquire(VolumeId volume, uint64_t size);
  // `read` can be evicted until it is destroyed.
  void AddPendingRead(PendingRead& read) { pending_reads_.push_back(read); }
  bool has_waiters() const { return !waiters_.empty(); }

 private:
  // Leaves `waiters_` when its lease is granted.
  struct LeaseRequest : AutoUnlinkHook {
    VolumeId volume = 0;
    uint64_t size = 0;
    TimePoint arrival_time;
    Lease lease;
  };

  void GrantLeases();
  void Release(VolumeId volume, uint64_t size);
  bool IsBelowGuaranteedShare(VolumeId volume) const;
  void EvictOldestRead();

  Clock& clock_;
  uint64_t capacity_;
  uint64_t free_size_;
  absl::flat_hash_map<VolumeId, uint64_t> held_sizes_;  // Without zeros.
  AutoUnlinkList<PendingRead> pending_reads_;           // Oldest first.
  AutoUnlinkList<LeaseRequest> waiters_;                // Oldest first.
  WaitQueue changed_;
};

}  // namespace spindown::nbd
