#include "simulator/power_checks.h"

#include <algorithm>
#include <set>

#include "simulator/volume_footprint.h"

namespace spindown {
namespace {

// The gate on a saving applies the default, whatever policy.shed_reserve_percent is.
constexpr uint64_t kRequiredReservePercent = 30;

std::set<NodeId> ListClaimedReserve(SimulatedCluster& cluster) {
  const Leader* leader = cluster.FindLeader();
  if (leader == nullptr) return {};
  const PowerPlan& plan = leader->plan();
  std::set<NodeId> reserve(plan.shed_reserve.begin(), plan.shed_reserve.end());
  std::erase_if(reserve, [&](NodeId node) { return !cluster.GetServer(node).IsPowered(); });
  return reserve;
}

}  // namespace

bool HoldsNeededCopy(SimulatedCluster& cluster, NodeId node) {
  return std::ranges::any_of(ReadVolumeFootprints(cluster), [&](const auto& entry) {
    const VolumeFootprint& volume = entry.second;
    return volume.logger_nodes.contains(node) ||
           (volume.is_awake && volume.HasLastPoweredHomeOn(cluster, node));
  });
}

ReserveStatus CheckShedReserve(SimulatedCluster& cluster,
                               std::span<const VolumeId> recently_read_volumes) {
  std::set<NodeId> reserve = ListClaimedReserve(cluster);
  const uint64_t powered_count =
      std::ranges::count_if(cluster.servers(), &SimulatedServer::IsPowered);
  const uint64_t required_count = DivideRoundingUp(powered_count * kRequiredReservePercent, 100);
  if (reserve.size() < required_count) return ReserveStatus::kTooSmall;

  const std::map<VolumeId, VolumeFootprint> volumes = ReadVolumeFootprints(cluster);
  const auto is_in_reserve = [&](NodeId node) { return reserve.contains(node); };
  const auto is_powered = [&](NodeId node) { return cluster.GetServer(node).IsPowered(); };
  const auto lacks_powered_home = [&](const std::vector<NodeId>& home_nodes) {
    return std::ranges::none_of(home_nodes, is_powered);
  };
  const auto stays_powered = [&](NodeId node) { return is_powered(node) && !is_in_reserve(node); };
  // False for an archive whose servers have yet to boot.
  const auto needs_reserve = [&](const std::vector<NodeId>& home_nodes) {
    return std::ranges::any_of(home_nodes, is_in_reserve) &&
           std::ranges::none_of(home_nodes, stays_powered);
  };
  for (const auto& [id, volume] : volumes) {
    if (is_in_reserve(volume.manager) || std::ranges::any_of(volume.logger_nodes, is_in_reserve)) {
      return ReserveStatus::kNeedsDrain;
    }
    if ((volume.is_awake && std::ranges::any_of(volume.home_node_sets, needs_reserve)) ||
        (!volume.is_archive && std::ranges::any_of(volume.home_node_sets, lacks_powered_home))) {
      return ReserveStatus::kHoldsLastHomes;
    }
  }

  ReserveStatus status = ReserveStatus::kHeld;
  for (const VolumeId id : recently_read_volumes) {
    for (const std::vector<NodeId>& nodes : volumes.at(id).home_node_sets) {
      if (!needs_reserve(nodes)) continue;
      reserve.erase(*std::ranges::find_if(nodes, is_in_reserve));
      status = ReserveStatus::kHeldBySpare;
    }
  }
  return reserve.size() < required_count ? ReserveStatus::kHoldsLastHomes : status;
}

}  // namespace spindown
