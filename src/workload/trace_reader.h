#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/units.h"
#include "workload/csv_reader.h"

namespace spindown {

// Bounds that keep arithmetic on the values of a trace free of overflow.
inline constexpr uint64_t kMaxTraceOffset = uint64_t{1} << 60U;
// In microseconds. It excludes Unix time in nanoseconds, unless a header names that unit.
inline constexpr uint64_t kMaxTraceTimestamp = 100'000'000'000'000'000;
inline constexpr std::chrono::microseconds kMaxTraceDuration = std::chrono::years(10);

inline constexpr CsvColumn kTimestampColumn{"timestamp_us", "timestamp time ts",
                                            CsvUnit::kMicroseconds};
inline constexpr CsvColumn kDeviceColumn{"device_id", "deviceid device dev volumeid volume"};

struct TraceRow {
  int64_t timestamp_us = 0;
  std::string device_id;  // In lower case. "host_disk" in an MSR trace.
  bool is_write = false;
  ByteRange range;  // Widened to whole sectors.
};

// Streams the rows of MSR Cambridge and Alibaba trace files, merged by timestamp.
class TraceReader {
 public:
  // Fails if a file has no request.
  static Result<TraceReader> Open(std::span<const std::string> paths);

  // Returns null after the last row. The row is valid until the next call. Timestamps never
  // decrease: a row that is slightly out of order gets the timestamp of its predecessor.
  Result<const TraceRow*> ReadRow();
  // Names the file and line of the last row.
  std::unexpected<Error> MakeRowError(std::string_view cause) const {
    return current_->csv.MakeRowError(cause);
  }

 private:
  struct TraceFile {
    CsvReader csv;
    size_t index = 0;
    bool is_msr = false;
    TraceRow row;
  };
  using TraceFilePtr = std::unique_ptr<TraceFile>;

  static bool IsLater(const TraceFilePtr& left, const TraceFilePtr& right);
  // Parses the current row of `file`, and adds the file to the heap.
  Result<> EnqueueFile(TraceFilePtr file);

  std::vector<TraceFilePtr> heap_;
  TraceFilePtr current_;
};

}  // namespace spindown
