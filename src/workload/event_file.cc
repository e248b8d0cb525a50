#include "workload/event_file.h"

#include <algorithm>

#include "base/result_macros.h"
#include "base/text.h"
#include "workload/trace_reader.h"

namespace spindown {
namespace {

constexpr auto kEventColumns = std::to_array<CsvColumn>({
    kTimestampColumn,
    {"event", "event"},
    {.name = "argument", .aliases = "argument arg value", .is_optional = true},
});
constexpr size_t kArgumentColumn = 2;
constexpr uint64_t kMaxAddedServerCount = 1000;

Result<double> ParsePercentage(const CsvReader& csv) {
  std::string_view text = csv.fields()[kArgumentColumn];
  if (text.ends_with('%')) text.remove_suffix(1);
  Result<double> percentage = ParseNumber(text);
  if (percentage && *percentage >= 0 && *percentage <= 100) return percentage;
  return csv.MakeFieldError(kArgumentColumn, "a percentage from 0 to 100");
}

Result<WorkloadEvent> ParseEvent(const CsvReader& csv, int64_t origin_timestamp_us) {
  SPINDOWN_RETURN_IF_ERROR(csv.CheckFieldCount(2));
  SPINDOWN_ASSIGN_OR_RETURN(const uint64_t timestamp_us, csv.GetUnsigned(0, kMaxTraceTimestamp));
  const std::chrono::microseconds time(static_cast<int64_t>(timestamp_us) - origin_timestamp_us);
  if (std::chrono::abs(time) > kMaxTraceDuration) {
    return csv.MakeFieldError(
        0, fmt::format("a time on the workload's clock, which starts at {}", origin_timestamp_us));
  }
  SPINDOWN_ASSIGN_OR_RETURN(const size_t kind, csv.GetChoice(1, GetEnumNames(WorkloadEventKind{})));
  WorkloadEvent event{.time = std::max(time, 0us), .kind = static_cast<WorkloadEventKind>(kind)};
  if (event.kind == WorkloadEventKind::kPowerCapClear) return event;

  SPINDOWN_RETURN_IF_ERROR(csv.CheckFieldCount(kEventColumns.size()));
  if (event.kind == WorkloadEventKind::kPowerCapPercent) {
    SPINDOWN_ASSIGN_OR_RETURN(event.shed_percent, ParsePercentage(csv));
  } else {
    const uint64_t max_value =
        event.kind == WorkloadEventKind::kAddRack ? kMaxAddedServerCount : UINT64_MAX;
    SPINDOWN_ASSIGN_OR_RETURN(event.target_index, csv.GetUnsigned(kArgumentColumn, max_value));
  }
  return event;
}

}  // namespace

Result<std::vector<WorkloadEvent>> ReadEventFile(const std::string& path,
                                                 int64_t origin_timestamp_us) {
  SPINDOWN_ASSIGN_OR_RETURN(CsvReader csv, CsvReader::Open(path));
  std::vector<WorkloadEvent> events;
  while (true) {
    SPINDOWN_ASSIGN_OR_RETURN(const bool has_row, csv.ReadRow());
    if (!has_row) break;
    if (events.empty()) SPINDOWN_RETURN_IF_ERROR(csv.SetColumns(kEventColumns));
    SPINDOWN_ASSIGN_OR_RETURN(events.emplace_back(), ParseEvent(csv, origin_timestamp_us));
  }
  std::ranges::stable_sort(events, {}, &WorkloadEvent::time);
  return events;
}

}  // namespace spindown
