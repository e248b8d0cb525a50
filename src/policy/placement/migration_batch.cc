#include "policy/placement/migration_batch.h"

#include <algorithm>

namespace spindown {
namespace {

// One boot for further moves, and one for the next catch-up.
constexpr double kMinCreditToLeave = 2;

}  // namespace

bool CanJoinMigrationBatch(const ClusterModel& model, DiskId home) {
  const NodeModel& node = model.nodes[home.node];
  // The budget accrues a boot again while the batch lasts.
  return model.GetDisk(home).is_usable && !node.is_evacuating &&
         (node.is_starting_or_running() || node.GetBootCredit() >= 0);
}

double EstimateBatchJoules(const ClusterModel& model, NodeId node) {
  if (model.nodes[node].is_starting_or_running()) return 0;
  double joules = 0;
  for (const DiskModel& disk : model.nodes[node].disks) {
    joules += (disk.power.spin_up_watts * ToSeconds(disk.power.spin_up_time)) +
              (disk.power.idle_watts * ToSeconds(model.config.node.boot_time)) +
              (disk.power.standby_watts * ToSeconds(kParameters.migration.min_batch_time));
  }
  return joules;
}

bool AddToMigrationBatch(ClusterModel& model, std::span<const DiskId> homes) {
  const auto can_join = [&](DiskId home) { return CanJoinMigrationBatch(model, home); };
  if (!std::ranges::all_of(homes, can_join)) return false;
  for (const DiskId home : homes) {
    if (model.IsPermanent(model.nodes[home.node])) continue;
    model.decisions.migration.last_move_times[home.node] = model.time;
  }
  return true;
}

bool IsHeldForMoves(const ClusterModel& model, DiskId disk) {
  return !model.cap && model.IsWithin(model.decisions.migration.disk_move_times[disk],
                                      kParameters.migration.disk_hold_time);
}

MigrationBatch PlanMigrationBatch(const ClusterModel& model) {
  MigrationBatch result = model.decisions.migration;
  result.demands = {};
  auto& times = result.last_move_times;
  if (std::ranges::none_of(times, [](const auto& time) { return time.has_value(); })) return result;
  for (const VolumeModel* volume : model.updated_volumes) {
    if (volume->has_regular_homes) continue;
    for (const HomeGroup& group : volume->layout.groups) {
      if (group.copy_targets.empty()) continue;
      for (const DiskId disk : group.readable_disks) {
        if (times[disk.node]) times[disk.node] = model.time;
      }
    }
  }
  const std::optional<TimePoint> latest_time = std::ranges::max(times);
  for (const NodeModel& node : model.nodes) {
    // A node that could not afford to join again stays until all moves have ended. At the peak, a
    // large cluster always has some.
    const bool must_stay =
        times[node.id] && !model.is_busy && node.GetBootCredit() < kMinCreditToLeave;
    if (!model.cap && node.is_usable &&
        model.IsWithin(must_stay ? latest_time : times[node.id],
                       kParameters.migration.batch_hold_time)) {
      result.demands.Raise(node.id, NodeDemand::kRepair);
    } else {
      times[node.id].reset();
    }
  }
  return result;
}

}  // namespace spindown
