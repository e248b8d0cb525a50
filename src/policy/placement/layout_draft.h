#pragma once

// The movable first homes of a bounded set of servers, with what has been learned about them.

#include <span>
#include <vector>

#include "policy/placement/layout_cost.h"
#include "policy/placement/space_map.h"

namespace spindown {

// It is valid during one call of the policy.
struct LayoutDraft {
  struct Disk {
    DiskId id;
    uint64_t capacity = 0;  // The space that no other homes than those of `runs` occupy.
    std::optional<Tier> previous_tier;
  };
  struct Volume {
    VolumeId id = 0;
    Activity activity;
    double stall_rate = 0;
    bool is_small = false;  // See SpaceMap::IsSmallVolume.
  };
  struct Run {
    uint32_t volume_index = 0;
    uint32_t index = 0;  // Within its volume.
    uint32_t disk_index = 0;
    Tier tier = Tier::kHot;
    uint64_t size = 0;
    double read_share = 0;  // Of its volume.
    double load = 0;        // See EstimatePeakLoad.
    std::span<const DiskId> other_homes;
  };

  std::vector<Disk> disks;  // Sorted by ID.
  std::vector<Volume> volumes;
  std::vector<Run> runs;  // Sorted by volume.
  uint64_t headroom = 0;  // The space that each disk keeps free for moves.
};

// Takes the disks of the sorted `nodes` that accept homes. Archives are not movable, because they
// have servers of their own. Near the limit of a tier, a run keeps that of its disk in `tiers`.
LayoutDraft BuildLayoutDraft(const ClusterModel& model, const SpaceMap& space,
                             std::span<const NodeId> nodes, const DiskTiers& tiers);

// The watts of the disks of `draft` and of their share of the shed reserve, if each run is on the
// disk with the corresponding index of `disk_indexes`.
double EstimateLayoutWatts(const ClusterModel& model, const LayoutDraft& draft,
                           std::span<const uint32_t> disk_indexes);

}  // namespace spindown
