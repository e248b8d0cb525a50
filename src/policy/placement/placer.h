#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "policy/power_policy.h"

namespace spindown {

// Places new runs. It keeps the space of every disk between calls, so that the cost of a call does
// not depend on the number of volumes. It shares no state with a PowerPolicy.
class Placer {
 public:
  virtual ~Placer() = default;

  // Takes the current nodes of `cluster`. Precedes every other call that involves one of them.
  virtual void UpdateNodes(const ClusterObservation& cluster, const PowerPlan& plan) = 0;
  // Replaces the space that the volume occupies, including the runs that PlaceRuns has added.
  virtual void SetVolume(const VolumeRecord& record, const ObservedState& state) = 0;
  virtual void EraseVolume(VolumeId id) = 0;
  // Returns the runs that extend `volume.runs` to cover `volume.size`, and adds them to the space
  // that the volume occupies. Fails with kNoSpace, and then adds nothing.
  virtual Result<std::vector<RunPlacement>> PlaceRuns(const VolumeRecord& volume) = 0;
  // Of the desired homes, and of those that are leaving.
  virtual uint64_t GetUsedSize(DiskId disk) const = 0;
};

std::unique_ptr<Placer> MakePlacer(const Config& config);
// Gives `placer` the nodes and all volumes of `cluster`.
void FillPlacer(Placer& placer, const ClusterObservation& cluster, const PowerPlan& plan);

// Calls Placer::PlaceRuns.
using RunPlacer = std::function<Result<std::vector<RunPlacement>>(const VolumeRecord& volume)>;

// Returns a placer for the present state of `cluster`. It visits every volume.
RunPlacer MakeRunPlacer(const Config& config, const ClusterObservation& cluster,
                        const PowerPlan& plan = {});

}  // namespace spindown
