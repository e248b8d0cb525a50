#pragma once

#include <span>
#include <vector>

#include "policy/placement/space_map.h"

namespace spindown {

// The first home of a run.
struct RunLoad {
  const VolumeModel* volume = nullptr;
  uint32_t index = 0;
  double load = 0;        // Its peak five-minute read rate, as a share of what a disk sustains.
  double read_share = 0;  // Of its volume.

  const VolumeRecord& record() const { return volume->observation->record; }
  const RunPlacement& placement() const { return record().runs[index]; }
  std::span<const DiskId> other_homes() const { return std::span(placement().disks).subspan(1); }
  uint64_t size() const { return placement().range.length; }
  double GetDensity() const { return load / static_cast<double>(size()); }
};

// The first homes on one disk.
struct DiskLoad {
  DiskId id;
  bool can_start_move = false;  // It can copy, and has no move.
  size_t move_count = 0;
  double load = 0;
  uint64_t resident_size = 0;
  std::vector<RunLoad> runs;

  void AddMove() {
    can_start_move = false;
    ++move_count;
  }
};

// Indexed by node ID and disk index.
using ClusterLoad = std::vector<std::vector<DiskLoad>>;

// The peak five-minute read rate of the volume, as a share of what a disk sustains.
double EstimatePeakLoad(const ClusterModel& model, const VolumeModel& volume, bool is_off_peak);

ClusterLoad BuildClusterLoad(const ClusterModel& model, const SpaceMap& space);

bool CanMoveHomes(const NodeModel& node);
// True until the source's home has been dropped, which frees its space.
bool IsMoving(const VolumeObservation& volume, uint32_t run_index);
// True if `disk` accepts homes, is on a running node, and has no log in use.
bool CanCopy(const ClusterModel& model, const SpaceMap& space, DiskId disk);
// False if a move from `source` to `target` would join a node or a rack of `other_homes`.
bool KeepsSeparation(const ClusterModel& model, std::span<const DiskId> other_homes, DiskId source,
                     DiskId target);

}  // namespace spindown
