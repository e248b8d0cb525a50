#pragma once

#include <cstdint>
#include <optional>

#include "manager/state/volume_context.h"

namespace spindown::manager {

// The data of one volume in memory: its blocks in the node's cache, and its write buffer.
class VolumeCache {
 public:
  explicit VolumeCache(VolumeContext& volume)
      : volume_(volume),
        host_(volume.host()),
        owner_(host_.cache.AllocateOwnerId()),
        write_buffer_(host_.memory, volume.reclaim_requested()) {}

  WriteBuffer& write_buffer() { return write_buffer_; }

  // See BlockCache.
  bool Contains(ByteRange range) const { return host_.cache.Contains(owner_, range); }
  std::optional<Payload> Read(ByteRange range, bool is_sequential = false) {
    return host_.cache.Read(owner_, range, is_sequential);
  }
  void Insert(uint64_t offset, const Payload& data) { host_.cache.Insert(owner_, offset, data); }
  void Prefetch(uint64_t offset) const { host_.cache.Prefetch(owner_, offset); }

  // Buffers a committed record, and applies it to the cached blocks that it overlaps.
  void ApplyRecord(const LogRecord& record) {
    if (volume_.directive().is_bulk_writer) {
      write_buffer_.LimitSize(host_.memory.GetBulkBufferSize());
    }
    write_buffer_.Append(record);
    if (record.data.empty()) {
      host_.cache.Update(owner_, record.range.offset, Payload::FromZeros(record.range.length));
    } else if (record.range.length > host_.tuning.max_cached_request_size) {
      host_.cache.Invalidate(owner_, record.range);
    } else {
      host_.cache.Update(owner_, record.range.offset, record.data);
    }
  }

 private:
  const VolumeContext& volume_;
  HostContext& host_;
  BlockCache::OwnerId owner_;
  WriteBuffer write_buffer_;
};

}  // namespace spindown::manager
