#include "policy/placement/placer.h"

#include "policy/placement/placement.h"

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
    needs_powered_home_ = plan.is_hard_cap_reached;
  }

  void SetVolume(const VolumeRecord& record, const VolumeState& state) override {
    space_.SetVolume(record,
                     BuildVolumeLayout(record, state, std::vector<double>(record.runs.size())));
  }

  void EraseVolume(VolumeId id) override { space_.EraseVolume(id); }

  Result<std::vector<RunPlacement>> PlaceRuns(const VolumeRecord& volume) override {
    SpaceMap::VolumeUsage previous = space_.GetVolumeUsage(volume.id);
    auto runs = PlaceNewRuns(model_, volume, needs_powered_home_, space_);
    if (!runs) space_.SetVolumeUsage(volume.id, std::move(previous));
    return runs;
  }

  uint64_t GetUsedSize(DiskId disk) const override { return space_.GetUsedSize(disk); }

 private:
  ClusterModel model_;  // Without volumes.
  SpaceMap space_{model_};
  bool needs_powered_home_ = false;
};

}  // namespace

std::unique_ptr<Placer> MakePlacer(const Config& config) {
  return std::make_unique<SpaceMapPlacer>(config);
}

RunPlacer MakeRunPlacer(const Config& config, const ClusterObservation& cluster,
                        const PowerPlan& plan) {
  const std::shared_ptr<Placer> placer = MakePlacer(config);
  placer->UpdateNodes(cluster, plan);
  for (const auto& [id, volume] : cluster.volumes) placer->SetVolume(volume.record, volume.state);
  return [placer](const VolumeRecord& volume) { return placer->PlaceRuns(volume); };
}

}  // namespace spindown
