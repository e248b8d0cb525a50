#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/payload.h"
#include "base/result.h"
#include "base/units.h"
#include "runtime/future.h"

namespace spindown {

struct WritePiece {
  uint64_t offset = 0;
  Payload data;
};

// A sparse file of fixed size. Unwritten ranges read as zeros. Concurrent operations on overlapping
// ranges have no defined order. An operation continues if its future or its File is destroyed.
class File {
 public:
  virtual ~File() = default;

  // Returns the concatenated contents of `ranges`, which need not outlive the call.
  virtual Future<Result<Payload>> Read(std::span<const ByteRange> ranges) = 0;
  // Writes disjoint `pieces` and syncs them. After an error, or a power cut before completion,
  // each physical sector that they touch holds old, new or damaged contents.
  virtual Future<Result<>> WriteDurably(std::vector<WritePiece> pieces) = 0;
  // Deallocates `range`, which then reads as zeros. Durable on completion.
  virtual Future<Result<>> Discard(ByteRange range) = 0;
  // A hint that the contents of `range` are no longer needed, although it will be written again.
  virtual void AdviseUnneeded(ByteRange /*range*/) {}
  // Makes the next read of `range` reach the medium instead of the host's page cache.
  virtual void EvictCache(ByteRange /*range*/) {}

  // True only if `range` is unallocated, and thus reads as zeros.
  virtual bool IsHole(ByteRange /*range*/) const { return false; }

  // Bypasses the host's page cache, where the file system supports that. No operation may be in
  // progress, and all later reads and writes must cover whole sectors.
  virtual void EnableDirectIo() {}
};

// The data directory of one process.
class Storage {
 public:
  virtual ~Storage() = default;

  // Opens the file `name`, and creates it durably with `size` bytes if it does not exist. Extends a
  // shorter file. Reads return only durable contents, also after a failed sync of another File.
  virtual Result<std::unique_ptr<File>> OpenFile(const std::string& name, uint64_t size) = 0;
};

}  // namespace spindown
