#pragma once

#include <functional>
#include <span>
#include <vector>

#include "rpc/copy_messages.h"
#include "runtime/rate_limiter.h"
#include "runtime/runtime.h"

namespace spindown {

// The referenced objects must outlive the HomeCopy.
struct HomeCopyOptions {
  Runtime& runtime;
  const CopyHomeRequest& request;
  RateLimiter& receive_rate;  // Shared by the copies to this node.
  // Writes to the target. Concurrent calls have disjoint pieces.
  std::function<Task<Result<>>(std::vector<WritePiece>)> write_pieces;
  // True once a later request or epoch has replaced this one.
  std::function<bool()> is_superseded;
};

// The transfer of one CopyHomeRequest. It keeps enough chunks in flight that the source and the
// target each have a queued command, and so lose no rotation.
class HomeCopy {
 public:
  static constexpr uint64_t kChunkSize = kMiB;
  static constexpr uint64_t kChunkCount = 6;
  // A chunk ends with the aligned part that fills it.
  static constexpr uint64_t kMaxMemorySize = 2 * kChunkSize * kChunkCount;

  explicit HomeCopy(HomeCopyOptions options);

  // No write is in progress when it completes. Call it once.
  Task<Result<CopyHomeResponse>> CopyRanges();

 private:
  Task<> CopyChunks();
  // Returns the next ranges. No checksum unit that one range contains is split between two chunks.
  ReadHomeRequest TakeChunk();
  Task<Result<std::vector<WritePiece>>> ReadChunk(ReadHomeRequest chunk);

  HomeCopyOptions options_;
  TimePoint end_time_;                           // Model time. No chunk starts after it.
  std::span<const ByteRange> remaining_ranges_;  // From `end_offset_` on.
  uint64_t end_offset_ = 0;
  Result<> status_;
};

}  // namespace spindown
