#include "simulator/initial_volumes.h"

#include <map>

#include "workload/volume_setup.h"

namespace spindown {
namespace {

std::vector<VolumeSpecification> BuildSpecifications(std::span<const WorkloadVolume> volumes,
                                                     const SetupStep& step) {
  std::vector<VolumeSpecification> specifications;
  specifications.reserve(step.targets.size());
  for (const auto [index, size] : step.targets) {
    specifications.push_back({.name = volumes[index].name,
                              .size = size,
                              .volume_class = volumes[index].volume_class,
                              .is_preallocated = true});
  }
  return specifications;
}

std::vector<Future<Result<>>> StartChanges(Leader& leader, std::span<const WorkloadVolume> volumes,
                                           const SetupStep& step) {
  std::map<std::string, VolumeId> ids;
  for (const auto& [id, volume] : leader.observation().volumes) ids[volume.record->name] = id;
  std::vector<Future<Result<>>> changes;
  changes.reserve(step.targets.size());
  for (const auto [index, size] : step.targets) {
    const VolumeId id = ids.at(volumes[index].name);
    changes.push_back(step.operation == SetupOperation::kResize
                          ? leader.UpdateVolume(id, {.size = size})
                          : leader.DeleteVolume(id));
  }
  return changes;
}

}  // namespace

Task<Result<>> CreateInitialVolumes(SimulatedCluster& cluster,
                                    std::span<const WorkloadVolume> volumes,
                                    std::optional<uint64_t> aging_seed) {
  for (const SetupStep& step : PlanVolumeSetup(volumes, aging_seed)) {
    if (step.operation == SetupOperation::kCreate) {
      const Result<> created = co_await cluster.CreateVolumes(BuildSpecifications(volumes, step));
      if (!created) co_return created;
      continue;
    }
    Leader* const leader = co_await cluster.WaitForLeader();
    for (const Future<Result<>>& change : StartChanges(*leader, volumes, step)) {
      if (const Result<> changed = co_await change; !changed) co_return changed;
    }
  }
  co_return {};
}

}  // namespace spindown
