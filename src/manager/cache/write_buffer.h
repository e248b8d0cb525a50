#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "base/identifiers.h"
#include "base/payload.h"
#include "manager/cache/block_cache.h"
#include "manager/state/change_signal.h"
#include "rpc/log_messages.h"

namespace spindown::manager {

class WriteBuffer;

// Divides the cache capacity of a node between its write buffers and its read cache, which gets
// whatever the buffers do not use. At half of their limit it asks the largest buffer to flush; at
// the limit it evicts that buffer's oldest records, which are then read from a log.
class CacheBudget {
 public:
  // It uses MemoryBudget::cache_capacity, up to `max_size`.
  CacheBudget(MemoryBudget& memory, BlockCache& cache, uint64_t max_size,
              double write_buffer_fraction);
  ~CacheBudget() { memory_.SetCacheObserver({}); }

  // The most that a bulk writer buffers. More would only displace the data of other volumes.
  uint64_t GetBulkBufferSize() const { return GetMaxBufferedSize() / 3; }
  // The most that all buffers hold of the records that were read back from the logs.
  uint64_t GetMaxReloadedSize() const { return GetMaxBufferedSize() / 2; }
  uint64_t reloaded_size() const { return reloaded_size_; }

 private:
  friend class WriteBuffer;

  uint64_t GetCapacity() const { return std::min(max_size_, memory_.cache_capacity()); }
  uint64_t GetMaxBufferedSize() const {
    return static_cast<uint64_t>(static_cast<double>(GetCapacity()) * write_buffer_fraction_);
  }
  void EnforceLimits();

  MemoryBudget& memory_;
  BlockCache& cache_;
  uint64_t max_size_;
  double write_buffer_fraction_;
  MemoryCharge charge_;  // Follows `buffered_size_`.
  uint64_t buffered_size_ = 0;
  uint64_t unflushed_size_ = 0;
  uint64_t reloaded_size_ = 0;  // A part of `buffered_size_`.
  std::vector<WriteBuffer*> buffers_;
};

// The data of one volume's most recently committed records, and of the older ones that the
// RecordReloader or a client has read back. Every record is also in two logs.
class WriteBuffer {
 public:
  // Notifies `flush_requested` when flush_version() increases.
  WriteBuffer(CacheBudget& budget, ChangeSignal& flush_requested);
  WriteBuffer(const WriteBuffer&) = delete;
  WriteBuffer& operator=(const WriteBuffer&) = delete;
  ~WriteBuffer();

  // Records up to this version should be reclaimed to the spinning homes, and then dropped.
  Version flush_version() const { return flush_version_; }

  // Drops the oldest records until the others take at most `max_size` bytes.
  void LimitSize(uint64_t max_size);
  // Requires the version that follows that of the previous record.
  void Append(const LogRecord& record);
  // Adds the part at `offset` of an older record, until DropThrough or DropReloadedThrough.
  void AddReloaded(Version version, uint64_t offset, const Payload& data);
  void DropReloadedThrough(Version version);
  // Every record from this version on is buffered. Unset if there is none.
  std::optional<Version> first_version() const {
    return records_.empty() ? std::nullopt : std::optional(first_version_);
  }
  // Ignores reloaded records.
  bool Contains(Version version) const { return FindRecord(version) != nullptr; }
  // Returns the part `range` of the record with `version`, if it is buffered.
  std::optional<Payload> Read(Version version, ByteRange range) const;
  // Hides the memory latency of a later Read.
  void Prefetch(Version version) const { __builtin_prefetch(FindRecord(version)); }
  void DropThrough(Version version);

 private:
  friend class CacheBudget;

  struct Record {
    uint64_t offset = 0;
    Payload data;

    uint64_t GetMemorySize() const { return sizeof(Record) + Buffer::GetMemorySize(data.size()); }
  };

  const Record* FindRecord(Version version) const {
    if (records_.empty() || version < first_version_) return nullptr;
    return &records_[version.value - first_version_.value];
  }
  void RequestFlush();
  void DropOldestRecord();

  CacheBudget& budget_;
  ChangeSignal& flush_requested_;
  std::deque<Record> records_;
  absl::btree_multimap<Version, Record> reloaded_;
  Version first_version_;
  Version flush_version_;
  uint64_t size_ = 0;
  uint64_t unflushed_size_ = 0;  // Of the records above `flush_version_`.
};

}  // namespace spindown::manager
