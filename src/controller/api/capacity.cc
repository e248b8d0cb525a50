#include "controller/api/capacity.h"

#include <algorithm>
#include <map>
#include <span>

#include "controller/volumes/volume_creator.h"
#include "metadata/home_checkpoint_limits.h"
#include "metadata/thin_volume.h"
#include "policy/placement/repair_reserve.h"

namespace spindown {
namespace {

bool IsInService(const NodeEntry& node, uint32_t disk_index) {
  return !node.record().is_removed && !node.record().is_evacuating &&
         node.power_state() != NodePowerState::kFailed && !node.IsDiskRetired(disk_index) &&
         !IsLogDevice(node.record(), disk_index) &&
         node.observation.disks[disk_index].state != DiskState::kFailed;
}

// A thin run is placed only where all of it would fit beside the margin for growth.
uint64_t GetProvisionableSize(uint64_t capacity, uint64_t free_size, uint64_t unreserved_size,
                              uint64_t run_size, double overcommit_ratio) {
  const auto max_size = static_cast<uint64_t>(static_cast<double>(capacity) * overcommit_ratio);
  const uint64_t size = max_size - std::min(max_size, capacity - free_size + unreserved_size);
  const uint64_t margin = GetGrowthMargin(capacity, capacity);
  if (overcommit_ratio > 1 && free_size >= margin + (4 * run_size)) return size;
  const uint64_t current_margin =
      GetGrowthMargin(capacity, overcommit_ratio > 1 ? capacity : unreserved_size);
  return std::min(size, free_size - std::min(free_size, current_margin));
}

// The free space of each node that runs of `run_size` can use.
struct FreeSpace {
  // With `overcommit_ratio`, it is the size of the new runs instead, which is bounded by that.
  FreeSpace(const ClusterState& cluster, uint64_t run_size,
            std::optional<double> overcommit_ratio = {}) {
    for (const auto& [id, node] : cluster.nodes()) {
      uint64_t& size = node_sizes[id];
      const uint64_t capacity = node.record().home_capacity;
      for (uint32_t index = 0; index < node.record().disk_count; ++index) {
        const bool is_absent = node.record().off_state.is_lost ||
                               (node.record().is_in_maintenance && !node.is_running());
        if (is_absent || !IsInService(node, index)) continue;
        if (node.occupancy[index].home_count + GetReservedHomeCount(capacity) >=
            GetMaxHomeCount(capacity)) {
          continue;
        }
        const uint64_t used_size =
            node.occupancy[index].placed_bytes + node.observation.GetUnlistedBytes(index);
        const uint64_t free_size = capacity - std::min(capacity, used_size);
        size += AlignDown(
            overcommit_ratio
                ? GetProvisionableSize(capacity, free_size, node.occupancy[index].unreserved_bytes,
                                       run_size, *overcommit_ratio)
                : free_size,
            run_size);
      }
      total_size += size;
    }
  }

  std::map<NodeId, uint64_t> node_sizes;
  uint64_t total_size = 0;
};

uint64_t ComputeMaxVolumeSize(const ClusterState& cluster, const Config& config,
                              uint64_t reserved_size) {
  const uint64_t extent_size = config.disk.extent_size;
  constexpr uint64_t kRunsPerDisk = 32;
  uint64_t run_size = extent_size;
  for (const auto& [id, node] : cluster.nodes()) {
    run_size = std::max(run_size, AlignUp(node.record().home_capacity / kRunsPerDisk, extent_size));
  }
  const FreeSpace space(cluster, run_size, config.policy.overcommit_ratio);
  std::map<FailureDomain, uint64_t> domain_sizes;
  uint64_t max_size = (space.total_size - std::min(space.total_size, reserved_size)) / 2;
  for (const auto [id, size] : space.node_sizes) {
    const uint64_t domain_size = domain_sizes[cluster.domains().GetDomain(id)] += size;
    max_size = std::min(max_size, space.total_size - domain_size);
  }
  return std::min(AlignDown(max_size, extent_size), kMaxVolumeSize);
}

// `demand` is that of all `failed_nodes`.
bool CanRepair(const RepairDemands::Node& demand, std::span<const NodeId> failed_nodes,
               const FreeSpace& space) {
  uint64_t free_size = space.total_size;
  for (const NodeId id : failed_nodes) free_size -= space.node_sizes.at(id);
  return demand.size <= free_size &&
         std::ranges::all_of(demand.partner_sizes, [&](const auto& partner) {
           return std::ranges::count(failed_nodes, partner.first) > 0 ||
                  partner.second <= free_size - space.node_sizes.at(partner.first);
         });
}

}  // namespace

RepairDemands::Shares RepairDemands::ListShares(const VolumeRecord& volume) {
  Shares shares;
  for (const RunPlacement& run : volume.runs) {
    for (const DiskId disk : run.disks) {
      for (const DiskId other : run.disks) {
        const Share key{.node = disk.node, .partner = other == disk ? 0 : other.node};
        auto share = std::ranges::find_if(shares, [&](const Share& candidate) {
          return candidate.node == key.node && candidate.partner == key.partner;
        });
        if (share == shares.end()) share = shares.insert(share, key);
        share->size += run.GetReservedSize();
        share->max_run_size =
            std::max(share->max_run_size, std::max<uint64_t>(run.GetReservedSize(), 1));
      }
    }
  }
  shares.shrink_to_fit();
  return shares;
}

void RepairDemands::AddShares(const Shares& shares, int sign) {
  const auto add_to_entry = [sign](auto& totals, auto key, auto value) {
    auto& total = totals[key];
    total += sign * value;
    if (total == 0) totals.erase(key);
  };
  for (const Share& share : shares) {
    Node& demand = nodes[share.node];
    if (share.partner != 0) {
      add_to_entry(demand.partner_sizes, share.partner, share.size);
      continue;
    }
    demand.size += sign * share.size;
    add_to_entry(demand.run_size_counts, share.max_run_size, 1U);
    demand.max_run_size =
        demand.run_size_counts.empty() ? 0 : demand.run_size_counts.rbegin()->first;
  }
}

SpaceHeadroom ComputeSpaceHeadroom(const ClusterState& cluster, const RepairDemands& demands,
                                   const Config& config) {
  const uint64_t reserved_size = ComputeRepairReserve(config.policy, cluster.observation());
  SpaceHeadroom headroom{.max_volume_bytes = ComputeMaxVolumeSize(cluster, config, reserved_size),
                         .repair_reserve_bytes = reserved_size};
  std::map<uint64_t, FreeSpace> spaces;  // By run size.
  const auto can_repair = [&](const RepairDemands::Node& demand, std::span<const NodeId> nodes) {
    const uint64_t run_size = demand.max_run_size;
    return demand.size == 0 ||
           CanRepair(demand, nodes, spaces.try_emplace(run_size, cluster, run_size).first->second);
  };
  struct Rack {
    std::vector<NodeId> nodes;
    RepairDemands::Node demand;
  };
  std::map<std::string, Rack> racks;
  for (const auto& [id, node] : cluster.nodes()) {
    if (cluster.domains().IsInRack(id)) racks[node.record().rack].nodes.push_back(id);
  }
  for (const auto& [id, demand] : demands.nodes) {
    if (!can_repair(demand, {&id, 1})) headroom.unrepairable_nodes.push_back(id);
    if (!cluster.domains().IsInRack(id)) continue;
    RepairDemands::Node& sum = racks[cluster.nodes().at(id).record().rack].demand;
    sum.size += demand.size;
    sum.max_run_size = std::max(sum.max_run_size, demand.max_run_size);
    for (const auto [partner, size] : demand.partner_sizes) sum.partner_sizes[partner] += size;
  }
  for (const auto& [name, rack] : racks) {
    if (!can_repair(rack.demand, rack.nodes)) headroom.unrepairable_racks.push_back(name);
  }
  return headroom;
}

ClusterCapacity SumCapacity(const ClusterState& cluster) {
  ClusterCapacity capacity;
  for (const auto& [id, node] : cluster.nodes()) {
    capacity.placed_bytes += node.SumOccupancy().placed_bytes;
    for (uint32_t index = 0; index < node.record().disk_count; ++index) {
      capacity.unreserved_bytes += node.occupancy[index].unreserved_bytes;
      if (!node.record().is_removed) {
        capacity.unlisted_bytes += node.observation.GetUnlistedBytes(index);
      }
      if (IsInService(node, index)) capacity.total_bytes += node.record().home_capacity;
    }
  }
  capacity.placed_bytes += capacity.unlisted_bytes;
  return capacity;
}

}  // namespace spindown
