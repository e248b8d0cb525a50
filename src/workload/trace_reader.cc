#include "workload/trace_reader.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "base/result_macros.h"
#include "workload/workload.h"

namespace spindown {
namespace {

constexpr std::chrono::microseconds kMaxReordering = 10s;

constexpr auto kOperationNames = std::to_array<std::string_view>({"R", "W", "Read", "Write"});
constexpr CsvColumn kHostColumn{"hostname", "hostname host"};
constexpr CsvColumn kOperationColumn{"opcode", "opcode op operation type rw"};
constexpr CsvColumn kOffsetColumn{"offset", "offset sector", CsvUnit::kBytes};
constexpr CsvColumn kLengthColumn{"length", "length len size bytes sectors", CsvUnit::kBytes};
constexpr auto kMsrColumns = std::to_array<CsvColumn>({
    {"timestamp", kTimestampColumn.aliases, CsvUnit::kMicroseconds, {.divisor = 10}},
    kHostColumn,
    {"disknumber", "disknumber disk"},
    kOperationColumn,
    kOffsetColumn,
    kLengthColumn,
    {.name = "responsetime", .aliases = "responsetime latency", .is_optional = true},
});
constexpr std::array kAlibabaColumns = {kDeviceColumn, kOperationColumn, kOffsetColumn,
                                        kLengthColumn, kTimestampColumn};

struct TraceFormat {
  std::span<const CsvColumn> columns;
  size_t required_field_count;
  size_t timestamp_column;
  size_t device_column;     // The columns from here to the operation identify the device.
  size_t operation_column;  // Followed by the offset and the length.
};

constexpr TraceFormat kMsrFormat{.columns = kMsrColumns,
                                 .required_field_count = 6,
                                 .timestamp_column = 0,
                                 .device_column = 1,
                                 .operation_column = 3};
constexpr TraceFormat kAlibabaFormat{.columns = kAlibabaColumns,
                                     .required_field_count = 5,
                                     .timestamp_column = 4,
                                     .device_column = 0,
                                     .operation_column = 1};

Result<ByteRange> ParseRange(const CsvReader& csv, size_t offset_column) {
  SPINDOWN_ASSIGN_OR_RETURN(const uint64_t offset, csv.GetUnsigned(offset_column, kMaxTraceOffset));
  SPINDOWN_ASSIGN_OR_RETURN(
      const uint64_t length,
      csv.GetUnsigned(offset_column + 1, kMaxWorkloadRequestSize - (offset % kSectorSize)));
  const uint64_t start = AlignDown(offset, kSectorSize);
  return ByteRange{start, AlignUp(offset + std::max<uint64_t>(length, 1), kSectorSize) - start};
}

// `row` holds the previous row of the file on entry.
Result<> ParseRow(const CsvReader& csv, const TraceFormat& format, TraceRow& row) {
  SPINDOWN_RETURN_IF_ERROR(csv.CheckFieldCount(format.required_field_count));
  SPINDOWN_ASSIGN_OR_RETURN(const size_t operation,
                            csv.GetChoice(format.operation_column, kOperationNames));
  row.is_write = kOperationNames[operation].starts_with('W');
  SPINDOWN_ASSIGN_OR_RETURN(row.range, ParseRange(csv, format.operation_column + 1));

  row.device_id.clear();
  for (size_t column = format.device_column; column < format.operation_column; ++column) {
    SPINDOWN_ASSIGN_OR_RETURN(const std::string_view part, csv.GetIdentifier(column));
    if (!row.device_id.empty()) row.device_id += '_';
    row.device_id += part;
  }
  absl::AsciiStrToLower(&row.device_id);

  SPINDOWN_ASSIGN_OR_RETURN(const int64_t timestamp_us,
                            csv.GetUnsigned(format.timestamp_column, kMaxTraceTimestamp));
  if (timestamp_us < row.timestamp_us - kMaxReordering.count()) {
    return csv.MakeRowError(fmt::format(
        "timestamp {} is {:.0f} s earlier than a previous row; sort the file by time",
        csv.fields()[format.timestamp_column], (row.timestamp_us - timestamp_us) / 1e6));
  }
  row.timestamp_us = std::max(row.timestamp_us, timestamp_us);
  return {};
}

bool IsMsrTrace(const CsvReader& csv) {
  if (csv.HasHeading(kDeviceColumn)) return false;
  if (csv.HasHeading(kHostColumn)) return true;
  if (csv.fields().size() < kMsrFormat.required_field_count) return false;
  const std::string_view operation = csv.fields()[kMsrFormat.operation_column];
  return !operation.empty() && !absl::ascii_isdigit(operation.front());
}

const TraceFormat& GetFormat(bool is_msr) { return is_msr ? kMsrFormat : kAlibabaFormat; }

}  // namespace

Result<TraceReader> TraceReader::Open(std::span<const std::string> paths) {
  TraceReader reader;
  for (const std::string& path : paths) {
    SPINDOWN_ASSIGN_OR_RETURN(CsvReader csv, CsvReader::Open(path));
    SPINDOWN_ASSIGN_OR_RETURN(const bool has_row, csv.ReadRow());
    if (!has_row) {
      return MakeError(ErrorCode::kCorrupt,
                       "{}:1: no request found; expected MSR Cambridge or Alibaba CSV rows", path);
    }
    const bool is_msr = IsMsrTrace(csv);
    SPINDOWN_RETURN_IF_ERROR(csv.SetColumns(GetFormat(is_msr).columns));
    SPINDOWN_RETURN_IF_ERROR(reader.EnqueueFile(
        std::make_unique<TraceFile>(std::move(csv), reader.heap_.size(), is_msr)));
  }
  return reader;
}

Result<const TraceRow*> TraceReader::ReadRow() {
  if (TraceFilePtr file = std::move(current_)) {
    SPINDOWN_ASSIGN_OR_RETURN(const bool has_row, file->csv.ReadRow());
    if (has_row) SPINDOWN_RETURN_IF_ERROR(EnqueueFile(std::move(file)));
  }
  if (heap_.empty()) return nullptr;
  std::ranges::pop_heap(heap_, IsLater);
  current_ = std::move(heap_.back());
  heap_.pop_back();
  return &current_->row;
}

bool TraceReader::IsLater(const TraceFilePtr& left, const TraceFilePtr& right) {
  return std::pair(left->row.timestamp_us, left->index) >
         std::pair(right->row.timestamp_us, right->index);
}

Result<> TraceReader::EnqueueFile(TraceFilePtr file) {
  SPINDOWN_RETURN_IF_ERROR(ParseRow(file->csv, GetFormat(file->is_msr), file->row));
  heap_.push_back(std::move(file));
  std::ranges::push_heap(heap_, IsLater);
  return {};
}

}  // namespace spindown
