#pragma once

// Request statistics by 15-minute window; see "Measurement" in docs/evaluation/simulator.md. All
// times count from the start of the run.

#include <nlohmann/json_fwd.hpp>

#include <cstdint>
#include <utility>
#include <vector>

#include "base/histogram.h"
#include "workload/workload.h"

namespace spindown {

struct LatencyTarget {
  double percentile = 99;
  Duration latency = 20ms;
};

// A window with both a cap and a fault counts as a fault window.
enum class Disturbance : uint8_t { kNone, kCap, kFault };

struct RequestStatistics {
  LatencyHistogram read_latencies;
  LatencyHistogram write_latencies;
  uint64_t slow_read_count = 0;  // Reads that failed or were not under the target latency.
  uint64_t reads_over_1s_count = 0;
  uint64_t failed_read_count = 0;
  uint64_t refused_write_count = 0;
  // Of the volumes without a home on a part that has had a fault. Only the timeline has it.
  Duration max_unaffected_latency{};

  // Returns true for a slow read.
  bool RecordRequest(bool is_write, Duration latency, bool has_succeeded, Duration target_latency,
                     uint64_t count = 1);
  void Merge(const RequestStatistics& other);
};

struct WindowSummary {
  RequestStatistics requests;
  uint64_t window_count = 0;
  std::vector<std::pair<Duration, Duration>> violated_windows;  // Their starts and ends.
  bool is_target_met = true;                                    // By all their reads together.
};

// The volumes with fewer than kMinVolumeReadCount reads in undisturbed windows.
struct RarelyReadVolumes {
  uint64_t volume_count = 0;
  uint64_t read_count = 0;
  uint64_t reads_over_1s_count = 0;
  uint64_t stalled_volume_count = 0;  // Those with a read over 1 s.
};

struct LatencyReport {
  RequestStatistics total;
  WindowSummary undisturbed_windows;
  WindowSummary cap_windows;
  WindowSummary fault_windows;
  // In all windows: the other volumes of a workload with a noisy one, and the class `latency`.
  RequestStatistics quiet_volumes;
  RequestStatistics latency_volumes;
  // The share of all volumes whose own reads in undisturbed windows miss the target.
  double volume_miss_fraction = 0;
  // Of the volumes that are not rarely read, the share that meets it. 1 without such volumes.
  double volume_target_fraction = 1;
  RarelyReadVolumes rarely_read_volumes;
};

// Returns the request counts and latency fields of `simulate --json`.
nlohmann::ordered_json ConvertToJson(const LatencyReport& report);
nlohmann::ordered_json ConvertToJson(const RequestStatistics& requests);

class LatencyRecorder {
 public:
  static constexpr Duration kWindowDuration = 15min;
  // A window with fewer reads joins the next one. A last such window joins the previous one.
  static constexpr uint64_t kMinWindowReadCount = 1000;
  static constexpr uint64_t kMinVolumeReadCount = 1000;

  LatencyRecorder(size_t volume_count, LatencyTarget target)
      : target_(target), volumes_(volume_count) {}

  // Enables LatencyReport::quiet_volumes and latency_volumes. Call it before the first request.
  void DescribeVolumes(std::span<const WorkloadVolume> volumes);
  // Marks the windows that overlap [start, end). Call it before the first request.
  void MarkDisturbance(Duration start, Duration end, Disturbance disturbance);
  Disturbance GetDisturbance(Duration time) { return GetWindow(time).disturbance; }
  // The request counts in the window of its scheduled time, from which its latency runs. It
  // stands for `count` equal ones.
  void RecordRequest(const WorkloadRequest& request, Duration completion_time, bool has_succeeded,
                     uint64_t count = 1);

  LatencyReport BuildReport() const;
  // Returns the statistics of the windows that overlap [start, end).
  RequestStatistics SummarizeInterval(Duration start, Duration end) const;

 private:
  struct Window {
    Disturbance disturbance = Disturbance::kNone;
    RequestStatistics requests;
  };
  struct VolumeReads {
    bool is_quiet = false;
    bool is_latency_class = false;
    uint64_t read_count = 0;
    uint64_t slow_read_count = 0;
    uint64_t reads_over_1s_count = 0;
  };

  Window& GetWindow(Duration time);
  WindowSummary SummarizeWindows(Disturbance disturbance) const;
  bool MissesTarget(uint64_t slow_read_count, uint64_t read_count) const;

  LatencyTarget target_;
  std::vector<Window> windows_;
  std::vector<VolumeReads> volumes_;
  RequestStatistics quiet_volumes_;
  RequestStatistics latency_volumes_;
};

}  // namespace spindown
