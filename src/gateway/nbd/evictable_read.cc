#include "gateway/nbd/evictable_read.h"

#include <algorithm>
#include <optional>

#include "rpc/volume_messages.h"

namespace spindown::nbd {
namespace {

// Doubles after each eviction, so that a read of an overloaded disk completes too.
constexpr Duration kMinEvictionAge = 1s;

Task<> StoreRead(Task<Result<Payload>> read, std::optional<Result<Payload>>& result,
                 WaitQueue& completed) {
  result = co_await read;
  completed.NotifyAll();
}

// Reads and discards one part of `range` at a time.
Task<Result<>> WaitUntilReadable(VolumeConnection& volume, ByteRange range) {
  for (uint64_t offset = range.offset; offset < range.end(); offset += kMaxVolumeRequestSize) {
    const ByteRange part{offset, std::min(kMaxVolumeRequestSize, range.end() - offset)};
    if (const auto data = co_await volume.Read(part); !data) co_return ForwardError(data);
  }
  co_return Result<>();
}

}  // namespace

Task<Result<Payload>> ReadEvictably(Clock& clock, VolumeConnection& volume, ByteRange range,
                                    BufferPool& pool, BufferPool::Lease& lease) {
  for (Duration eviction_age = kMinEvictionAge;; eviction_age *= 2) {
    BufferPool::PendingRead pending{.earliest_eviction_time = clock.GetTime() + eviction_age};
    pool.AddPendingRead(pending);
    std::optional<Result<Payload>> result;
    TaskScope attempt;
    attempt.Spawn(StoreRead(volume.Read(range), result, pending.changed));
    while (!result && !pending.is_evicted) co_await pending.changed.Wait();
    if (result) co_return *std::move(result);

    attempt.CancelAll();
    lease.reset();
    const Result<> readable = co_await WaitUntilReadable(volume, range);
    if (!readable) co_return ForwardError(readable);
    lease = co_await pool.Acquire(volume.volume_id(), range.length);
  }
}

}  // namespace spindown::nbd
