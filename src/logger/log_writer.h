#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "logger/log_index.h"
#include "logger/log_recovery.h"
#include "rpc/log_messages.h"
#include "runtime/runtime.h"

namespace spindown {

// An upper bound of the segment space that the records of `request` take.
uint64_t GetMaxStoredSize(const AppendLogRequest& request);

struct SealedGroup {
  std::vector<WritePiece> pieces;
  std::vector<RecordDescriptor> records;
  uint64_t size = 0;  // In its segment.
  // The pieces include a segment table, because the group opens a segment or exceeds the
  // reservation. No other write of the log may be in flight with such a group. All other groups lie
  // within the stored reservation, where a recovery finds them whichever of them are torn.
  bool has_table = false;
};

// Lays records out in groups and segments, and accounts for the free space. It performs no I/O: the
// caller writes the pieces of each group or table, and never two tables at a time.
class LogWriter {
 public:
  // A segment takes only so many records that the index of a full log fits in `max_index_size`.
  // That also bounds the index after a boot, when truncated records reappear.
  LogWriter(const LogGeometry& geometry, uint64_t max_group_size, uint64_t max_index_size,
            LogIndex& index, Runtime& runtime);

  void SetHead(LogHead head) { head_ = std::move(head); }
  const LogHead& head() const { return head_; }
  const LogGeometry& geometry() const { return geometry_; }

  // Like GetMaxStoredSize, but a short record counts as its share of a segment's records.
  uint64_t GetNeededSize(const AppendLogRequest& request) const;
  // Appends whose GetNeededSize adds up to at most this always fit, and leave the reserves of
  // the classes after `append_class` free.
  uint64_t GetAvailableSize(AppendClass append_class) const;
  // The available size of an empty log.
  uint64_t GetTotalSize(AppendClass append_class) const;

  // False if the current group must end before an append with the GetMaxStoredSize `stored_size`.
  bool HasGroupSpace(uint64_t stored_size) const {
    return !HasGroup() || group_stored_size_ + stored_size <= max_group_size_;
  }
  // Adds a record to the current group and completes its descriptor. Returns false if the group or
  // its segment is full. An empty group then switches the segment instead, unless a sealed group is
  // uncommitted. Requires that the record's append is within the available size.
  bool TryAddRecord(RecordDescriptor descriptor, const Payload& data);
  bool HasGroup() const { return !group_.records.empty(); }
  // Ends the current group. Requires HasGroup().
  SealedGroup SealGroup();
  // Adds the records of the oldest uncommitted group, now durable, to the index. Records of removed
  // streams are skipped.
  void CommitGroup(std::span<const RecordDescriptor> records);

  // True if the stored table lists so many freed segments that they would slow down a recovery.
  bool IsTableStale() const;
  std::vector<WritePiece> EncodeTable();

 private:
  uint64_t GetOpenSegmentSpace() const;
  // The space that would remain in the open segment if each record took `min_record_space_`.
  uint64_t GetOpenRecordSpace() const;
  uint64_t GetReservedSegmentCount(AppendClass append_class) const;
  void SwitchSegment();

  LogGeometry geometry_;
  uint64_t max_group_size_;
  uint64_t max_stored_record_size_;  // Bounds the unused space at the end of a segment.
  uint64_t min_record_space_;        // The segment space that a shorter record counts as.
  LogIndex& index_;
  Runtime& runtime_;
  LogHead head_;
  TimePoint switch_time_ = TimePoint::min();  // Of the last segment switch, in model time.
  uint64_t sealed_count_ = 0;
  uint32_t uncommitted_group_count_ = 0;
  uint64_t freed_count_in_table_ = 0;

  FrameEncoder encoder_;
  GroupTrailer group_;
  Payload group_data_;
  uint64_t group_stored_size_ = 0;
  std::vector<WritePiece> group_pieces_;
};

}  // namespace spindown
