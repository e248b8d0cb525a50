#include "policy/placement/disk_load.h"

#include <algorithm>

namespace spindown {
namespace {

// Spreading a large volume takes hours. Until its daily peak is known, a volume that is read
// steadily while most are idle is therefore assumed to be this much busier at that peak.
constexpr double kUnknownPeakFactor = 4;
// Each further disk of a resident volume spins all night, so its disks are loaded more heavily.
constexpr double kResidentLoadWeight = 0.5;

void AddVolumeLoad(const VolumeModel& volume, double volume_load, ClusterLoad& cluster) {
  const auto get_disk = [&](DiskId id) -> DiskLoad& { return cluster[id.node][id.index]; };
  const VolumeRecord& record = volume.observation->record;
  for (uint32_t index = 0; index < record.runs.size(); ++index) {
    const RunPlacement& run = record.runs[index];
    const double load = volume_load * static_cast<double>(run.range.length) /
                        static_cast<double>(record.runs.back().range.end());
    DiskLoad& disk = get_disk(run.disks.front());
    disk.load += load;
    if (volume.is_resident) disk.resident_size += run.range.length;
    disk.runs.push_back({&volume, index, load});
  }
  for (const HomeGroup& group : volume.layout.groups) {
    if (group.copy_targets.empty()) continue;
    for (const DiskId id : group.copy_targets) get_disk(id).can_start_move = false;
    for (const DiskId id : group.readable_disks) get_disk(id).can_start_move = false;
  }
}

// Returns a node outside the core that serves `volume`, or 0.
NodeId FindNodeOutsideCore(const ClusterModel& model, const VolumeModel& volume) {
  NodeId outside_node = 0;
  VisitServingDisks(model, volume, [&](const DiskModel& disk, double /*share*/) {
    if (!model.IsCore(model.nodes[disk.id.node])) outside_node = disk.id.node;
  });
  return outside_node;
}

}  // namespace

ClusterLoad BuildClusterLoad(const ClusterModel& model, const SpaceMap& space) {
  ClusterLoad cluster(model.nodes.size());
  for (const NodeModel& node : model.nodes) {
    for (const DiskModel& disk : node.disks) {
      cluster[node.id].push_back({.id = disk.id,
                                  .can_start_move = node.is_running() &&
                                                    !model.IsNeededForLog(disk.id) &&
                                                    space.AcceptsHomes(disk.id)});
    }
  }
  const bool is_off_peak = model.IsMostlyIdle();
  for (const auto& [id, volume] : model.volumes) {
    const WeeklySchedule& schedule = volume.history.schedule();
    const bool is_peak_unknown =
        is_off_peak && schedule.is_continuous() && !schedule.is_day_known();
    const double peak_rate =
        std::max(volume.history.peak_home_read_rate(),
                 is_peak_unknown ? kUnknownPeakFactor * volume.history.hourly_home_read_rate() : 0);
    const double weight =
        volume.is_resident && model.kind == PolicyKind::kAdaptive ? kResidentLoadWeight : 1;
    AddVolumeLoad(volume, weight * peak_rate / model.disk_costs.min_read_rate, cluster);
  }
  return cluster;
}

std::optional<HomeMove> StartMove(const ClusterModel& model, const SpaceMap& space,
                                  const RunLoad& run, DiskLoad& source, DiskLoad& target,
                                  absl::FunctionRef<bool(const RunLoad&)> can_evict,
                                  std::string_view reason) {
  const auto is_separate = [&](const RunLoad& moved, const DiskLoad& disk) {
    const auto other_homes = std::span(moved.placement().disks).subspan(1);
    return model.domains.AreSeparate(source.id.node, target.id.node)
               ? space.IsSeparate(disk.id.node, other_homes)
               : std::ranges::count(other_homes, disk.id.node, &DiskId::node) == 0;
  };
  if (!is_separate(run, target)) return std::nullopt;
  HomeMove move = {run.record().id, run.index, source.id, target.id, std::string(reason)};
  if (space.GetFreeSize(target.id) < run.size()) {
    // A burst spins up every disk of a volume and takes its nodes out of the shed reserve, so
    // evictions avoid adding either to it. Large volumes bring the fewest bursts for their space.
    const bool needs_core = run.volume->needs_core;
    const auto get_rank = [&](const RunLoad& other) {
      const NodeId outside_node = needs_core ? FindNodeOutsideCore(model, *other.volume) : 0;
      return std::tuple(
          outside_node != 0 && outside_node != source.id.node,
          needs_core && !std::ranges::count(source.runs, other.volume, &RunLoad::volume),
          needs_core ? UINT64_MAX - other.record().size : 0, other.GetDensity());
    };
    const RunLoad* evicted = nullptr;
    for (const RunLoad& other : target.runs) {
      if (!can_evict(other) || other.volume == run.volume ||
          other.size() > space.GetFreeSize(source.id) || !is_separate(other, source)) {
        continue;
      }
      if (evicted == nullptr || get_rank(other) < get_rank(*evicted)) evicted = &other;
    }
    if (evicted == nullptr) return std::nullopt;
    move = {evicted->record().id, evicted->index, target.id, source.id,
            "it frees space for another run"};
  }
  source.can_start_move = false;
  target.can_start_move = false;
  return move;
}

}  // namespace spindown
