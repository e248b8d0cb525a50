#include "controller/volumes/run_extension.h"

#include <numeric>

#include "base/text.h"
#include "controller/volumes/volume_creator.h"
#include "controller/volumes/volume_status.h"
#include "metadata/copy_rule.h"
#include "metadata/home_checkpoint_limits.h"

namespace spindown {
namespace {

bool HasFailureInAnotherDomain(const ClusterState& cluster, NodeId node) {
  for (const auto& [id, other] : cluster.nodes()) {
    if (other.record().is_removed || !cluster.domains().AreSeparate(node, id)) continue;
    for (uint32_t index = 0; index < other.record().disk_count; ++index) {
      if (!IsIntact(cluster, {.disk = {id, index}})) return true;
    }
  }
  return false;
}

}  // namespace

Result<> ExtendRuns(VolumeRecord& record, uint64_t base_offset, uint64_t size,
                    const RunPlacer& place_runs) {
  const uint64_t placed_size = record.GetPlacedSize(base_offset);
  if (placed_size >= size) return {};
  // The placer continues after the last run, up to the size.
  VolumeRecord request = record;
  request.runs.push_back({{base_offset, placed_size}, record.runs.back().disks});
  request.size = base_offset + size;
  Result<> appended = AppendRuns(place_runs, request);
  if (HasError(appended, ErrorCode::kNoSpace) && base_offset != 0) {
    return MakeError(ErrorCode::kNoSpace, "the cluster has no room for {} of snapshot data of {}",
                     FormatSize(size - placed_size), record.name);
  }
  if (!appended) return appended;
  request.runs.erase(request.runs.begin() + std::ssize(record.runs));
  record.runs = std::move(request.runs);
  return {};
}

bool ExtendStoreInPlace(VolumeRecord& record, uint64_t length, const ClusterState& cluster) {
  // The margin is for the homes that are leaving a disk, and for unlisted ones.
  const auto has_room = [&](DiskId disk) {
    const NodeEntry& node = cluster.nodes().at(disk.node);
    return !IsLeaving(node.record(), disk.index) &&
           node.occupancy.at(disk.index).home_count <
               GetMaxHomeCount(node.record().home_capacity) &&
           node.occupancy.at(disk.index).placed_bytes + length <=
               node.record().home_capacity / 8 * 7;
  };
  const auto fits = [&](const RunPlacement& candidate) {
    return candidate.disks.size() >= 2 && std::ranges::all_of(candidate.disks, has_room);
  };
  auto run = std::ranges::find_if(record.runs, [&](const RunPlacement& candidate) {
    return fits(candidate) && cluster.domains().SpansTwoDomains(candidate.disks, &DiskId::node);
  });
  if (run == record.runs.end()) {
    run = std::ranges::find_if(record.runs, fits);
    if (run != record.runs.end() && !HasFailureInAnotherDomain(cluster, run->disks[0].node)) {
      return false;
    }
  }
  if (run == record.runs.end() || record.runs.size() >= kMaxVolumeRunCount) return false;
  const uint64_t offset = kSnapshotStoreOffset + record.GetPlacedSize(kSnapshotStoreOffset);
  record.runs.push_back({{offset, length}, run->disks});
  return true;
}

uint64_t SelectSnapshotUnitSize(const VolumeRecord& record, uint64_t extent_size) {
  uint64_t unit_size = std::gcd(kMaxSnapshotUnitSize, extent_size);
  for (const RunPlacement& run : record.runs) unit_size = std::gcd(unit_size, run.range.length);
  return unit_size;
}

}  // namespace spindown
