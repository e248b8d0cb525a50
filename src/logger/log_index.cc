#include "logger/log_index.h"

#include <algorithm>

namespace spindown {
namespace {

constexpr uint64_t kMaxFetchedEntryCount = 65536;
// With the unused parts of the deques' blocks.
constexpr uint64_t kEntryMemorySize = 25;
constexpr uint64_t kStreamMemorySize = 2 * kKiB;

}  // namespace

uint64_t StreamIndex::GetMemorySize() const {
  static_assert(sizeof(Entry) < kEntryMemorySize);
  return (entries_.size() * kEntryMemorySize) + (checksums_.size() * sizeof(uint32_t));
}

uint64_t StreamIndex::GetMaxRecordCount(uint64_t data_size, uint64_t memory_size) {
  // A record just above kLogBlockSize has two checksums.
  const uint64_t checksum_size = 2 * (data_size / kLogBlockSize) * sizeof(uint32_t);
  return std::max<uint64_t>(
      (memory_size - std::min(checksum_size, memory_size / 2)) / kEntryMemorySize, 1);
}

void StreamIndex::AddRecord(const RecordDescriptor& record, SegmentAllocator& segments) {
  committed_end_index_ = std::max(committed_end_index_, record.committed_end_index);
  TruncateRecords(record.start_index, segments);
  if (record.index < GetEndIndex()) return;
  if (record.index > GetEndIndex()) entries_.resize(record.index - start_index_);
  Entry entry{.version = record.version,
              .volume_sector = record.range.offset / kSectorSize,
              .sector_count = record.range.length / kSectorSize,
              .log_sector = record.data_sector};
  if (entry.GetDataSize() > kLogBlockSize) {
    entry.checksum = first_checksum_number_ + checksums_.size();
    checksums_.insert(checksums_.end(), record.data_checksums.begin(), record.data_checksums.end());
  } else if (entry.GetDataSize() > 0) {
    entry.checksum = record.data_checksums.front();
  }
  live_bytes_ += entry.GetLiveSize();
  entries_.push_back(entry);

  if (spans_.empty() || spans_.back().sequence != segments.last_sequence()) {
    spans_.push_back({.sequence = segments.last_sequence()});
    segments.PinSegment(segments.last_sequence());
  }
  spans_.back().end_index = record.index + 1;
}

void StreamIndex::TruncateRecords(uint64_t start_index, SegmentAllocator& segments) {
  if (start_index <= start_index_) return;
  for (; start_index_ < start_index && !entries_.empty(); ++start_index_) {
    live_bytes_ -= entries_.front().GetLiveSize();
    if (const uint64_t size = entries_.front().GetDataSize(); size > kLogBlockSize) {
      const uint64_t block_count = DivideRoundingUp(size, kLogBlockSize);
      checksums_.erase(checksums_.begin(), checksums_.begin() + block_count);
      first_checksum_number_ += block_count;
    }
    entries_.pop_front();
  }
  start_index_ = start_index;
  while (!spans_.empty() && spans_.front().end_index <= start_index) {
    segments.UnpinSegment(spans_.front().sequence);
    spans_.pop_front();
  }
}

std::optional<PieceBlocks> StreamIndex::LocatePiece(const LogPiece& piece) const {
  if (piece.index < start_index_ || piece.index >= GetEndIndex()) return std::nullopt;
  const Entry& entry = entries_[piece.index - start_index_];
  const ByteRange record = entry.GetRange();
  if (entry.log_sector == 0 || !IsValidRecordRange(piece.range) || !record.Contains(piece.range)) {
    return std::nullopt;
  }
  const uint64_t offset = piece.range.offset - record.offset;
  const uint64_t begin = AlignDown(offset, kLogBlockSize);
  const uint64_t end = std::min(AlignUp(offset + piece.range.length, kLogBlockSize), record.length);
  PieceBlocks blocks{.log_range = {(entry.log_sector * kSectorSize) + begin, end - begin},
                     .piece_offset = offset - begin,
                     .checksums = {entry.checksum}};
  if (record.length > kLogBlockSize) {
    const auto first = checksums_.begin() + (entry.checksum - first_checksum_number_);
    blocks.checksums.assign(first + (begin / kLogBlockSize),
                            first + DivideRoundingUp(end, kLogBlockSize));
  }
  return blocks;
}

FetchLogIndexResponse StreamIndex::ListEntries(uint64_t first_index) const {
  FetchLogIndexResponse response{.committed_end_index = committed_end_index_};
  uint64_t index = std::clamp(first_index, start_index_, GetEndIndex());
  response.entries.reserve(std::min(GetEndIndex() - index, kMaxFetchedEntryCount));
  for (; index < GetEndIndex() && response.entries.size() < kMaxFetchedEntryCount; ++index) {
    const Entry& entry = entries_[index - start_index_];
    if (entry.sector_count == 0) continue;
    response.entries.push_back({.index = index,
                                .version = entry.version,
                                .range = entry.GetRange(),
                                .is_zero = entry.log_sector == 0});
  }
  response.has_more = index < GetEndIndex();
  return response;
}

std::optional<LogPiece> StreamIndex::FindRecord(uint64_t index) const {
  if (index < start_index_ || index >= GetEndIndex()) return std::nullopt;
  const Entry& entry = entries_[index - start_index_];
  if (entry.sector_count == 0) return std::nullopt;
  return LogPiece{index, entry.GetRange()};
}

std::optional<uint64_t> StreamIndex::FindEndIndex(SegmentSequence sequence) const {
  const auto next = std::ranges::upper_bound(spans_, sequence, {}, &SegmentSpan::sequence);
  if (next == spans_.begin()) return std::nullopt;
  return std::prev(next)->end_index;
}

uint64_t LogIndex::GetMemorySize() const {
  return record_memory_size_ + (streams_.size() * kStreamMemorySize);
}

void LogIndex::AddRecord(LogStream& stream, const RecordDescriptor& record) {
  record_memory_size_ -= stream.index.GetMemorySize();
  stream.index.AddRecord(record, segments_);
  record_memory_size_ += stream.index.GetMemorySize();
}

LogStream& LogIndex::FindOrAddStream(StreamKey key) {
  LogStream*& stream = stream_lookup_[key];
  if (stream == nullptr) {
    stream = &streams_[key];
    stream->generation = ++last_generation_;
  }
  return *stream;
}

void LogIndex::TruncateStream(StreamKey key, uint64_t start_index) {
  LogStream* stream = FindStream(key);
  if (stream == nullptr) return;
  record_memory_size_ -= stream->index.GetMemorySize();
  stream->index.TruncateRecords(start_index, segments_);
  record_memory_size_ += stream->index.GetMemorySize();
  if (start_index != TruncateLogRequest::kRemoveStream) return;
  stream_lookup_.erase(key);
  streams_.erase(key);
}

}  // namespace spindown
