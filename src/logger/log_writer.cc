#include "logger/log_writer.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace spindown {
namespace {

// The reserved part of the open segment grows by this factor, because each step costs a table.
constexpr uint64_t kReservationFactor = 4;
constexpr uint64_t kInitialReservationSize = 2 * kMaxGroupSize;
// After a segment that has filled within this time, the next one is reserved whole.
constexpr Duration kMaxFastFillTime = 1min;
constexpr uint32_t kMinReservedSegmentCount = 2;
constexpr uint32_t kRecoveryReserveDivisor = 64;
constexpr uint32_t kRelocationReserveDivisor = 16;
constexpr uint64_t kMaxFreedSegmentCountInTable = 8;

Payload PadToPhysicalSector(Payload payload) {
  payload.PadWithZeros(kMaxPhysicalSectorSize);
  return payload;
}

uint64_t SumRecordSpace(const AppendLogRequest& request, uint64_t min_record_space) {
  if (request.records.empty()) return 0;
  uint64_t size = 0;
  for (const LogRecord& record : request.records) {
    size += std::max(GetMaxStoredSize(record.data.size()), min_record_space);
  }
  // A group that ends inside the append ends its segment, or exceeds half of kMaxGroupSize.
  return size + ((1 + (size / (kMaxGroupSize / 2))) * kMaxGroupPaddingSize);
}

}  // namespace

uint64_t GetMaxStoredSize(const AppendLogRequest& request) { return SumRecordSpace(request, 0); }

LogWriter::LogWriter(const LogGeometry& geometry, uint64_t max_group_size, uint64_t max_index_size,
                     LogIndex& index, Runtime& runtime)
    : geometry_(geometry),
      max_group_size_(std::min(max_group_size, kMaxGroupSize)),
      max_stored_record_size_(GetMaxStoredSize(geometry_.max_record_size()) + kMaxGroupPaddingSize),
      min_record_space_(std::min(geometry_.capacity() / StreamIndex::GetMaxRecordCount(
                                                            geometry_.capacity(), max_index_size),
                                 geometry_.max_record_size())),
      index_(index),
      runtime_(runtime) {}

uint64_t LogWriter::GetNeededSize(const AppendLogRequest& request) const {
  return SumRecordSpace(request, min_record_space_);
}

uint64_t LogWriter::GetAvailableSize(AppendClass append_class) const {
  const uint64_t free_count = index_.segments().GetFreeCount();
  const uint64_t reserved_count = GetReservedSegmentCount(append_class);
  if (free_count < reserved_count) return 0;
  const uint64_t open_space = std::min(GetOpenSegmentSpace(), GetOpenRecordSpace());
  return ((free_count - reserved_count) * (geometry_.segment_size() - max_stored_record_size_)) +
         (std::max(open_space, max_stored_record_size_) - max_stored_record_size_);
}

uint64_t LogWriter::GetTotalSize(AppendClass append_class) const {
  return (geometry_.segment_count() - GetReservedSegmentCount(append_class)) *
         (geometry_.segment_size() - max_stored_record_size_);
}

bool LogWriter::TryAddRecord(RecordDescriptor descriptor, const Payload& data) {
  const uint64_t stored_size = group_stored_size_ + GetMaxStoredSize(data.size());
  const bool is_segment_full = stored_size + kMaxGroupPaddingSize > GetOpenSegmentSpace() ||
                               min_record_space_ > GetOpenRecordSpace();
  if (group_.records.empty()) {
    if (is_segment_full) {
      // Recovery trusts the records of a summary, and only committed records pin their segment.
      if (uncommitted_group_count_ > 0) return false;
      SwitchSegment();
    }
  } else if (is_segment_full || stored_size + kMaxGroupPaddingSize > kMaxGroupSize) {
    return false;
  }
  ++head_.record_count;
  if (!data.empty()) {
    descriptor.data_sector = (head_.offset + group_data_.size()) / kSectorSize;
    descriptor.data_checksums = ComputeLogChecksums(data);
    group_data_.Append(data);
  }
  group_.records.push_back(std::move(descriptor));
  group_stored_size_ = stored_size;
  return true;
}

SealedGroup LogWriter::SealGroup() {
  group_.log_sector = (head_.offset + group_data_.size()) / kSectorSize;
  const Payload frame = encoder_.EncodeFrame(index_.segments().open_segment()->nonce, group_);
  // The frame is stored twice: after the data, and in the summary.
  SPINDOWN_CHECK(group_data_.size() + (2 * frame.size()) <= group_stored_size_);
  head_.summary.Append(frame);
  group_data_.Append(frame);
  group_pieces_.push_back({head_.offset, PadToPhysicalSector(std::exchange(group_data_, {}))});
  const uint64_t size = group_pieces_.back().data.size();
  head_.offset += size;
  if (head_.offset > head_.reserved_end) {
    const ByteRange segment = geometry_.GetSegmentRange(index_.segments().open_segment()->index);
    head_.reserved_end = segment.offset + (kReservationFactor * (head_.offset - segment.offset));
    std::ranges::move(EncodeTable(), std::back_inserter(group_pieces_));
  }
  ++uncommitted_group_count_;
  group_stored_size_ = 0;
  const bool has_table = group_pieces_.size() > 1;
  return {std::exchange(group_pieces_, {}), std::exchange(group_.records, {}), size, has_table};
}

void LogWriter::CommitGroup(std::span<const RecordDescriptor> records) {
  for (const RecordDescriptor& record : records) {
    if (LogStream* stream = index_.FindStream(record.key)) {
      index_.AddRecord(*stream, record);
    }
  }
  --uncommitted_group_count_;
}

bool LogWriter::IsTableStale() const {
  return index_.segments().freed_count() - freed_count_in_table_ > kMaxFreedSegmentCountInTable;
}

std::vector<WritePiece> LogWriter::EncodeTable() {
  freed_count_in_table_ = index_.segments().freed_count();
  SegmentTable table{.sequence = ++head_.table_sequence,
                     .capacity = geometry_.capacity(),
                     .segments = index_.segments().ListSegments()};
  if (!table.segments.empty()) table.segments.back().summary = {head_.reserved_end, 0};
  const Payload frame = PadToPhysicalSector(FrameEncoder().EncodeFrame(kSegmentTableNonce, table));
  std::vector<WritePiece> pieces;
  for (uint32_t copy_index = 0; copy_index < LogGeometry::kTableCopyCount; ++copy_index) {
    const ByteRange range = geometry_.GetTableRange(table.sequence, copy_index);
    SPINDOWN_CHECK(frame.size() <= range.length);
    pieces.push_back({range.offset, frame});
  }
  return pieces;
}

uint64_t LogWriter::GetOpenSegmentSpace() const {
  const std::optional<SegmentDescriptor>& segment = index_.segments().open_segment();
  if (!segment || !segment->is_aligned) return 0;
  return geometry_.GetSegmentRange(segment->index).end() - head_.offset - head_.summary.size();
}

uint64_t LogWriter::GetOpenRecordSpace() const {
  const uint64_t size = geometry_.segment_size();
  return size - std::min(head_.record_count * min_record_space_, size);
}

uint64_t LogWriter::GetReservedSegmentCount(AppendClass append_class) const {
  const auto get_reserve = [this](uint32_t divisor) {
    return std::max(kMinReservedSegmentCount, geometry_.segment_count() / divisor);
  };
  if (append_class == AppendClass::kRecovery) return 0;
  if (append_class == AppendClass::kRelocation) return get_reserve(kRecoveryReserveDivisor);
  return get_reserve(kRecoveryReserveDivisor) + get_reserve(kRelocationReserveDivisor);
}

// The summary, the table and the first group of the new segment form one disk write. If it tears,
// recovery either uses the previous table or scans the segment whose summary is damaged.
void LogWriter::SwitchSegment() {
  const WritePiece summary{head_.offset, PadToPhysicalSector(head_.summary)};
  if (index_.segments().open_segment()) {
    index_.segments().SealSegment({head_.offset, head_.summary.size()});
    if (++sealed_count_ % geometry_.segment_count() == 0) {
      runtime_.probes.RecordHit("logger.log_wrap");
    }
  }
  // A nonzero nonce differs from unwritten sectors.
  index_.segments().OpenSegment(runtime_.random() | 1U);
  head_.offset = geometry_.GetSegmentRange(index_.segments().open_segment()->index).offset;
  const TimePoint now = runtime_.model_clock.GetTime();
  const bool has_filled_fast = now - kMaxFastFillTime < std::exchange(switch_time_, now);
  head_.reserved_end = head_.offset + std::max(kInitialReservationSize,
                                               has_filled_fast ? geometry_.segment_size() : 0);
  head_.summary = {};
  head_.record_count = 0;
  group_pieces_ = EncodeTable();
  const ByteRange new_segment{head_.offset, geometry_.segment_size()};
  // A segment without live records is freed when it is sealed, and may be the new one.
  if (!summary.data.empty() && !new_segment.Contains({summary.offset, summary.data.size()})) {
    group_pieces_.push_back(summary);
  }
}

}  // namespace spindown
