#include "workload/trace_workload.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "base/result_macros.h"
#include "base/text.h"
#include "workload/trace_reader.h"

namespace spindown {
namespace {

using std::chrono::microseconds;

constexpr size_t kBatchSize = 512;
constexpr size_t kMaxDeviceCount = 100'000;
constexpr auto kVolumeColumns = std::to_array<CsvColumn>({
    kDeviceColumn,
    {"size_bytes", "size capacity bytes sectors", CsvUnit::kBytes},
    {.name = "class", .aliases = "class", .is_optional = true},
});
constexpr auto kSummaryLabels =
    std::to_array<std::string_view>({"total", "totals", "subtotal", "sum", "average", "mean"});

bool HasDigit(std::string_view text) { return std::ranges::any_of(text, absl::ascii_isdigit); }

// Returns the time since Monday 00:00 UTC. MSR timestamps count from 1601-01-01, a Monday, and so
// by convention does a clock that starts near 0. Unix time counts from a Thursday.
Duration GetTimeOfWeek(microseconds timestamp) {
  const bool is_unix_time = timestamp > kMaxTraceDuration && timestamp < std::chrono::years(300);
  return (timestamp + std::chrono::days(is_unix_time ? 3 : 0)) % std::chrono::weeks(1);
}

class TraceWorkload final : public Workload {
 public:
  Result<> Initialize(const TraceOptions& options) {
    const bool infers_volumes = options.volumes_path.empty();
    if (!infers_volumes) SPINDOWN_RETURN_IF_ERROR(LoadVolumeFile(options.volumes_path));
    SPINDOWN_ASSIGN_OR_RETURN(reader_, TraceReader::Open(options.trace_paths));
    SPINDOWN_RETURN_IF_ERROR(ScanTrace(options.duration, infers_volumes));
    SPINDOWN_ASSIGN_OR_RETURN(reader_, TraceReader::Open(options.trace_paths));
    for (WorkloadVolume& volume : description_.volumes) volume.size = AlignUp(volume.size, kMiB);
    description_.calendar_start = options.calendar_start.value_or(
        GetTimeOfWeek(microseconds(description_.origin_timestamp_us)));
    return {};
  }

  const WorkloadDescription& description() const override { return description_; }

  Result<std::span<const WorkloadRequest>> ReadBatch() override {
    batch_.clear();
    for (; remaining_row_count_ > 0 && batch_.size() < kBatchSize; --remaining_row_count_) {
      SPINDOWN_ASSIGN_OR_RETURN(const TraceRow* row, reader_.ReadRow());
      if (row == nullptr) return MakeError(ErrorCode::kCorrupt, "the trace shrank during the run");
      SPINDOWN_ASSIGN_OR_RETURN(const Duration time, GetRowTime(*row));
      SPINDOWN_ASSIGN_OR_RETURN(const uint32_t volume_index, FindVolume(*row));
      batch_.push_back({time, volume_index, row->is_write, row->range});
    }
    return batch_;
  }

 private:
  Result<> LoadVolumeFile(const std::string& path) {
    SPINDOWN_ASSIGN_OR_RETURN(CsvReader csv, CsvReader::Open(path));
    while (true) {
      SPINDOWN_ASSIGN_OR_RETURN(const bool has_row, csv.ReadRow());
      if (!has_row) return {};
      if (volume_indexes_.empty()) SPINDOWN_RETURN_IF_ERROR(csv.SetColumns(kVolumeColumns));
      SPINDOWN_RETURN_IF_ERROR(ParseVolumeRow(csv));
    }
  }

  Result<> ParseVolumeRow(const CsvReader& csv) {
    SPINDOWN_RETURN_IF_ERROR(csv.CheckFieldCount(2));
    SPINDOWN_ASSIGN_OR_RETURN(const std::string_view identifier, csv.GetIdentifier(0));
    std::string device_id(identifier);
    absl::AsciiStrToLower(&device_id);
    if (volume_indexes_.contains(device_id)) {
      return csv.MakeFieldError(0, "an identifier that no earlier row has");
    }
    SPINDOWN_ASSIGN_OR_RETURN(const uint64_t size, csv.GetUnsigned(1, kMaxTraceOffset));
    if (size == 0) return csv.MakeFieldError(1, "a positive size");
    if (IsSummaryRow(device_id, size)) {
      return csv.MakeRowError(fmt::format(
          "{:?} is a summary of the other rows, not a device; delete the row", identifier));
    }
    WorkloadVolume& volume = GetOrAddVolume(device_id);
    volume.size = AlignUp(size, kSectorSize);
    if (csv.fields().size() > 2) {
      SPINDOWN_ASSIGN_OR_RETURN(const size_t index, csv.GetChoice(2, GetEnumNames(VolumeClass{})));
      volume.volume_class = static_cast<VolumeClass>(index);
    }
    return {};
  }

  // Recognizes a label in any language if it follows numbered devices and has their total size.
  bool IsSummaryRow(std::string_view device_id, uint64_t size) const {
    if (HasDigit(device_id)) return false;
    if (std::ranges::count(kSummaryLabels, device_id) > 0) return true;
    uint64_t total_size = 0;
    for (const WorkloadVolume& volume : description_.volumes) {
      if (!HasDigit(volume.name)) return false;
      total_size += volume.size;
    }
    return description_.volumes.size() > 1 && size == total_size;
  }

  // Validates the rows within `duration`, and finds the run's origin, length and volumes.
  Result<> ScanTrace(std::optional<Duration> duration, bool infers_volumes) {
    Duration time{};
    for (;; ++remaining_row_count_) {
      SPINDOWN_ASSIGN_OR_RETURN(const TraceRow* row, reader_.ReadRow());
      if (row == nullptr) break;
      if (remaining_row_count_ == 0) description_.origin_timestamp_us = row->timestamp_us;
      SPINDOWN_ASSIGN_OR_RETURN(time, GetRowTime(*row));
      if (duration && time >= *duration) break;
      if (infers_volumes) SPINDOWN_RETURN_IF_ERROR(ExtendVolume(*row));
      SPINDOWN_RETURN_IF_ERROR(FindVolume(*row));
    }
    description_.duration = duration.value_or(std::chrono::floor<std::chrono::seconds>(time) + 1s);
    return {};
  }

  Result<> ExtendVolume(const TraceRow& row) {
    WorkloadVolume& volume = GetOrAddVolume(row.device_id);
    volume.size = std::max(volume.size, row.range.end());
    if (description_.volumes.size() <= kMaxDeviceCount) return {};
    return reader_.MakeRowError(fmt::format("more than {} devices", kMaxDeviceCount));
  }

  WorkloadVolume& GetOrAddVolume(const std::string& device_id) {
    std::vector<WorkloadVolume>& volumes = description_.volumes;
    const auto [entry, is_new] = volume_indexes_.try_emplace(device_id, volumes.size());
    if (is_new) {
      volumes.push_back({absl::ascii_isalpha(device_id[0]) ? device_id : "device-" + device_id});
    }
    return volumes[entry->second];
  }

  Result<uint32_t> FindVolume(const TraceRow& row) const {
    const auto entry = volume_indexes_.find(row.device_id);
    if (entry == volume_indexes_.end()) {
      return reader_.MakeRowError(
          fmt::format("device \"{}\" is not in the volumes file", row.device_id));
    }
    const uint64_t size = description_.volumes[entry->second].size;
    if (row.range.end() <= size) return entry->second;
    return reader_.MakeRowError(
        fmt::format("the request ends at offset {}, beyond the size {} of device \"{}\"",
                    row.range.end(), size, row.device_id));
  }

  Result<Duration> GetRowTime(const TraceRow& row) const {
    const microseconds time(row.timestamp_us - description_.origin_timestamp_us);
    if (time >= 0us && time <= kMaxTraceDuration) return time;
    return reader_.MakeRowError(fmt::format(
        "the timestamp is {} days after the first request; all files must use the same clock",
        std::chrono::floor<std::chrono::days>(time).count()));
  }

  WorkloadDescription description_;
  absl::flat_hash_map<std::string, uint32_t> volume_indexes_;
  TraceReader reader_;
  uint64_t remaining_row_count_ = 0;
  std::vector<WorkloadRequest> batch_;
};

}  // namespace

Result<std::unique_ptr<Workload>> OpenTraceWorkload(const TraceOptions& options) {
  for (const std::string& path : options.trace_paths) {
    if (std::error_code error; std::filesystem::is_other(path, error)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "trace {} is not a regular file; a trace is read twice", path);
    }
  }
  auto workload = std::make_unique<TraceWorkload>();
  SPINDOWN_RETURN_IF_ERROR(workload->Initialize(options));
  return workload;
}

}  // namespace spindown
