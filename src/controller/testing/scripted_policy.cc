#include "controller/testing/scripted_policy.h"

#include <algorithm>

namespace spindown {

const PowerPlan& ScriptedPolicy::UpdatePlan(const ClusterObservation& cluster) {
  for (const auto& [id, volume] : cluster.volumes) {
    script_.observed_needed_nodes[id] = volume.report->needed_nodes;
    script_.observed_run_counts[id] = volume.state.runs.size();
  }
  return plan_ = MakePlan(cluster, cluster.cap);
}

PowerPlan ScriptedPolicy::PreviewCap(const ClusterObservation& cluster, const PowerCap& cap) const {
  return MakePlan(cluster, cap);
}

Result<std::vector<RunPlacement>> ScriptedPlacer::PlaceRuns(const VolumeRecord& volume) {
  if (volume.size > kTiB) return MakeError(ErrorCode::kNoSpace, "the size exceeds 1T");
  const uint64_t offset = volume.runs.empty() ? 0 : volume.runs.back().range.end();
  return std::vector<RunPlacement>{{{offset, volume.size - offset}, {{1, 0}, {2, 0}}}};
}

std::vector<HomeMove> ScriptedPolicy::PlanMoves(const ClusterObservation& cluster,
                                                const std::vector<DiskId>& lost_disks) {
  std::vector<HomeMove> moves;
  for (const auto& [id, volume] : cluster.volumes) {
    for (const DiskId disk : volume.record->runs[0].disks) {
      if (std::ranges::count(lost_disks, disk) != 0 ||
          cluster.nodes.at(disk.node).record.is_evacuating) {
        moves.push_back({.volume = id, .source = disk, .target = DiskId{3, 0}});
      }
    }
  }
  return moves;
}

bool ScriptedPolicy::ShouldBeOff(NodeId node, const std::optional<PowerCap>& cap) const {
  if (script_.off_nodes.contains(node)) return true;
  if (!cap) return false;
  const auto threshold = script_.off_nodes_by_machine_cap.find(node);
  return script_.off_nodes_under_cap.contains(node) ||
         (threshold != script_.off_nodes_by_machine_cap.end() &&
          cap->max_machine_count <= threshold->second);
}

PowerPlan ScriptedPolicy::MakePlan(const ClusterObservation& cluster,
                                   const std::optional<PowerCap>& cap) const {
  const auto is_sleeping = [&](const auto& entry) {
    return !script_.ignores_commands && entry.second.command && entry.second.command->should_sleep;
  };
  DiskPlan disk_plan{.takes_bulk_writes = script_.has_bulk_writes};
  if (std::ranges::all_of(cluster.volumes, is_sleeping)) disk_plan.directive.idle_timeout = 1s;

  PowerPlan plan{.cap_obstacle = script_.cap_obstacle};
  NodeId manager = 0;
  for (const auto& [id, node] : cluster.nodes) {
    const bool is_off = ShouldBeOff(id, cap);
    plan.nodes[id] = {!is_off, "scripted", std::vector(node.disks.size(), disk_plan)};
    if (is_off || node.power_state != NodePowerState::kOn || node.record.is_evacuating) continue;
    if (manager == 0 || id == script_.preferred_manager) manager = id;
  }
  for (const auto& entry : cluster.volumes) {
    plan.volumes[entry.first] = {
        is_sleeping(entry) ? VolumePowerState::kSleeping : VolumePowerState::kActive, "scripted",
        manager};
  }
  return plan;
}

}  // namespace spindown
