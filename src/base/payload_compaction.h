#pragma once

#include <cstdint>
#include <utility>

#include "base/payload.h"

namespace spindown {

// Returns `data` for long-term storage: a copy, if it keeps much more memory alive than its size,
// as a slice of a receive buffer does.
inline Payload CompactPayload(Payload data) {
  uint64_t retained_size = 0;
  for (const Segment& segment : data.segments()) {
    if (segment.tag != 0) return data;
    if (segment.buffer) retained_size += segment.buffer->bytes().size();
  }
  if (retained_size <= data.size() + (data.size() / 8)) return data;
  BufferPtr buffer = Buffer::Allocate(data.size());
  data.CopyTo(buffer->bytes());
  return Payload::FromBuffer(std::move(buffer), 0, data.size());
}

// Likewise for a block of the cache. It is copied whenever it has bytes, into the block pool.
inline Payload CompactBlock(Payload data) {
  bool has_bytes = false;
  for (const Segment& segment : data.segments()) {
    if (segment.tag != 0) return data;
    has_bytes |= segment.buffer != nullptr;
  }
  if (!has_bytes) return data;
  BufferPtr buffer = Buffer::AllocatePooled(data.size());
  data.CopyTo(buffer->bytes());
  return Payload::FromBuffer(std::move(buffer), 0, data.size());
}

}  // namespace spindown
