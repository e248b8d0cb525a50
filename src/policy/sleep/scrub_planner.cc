#include "policy/sleep/scrub_planner.h"

#include <algorithm>

#include "base/scrub_schedule.h"

namespace spindown {
namespace {

bool HasData(const ClusterModel& model, const DiskModel& disk) {
  return disk.has_homes ||
         (model.nodes[disk.id.node].has_streams && disk.report.live_log_bytes > 0);
}

// A running node reports no time that is in the future of its own clock.
bool HasClockAhead(const ClusterModel& model, const ScrubSchedule& schedule,
                   const DiskModel& disk) {
  const std::optional<WallTime> time = disk.report.verified_time;
  return IsSpinning(disk.report.state) && time && schedule.IsFarInFuture(*time, model.wall_time);
}

}  // namespace

ScrubPlan PlanScrubs(const ClusterModel& model) {
  const ScrubSchedule schedule(model.config.node.scrub_period, model.config.time_scale);
  const auto is_due = [&](const DiskModel& disk) {
    const std::optional<WallTime> time = disk.report.verified_time;
    return schedule.is_enabled() && disk.is_usable && HasData(model, disk) &&
           (!time || schedule.IsDue(*time, model.wall_time));
  };
  const auto is_urgent = [&](const DiskModel& disk) {
    const std::optional<WallTime> time = disk.report.verified_time;
    return is_due(disk) && (time ? schedule.IsUrgent(*time, model.wall_time)
                                 : model.nodes[disk.id.node].age / model.config.time_scale >=
                                       schedule.GetUnknownAgeTimeout());
  };

  ScrubPlan result;
  const auto needs_power = [&](const NodeModel& node) {
    return std::max(model.GetDemand(node), result.demands[node.id]) == NodeDemand::kNone;
  };
  size_t powered_count = 0;
  const auto demand_node = [&](const NodeModel& node) {
    if (needs_power(node)) ++powered_count;
    result.demands.Raise(node.id, NodeDemand::kScrub);
  };
  for (const NodeModel& node : model.nodes) {
    for (const DiskModel& disk : node.disks) {
      if (!model.decisions.scrub.is_scrubbing[disk.id] || !is_due(disk)) continue;
      result.is_scrubbing[disk.id] = true;
      // A node whose clock stays ahead never ends its scrub, and must not block the others.
      if (HasClockAhead(model, schedule, disk)) result.demands.Raise(node.id, NodeDemand::kScrub);
      demand_node(node);
    }
  }
  const size_t max_powered_count =
      DivideRoundingUp(model.nodes.size(), kParameters.nodes.servers_per_scrub);
  for (const NodeModel& node : model.nodes) {
    if (std::ranges::none_of(node.disks, is_urgent)) continue;
    if (needs_power(node) && powered_count >= max_powered_count) continue;
    // The disks that would become urgent soon share the boot.
    for (const DiskModel& disk : node.disks) result.is_scrubbing[disk.id] = is_due(disk);
    demand_node(node);
  }
  return result;
}

}  // namespace spindown
