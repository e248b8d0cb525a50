#include "extent_store/home_copy.h"

#include <algorithm>
#include <utility>

#include "base/byte_ranges.h"
#include "base/payload_cursor.h"
#include "rpc/rpc.h"

namespace spindown {
namespace {

// The target takes no reclaim during a request, and the disks idle for about 30 ms between two.
constexpr Duration kMaxCopyTime = 1s;  // Model time.
constexpr size_t kMaxChunkRangeCount = 256;
constexpr Duration kSourceSilenceTimeout = 5s;
constexpr Duration kSupersessionCheckInterval = 500ms;

}  // namespace

HomeCopy::HomeCopy(HomeCopyOptions options)
    : options_(std::move(options)),
      end_time_(options_.runtime.model_clock.GetTime() + kMaxCopyTime),
      remaining_ranges_(options_.request.ranges) {}

Task<Result<CopyHomeResponse>> HomeCopy::CopyRanges() {
  TaskScope workers;
  for (uint64_t count = 0; count < kChunkCount && !remaining_ranges_.empty(); ++count) {
    workers.Spawn(CopyChunks());
  }
  co_await workers.Join();
  if (!status_) co_return ForwardError(status_);
  co_return CopyHomeResponse{end_offset_};
}

Task<> HomeCopy::CopyChunks() {
  do {
    Result<std::vector<WritePiece>> pieces = co_await ReadChunk(TakeChunk());
    Result<> status = pieces ? Result<>() : ForwardError(pieces);
    if (pieces && status_) status = co_await options_.write_pieces(*std::move(pieces));
    if (status_) status_ = std::move(status);
  } while (status_ && !remaining_ranges_.empty() &&
           options_.runtime.model_clock.GetTime() < end_time_);
}

ReadHomeRequest HomeCopy::TakeChunk() {
  const CopyHomeRequest& request = options_.request;
  ReadHomeRequest chunk{.header = request.header,
                        .home = request.source,
                        .priority = request.priority,
                        .is_paced = request.source_node != request.header.node};
  chunk.header.node = request.source_node;
  chunk.header.boot_id = request.source_boot_id;
  for (uint64_t size = 0; !remaining_ranges_.empty() && size < kChunkSize &&
                          chunk.ranges.size() < kMaxChunkRangeCount;) {
    const ByteRange range = remaining_ranges_.front();
    const ByteRange part =
        GetAlignedPrefix(MakeRange(std::max(range.offset, end_offset_), range.end()), kChunkSize);
    chunk.ranges.push_back(part);
    size += part.length;
    end_offset_ = part.end();
    if (end_offset_ == range.end()) remaining_ranges_ = remaining_ranges_.subspan(1);
  }
  return chunk;
}

Task<Result<std::vector<WritePiece>>> HomeCopy::ReadChunk(ReadHomeRequest chunk) {
  Runtime& runtime = options_.runtime;
  const auto ranges = chunk.ranges;
  uint64_t size = 0;
  for (const ByteRange range : ranges) size += range.length;
  if (chunk.is_paced) co_await runtime.clock.SleepUntil(options_.receive_rate.ChargeBytes(size));

  const PeerId peer = runtime.network.ResolvePeer(options_.request.source_address);
  const auto call =
      CallPeer(runtime.network, peer, std::move(chunk), MakeSilenceTimeout(kSourceSilenceTimeout));
  while (!call.is_ready() && !options_.is_superseded()) {
    co_await runtime.clock.WaitFor(call.completed(), kSupersessionCheckInterval);
  }
  if (options_.is_superseded()) {
    co_return MakeError(ErrorCode::kOutOfOrder, "sequence={} was superseded",
                        options_.request.sequence);
  }
  const Result<DataResponse> response = co_await call;
  if (!response || response->data.size() != size) {
    co_return MakeError(ErrorCode::kUnavailable, "cannot read offset={} from the source: {}",
                        ranges.front().offset,
                        response ? "the response has the wrong size" : response.error().message);
  }
  std::vector<WritePiece> pieces;
  pieces.reserve(ranges.size());
  PayloadCursor cursor(response->data);
  for (const ByteRange range : ranges) pieces.push_back({range.offset, cursor.Take(range.length)});
  co_return pieces;
}

}  // namespace spindown
