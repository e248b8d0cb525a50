#pragma once

// Requests between a manager and a logger. Indexes of a stream start at 0. A request that needs a
// disk in standby spins it up and waits. kIoError means that the disk has failed.

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <vector>

#include "base/units.h"
#include "rpc/storage_messages.h"

namespace spindown {

// The most data in one AppendLogRequest to a log of `log_capacity` bytes.
constexpr uint64_t GetMaxAppendSize(uint64_t log_capacity) {
  return std::clamp(AlignDown(log_capacity / 64, kSectorSize), kSectorSize, kMiB);
}

struct LogRecord {
  Version version;
  ByteRange range;  // In the volume.
  Payload data;     // Empty if the record zeroes `range`.
};

// How much of a log an append may fill. Each class has a reserve that the previous ones cannot use.
enum class AppendClass : uint8_t { kClient, kRelocation, kRecovery };

struct AppendLogResponse {
  double fill_fraction = 0;  // Of the space that AppendClass::kClient may use.
  Duration handling_time{};
};

// Succeeds once these records and all earlier ones of the stream are durable. Appends may be
// pipelined. The append at index 0 creates the stream, and a duplicate is idempotent. kOutOfOrder
// (an index gap) and kNoSpace accept none of the records. A stream with records from an earlier
// boot of the node always gets kOutOfOrder. A request without records only reads the fill fraction:
// it ignores the stream, waits for no earlier append and wakes no disk.
struct AppendLogRequest {
  static constexpr Method kMethod = Method::kAppendLog;
  using Response = AppendLogResponse;

  ManagerHeader header;
  uint32_t disk_index = 0;
  StreamId stream = 0;
  uint64_t first_index = 0;
  uint64_t committed_end_index = 0;  // Every lower index is durable on both members.
  AppendClass append_class = AppendClass::kClient;
  absl::InlinedVector<LogRecord, 1> records;

  uint64_t GetDataSize() const {
    uint64_t size = 0;
    for (const LogRecord& record : records) size += record.data.size();
    return size;
  }
};

struct LogIndexEntry {
  uint64_t index = 0;
  Version version;
  ByteRange range;
  bool is_zero = false;
};

struct FetchLogIndexResponse {
  // Durable records in index order. Indexes are missing where the log is damaged or truncated.
  std::vector<LogIndexEntry> entries;
  bool has_more = false;             // Repeat the request from the last index + 1.
  uint64_t committed_end_index = 0;  // The highest value in a durable append.
  // Replaces `entries`, with four values for each: the increases of the index and of the version,
  // modulo 2^64, the first sector, and twice the sector count plus `is_zero`.
  std::vector<uint64_t> packed_entries;
};

// Answered from memory, except that the first request after a boot reads the log's summaries. An
// unknown stream has no entries.
struct FetchLogIndexRequest {
  static constexpr Method kMethod = Method::kFetchLogIndex;
  using Response = FetchLogIndexResponse;

  ManagerHeader header;
  uint32_t disk_index = 0;
  StreamId stream = 0;
  uint64_t first_index = 0;
  bool accepts_packed_entries = false;
};

struct LogPiece {
  uint64_t index = 0;
  ByteRange range;  // In the volume, within the range of a record that has data.
};

// Fails with kNotFound if a record is absent or was truncated before the read completed, and with
// kCorrupt on a checksum mismatch.
struct ReadLogRequest {
  static constexpr Method kMethod = Method::kReadLog;
  using Response = DataResponse;

  ManagerHeader header;
  uint32_t disk_index = 0;
  StreamId stream = 0;
  IoPriority priority = IoPriority::kClientRead;
  absl::InlinedVector<LogPiece, 1> pieces;
  Duration timeout = std::chrono::hours(1);  // See ReadHomeRequest.
};

// Drops the records below `start_index`. Sent only after the metadata store has committed that
// start index or the removal of the stream. Wakes no disk.
struct TruncateLogRequest {
  static constexpr Method kMethod = Method::kTruncateLog;
  static constexpr uint64_t kRemoveStream = UINT64_MAX;
  using Response = EmptyResponse;

  ManagerHeader header;
  uint32_t disk_index = 0;
  StreamId stream = 0;
  uint64_t start_index = 0;
};

// From a logger that is short of space to a manager that pins its tail: reclaim or re-log the
// records below `end_index`. Answered immediately.
struct ReleaseLogRequest {
  static constexpr Method kMethod = Method::kReleaseLog;
  using Response = EmptyResponse;

  VolumeId volume = 0;
  StreamId stream = 0;
  uint64_t end_index = 0;
  double fill_fraction = 0;  // As in AppendLogResponse.
  // The log has lost the record before `end_index`, so the whole stream must be evacuated. A
  // manager that ignores this field still releases the records, and the request is repeated until
  // then.
  bool is_damaged = false;
  // The records below it are in the oldest segments, which fit into the relocation reserve.
  uint64_t tail_end_index = 0;
};

}  // namespace spindown
