#include "policy/sleep/node_planner.h"

#include <algorithm>

namespace spindown {
namespace {

using Needs = VolumeTotals<NodeId, NodePlanner::HomeNeeds>::Terms;

bool IsRecoveryBlocked(const VolumeReport& report) {
  return report.phase == ManagerPhase::kRecovering && !report.blocked_reason.empty();
}

// The manager spins these disks up once, to compare their watermarks. Until then, and while its
// recovery is blocked, any running home may be the last good one.
void DemandUnverifiedHomes(const ClusterModel& model, const VolumeModel& volume,
                           HomeDemands& result) {
  const VolumeReport& report = volume.observation->report;
  bool is_verified = !IsRecoveryBlocked(report);
  for (const HomeDiskReport& disk : report.home_disks) {
    const NodeModel& node = model.nodes[disk.disk.node];
    if (disk.verified_boot_id >= node.unplanned_boot_id || !model.GetDisk(disk.disk).is_usable) {
      continue;
    }
    result.demands.Raise(node.id, NodeDemand::kRepair);
    is_verified = false;
  }
  if (is_verified) return;
  for (const auto& [disk, footprint] : volume.layout.footprints) {
    if (const NodeModel& node = model.nodes[disk.node]; node.is_running()) {
      result.demands.Raise(node.id, NodeDemand::kSecondHome);
    }
  }
}

void DemandServer(const ClusterModel& model, const VolumeModel& volume, const ServingDisk& disk,
                  Needs& needs) {
  const VolumeStates::Volume& state = model.GetState(volume);
  const bool is_archive = volume.volume_class() == VolumeClass::kArchive;
  NodePlanner::HomeNeeds& node = needs[disk.id.node];
  if (state.is_awake()) {
    node.Raise(NodeDemand::kServing);
    node.has_lasting_volume = state.stall_decision == StallDecision::kNone || is_archive;
  } else {
    node.has_recent_reads = volume.history.idle_time() < kParameters.reserve.recent_read_time;
  }
  if (volume.is_resident()) node.resident_size += disk.share * static_cast<double>(volume.size);
  if (is_archive) return;
  node.Raise(NodeDemand::kLastHome);
  node.has_last_homes = true;
  node.resident_size +=
      disk.read_share * kParameters.placement.core_volume_weight * model.disk_costs.mean_capacity;
}

bool NeedsEveryHome(const ClusterModel& model, const VolumeModel& volume) {
  return model.GetState(volume).power_state == VolumePowerState::kActive ||
         volume.volume_class() == VolumeClass::kLatency;
}

// False if DemandOtherHomes has no effect for any group.
bool MayNeedOtherHomes(const ClusterModel& model, const VolumeModel& volume) {
  const auto is_running = [&](const ServingDisk& disk) {
    return model.nodes[disk.id.node].is_running();
  };
  return !model.uses_summaries || !volume.has_regular_homes || NeedsEveryHome(model, volume) ||
         (model.IsAwake(volume) && !std::ranges::all_of(volume.serving_disks, is_running));
}

void DemandOtherHomes(const ClusterModel& model, const VolumeModel& volume, const HomeGroup& group,
                      Needs& needs) {
  for (const DiskId disk : group.copy_targets) needs[disk.node].Raise(NodeDemand::kRepair);
  const std::optional<DiskId> serving_disk = model.FindServingDisk(group);
  if (!serving_disk) return;
  const NodeModel& server = model.nodes[serving_disk->node];
  if (!group.copy_targets.empty()) needs[server.id].Raise(NodeDemand::kRepair);
  for (const DiskId disk : group.readable_disks) {
    const NodeModel& node = model.nodes[disk.node];
    if (NeedsEveryHome(model, volume)) needs[node.id].Raise(NodeDemand::kSecondHome);
    // Another home stays powered until the serving node has booted. A draining one does too,
    // and a cap must count it, or it would wait for a boot that waits for its power-off.
    const bool is_powered =
        node.is_running() || (model.cap && node.power_state == NodePowerState::kDraining);
    if (model.IsAwake(volume) && is_powered && !server.is_running()) {
      needs[node.id].Raise(NodeDemand::kServing);
    }
  }
}

void DemandWaitedNodes(const VolumeReport& report, HomeDemands& result) {
  // A serving manager also lists the nodes that it needs only for reclaim.
  const NodeDemand demand =
      report.phase == ManagerPhase::kServing ? NodeDemand::kForcedReclaim : NodeDemand::kRequest;
  for (const NodeId node : report.needed_nodes) result.demands.Raise(node, demand);
  for (const HomeDiskReport& disk : report.home_disks) {
    // A node is listed only until it runs. Without a catch-up it would power off before its
    // reclaim.
    if (demand == NodeDemand::kForcedReclaim && disk.waiting_request_count == 0 &&
        std::ranges::count(report.needed_nodes, disk.disk.node) > 0) {
      result.forced_catch_ups.push_back(disk.disk);
    }
    if (disk.waiting_request_count > 0) {
      result.demands.Raise(disk.disk.node, NodeDemand::kRequest);
    }
  }
}

void DemandUndrainableLoggers(const ClusterModel& model, const VolumeObservation& volume,
                              HomeDemands& result) {
  const auto has_needed_member = [&](const StreamRecord& stream) {
    return std::ranges::any_of(stream.members, [&](const StreamMember& member) {
      return std::ranges::count(volume.report->needed_nodes, member.disk.node) > 0;
    });
  };
  if (volume.report->phase != ManagerPhase::kRecovering ||
      std::ranges::none_of(volume.state.streams, has_needed_member)) {
    return;
  }
  for (const StreamRecord& stream : volume.state.streams) {
    // The recovering manager drops its own empty streams when a member drains.
    const bool is_unused =
        stream.epoch == volume.report->epoch && stream.committed_end_index == stream.start_index;
    if (is_unused && !has_needed_member(stream)) continue;
    for (const StreamMember& member : stream.members) {
      const NodeModel& node = model.nodes.at(member.disk.node);
      result.nodes[node.id].has_undrainable_streams = true;
      result.demands.Raise(node.id, NodeDemand::kRequest);
    }
  }
}

}  // namespace

HomeDemands NodePlanner::PlanNodeDemands(const ClusterModel& model) {
  const std::vector<VolumeId> affected_ids = running_nodes_.FindAffectedVolumes(
      model, [](const NodeModel& node, const DiskModel& /*disk*/) { return node.is_running(); });
  needs_.Update(model, affected_ids, [&](const VolumeModel& volume, Needs& needs) {
    for (const ServingDisk& disk : volume.serving_disks) DemandServer(model, volume, disk, needs);
    if (!MayNeedOtherHomes(model, volume)) return;
    for (const HomeGroup& group : volume.layout.groups) {
      DemandOtherHomes(model, volume, group, needs);
    }
  });
  HomeDemands result;
  const bool powers_off =
      model.kind == PolicyKind::kAdaptive && model.config.policy.can_power_off_servers;
  for (const NodeModel& node : model.nodes) {
    result.nodes[node.id].is_permanent = !powers_off || !node.can_power_off;
    // A drain must not change the demand by which a cap has selected the node.
    const bool is_new =
        node.is_running_or_draining() && node.age < kParameters.nodes.initial_power_time;
    if (result.nodes[node.id].is_permanent || is_new || node.is_avoided ||
        node.is_shutdown_blocked || (model.has_broken_links && node.manager_count > 0)) {
      result.demands.Raise(node.id, NodeDemand::kReserve);
    }
    const HomeNeeds& needs = needs_[node.id];
    HomeDemands::Node& homes = result.nodes[node.id];
    result.demands.Raise(node.id, needs.demand);
    homes.is_permanent |= needs.has_last_homes;
    homes.has_last_homes = needs.has_last_homes;
    homes.has_recent_reads = needs.has_recent_reads;
    homes.has_lasting_volume = needs.has_lasting_volume;
    homes.resident_size = needs.resident_size;
  }
  for (const VolumeModel* volume : model.updated_volumes) {
    if (volume->has_regular_report && model.uses_summaries) continue;
    DemandUnverifiedHomes(model, *volume, result);
    DemandWaitedNodes(volume->observation->report, result);
    if (model.cap) DemandUndrainableLoggers(model, *volume->observation, result);
  }
  return result;
}

}  // namespace spindown
