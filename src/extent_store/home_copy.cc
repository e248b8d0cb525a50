#include "extent_store/home_copy.h"

#include <algorithm>
#include <utility>

#include "base/byte_ranges.h"
#include "base/payload_cursor.h"

namespace spindown {
namespace {

// The target takes no reclaim during a request, and the disks idle for about 30 ms between two.
constexpr Duration kMaxCopyTime = 1s;  // Model time.
constexpr Duration kMaxReclaimTime = 2s;
constexpr size_t kMaxChunkRangeCount = 256;
constexpr Duration kSourceSilenceTimeout = 5s;
constexpr Duration kSupersessionCheckInterval = 500ms;

}  // namespace

HomeCopy::HomeCopy(HomeCopyOptions options)
    : options_(std::move(options)),
      end_time_(options_.runtime.model_clock.GetTime() +
                (options_.request.records.empty() ? kMaxCopyTime : kMaxReclaimTime)),
      remaining_ranges_(options_.request.ranges) {}

Task<Result<CopyHomeResponse>> HomeCopy::CopyRanges() {
  TaskScope workers;
  for (uint64_t count = 0; count < GetChunkCount(options_.request) && !remaining_ranges_.empty();
       ++count) {
    workers.Spawn(CopyChunks());
  }
  co_await workers.Join();
  if (!status_) co_return ForwardError(status_);
  co_return CopyHomeResponse{end_offset_};
}

Task<> HomeCopy::CopyChunks() {
  do {
    const uint64_t chunk_index = taken_chunk_count_++;
    Result<std::vector<WritePiece>> pieces = co_await ReadChunk(TakeChunk());
    // Several logs answer in any order, and each chunk out of order would cost a rotation.
    while (read_chunk_count_ < chunk_index) co_await chunk_read_.Wait();
    ++read_chunk_count_;
    chunk_read_.NotifyAll();
    Result<> status = pieces ? Result<>() : ForwardError(pieces);
    if (pieces && status_) status = co_await options_.write_pieces(*std::move(pieces));
    if (status_) status_ = std::move(status);
  } while (status_ && !remaining_ranges_.empty() &&
           options_.runtime.model_clock.GetTime() < end_time_);
}

HomeCopy::Chunk HomeCopy::TakeChunk() {
  const CopyHomeRequest& request = options_.request;
  Chunk chunk;
  for (uint64_t size = 0, count = 0;
       !remaining_ranges_.empty() && size < kChunkSize && count < kMaxChunkRangeCount; ++count) {
    const ByteRange range = remaining_ranges_.front();
    const ByteRange part =
        GetAlignedPrefix(MakeRange(std::max(range.offset, end_offset_), range.end()), kChunkSize);
    const SourceRecord record =
        request.records.empty() ? SourceRecord()
                                : request.records[request.ranges.size() - remaining_ranges_.size()];
    auto read = std::ranges::find(chunk, record.source_index, &SourceRead::source_index);
    if (read == chunk.end()) read = chunk.insert(read, {.source_index = record.source_index});
    read->pieces.push_back({record.index, part});
    read->size += part.length;
    size += part.length;
    end_offset_ = part.end();
    if (end_offset_ == range.end()) remaining_ranges_ = remaining_ranges_.subspan(1);
  }
  return chunk;
}

// Writes wait for reclaim, so the limit of copies does not apply to it.
bool HomeCopy::IsPaced() const {
  const CopyHomeRequest& request = options_.request;
  return request.records.empty() && request.source_node != request.header.node;
}

PendingCall<DataResponse> HomeCopy::SendRead(const SourceRead& read) const {
  const CopyHomeRequest& request = options_.request;
  const auto send = [&](auto message, const std::string& address, NodeId node, BootId boot_id) {
    message.header = request.header;
    message.header.node = node;
    message.header.boot_id = boot_id;
    Network& network = options_.runtime.network;
    return CallPeer(network, network.ResolvePeer(address), std::move(message),
                    MakeSilenceTimeout(kSourceSilenceTimeout));
  };
  if (request.records.empty()) {
    ReadHomeRequest message{
        .home = request.source, .priority = request.priority, .is_paced = IsPaced()};
    for (const LogPiece& piece : read.pieces) message.ranges.push_back(piece.range);
    return send(std::move(message), request.source_address, request.source_node,
                request.source_boot_id);
  }
  const LogSource& source = request.log_sources[read.source_index];
  return send(ReadLogRequest{.disk_index = source.disk.index,
                             .stream = source.stream,
                             .priority = request.log_priority,
                             .pieces = {read.pieces.begin(), read.pieces.end()}},
              source.address, source.disk.node, source.boot_id);
}

Task<Result<std::vector<WritePiece>>> HomeCopy::ReadChunk(Chunk chunk) {
  Runtime& runtime = options_.runtime;
  for (SourceRead& read : chunk) {
    if (IsPaced()) co_await runtime.clock.SleepUntil(options_.receive_rate.ChargeBytes(read.size));
    read.call = SendRead(read);
  }
  std::vector<WritePiece> pieces;
  for (const SourceRead& read : chunk) {
    while (!read.call->is_ready() && !options_.is_superseded()) {
      co_await runtime.clock.WaitFor(read.call->completed(), kSupersessionCheckInterval);
    }
    if (options_.is_superseded()) {
      co_return MakeError(ErrorCode::kOutOfOrder, "sequence={} was superseded",
                          options_.request.sequence);
    }
    const Result<DataResponse> response = co_await *read.call;
    if (!response || response->data.size() != read.size) {
      co_return MakeError(ErrorCode::kUnavailable, "cannot read offset={} from the source: {}",
                          read.pieces.front().range.offset,
                          response ? "the response has the wrong size" : response.error().message);
    }
    PayloadCursor cursor(response->data);
    for (const LogPiece& piece : read.pieces) {
      pieces.push_back({piece.range.offset, cursor.Take(piece.range.length)});
    }
  }
  co_return pieces;
}

}  // namespace spindown
