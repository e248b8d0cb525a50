#pragma once

// Turns per-minute request rates into requests with the reference locality and sizes; see
// docs/evaluation/workloads.md. A new synthetic workload only defines a SyntheticModel.

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "workload/workload.h"

namespace spindown {

inline constexpr Duration kRateInterval = 1min;
inline constexpr double kMinuteRateSigma = 0.5;
inline constexpr uint64_t kMeanReadSize = 32 * kKiB;
inline constexpr uint64_t kMeanWriteSize = 12 * kKiB;
inline constexpr double kMeanBurstLength = 20;

struct SyntheticOptions {
  uint32_t node_count = 0;
  uint32_t disks_per_node = 12;
  // Bytes for homes on each disk. Volumes shrink if two copies of them would not fit.
  uint64_t home_capacity = 855'000'000'000;
  uint64_t seed = 1;
  Duration calendar_start = 48h;  // From Monday 00:00.
  Duration duration = 168h;
  double load_factor = 1;  // Multiplies every request rate, but not the frequency of bursts.
  // Divides the same bytes and rates among this many unlabelled volumes for each server, with
  // tenants, detached volumes and guests. 0 selects one volume for every three disks, without
  // those.
  uint32_t volumes_per_server = 0;
};

// The mean rates of one volume during one minute, per second. Arrivals are Poisson.
struct VolumeActivity {
  double read_rate = 0;  // `read_rate` and `write_rate` follow the working set.
  double write_rate = 0;
  double sequential_read_rate = 0;
  double sequential_write_rate = 0;
  double cold_read_rate = 0;  // Single reads at uniform offsets.
  double burst_rate = 0;      // Bursts of cold reads: 20 on average, within 5 s.
};

// The background requests of a volume's operating system, at all hours and any load factor.
struct GuestActivity {
  Duration journal_interval{};  // Between writes of a few sectors. 0 for none.
  bool reads_hourly = false;    // A few reads of the working set, every 45 to 75 minutes.
};

struct SyntheticModel {
  std::vector<WorkloadVolume> volumes;
  // Called for each volume and minute, with the middle of that minute as `calendar_time`, which
  // counts from Monday 00:00 and does not wrap. The generator adds the per-minute variation.
  std::function<VolumeActivity(uint32_t volume_index, Duration calendar_time)> get_activity;
  std::vector<GuestActivity> guests;  // By volume index, or empty.
};

std::unique_ptr<Workload> MakeSyntheticWorkload(SyntheticModel model,
                                                const SyntheticOptions& options);

}  // namespace spindown
