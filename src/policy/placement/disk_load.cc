#include "policy/placement/disk_load.h"

#include <absl/algorithm/container.h>

#include <algorithm>

namespace spindown {
namespace {

// Spreading a large volume takes hours. Until its daily peak is known, a volume that is read
// steadily while most are idle is therefore assumed to be this much busier at that peak.
constexpr double kUnknownPeakFactor = 4;

void AddVolumeLoad(const VolumeModel& volume, double volume_load, ClusterLoad& cluster) {
  const auto get_disk = [&](DiskId id) -> DiskLoad& { return cluster[id.node][id.index]; };
  const VolumeRecord& record = volume.observation->record;
  for (uint32_t index = 0; index < record.runs.size(); ++index) {
    const RunPlacement& run = record.runs[index];
    const double read_share = volume.layout.run_read_shares[index];
    const double load = volume_load * read_share;
    DiskLoad& disk = get_disk(run.disks.front());
    disk.load += load;
    if (volume.is_resident()) disk.resident_size += run.range.length;
    disk.runs.push_back({&volume, index, load, read_share});
  }
  for (const HomeGroup& group : volume.layout.groups) {
    if (group.copy_targets.empty()) continue;
    for (const DiskId id : group.copy_targets) get_disk(id).AddMove();
    for (const DiskId id : group.readable_disks) get_disk(id).AddMove();
  }
}

}  // namespace

double EstimatePeakLoad(const ClusterModel& model, const VolumeModel& volume, bool is_off_peak) {
  const WeeklySchedule& schedule = volume.history.schedule();
  const bool is_peak_unknown =
      is_off_peak && schedule.is_continuous() && !volume.history.usage().is_peak_known();
  const double peak_rate =
      std::max(volume.history.peak_home_read_rate(),
               is_peak_unknown ? kUnknownPeakFactor * volume.history.hourly_home_read_rate() : 0);
  const bool is_weighted = volume.is_resident() && model.kind == PolicyKind::kAdaptive;
  return (is_weighted ? kParameters.migration.resident_load_weight : 1) * peak_rate /
         model.disk_costs.min_read_rate;
}

ClusterLoad BuildClusterLoad(const ClusterModel& model, const SpaceMap& space) {
  ClusterLoad cluster(model.nodes.size());
  for (const NodeModel& node : model.nodes) {
    for (const DiskModel& disk : node.disks) {
      cluster[node.id].push_back({.id = disk.id, .can_start_move = CanCopy(model, space, disk.id)});
    }
  }
  const bool is_off_peak = model.IsMostlyIdle();
  for (const auto& [id, volume] : model.volumes) {
    AddVolumeLoad(volume, EstimatePeakLoad(model, volume, is_off_peak), cluster);
  }
  return cluster;
}

bool CanMoveHomes(const NodeModel& node) {
  return node.is_running() && !node.is_avoided && !node.is_evacuating;
}

bool IsMoving(const VolumeObservation& volume, uint32_t run_index) {
  if (run_index >= volume.state.runs.size()) return false;
  return std::ranges::any_of(volume.state.runs[run_index].homes, [&](const HomeRecord& home) {
    return !home.is_readable ||
           !absl::c_linear_search(volume.record->runs[run_index].disks, home.disk);
  });
}

bool CanCopy(const ClusterModel& model, const SpaceMap& space, DiskId disk) {
  return model.nodes[disk.node].is_running() && !model.nodes[disk.node].is_in_maintenance &&
         !model.IsNeededForLog(disk) && space.AcceptsHomes(disk);
}

bool KeepsSeparation(const ClusterModel& model, std::span<const DiskId> other_homes, DiskId source,
                     DiskId target) {
  const bool changes_domain = model.domains.AreSeparate(source.node, target.node);
  return std::ranges::all_of(other_homes, [&](DiskId home) {
    return changes_domain ? model.domains.AreSeparate(home.node, target.node)
                          : home.node != target.node;
  });
}

}  // namespace spindown
