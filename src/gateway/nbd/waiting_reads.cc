#include "gateway/nbd/waiting_reads.h"

namespace spindown::nbd {
namespace {

constexpr Duration kMinWaitTime = 1s;
// The coroutines and the call of one read.
constexpr uint64_t kStateMemorySize = 4 * kKiB;

}  // namespace

void WaitingReads::ReleaseConnectionBuffer() {
  while (!reads_.empty() && clock_.GetTime() - reads_.front().start_time >= kMinWaitTime) {
    Read& read = reads_.front();
    Semaphore::Awaiter acquisition = budget_.Acquire(read.size + kStateMemorySize);
    if (!acquisition.TryAcquire()) return;
    read.state_memory = shared_buffer_.TryAcquire(volume_, kStateMemorySize);
    if (!read.state_memory) return;
    read.unlink();
    read.connection_bytes = acquisition.await_resume();
  }
}

}  // namespace spindown::nbd
