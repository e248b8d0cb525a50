#pragma once

#include <boost/intrusive/list.hpp>

#include <array>
#include <cstdint>
#include <optional>

#include "manager/cache/volume_cache.h"
#include "manager/read/miss_slots.h"
#include "manager/read/range_reader.h"
#include "manager/read/read_barrier.h"
#include "manager/state/volume_limiter.h"
#include "rpc/volume_messages.h"

namespace spindown::manager {

// Serves the reads of one volume from the cache, or else from the best copy. A miss that needs a
// home also reads the rest of its cache blocks and some read-ahead, if that needs no other disk.
// A long sequence is prefetched, so that its reads hit the cache. The read barrier overlaps the
// disk read, unless the gateway runs it. Requires a recovered volume.
class ReadPath {
 public:
  ReadPath(const VolumeCopies& copies, VolumeCache& cache, VolumeMetrics& metrics,
           VolumeLimiter& limiter, ReadBarrier& barrier)
      : copies_(copies),
        volume_(copies.volume),
        runs_(copies.runs),
        cache_(cache),
        metrics_(metrics),
        limiter_(limiter),
        barrier_(barrier) {}

  // Each queue serves the read with the highest `age` first, so a resent one keeps its position.
  void Read(const ReadVolumeRequest& request, Reply<ReadVolumeResponse> reply);

 private:
  struct ClientRead {
    ByteRange range;
    TimePoint issue_time;  // Model time, like `deadline`.
    TimePoint deadline;
    ReadResources resources;
    Duration slot_wait_time{};
  };

  struct ReadResult {
    Result<Payload> data;
    bool has_read_home = false;
    ReadSource source = ReadSource::kMemory;

    bool has_stalled() const { return source == ReadSource::kStoppedDisk; }
  };

  // A read in progress whose result will be cached.
  struct CacheFill : boost::intrusive::list_base_hook<
                         boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    ByteRange range;
    const RangeReader* reader = nullptr;
    WaitQueue completed;
  };

  // Recent reads that each began near the end of the earlier ones. Concurrent reads of a scan
  // arrive slightly out of order.
  struct Sequence {
    ByteRange range;
    uint64_t read_size = 0;  // Excludes gaps, and is at most `range.length`.
    uint64_t prefetch_end = 0;
  };

  Task<> ServeRead(ReadVolumeRequest request, Reply<ReadVolumeResponse> reply);
  // Returns false if the read has waited for too long.
  Task<bool> AwaitLimiter(uint64_t size, TimePoint issue_time);
  Task<ReadResult> ServeMiss(ClientRead& read, uint64_t sequential_length);
  Task<ReadResult> ReadWithoutCache(ClientRead& client_read);
  // Reads `range` with `reader` and caches it. Misses within `range` wait for the result. It fails
  // instead of waiting for a node, which those misses may not need.
  Task<Result<Payload>> ReadIntoCache(ByteRange range, RangeReader& reader);
  // Returns 0 if a sequence of reads of `read_length` gains nothing from a prefetch.
  uint64_t SelectPrefetchSize(uint64_t offset, uint64_t read_length) const;
  void ExtendPrefetch(Sequence& sequence, uint64_t read_length);
  Task<> Prefetch(ByteRange range);
  // Returns the sequence that `range` continues, as it was before. A new one has `read_size` 0.
  Sequence TrackSequence(ByteRange range);
  uint64_t GetReadAheadSize(uint64_t offset) const;
  bool NeedsHome(ByteRange range) const;
  bool CanCache(ByteRange range) const;
  // Of the fills that overlap `range`, returns the one with the lowest offset, or null.
  CacheFill* FindFirstFill(ByteRange range);
  // True if the block is neither cached nor part of a fill.
  bool IsMissing(uint64_t block_offset);
  // True if a fill overlaps `blocks`, and neither the first nor the last block is missing.
  bool IsPrefetched(ByteRange blocks);
  ByteRange TrimToMissingBlocks(ByteRange blocks);
  // Returns the missing blocks of `range` with their read-ahead. The result can be empty.
  ByteRange SelectFillRange(ByteRange range, uint64_t sequential_length);

  const VolumeCopies& copies_;
  VolumeContext& volume_;
  RunTable& runs_;
  VolumeCache& cache_;
  VolumeMetrics& metrics_;
  VolumeLimiter& limiter_;
  ReadBarrier& barrier_;
  MissSlots miss_slots_{volume_};
  Semaphore limited_reads_{1};  // One read at a time competes with the writes for the limiter.
  ReadMemory memory_{volume_.host().runtime.memory};
  uint32_t read_count_ = 0;
  // Of the reads in progress, and of cached data that waits for the barrier or the connection.
  MemoryCharge charge_{volume_.host().runtime.memory, MemoryUse::kClientRequests};
  uint32_t prefetch_count_ = 0;
  std::array<Sequence, 8> recent_sequences_{};  // Most recently extended first.
  boost::intrusive::list<CacheFill, boost::intrusive::constant_time_size<false>> fills_;
  TaskScope tasks_;
};

}  // namespace spindown::manager
