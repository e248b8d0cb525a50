#include "policy/placement/layout_draft.h"

#include <algorithm>
#include <map>

#include "policy/placement/disk_load.h"
#include "policy/placement/usage_learner.h"

namespace spindown {
namespace {

using DiskIndexes = DiskTable<std::optional<uint32_t>>;

// The peaks of volumes that are rarely busy do not coincide.
double EstimateSharedLoad(const ClusterModel& model, const VolumeModel& volume) {
  const UsageHistory& usage = volume.history.usage();
  const double busy_share = std::max(usage.GetBusyShare(kOffPeak), usage.GetBusyShare(kPeak));
  const double load = EstimatePeakLoad(model, volume, /*is_off_peak=*/true) *
                      std::min(1.0, busy_share / kParameters.migration.coinciding_busy_share);
  if (usage.is_peak_known()) return load;
  return std::max(load, kParameters.migration.unknown_volume_load);
}

void AddRuns(const ClusterModel& model, const LayoutCost& cost, const VolumeModel& volume,
             const DiskIndexes& disk_indexes, const DiskTiers& tiers, LayoutDraft& draft) {
  const std::vector<RunPlacement>& runs = volume.observation->record->runs;
  const double load = EstimateSharedLoad(model, volume);
  for (uint32_t index = 0; index < runs.size(); ++index) {
    const RunPlacement& run = runs[index];
    const std::optional<uint32_t> disk_index = disk_indexes[run.disks.front()];
    if (!disk_index) continue;
    const double read_share = volume.layout.run_read_shares[index];
    const double read_density = run.is_internal() ? 1
                                                  : read_share * static_cast<double>(volume.size) /
                                                        static_cast<double>(run.range.length);
    draft.disks[*disk_index].capacity += run.range.length;
    draft.runs.push_back({.volume_index = static_cast<uint32_t>(draft.volumes.size() - 1),
                          .index = index,
                          .disk_index = *disk_index,
                          .tier = cost.SelectTier(volume, draft.volumes.back().activity,
                                                  draft.volumes.back().stall_rate, read_density,
                                                  tiers[run.disks.front()]),
                          .size = run.range.length,
                          .read_share = read_share,
                          .load = load * read_share,
                          .other_homes = std::span(run.disks).subspan(1)});
  }
}

}  // namespace

LayoutDraft BuildLayoutDraft(const ClusterModel& model, const SpaceMap& space,
                             std::span<const NodeId> nodes, const DiskTiers& tiers) {
  LayoutDraft draft{.headroom = space.max_run_size()};
  DiskIndexes disk_indexes;
  for (const NodeId node : nodes) {
    for (const DiskModel& disk : model.nodes[node].disks) {
      if (!space.AcceptsHomes(disk.id)) continue;
      disk_indexes[disk.id] = draft.disks.size();
      draft.disks.push_back({disk.id, space.GetFreeSize(disk.id), tiers[disk.id]});
    }
  }
  const StallRiskEstimator risks(model);
  const LayoutCost cost(model);
  for (const auto& [id, volume] : model.volumes) {
    bool has_runs = false;
    for (const auto& [disk, footprint] : volume.layout.footprints) {
      const std::optional<uint32_t> index = std::as_const(disk_indexes)[disk];
      if (!index) continue;
      draft.disks[*index].capacity += footprint.departing_bytes;
      has_runs = has_runs || footprint.first_gear_bytes > 0;
    }
    if (!has_runs || volume.volume_class() == VolumeClass::kArchive) continue;
    draft.volumes.push_back({.id = id,
                             .activity = EstimateActivity(volume),
                             .stall_rate = EstimateStallRate(volume, risks.EstimateRisk(volume)),
                             .is_small = space.IsSmallVolume(volume.size)});
    AddRuns(model, cost, volume, disk_indexes, tiers, draft);
  }
  return draft;
}

double EstimateLayoutWatts(const ClusterModel& model, const LayoutDraft& draft,
                           std::span<const uint32_t> disk_indexes) {
  std::vector<Activity> disk_activities(draft.disks.size());
  std::vector<double> stall_rates(draft.disks.size());
  std::map<NodeId, Activity> node_activities;
  for (size_t run_index = 0; run_index < draft.runs.size();) {
    const uint32_t volume_index = draft.runs[run_index].volume_index;
    const LayoutDraft::Volume& volume = draft.volumes[volume_index];
    boost::container::flat_map<uint32_t, double> disk_shares;
    for (; run_index < draft.runs.size() && draft.runs[run_index].volume_index == volume_index;
         ++run_index) {
      disk_shares[disk_indexes[run_index]] += draft.runs[run_index].read_share;
    }
    boost::container::flat_map<NodeId, double> node_shares;
    for (const auto [disk_index, share] : disk_shares) {
      disk_activities[disk_index].Add(volume.activity, share);
      stall_rates[disk_index] += volume.stall_rate * share;
      node_shares[draft.disks[disk_index].id.node] += share;
    }
    for (const auto [node, share] : node_shares) node_activities[node].Add(volume.activity, share);
  }
  const LayoutCost cost(model);
  double watts = cost.EstimateServerWatts(node_activities);
  for (size_t index = 0; index < draft.disks.size(); ++index) {
    watts += cost.EstimateDiskWatts(model.GetDisk(draft.disks[index].id), disk_activities[index],
                                    stall_rates[index]);
  }
  return watts;
}

}  // namespace spindown
