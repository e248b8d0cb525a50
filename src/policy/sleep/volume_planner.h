#pragma once

#include "policy/cluster_model.h"

namespace spindown {

// Decides the power state of each volume, and estimates the read rate of each disk.
class VolumePlanner {
 public:
  VolumeStates PlanVolumeStates(const ClusterModel& model);

 private:
  struct DiskLoad {
    bool has_busy_volume = false;
    double read_rate = 0;
    double queueing_pressure = 0;

    void Merge(const DiskLoad& other) {
      has_busy_volume |= other.has_busy_volume;
      read_rate += other.read_rate;
      queueing_pressure += other.queueing_pressure;
    }
    bool operator==(const DiskLoad&) const = default;
  };

  void UpdateDiskLoads(const ClusterModel& model, VolumeStates& states);

  VolumeTotals<DiskId, DiskLoad> loads_;
};

}  // namespace spindown
