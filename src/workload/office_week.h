#pragma once

// The reference workload; see docs/evaluation/workloads.md.

#include <vector>

#include "workload/synthetic_workload.h"

namespace spindown {

struct OfficeVolume {
  WorkloadVolume description;
  // Reads plus writes per second in office hours. For an archive, it sets the rate of its job.
  double daytime_rate = 0;
  uint32_t tenant_index = 0;  // Without SyntheticOptions::volumes_per_server, the volume index.
  Duration schedule_shift{};
  bool writes_off_hours = false;
  bool reads_off_hours = false;
  // The daily sequential job: a write for an archive, a read for any other volume.
  Duration job_start{};     // From midnight.
  Duration job_duration{};  // 0 for no job.
  GuestActivity guest;

  bool is_archive() const { return description.volume_class == VolumeClass::kArchive; }
};

// The result depends on the seed and the cluster's size, not on the start or duration of the run.
std::vector<OfficeVolume> DrawOfficeVolumes(const SyntheticOptions& options);

VolumeActivity GetOfficeActivity(const OfficeVolume& volume, Duration calendar_time);

using OfficeActivityFunction = std::function<VolumeActivity(
    const OfficeVolume& volume, uint32_t volume_index, Duration calendar_time)>;

// The volumes of `office-week` with another schedule, which detached volumes do not follow.
SyntheticModel MakeOfficeModel(const SyntheticOptions& options,
                               OfficeActivityFunction get_activity);

SyntheticModel MakeOfficeWeekModel(const SyntheticOptions& options);

}  // namespace spindown
