#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "rpc/copy_messages.h"
#include "rpc/log_messages.h"
#include "rpc/rpc.h"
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
  // Urgent reads of a log wait for its appends, so they need more chunks in flight. Background ones
  // can wait for minutes, and must leave memory for other writes.
  static uint64_t GetChunkCount(const CopyHomeRequest& request) {
    return request.log_priority == IoPriority::kUrgentReclaim ? 16 : 6;
  }
  // A chunk ends with the aligned part that fills it.
  static uint64_t GetMaxMemorySize(const CopyHomeRequest& request) {
    return 2 * kChunkSize * GetChunkCount(request);
  }

  explicit HomeCopy(HomeCopyOptions options);

  // No write is in progress when it completes. Call it once.
  Task<Result<CopyHomeResponse>> CopyRanges();

 private:
  // The ranges of a chunk that have one source.
  struct SourceRead {
    uint32_t source_index = 0;
    std::vector<LogPiece> pieces;  // The indexes are 0 if the source is a home.
    uint64_t size = 0;
    std::optional<PendingCall<DataResponse>> call;
  };
  using Chunk = std::vector<SourceRead>;

  Task<> CopyChunks();
  // Returns the next ranges. No checksum unit that one range contains is split between two chunks.
  Chunk TakeChunk();
  bool IsPaced() const;
  PendingCall<DataResponse> SendRead(const SourceRead& read) const;
  Task<Result<std::vector<WritePiece>>> ReadChunk(Chunk chunk);

  HomeCopyOptions options_;
  TimePoint end_time_;                           // Model time. No chunk starts after it.
  std::span<const ByteRange> remaining_ranges_;  // From `end_offset_` on.
  uint64_t end_offset_ = 0;
  uint64_t taken_chunk_count_ = 0;
  uint64_t read_chunk_count_ = 0;  // Without a gap.
  WaitQueue chunk_read_;
  Result<> status_;
};

}  // namespace spindown
