#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "logger/log_format.h"
#include "logger/segment_allocator.h"
#include "rpc/log_messages.h"

namespace spindown {

// The consecutive blocks of a record that contain a LogPiece.
struct PieceBlocks {
  ByteRange log_range;
  uint64_t piece_offset = 0;  // From the start of `log_range`.
  LogChecksums checksums;
};

// The durable records of one stream in one log, at 24 bytes a record. It pins their segments.
class StreamIndex {
 public:
  uint64_t start_index() const { return start_index_; }
  uint64_t live_bytes() const { return live_bytes_; }
  uint64_t GetMemorySize() const;
  // Returns the most records with `data_size` bytes in all whose indexes fit in `memory_size`.
  static uint64_t GetMaxRecordCount(uint64_t data_size, uint64_t memory_size);

  // Adds a record of the open segment. Records arrive in index order, possibly with gaps. One below
  // the start index is ignored.
  void AddRecord(const RecordDescriptor& record, SegmentAllocator& segments);
  void TruncateRecords(uint64_t start_index, SegmentAllocator& segments);

  // Returns nothing unless a record with data contains `piece`.
  std::optional<PieceBlocks> LocatePiece(const LogPiece& piece) const;
  FetchLogIndexResponse ListEntries(uint64_t first_index) const;
  // Returns the whole record `index`, or nothing if it is missing or truncated.
  std::optional<LogPiece> FindRecord(uint64_t index) const;
  // Returns the index after the last live record in the segments up to `sequence`, if there is one.
  std::optional<uint64_t> FindEndIndex(SegmentSequence sequence) const;

 private:
  struct Entry {
    Version version;
    uint64_t volume_sector : kRecordSectorBits = 0;
    uint64_t sector_count : kRecordSectorCountBits = 0;  // 0: the record is missing.
    uint32_t log_sector = 0;                             // 0: the record has no data.
    // The checksum of the only block, or else the number of the first one in `checksums_`.
    uint32_t checksum = 0;

    ByteRange GetRange() const { return {volume_sector * kSectorSize, sector_count * kSectorSize}; }
    uint64_t GetDataSize() const { return log_sector == 0 ? 0 : GetRange().length; }
    // A record without data counts as one sector, so that a log with live records is never empty.
    uint64_t GetLiveSize() const {
      return sector_count == 0 ? 0 : std::max(GetDataSize(), kSectorSize);
    }
  };
  struct SegmentSpan {
    SegmentSequence sequence = 0;
    uint64_t end_index = 0;
  };

  uint64_t GetEndIndex() const { return start_index_ + entries_.size(); }

  std::deque<Entry> entries_;  // Consecutive from `start_index_`.
  std::deque<SegmentSpan> spans_;
  // Of the records with several blocks, in index order. `first_checksum_number_` numbers the first.
  std::deque<uint32_t> checksums_;
  uint32_t first_checksum_number_ = 0;
  uint64_t start_index_ = 0;
  uint64_t committed_end_index_ = 0;
  uint64_t live_bytes_ = 0;
};

struct LogStream {
  StreamIndex index;
  // Of the next record to accept. Unset for a stream of an earlier boot, which may have gaps and
  // therefore accepts no append.
  std::optional<uint64_t> next_index;
  // Distinguishes a removed stream from one that a late duplicate of its first append created.
  uint64_t generation = 0;
};

// The in-memory state of one log.
class LogIndex {
 public:
  explicit LogIndex(const LogGeometry& geometry) : segments_(geometry.segment_count()) {}

  SegmentAllocator& segments() { return segments_; }
  const SegmentAllocator& segments() const { return segments_; }
  const std::map<StreamKey, LogStream>& streams() const { return streams_; }
  uint64_t GetMemorySize() const;

  LogStream* FindStream(StreamKey key) {
    const auto entry = stream_lookup_.find(key);
    return entry == stream_lookup_.end() ? nullptr : entry->second;
  }
  LogStream& FindOrAddStream(StreamKey key);
  // See StreamIndex.
  void AddRecord(LogStream& stream, const RecordDescriptor& record);
  // Ignores an unknown stream. TruncateLogRequest::kRemoveStream removes the stream.
  void TruncateStream(StreamKey key, uint64_t start_index);

 private:
  SegmentAllocator segments_;
  std::map<StreamKey, LogStream> streams_;  // Ordered, for deterministic iteration.
  absl::flat_hash_map<StreamKey, LogStream*> stream_lookup_;
  uint64_t last_generation_ = 0;
  uint64_t record_memory_size_ = 0;  // The sum of StreamIndex::GetMemorySize.
};

}  // namespace spindown
