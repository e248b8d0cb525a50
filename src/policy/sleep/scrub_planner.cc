#include "policy/sleep/scrub_planner.h"

#include <algorithm>

#include "base/scrub_schedule.h"

namespace spindown {
namespace {

// One in this many servers may be powered only for its scrub.
constexpr size_t kServersPerScrub = 8;

bool IsScrubbing(const NodeModel& node) {
  return std::ranges::any_of(node.disks, &DiskModel::is_needed_for_scrub);
}

}  // namespace

void PlanScrubs(ClusterModel& model) {
  const ScrubSchedule schedule(model.config.node.scrub_period, model.config.time_scale);
  const auto is_due = [&](const DiskModel& disk) {
    const std::optional<WallTime> time = disk.report.verified_time;
    return schedule.is_enabled() && disk.is_usable && disk.has_homes &&
           (!time || schedule.IsDue(*time, model.wall_time));
  };
  const auto is_urgent = [&](const DiskModel& disk) {
    const std::optional<WallTime> time = disk.report.verified_time;
    return is_due(disk) && (time ? schedule.IsUrgent(*time, model.wall_time)
                                 : model.nodes[disk.id.node].age / model.config.time_scale >=
                                       schedule.GetUnknownAgeTimeout());
  };

  size_t powered_count = 0;
  const auto demand_node = [&](NodeModel& node) {
    if (node.demand == NodeDemand::kNone) ++powered_count;
    node.RaiseDemand(NodeDemand::kScrub);
  };
  for (NodeModel& node : model.nodes) {
    for (DiskModel& disk : node.disks) disk.is_needed_for_scrub &= is_due(disk);
    if (IsScrubbing(node)) demand_node(node);
  }
  const size_t max_powered_count = DivideRoundingUp(model.nodes.size(), kServersPerScrub);
  for (NodeModel& node : model.nodes) {
    if (std::ranges::none_of(node.disks, is_urgent)) continue;
    if (node.demand == NodeDemand::kNone && powered_count >= max_powered_count) continue;
    // The disks that would become urgent soon share the boot.
    for (DiskModel& disk : node.disks) disk.is_needed_for_scrub = is_due(disk);
    demand_node(node);
  }
}

}  // namespace spindown
