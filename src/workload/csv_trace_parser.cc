#include <absl/strings/ascii.h>

#include <array>

#include "base/result_macros.h"
#include "workload/trace_parser.h"
#include "workload/workload.h"

namespace spindown {
namespace {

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

Result<> ParseRow(const CsvReader& csv, const TraceFormat& format, TraceRow& row) {
  SPINDOWN_RETURN_IF_ERROR(csv.CheckFieldCount(format.required_field_count));
  SPINDOWN_ASSIGN_OR_RETURN(const size_t operation,
                            csv.GetChoice(format.operation_column, kOperationNames));
  row.is_write = kOperationNames[operation].starts_with('W');
  SPINDOWN_ASSIGN_OR_RETURN(row.range.offset,
                            csv.GetUnsigned(format.operation_column + 1, kMaxTraceOffset));
  SPINDOWN_ASSIGN_OR_RETURN(row.range.length,
                            csv.GetUnsigned(format.operation_column + 2, kMaxWorkloadRequestSize));

  row.device_id.clear();
  for (size_t column = format.device_column; column < format.operation_column; ++column) {
    SPINDOWN_ASSIGN_OR_RETURN(const std::string_view part, csv.GetIdentifier(column));
    if (!row.device_id.empty()) row.device_id += '_';
    row.device_id += part;
  }
  absl::AsciiStrToLower(&row.device_id);

  SPINDOWN_ASSIGN_OR_RETURN(row.timestamp_us,
                            csv.GetUnsigned(format.timestamp_column, kMaxTraceTimestamp));
  return {};
}

bool IsMsrTrace(const CsvReader& csv) {
  if (csv.HasHeading(kDeviceColumn)) return false;
  if (csv.HasHeading(kHostColumn)) return true;
  if (csv.fields().size() < kMsrFormat.required_field_count) return false;
  const std::string_view operation = csv.fields()[kMsrFormat.operation_column];
  return !operation.empty() && !absl::ascii_isdigit(operation.front());
}

class CsvTraceParser final : public TraceParser {
 public:
  explicit CsvTraceParser(LineReader lines) : csv_(std::move(lines)) {}

  Result<bool> ReadRow(TraceRow& row) override {
    SPINDOWN_ASSIGN_OR_RETURN(const bool has_row, csv_.ReadRow());
    if (!has_row) return false;
    if (format_ == nullptr) {
      format_ = IsMsrTrace(csv_) ? &kMsrFormat : &kAlibabaFormat;
      SPINDOWN_RETURN_IF_ERROR(csv_.SetColumns(format_->columns));
    }
    SPINDOWN_RETURN_IF_ERROR(ParseRow(csv_, *format_, row));
    return true;
  }

  std::unexpected<Error> MakeRowError(std::string_view cause) const override {
    return csv_.MakeRowError(cause);
  }

 private:
  CsvReader csv_;
  const TraceFormat* format_ = nullptr;
};

}  // namespace

std::unique_ptr<TraceParser> MakeCsvTraceParser(LineReader lines) {
  return std::make_unique<CsvTraceParser>(std::move(lines));
}

}  // namespace spindown
