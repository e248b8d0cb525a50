#include "policy/sleep/node_planner.h"

#include <algorithm>

namespace spindown {
namespace {

// A new node stays powered for this long, since its first volumes usually follow.
constexpr Duration kInitialPowerTime = 10min;

bool IsRecoveryBlocked(const VolumeReport& report) {
  return report.phase == ManagerPhase::kRecovering && !report.blocked_reason.empty();
}

// The manager spins these disks up once, to compare their watermarks. Until then, and while its
// recovery is blocked, any running home may be the last good one.
void DemandUnverifiedHomes(ClusterModel& model, const VolumeModel& volume) {
  const VolumeReport& report = volume.observation->report;
  bool is_verified = !IsRecoveryBlocked(report);
  for (const HomeDiskReport& disk : report.home_disks) {
    NodeModel& node = model.nodes[disk.disk.node];
    if (disk.verified_boot_id >= node.unplanned_boot_id || !model.GetDisk(disk.disk).is_usable) {
      continue;
    }
    node.RaiseDemand(NodeDemand::kRepair);
    is_verified = false;
  }
  if (is_verified) return;
  for (const auto& [disk, footprint] : volume.layout.footprints) {
    if (NodeModel& node = model.nodes[disk.node]; node.is_running()) {
      node.RaiseDemand(NodeDemand::kSecondHome);
    }
  }
}

void DemandHomes(ClusterModel& model, const VolumeModel& volume, const HomeGroup& group) {
  for (const DiskId disk : group.copy_targets) {
    model.nodes[disk.node].RaiseDemand(NodeDemand::kRepair);
  }
  const std::optional<DiskId> serving_disk = model.FindServingDisk(group);
  if (!serving_disk) return;
  NodeModel& server = model.nodes[serving_disk->node];
  if (volume.is_awake()) server.RaiseDemand(NodeDemand::kServing);
  if (volume.is_resident) {
    server.resident_size += group.share * static_cast<double>(volume.observation->record.size);
  }
  if (!group.copy_targets.empty()) server.RaiseDemand(NodeDemand::kRepair);
  if (volume.volume_class() != VolumeClass::kArchive) {
    server.RaiseDemand(NodeDemand::kStandbyHome);
    server.is_permanent = true;
    server.has_last_homes = true;
  }

  for (const DiskId disk : group.readable_disks) {
    NodeModel& node = model.nodes[disk.node];
    if (volume.power_state == VolumePowerState::kActive ||
        volume.volume_class() == VolumeClass::kLatency) {
      node.RaiseDemand(NodeDemand::kSecondHome);
    }
    // Another home stays powered until the serving node has booted. A draining one does too,
    // and a cap must count it, or it would wait for a boot that waits for its power-off.
    const bool is_powered =
        node.is_running() || (model.cap && node.power_state == NodePowerState::kDraining);
    if (volume.is_awake() && is_powered && !server.is_running()) {
      node.RaiseDemand(NodeDemand::kServing);
    }
  }
}

void DemandWaitedNodes(ClusterModel& model, const VolumeReport& report) {
  // A serving manager also lists the nodes that it needs only for reclaim.
  const NodeDemand demand =
      report.phase == ManagerPhase::kServing ? NodeDemand::kForcedReclaim : NodeDemand::kRequest;
  for (const NodeId node : report.needed_nodes) model.nodes.at(node).RaiseDemand(demand);
  for (const HomeDiskReport& disk : report.home_disks) {
    // A node is listed only until it runs. Without a turn it would power off before its reclaim.
    if (demand == NodeDemand::kForcedReclaim && disk.waiting_request_count == 0 &&
        std::ranges::count(report.needed_nodes, disk.disk.node) > 0) {
      model.GetDisk(disk.disk).StartTurn(model.time);
    }
    if (disk.waiting_request_count > 0) {
      model.nodes[disk.disk.node].RaiseDemand(NodeDemand::kRequest);
    }
  }
}

void DemandUndrainableLoggers(ClusterModel& model, const VolumeObservation& volume) {
  const auto has_needed_member = [&](const StreamRecord& stream) {
    return std::ranges::any_of(stream.members, [&](const StreamMember& member) {
      return std::ranges::count(volume.report.needed_nodes, member.disk.node) > 0;
    });
  };
  if (volume.report.phase != ManagerPhase::kRecovering ||
      std::ranges::none_of(volume.state.streams, has_needed_member)) {
    return;
  }
  for (const StreamRecord& stream : volume.state.streams) {
    // The recovering manager drops its own empty streams when a member drains.
    const bool is_unused =
        stream.epoch == volume.report.epoch && stream.committed_end_index == stream.start_index;
    if (is_unused && !has_needed_member(stream)) continue;
    for (const StreamMember& member : stream.members) {
      NodeModel& node = model.nodes.at(member.disk.node);
      node.has_undrainable_streams = true;
      node.RaiseDemand(NodeDemand::kRequest);
    }
  }
}

}  // namespace

void PlanNodeDemands(ClusterModel& model) {
  const bool powers_off =
      model.kind == PolicyKind::kAdaptive && model.config.policy.can_power_off_servers;
  for (NodeModel& node : model.nodes) {
    node.has_last_homes = false;
    node.is_permanent = !powers_off || !node.can_power_off;
    const bool is_new = node.is_running() && node.age < kInitialPowerTime;
    if (node.is_permanent || is_new) node.RaiseDemand(NodeDemand::kReserve);
  }
  for (const auto& [id, volume] : model.volumes) {
    DemandUnverifiedHomes(model, volume);
    for (const HomeGroup& group : volume.layout.groups) DemandHomes(model, volume, group);
    DemandWaitedNodes(model, volume.observation->report);
    if (model.cap) DemandUndrainableLoggers(model, *volume.observation);
  }
}

}  // namespace spindown
