#include "controller/api/volume_metrics.h"

#include <iterator>
#include <map>

#include "base/text.h"
#include "controller/api/request_reader.h"
#include "controller/api/volume_scan.h"
#include "controller/api/volume_summary.h"
#include "controller/history/latency_history.h"
#include "metadata/thin_volume.h"

namespace spindown {
namespace {

// Formats each sample at once, so that a scan leaves no long step for its end. A name that ends in
// "_total" is a counter. Volume names contain no character that needs escaping.
class VolumeFamilies {
 public:
  void AddSample(std::string_view name, std::string_view help, std::string_view labels,
                 auto value) {
    std::string& text = texts_[name];
    if (text.empty()) {
      text = fmt::format("# HELP spindown_{0} {1}\n# TYPE spindown_{0} {2}\n", name, help,
                         name.ends_with("_total") ? "counter" : "gauge");
    }
    fmt::format_to(std::back_inserter(text), "spindown_{}{} {}\n", name, labels, value);
  }

  std::string Serialize() const {
    std::string text;
    for (const auto& [name, family] : texts_) text += family;
    return text;
  }

 private:
  std::map<std::string_view, std::string> texts_;
};

std::string FormatLabels(const VolumeEntry& volume) {
  return fmt::format(R"({{volume="{}"}})", volume.record().name);
}

void AddGauges(VolumeFamilies& families, const LeaderView& view, const VolumeEntry& volume) {
  const VolumeStatus status = GetVolumeStatus(view, volume);
  const VolumeReport& report = volume.observation.report;
  const std::string labels = FormatLabels(volume);
  const auto add = [&](std::string_view name, std::string_view help, uint64_t value) {
    families.AddSample(name, help, labels, value);
  };
  add("volume_blocked", "1 while requests or the recovery wait.",
      status.blocked_reason.empty() ? 0 : 1);
  add("volume_missing_replicas", "Copies that the least redundant run lacks.",
      volume.record().replica_count - status.redundancy);
  add("volume_repair_bytes", "Data left to repair or migrate.", status.repair_bytes);
  add("volume_single_rack_home_bytes", "Runs whose intact homes are all in one rack.",
      status.single_rack_home_bytes);
  add("volume_single_rack_records", "Log records whose intact copies are all in one rack.",
      status.single_rack_record_count);
  add("volume_unplaced_bytes", "Destroyed homes for which no disk has space.",
      status.unplaced_bytes);
  add("volume_offloaded_bytes", "Logged data that a home lacks.", report.offloaded_bytes);
  add("volume_used_bytes", "Extents that have been written.", report.allocated_size);
  add("volume_snapshot_bytes", "Units that have changed after a snapshot.",
      report.snapshots.used_size);
  add("volume_snapshot_reserved_bytes", "The space placed for those units.",
      SumReservedSize(volume.record(), kSnapshotStoreOffset));
}

void AddRequestCounters(VolumeFamilies& families, std::string_view labels,
                        const VolumeCounters& counters) {
  const auto add = [&](std::string_view name, std::string_view help, uint64_t value) {
    families.AddSample(name, help, labels, value);
  };
  add("volume_reads_total", "Client reads.", counters.read_count);
  add("volume_home_reads_total", "Client reads that reached a home disk.",
      counters.home_read_count);
  add("volume_slow_reads_total", "Reads over the latency target.", counters.slow_read_count);
  add("volume_stalled_reads_total", "Reads that waited for a spin-up or a boot.",
      counters.stalled_read_count);
  add("volume_self_queued_reads_total", "Slow reads while the volume saturated itself.",
      counters.self_queued_read_count);
  add("volume_limited_requests_total", "Requests that the limits of the volume delayed.",
      counters.limited_request_count);
  add("volume_writes_total", "Client writes.", counters.write_count);
  add("volume_written_bytes_total", "Data written by clients.", counters.written_bytes);
}

void AddLatencyGauges(VolumeFamilies& families, const VolumeEntry& volume,
                      const VolumeSample& sample) {
  const std::string& name = volume.record().name;
  for (const int percentile : {50, 99, 100}) {
    const std::string labels = fmt::format(R"({{volume="{}",percentile="{}"}})", name, percentile);
    if (sample.reads.max_microseconds > 0) {
      families.AddSample("volume_recent_read_latency_seconds", "Read latency in five minutes.",
                         labels, ToSeconds(sample.reads.GetPercentile(percentile)));
    }
    if (sample.writes.max_microseconds > 0) {
      families.AddSample("volume_recent_write_latency_seconds", "Write latency in five minutes.",
                         labels, ToSeconds(sample.writes.GetPercentile(percentile)));
    }
  }
  const std::string labels = FormatLabels(volume);
  families.AddSample("volume_recent_read_bytes", "Data read in five minutes.", labels,
                     sample.reads.size);
  families.AddSample("volume_recent_errors", "Failed requests in five minutes.", labels,
                     sample.reads.error_count + sample.writes.error_count);
  families.AddSample("volume_recent_disk_seconds", "Time of reads at disks in five minutes.",
                     labels, static_cast<double>(sample.disk_microseconds) / 1e6);
  for (const CauseSample& cause : sample.causes) {
    families.AddSample("volume_recent_delay_seconds",
                       "Time beyond the latency target in five minutes, by cause.",
                       fmt::format(R"({{volume="{}",cause="{}"}})", name, FormatEnum(cause.cause)),
                       static_cast<double>(cause.delay_microseconds) / 1e6);
  }
}

// Adds all volumes if they are at most `limit`, and otherwise the slowest ones. A scrape succeeds
// without the history.
Task<> AddRecentLatencies(VolumeFamilies& families, const ApiCall& call, uint64_t limit) {
  constexpr int64_t kMinuteCount = 5;
  constexpr uint64_t kMaxSlowestCount = 100;
  if (call.history == nullptr) co_return;
  const int64_t end_minute = call.history->GetCurrentMinute() + 1;
  QuerySamplesRequest query{end_minute - kMinuteCount, end_minute, kMinuteCount};
  const auto& volumes = call.controller.leader()->cluster().volumes();
  if (volumes.size() <= std::min(limit, QuerySamplesRequest::kMaxPointCount)) {
    for (const auto& [id, volume] : volumes) query.volumes.push_back(id);
  } else {
    query.slowest_count = std::min(limit, kMaxSlowestCount);
  }
  const Result<HistoryResult> result = co_await call.history->QueryCopies(query, 1s);
  const Leader* const leader = call.controller.leader();
  if (!result || leader == nullptr) co_return;
  for (const auto& [id, points] : result->volumes) {
    const VolumeEntry* const volume = leader->cluster().FindVolume(id);
    if (volume != nullptr) AddLatencyGauges(families, *volume, points.begin()->second);
  }
}

}  // namespace

Task<Result<std::string>> FormatVolumeMetrics(const ApiCall& call) {
  const auto limit = ReadQueryParameter<uint64_t>(call.target, "volume_limit",
                                                  VolumeSummary::kMaxListedCount, ParseUnsigned);
  if (!limit) co_return ForwardError(limit);
  const auto summary = co_await call.summarizer.SummarizeVolumes();
  if (!summary) co_return ForwardError(summary);
  VolumeFamilies families;
  for (size_t index = 0; const std::string_view state : GetEnumNames(VolumeCondition{})) {
    families.AddSample("volumes", "Volumes by state.", fmt::format(R"({{state="{}"}})", state),
                       summary->condition_counts[index++]);
  }
  const bool is_complete = summary->volume_count <= *limit;
  const std::set<VolumeId> urgent_ids = summary->ListUrgentVolumes(*limit);
  const Result<> scanned = co_await ScanVolumes(
      call.controller, 0, [&](const Leader& leader, const VolumeEntry& volume) {
        if (is_complete || urgent_ids.contains(volume.id())) {
          AddGauges(families, leader.view(), volume);
        }
        if (is_complete) {
          AddRequestCounters(families, FormatLabels(volume), volume.observation.report->counters);
        }
        return true;
      });
  if (!scanned) co_return ForwardError(scanned);
  if (!is_complete) {
    AddRequestCounters(families, "",
                       call.controller.leader()->cluster().SumVolumeCounters().counters);
  }
  co_await AddRecentLatencies(families, call, *limit);
  co_return families.Serialize();
}

}  // namespace spindown
