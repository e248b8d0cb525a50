#include "controller/api/volume_metrics.h"

#include <iterator>
#include <map>

#include "base/text.h"
#include "controller/api/request_reader.h"
#include "controller/api/volume_scan.h"
#include "controller/api/volume_summary.h"

namespace spindown {
namespace {

// Formats each sample at once, so that a scan leaves no long step for its end. A name that ends in
// "_total" is a counter. Volume names contain no character that needs escaping.
class VolumeFamilies {
 public:
  void AddSample(std::string_view name, std::string_view help, std::string_view labels,
                 uint64_t value) {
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
      volume.record().GetPlacedSize(kSnapshotStoreOffset));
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
          AddRequestCounters(families, FormatLabels(volume), volume.observation.report.counters);
        }
        return true;
      });
  if (!scanned) co_return ForwardError(scanned);
  if (!is_complete) {
    AddRequestCounters(families, "",
                       call.controller.leader()->cluster().SumVolumeCounters().counters);
  }
  co_return families.Serialize();
}

}  // namespace spindown
