#pragma once

// One parser for each trace format; see "Traces" in docs/evaluation/workloads.md.

#include <memory>
#include <string>

#include "base/units.h"
#include "workload/csv_reader.h"
#include "workload/line_reader.h"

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
  std::string device_id;  // In lower case.
  bool is_write = false;
  ByteRange range;
};

class TraceParser {
 public:
  virtual ~TraceParser() = default;

  // Stores the next read or write in `row`. Its timestamp, offset and length are within the bounds
  // above. Returns false at the end of the file.
  virtual Result<bool> ReadRow(TraceRow& row) = 0;
  // Names the file and line of the last row.
  virtual std::unexpected<Error> MakeRowError(std::string_view cause) const = 0;
};

// Recognizes the format from the start of the file. The error names an unsupported one.
Result<std::unique_ptr<TraceParser>> OpenTraceParser(const std::string& path);

// The functions below are for the parsers. `head` is the start of the file.

// Parses the field `name` of the last line of `lines`.
Result<uint64_t> ParseTraceField(const LineReader& lines, std::string_view name,
                                 std::string_view text, uint64_t maximum);
std::vector<std::string_view> SplitWords(std::string_view line);

// MSR Cambridge or Alibaba.
std::unique_ptr<TraceParser> MakeCsvTraceParser(LineReader lines);
std::unique_ptr<TraceParser> MakeFioTraceParser(LineReader lines);
bool IsBlkparseOutput(std::string_view head);
std::unique_ptr<TraceParser> MakeBlkparseTraceParser(LineReader lines, std::string_view head);

inline constexpr std::string_view kTraceFormats =
    "MSR Cambridge or Alibaba CSV rows, blkparse output or a fio version 3 iolog";

}  // namespace spindown
