#include "controller/volumes/replica_change.h"

#include <algorithm>
#include <map>

#include "base/result_macros.h"
#include "base/text.h"
#include "controller/volumes/volume_status.h"
#include "metadata/copy_rule.h"

namespace spindown {
namespace {

std::map<DiskId, uint64_t> ListFreeSizes(const ClusterState& cluster) {
  std::map<DiskId, uint64_t> sizes;
  for (const auto& [id, node] : cluster.nodes()) {
    const uint64_t capacity = node.record().home_capacity;
    for (uint32_t index = 0; index < node.occupancy.size(); ++index) {
      if (IsLeaving(node.record(), index) || IsLogDevice(node.record(), index) ||
          !IsIntact(cluster, {.disk = {id, index}})) {
        continue;
      }
      const uint64_t used_size =
          node.occupancy[index].placed_bytes + node.observation.GetUnlistedBytes(index);
      sizes[{id, index}] = capacity - std::min(capacity, used_size);
    }
  }
  return sizes;
}

Result<> CheckSpaceForReplica(const ClusterState& cluster, const VolumeRecord& record) {
  std::map<DiskId, uint64_t> free_sizes = ListFreeSizes(cluster);
  for (const RunPlacement& run : record.runs) {
    const auto target = std::ranges::find_if(free_sizes, [&](const auto& entry) {
      return entry.second >= run.GetReservedSize() &&
             std::ranges::count(run.disks, entry.first.node, &DiskId::node) == 0;
    });
    if (target == free_sizes.end()) {
      return MakeError(
          ErrorCode::kNoSpace,
          "no further node has space for a replica of the {} at offset {} of volume {}",
          FormatSize(run.GetReservedSize()), run.range.offset, record.name);
    }
    target->second -= run.GetReservedSize();
  }
  return {};
}

// Keeps two racks, then the intact homes, and then the first ones.
void RemoveDisk(const ClusterState& cluster, std::span<const HomeRecord> homes,
                std::vector<DiskId>& disks) {
  const auto get_rank = [&](DiskId disk) {
    std::vector<DiskId> others = disks;
    std::erase(others, disk);
    const bool is_intact = std::ranges::any_of(homes, [&](const HomeRecord& home) {
      return home.disk == disk && IsIntact(cluster, home);
    });
    return std::tuple(cluster.domains().SpansTwoDomains(others, &DiskId::node), !is_intact,
                      std::ranges::find(disks, disk) - disks.begin());
  };
  std::erase(disks, std::ranges::max(disks, {}, get_rank));
}

}  // namespace

Result<> ValidateReplicaCount(uint32_t replica_count) {
  if (replica_count == 2 || replica_count == 3) return {};
  return MakeError(ErrorCode::kInvalidArgument, "invalid replica count {}: expected 2 or 3",
                   replica_count);
}

Result<> ChangeReplicaCount(const ClusterState& cluster, const VolumeEntry& volume,
                            uint32_t replica_count, VolumeRecord& record) {
  SPINDOWN_RETURN_IF_ERROR(ValidateReplicaCount(replica_count));
  if (replica_count > record.replica_count) {
    SPINDOWN_RETURN_IF_ERROR(CheckSpaceForReplica(cluster, record));
  }
  record.replica_count = replica_count;
  const std::vector<RunState> states = volume.observation.state.runs.Unpack();
  for (size_t index = 0; index < record.runs.size(); ++index) {
    if (record.runs[index].disks.size() <= replica_count) continue;
    RemoveDisk(cluster, index < states.size() ? states[index].homes : std::span<const HomeRecord>(),
               record.runs[index].disks);
  }
  return {};
}

}  // namespace spindown
