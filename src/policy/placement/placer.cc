#include "policy/placement/placer.h"

#include <algorithm>

#include "base/text.h"
#include "policy/placement/placement.h"
#include "policy/placement/repair_reserve.h"

namespace spindown {
namespace {

class SpaceMapPlacer final : public Placer {
 public:
  explicit SpaceMapPlacer(const Config& config) : model_(config) {}

  void UpdateNodes(const ClusterObservation& cluster, const PowerPlan& plan) override {
    model_.UpdateNodes(cluster);
    space_.UpdateNodes(cluster, /*lost_disks=*/{});
    model_.decisions.demands = {};
    for (const auto& [id, node] : plan.nodes) {
      if (node.should_be_powered) model_.decisions.demands.Raise(id, NodeDemand::kReserve);
    }
    repair_reserve_ = ComputeRepairReserve(model_.config.policy, cluster);
    needs_powered_home_ = plan.is_hard_cap_reached;
  }

  void SetVolume(const VolumeRecord& record, const ObservedState& state) override {
    space_.SetVolume(record,
                     BuildVolumeLayout(record, state, std::vector<double>(record.runs.size())));
  }

  void EraseVolume(VolumeId id) override { space_.EraseVolume(id); }

  Result<std::vector<RunPlacement>> PlaceRuns(const VolumeRecord& volume) override {
    const SpaceMap::VolumeUsage previous = space_.GetVolumeUsage(volume.id);
    const uint64_t usable_size = space_.SumUsableSizes();
    auto runs = PlaceNewRuns(model_, volume, needs_powered_home_, space_);
    if (runs) {
      const Result<> checked = CheckRepairReserve(volume, *runs, usable_size);
      if (!checked) runs = ForwardError(checked);
    }
    if (!runs) space_.SetVolumeUsage(volume.id, previous);
    return runs;
  }

  uint64_t GetUsedSize(DiskId disk) const override { return space_.GetUsedSize(disk); }

 private:
  // `usable_size` is from before the placement, like the size that `status` reports as fitting.
  // A snapshot store may use the reserve, because writes wait for it.
  Result<> CheckRepairReserve(const VolumeRecord& volume, std::span<const RunPlacement> runs,
                              uint64_t usable_size) const {
    uint64_t size = 0;
    for (const RunPlacement& run : runs) size += run.is_internal() ? 0 : run.GetReservedSize();
    const uint64_t max_size =
        (usable_size - std::min(usable_size, repair_reserve_)) / volume.replica_count;
    if (repair_reserve_ == 0 || size <= max_size) return {};
    return MakeError(
        ErrorCode::kNoSpace,
        "size={} needs {} more, but only {} fit with {} replicas beside the {} that are "
        "reserved for the repair of a server; add servers, or set "
        "policy.reserve_repair_space=false",
        FormatSize(volume.size), FormatSize(size), FormatSize(max_size), volume.replica_count,
        FormatSize(repair_reserve_));
  }

  ClusterModel model_;  // Without volumes.
  SpaceMap space_{model_};
  uint64_t repair_reserve_ = 0;
  bool needs_powered_home_ = false;
};

}  // namespace

std::unique_ptr<Placer> MakePlacer(const Config& config) {
  return std::make_unique<SpaceMapPlacer>(config);
}

void FillPlacer(Placer& placer, const ClusterObservation& cluster, const PowerPlan& plan) {
  placer.UpdateNodes(cluster, plan);
  for (const auto& [id, volume] : cluster.volumes) placer.SetVolume(volume.record, volume.state);
}

RunPlacer MakeRunPlacer(const Config& config, const ClusterObservation& cluster,
                        const PowerPlan& plan) {
  const std::shared_ptr<Placer> placer = MakePlacer(config);
  FillPlacer(*placer, cluster, plan);
  return [placer](const VolumeRecord& volume) { return placer->PlaceRuns(volume); };
}

}  // namespace spindown
