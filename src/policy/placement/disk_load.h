#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "policy/placement/space_map.h"

namespace spindown {

// The first home of a run.
struct RunLoad {
  const VolumeModel* volume = nullptr;
  uint32_t index = 0;
  double load = 0;  // Its peak five-minute read rate, as a share of what a disk sustains.

  const VolumeRecord& record() const { return volume->observation->record; }
  const RunPlacement& placement() const { return record().runs[index]; }
  uint64_t size() const { return placement().range.length; }
  double GetDensity() const { return load / static_cast<double>(size()); }
};

// The first homes on one disk.
struct DiskLoad {
  DiskId id;
  bool can_start_move = false;  // Its node is running, and it is not busy with a move or a log.
  double load = 0;
  uint64_t resident_size = 0;
  std::vector<RunLoad> runs;
};

// Indexed by node ID and disk index.
using ClusterLoad = std::vector<std::vector<DiskLoad>>;

ClusterLoad BuildClusterLoad(const ClusterModel& model, const SpaceMap& space);

// Returns the next step of moving `run` from `source` to `target`: that move, or, if `target` is
// full, the opposite move of one of its runs that `can_evict` accepts.
std::optional<HomeMove> StartMove(const ClusterModel& model, const SpaceMap& space,
                                  const RunLoad& run, DiskLoad& source, DiskLoad& target,
                                  absl::FunctionRef<bool(const RunLoad&)> can_evict,
                                  std::string_view reason);

}  // namespace spindown
