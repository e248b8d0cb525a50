#include "simulator/measurement/latency_recorder.h"

#include <nlohmann/json.hpp>

#include <algorithm>

namespace spindown {
namespace {

using Json = nlohmann::ordered_json;

double ToMilliseconds(Duration latency) {
  return static_cast<double>(std::chrono::ceil<std::chrono::microseconds>(latency).count()) / 1000;
}

Json ConvertCountsToJson(const RequestStatistics& requests) {
  return {{"read_count", requests.read_latencies.count()},
          {"write_count", requests.write_latencies.count()},
          {"failed_read_count", requests.failed_read_count},
          {"refused_write_count", requests.refused_write_count}};
}

Json ConvertWindowsToJson(const WindowSummary& windows) {
  Json json = ConvertToJson(windows.requests);
  json["window_count"] = windows.window_count;
  json["violated_window_count"] = windows.violated_windows.size();
  json["is_target_met"] = windows.is_target_met;
  json["violated_window_hours"] = Json::array();
  for (const auto [start, end] : windows.violated_windows) {
    json["violated_window_hours"].push_back(
        {ToSeconds(start) / ToSeconds(1h), ToSeconds(end) / ToSeconds(1h)});
  }
  return json;
}

}  // namespace

bool RequestStatistics::RecordRequest(bool is_write, Duration latency, bool has_succeeded,
                                      Duration target_latency, uint64_t count) {
  if (is_write) {
    write_latencies.Record(latency, count);
    if (!has_succeeded) refused_write_count += count;
    return false;
  }
  if (!has_succeeded) {
    failed_read_count += count;
    latency = std::max(latency, target_latency);
  }
  read_latencies.Record(latency, count);
  if (latency > 1s) reads_over_1s_count += count;
  if (latency < target_latency) return false;
  slow_read_count += count;
  return true;
}

void RequestStatistics::Merge(const RequestStatistics& other) {
  read_latencies.Merge(other.read_latencies);
  write_latencies.Merge(other.write_latencies);
  slow_read_count += other.slow_read_count;
  reads_over_1s_count += other.reads_over_1s_count;
  failed_read_count += other.failed_read_count;
  refused_write_count += other.refused_write_count;
}

Json ConvertToJson(const RequestStatistics& requests) {
  const LatencyHistogram& reads = requests.read_latencies;
  const LatencyHistogram& writes = requests.write_latencies;
  Json json = ConvertCountsToJson(requests);
  json.update({{"read_p50_ms", ToMilliseconds(reads.GetPercentile(50))},
               {"read_p99_ms", ToMilliseconds(reads.GetPercentile(99))},
               {"read_p999_ms", ToMilliseconds(reads.GetPercentile(99.9))},
               {"read_max_ms", ToMilliseconds(reads.max())},
               {"write_p50_ms", ToMilliseconds(writes.GetPercentile(50))},
               {"write_p99_ms", ToMilliseconds(writes.GetPercentile(99))},
               {"write_max_ms", ToMilliseconds(writes.max())},
               {"slow_read_count", requests.slow_read_count},
               {"reads_over_1s_count", requests.reads_over_1s_count}});
  return json;
}

Json ConvertToJson(const LatencyReport& report) {
  Json json = ConvertWindowsToJson(report.undisturbed_windows);
  json.update(ConvertCountsToJson(report.total));
  json["volume_miss_fraction"] = report.volume_miss_fraction;
  json["volume_target_fraction"] = report.volume_target_fraction;
  const RarelyReadVolumes& rarely_read = report.rarely_read_volumes;
  json["rarely_read_volumes"] = {{"volume_count", rarely_read.volume_count},
                                 {"read_count", rarely_read.read_count},
                                 {"reads_over_1s_count", rarely_read.reads_over_1s_count},
                                 {"stalled_volume_count", rarely_read.stalled_volume_count}};
  const auto add_if_used = [&](const char* key, const WindowSummary& windows) {
    if (windows.requests.read_latencies.count() + windows.requests.write_latencies.count() > 0) {
      json[key] = ConvertWindowsToJson(windows);
    }
  };
  add_if_used("cap_windows", report.cap_windows);
  add_if_used("fault_windows", report.fault_windows);
  for (const auto& [key, requests] : {std::pair("quiet_volumes", &report.quiet_volumes),
                                      std::pair("latency_volumes", &report.latency_volumes)}) {
    if (requests->read_latencies.count() + requests->write_latencies.count() > 0) {
      json[key] = ConvertToJson(*requests);
    }
  }
  return json;
}

void LatencyRecorder::DescribeVolumes(std::span<const WorkloadVolume> volumes) {
  const bool has_noisy_volume = std::ranges::any_of(volumes, &WorkloadVolume::is_noisy);
  for (size_t index = 0; index < volumes.size(); ++index) {
    volumes_[index].is_quiet = has_noisy_volume && !volumes[index].is_noisy;
    volumes_[index].is_latency_class = volumes[index].volume_class == VolumeClass::kLatency;
  }
}

void LatencyRecorder::MarkDisturbance(Duration start, Duration end, Disturbance disturbance) {
  for (Duration time = start - (start % kWindowDuration); time < end; time += kWindowDuration) {
    Window& window = GetWindow(time);
    window.disturbance = std::max(window.disturbance, disturbance);
  }
}

void LatencyRecorder::RecordRequest(const WorkloadRequest& request, Duration completion_time,
                                    bool has_succeeded, uint64_t count) {
  Window& window = GetWindow(request.time);
  const auto record_in = [&](RequestStatistics& requests) {
    return requests.RecordRequest(request.is_write, completion_time - request.time, has_succeeded,
                                  target_.latency, count);
  };
  const bool is_slow = record_in(window.requests);
  VolumeReads& volume = volumes_[request.volume_index];
  if (volume.is_quiet) record_in(quiet_volumes_);
  if (volume.is_latency_class) record_in(latency_volumes_);
  if (request.is_write || window.disturbance != Disturbance::kNone) return;
  volume.read_count += count;
  if (is_slow) volume.slow_read_count += count;
  if (completion_time - request.time > 1s) volume.reads_over_1s_count += count;
}

LatencyReport LatencyRecorder::BuildReport() const {
  uint64_t miss_count = 0;
  uint64_t often_read_miss_count = 0;
  RarelyReadVolumes rarely_read;
  for (const VolumeReads& volume : volumes_) {
    const bool misses_target = MissesTarget(volume.slow_read_count, volume.read_count);
    if (misses_target) ++miss_count;
    if (volume.read_count >= kMinVolumeReadCount) {
      if (misses_target) ++often_read_miss_count;
      continue;
    }
    ++rarely_read.volume_count;
    rarely_read.read_count += volume.read_count;
    rarely_read.reads_over_1s_count += volume.reads_over_1s_count;
    if (volume.reads_over_1s_count > 0) ++rarely_read.stalled_volume_count;
  }
  const double often_read_count = std::max<double>(volumes_.size() - rarely_read.volume_count, 1);
  return {.total = SummarizeInterval(0s, Duration::max()),
          .undisturbed_windows = SummarizeWindows(Disturbance::kNone),
          .cap_windows = SummarizeWindows(Disturbance::kCap),
          .fault_windows = SummarizeWindows(Disturbance::kFault),
          .quiet_volumes = quiet_volumes_,
          .latency_volumes = latency_volumes_,
          .volume_miss_fraction = miss_count / std::max<double>(volumes_.size(), 1),
          .volume_target_fraction = (often_read_count - often_read_miss_count) / often_read_count,
          .rarely_read_volumes = rarely_read};
}

RequestStatistics LatencyRecorder::SummarizeInterval(Duration start, Duration end) const {
  RequestStatistics requests;
  for (int64_t index = start / kWindowDuration;
       index < std::ssize(windows_) && index * kWindowDuration < end; ++index) {
    requests.Merge(windows_[index].requests);
  }
  return requests;
}

LatencyRecorder::Window& LatencyRecorder::GetWindow(Duration time) {
  const size_t index = time / kWindowDuration;
  if (index >= windows_.size()) windows_.resize(index + 1);
  return windows_[index];
}

WindowSummary LatencyRecorder::SummarizeWindows(Disturbance disturbance) const {
  WindowSummary summary;
  for (const Window& window : windows_) {
    if (window.disturbance == disturbance) summary.requests.Merge(window.requests);
  }
  uint64_t remaining_read_count = summary.requests.read_latencies.count();
  summary.is_target_met = remaining_read_count == 0 ||
                          !MissesTarget(summary.requests.slow_read_count, remaining_read_count);
  uint64_t read_count = 0;
  uint64_t slow_read_count = 0;
  Duration start{};
  Duration end{};
  for (const Window& window : windows_) {
    if (read_count == 0) start = end;
    end += kWindowDuration;
    if (window.disturbance != disturbance || remaining_read_count == 0) continue;
    remaining_read_count -= window.requests.read_latencies.count();
    read_count += window.requests.read_latencies.count();
    slow_read_count += window.requests.slow_read_count;
    const bool is_too_small = std::min(read_count, remaining_read_count) < kMinWindowReadCount;
    if (is_too_small && remaining_read_count > 0) continue;
    ++summary.window_count;
    if (MissesTarget(slow_read_count, read_count)) {
      summary.violated_windows.emplace_back(start, end);
    }
    read_count = slow_read_count = 0;
  }
  return summary;
}

bool LatencyRecorder::MissesTarget(uint64_t slow_read_count, uint64_t read_count) const {
  return read_count - slow_read_count < GetNearestRank(target_.percentile, read_count);
}

}  // namespace spindown
