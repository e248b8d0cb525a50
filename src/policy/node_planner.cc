#include "policy/node_planner.h"

#include <algorithm>

namespace spindown {
namespace {

// A new node stays powered for this long, since its first volumes usually follow.
constexpr Duration kInitialPowerTime = 10min;

// The manager spins these disks up once, to compare their watermarks.
void DemandUnverifiedHomes(ClusterModel& model, const VolumeModel& volume) {
  for (const HomeDiskReport& disk : volume.observation->report.home_disks) {
    NodeModel& node = model.nodes[disk.disk.node];
    if (disk.verified_boot_id < node.unplanned_boot_id) node.RaiseDemand(NodeDemand::kRepair);
  }
}

void DemandHomes(ClusterModel& model, const VolumeModel& volume, const HomeGroup& group) {
  for (const DiskId disk : group.copy_targets)
    model.nodes[disk.node].RaiseDemand(NodeDemand::kRepair);
  const std::optional<DiskId> serving_disk = model.FindServingDisk(group);
  if (!serving_disk) return;
  NodeModel& server = model.nodes[serving_disk->node];
  if (volume.is_awake()) server.RaiseDemand(NodeDemand::kServing);
  if (volume.history.schedule().is_continuous()) {
    server.continuous_size += group.share * static_cast<double>(volume.observation->record.size);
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
    if (volume.is_awake() && is_powered && !server.is_running())
      node.RaiseDemand(NodeDemand::kServing);
  }
}

void DemandWaitedNodes(ClusterModel& model, const VolumeReport& report) {
  for (const NodeId node : report.needed_nodes)
    model.nodes.at(node).RaiseDemand(NodeDemand::kRequest);
  for (const HomeDiskReport& disk : report.home_disks) {
    if (disk.waiting_request_count > 0)
      model.nodes[disk.disk.node].RaiseDemand(NodeDemand::kRequest);
  }
}

void MarkRotationSlots(ClusterModel& model) {
  const bool has_slots = model.cap && model.kind == PolicyKind::kAdaptive &&
                         std::ranges::count_if(model.nodes, &NodeModel::is_serving_volumes) >= 2;
  for (NodeModel& node : model.nodes)
    node.is_rotation_slot = has_slots && !node.is_serving_volumes();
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
  }
  MarkRotationSlots(model);
}

}  // namespace spindown
