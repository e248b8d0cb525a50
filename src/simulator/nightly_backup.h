#pragma once

#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "backup/copy_plan.h"
#include "simulator/cluster/simulated_cluster.h"
#include "simulator/measurement/read_checker.h"
#include "simulator/scenario.h"
#include "workload/workload.h"

namespace spindown {

// Does what `backup create` does for all volumes, at 22:00 of each day: snapshots them, reads their
// changed blocks, and deletes the previous snapshots. It checks what it reads.
// With BackupMode::kSnapshot, it reads nothing.
class NightlyBackup {
 public:
  // The arguments must outlive this object.
  NightlyBackup(SimulatedCluster& cluster, const std::vector<WorkloadVolume>& volumes,
                ReadChecker& checker, BackupMode mode)
      : cluster_(cluster),
        volumes_(volumes),
        checker_(checker),
        mode_(mode),
        gateway_(cluster, "backup:1") {}

  // Takes the snapshots of a full backup that precedes the run, and is not read.
  Task<> PrepareFirstBackup() { return CreateSnapshots(); }
  // Completes after the last backup that starts within `duration` from now.
  Task<> RunBackups(Duration duration);
  nlohmann::ordered_json BuildReport() const;

 private:
  struct Source {
    std::unique_ptr<VolumeConnection> snapshot;
    std::map<uint64_t, Payload> lower_bounds;  // Of a sample of the volume, by offset.
  };

  Task<> RunBackup();
  void SampleLowerBounds();
  Task<> CopySnapshots();
  Task<> CreateSnapshots();
  Task<> OpenSnapshots();
  Task<> CopyDisks();
  Task<> ReadRange(uint32_t volume_index, ByteRange range);

  SimulatedCluster& cluster_;
  Clock& clock_ = cluster_.world().clock();
  const std::vector<WorkloadVolume>& volumes_;
  ReadChecker& checker_;
  BackupMode mode_;
  SimulatedGateway gateway_;
  std::vector<Source> sources_;  // By volume index, during a backup.
  backup::CopyPlan plan_;
  uint32_t backup_count_ = 0;
  uint32_t late_count_ = 0;
  uint64_t error_count_ = 0;
  uint64_t read_size_ = 0;
  Duration max_duration_{};
  Duration max_cut_duration_{};
};

}  // namespace spindown
