#pragma once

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

 private:
  friend class WriteBuffer;

  void EnforceLimits();

  MemoryBudget& memory_;
  BlockCache& cache_;
  uint64_t max_size_;
  double write_buffer_fraction_;
  MemoryCharge charge_;  // Follows `buffered_size_`.
  uint64_t buffered_size_ = 0;
  uint64_t unflushed_size_ = 0;
  std::vector<WriteBuffer*> buffers_;
};

// The data of one volume's most recently committed records. Every record is also in two logs.
class WriteBuffer {
 public:
  // Notifies `flush_requested` when flush_version() increases.
  WriteBuffer(CacheBudget& budget, ChangeSignal& flush_requested);
  WriteBuffer(const WriteBuffer&) = delete;
  WriteBuffer& operator=(const WriteBuffer&) = delete;
  ~WriteBuffer();

  // Records up to this version should be reclaimed to the spinning homes, and then dropped.
  Version flush_version() const { return flush_version_; }

  // Requires the version that follows that of the previous record.
  void Append(const LogRecord& record);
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
  Version first_version_;
  Version flush_version_;
  uint64_t size_ = 0;
  uint64_t unflushed_size_ = 0;  // Of the records above `flush_version_`.
};

}  // namespace spindown::manager
