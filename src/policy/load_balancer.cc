#include "policy/load_balancer.h"

#include <algorithm>

namespace spindown {
namespace {

// A disk sheds load if its peak five-minute read rate exceeds this share of its limit.
constexpr double kOverloadShare = 0.9;
// A move must leave its target at most this share of the load that its source keeps.
constexpr double kMaxTargetShare = 0.8;

struct Run {
  VolumeId volume = 0;
  uint32_t index = 0;
  uint64_t size = 0;
  double load = 0;

  double GetDensity() const { return load / static_cast<double>(size); }
};

struct DiskLoad {
  DiskId id;
  double load = 0;
  bool is_copying = false;
  std::vector<Run> runs;
};

using NodeLoad = std::vector<DiskLoad>;

void AddVolumeLoad(const VolumeModel& volume, std::vector<NodeLoad>& nodes) {
  const auto get_disk = [&](DiskId id) -> DiskLoad& { return nodes[id.node][id.index]; };
  const VolumeRecord& record = volume.observation->record;
  for (uint32_t index = 0; index < record.runs.size(); ++index) {
    const RunPlacement& run = record.runs[index];
    const double load = volume.history.peak_home_read_rate() *
                        static_cast<double>(run.range.length) /
                        static_cast<double>(record.runs.back().range.end());
    DiskLoad& disk = get_disk(run.disks.front());
    disk.load += load;
    disk.runs.push_back({record.id, index, run.range.length, load});
  }
  for (const HomeGroup& group : volume.layout.groups) {
    if (group.copy_targets.empty()) continue;
    for (const DiskId id : group.copy_targets) get_disk(id).is_copying = true;
    for (const DiskId id : group.readable_disks) get_disk(id).is_copying = true;
  }
}

HomeMove StartMove(const Run& run, DiskLoad& source, DiskLoad& target, std::string reason) {
  source.is_copying = true;
  target.is_copying = true;
  return {run.volume, run.index, source.id, target.id, std::move(reason)};
}

// Prefers a target that already holds the volume, then one that holds others: both spin anyway.
DiskLoad* FindTarget(const ClusterModel& model, const SpaceMap& space, const DiskLoad& source,
                     const Run& run, NodeLoad& node) {
  const double max_load = kMaxTargetShare * (source.load - run.load);
  const double preferred_load = kMaxTargetShare * kOverloadShare * model.max_disk_read_rate;
  const auto get_rank = [&](const DiskLoad& disk) {
    return std::tuple(disk.load + run.load > preferred_load,
                      std::ranges::count(disk.runs, run.volume, &Run::volume) == 0,
                      disk.runs.empty(), disk.load);
  };
  DiskLoad* target = nullptr;
  for (DiskLoad& disk : node) {
    if (disk.is_copying || !space.AcceptsHomes(disk.id) || disk.load + run.load > max_load)
      continue;
    if (target == nullptr || get_rank(disk) < get_rank(*target)) target = &disk;
  }
  return target;
}

std::optional<HomeMove> RelieveDisk(const ClusterModel& model, const SpaceMap& space,
                                    DiskLoad& source, NodeLoad& node) {
  const Run busiest = std::ranges::max(source.runs, {}, &Run::load);
  DiskLoad* const target = FindTarget(model, space, source, busiest, node);
  if (target == nullptr) return std::nullopt;
  if (space.GetFreeSize(target->id) >= busiest.size)
    return StartMove(busiest, source, *target, "its disk is overloaded");
  if (target->runs.empty()) return std::nullopt;
  const Run quietest = std::ranges::min(target->runs, {}, &Run::GetDensity);
  if (space.GetFreeSize(source.id) < quietest.size) return std::nullopt;
  return StartMove(quietest, *target, source, "it makes room for a busy run");
}

}  // namespace

std::vector<HomeMove> PlanLoadMoves(const ClusterModel& model, const SpaceMap& space) {
  std::vector<NodeLoad> nodes(model.nodes.size());
  for (const NodeModel& node : model.nodes) {
    for (const DiskModel& disk : node.disks) nodes[node.id].push_back({.id = disk.id});
  }
  for (const auto& [id, volume] : model.volumes) AddVolumeLoad(volume, nodes);

  std::vector<HomeMove> moves;
  for (NodeLoad& node : nodes) {
    for (DiskLoad& disk : node) {
      if (disk.is_copying || disk.load <= kOverloadShare * model.max_disk_read_rate ||
          !model.nodes[disk.id.node].is_running())
        continue;
      if (auto move = RelieveDisk(model, space, disk, node)) moves.push_back(*std::move(move));
    }
  }
  return moves;
}

}  // namespace spindown
