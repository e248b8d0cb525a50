#pragma once

#include "gateway/auto_unlink_list.h"
#include "gateway/nbd/buffer_pool.h"
#include "runtime/semaphore.h"

namespace spindown::nbd {

// Lets the requests of one connection pass its reads that wait for a spin-up or a boot. Such reads
// would otherwise fill the connection's buffer, and the gateway would read no further request.
//
// They move to a second bound, and keep the memory that they have reserved for their data.
class WaitingReads {
 public:
  // A read whose data has not arrived. It is tracked until it is destroyed.
  struct Read : AutoUnlinkHook {
    uint64_t size = 0;
    Semaphore::Permit& connection_bytes;  // It must not outlive the WaitingReads.
    TimePoint start_time;
    BufferPool::Lease state_memory;
  };

  WaitingReads(const Clock& clock, BufferPool& shared_buffer, VolumeId volume, uint64_t capacity)
      : clock_(clock), shared_buffer_(shared_buffer), volume_(volume), budget_(capacity) {}

  void AddRead(Read& read) {
    read.start_time = clock_.GetTime();
    reads_.push_back(read);
  }
  // Replaces the `connection_bytes` of the reads that have waited long, as far as they fit.
  void ReleaseConnectionBuffer();

 private:
  const Clock& clock_;
  BufferPool& shared_buffer_;
  VolumeId volume_;
  Semaphore budget_;
  AutoUnlinkList<Read> reads_;  // Those that hold the connection's buffer, oldest first.
};

}  // namespace spindown::nbd
