#include "fault_simulation/outlier_checker.h"

namespace spindown::fault_simulation {
namespace {

constexpr Duration kCheckInterval = 1s;

}  // namespace

void OutlierChecker::CheckSlowUnits() {
  const TimePoint now = context_.clock.GetTime();
  if (now < next_check_time_) return;
  next_check_time_ = now + kCheckInterval;
  const Leader* const leader = context_.cluster.FindLeader();
  if (leader == nullptr) return;
  uint64_t disk_count = 0;
  uint64_t slow_disk_count = 0;
  uint64_t slow_node_count = 0;
  for (const auto& [id, node] : leader->observation().nodes) {
    disk_count += node.disks.size();
    slow_disk_count += node.slow_disk_indexes.size();
    if (node.is_slow) ++slow_node_count;
    for (const uint32_t index : node.slow_disk_indexes) {
      if (context_.cluster.GetServer(id).HasHadDiskFault(index)) continue;
      context_.ReportViolation("outliers: disk {} of {} is avoided, but has had no fault", index,
                               FormatNodeName(id));
    }
  }
  const uint32_t percent = leader->environment().config().controller.max_slow_percent;
  if (slow_node_count > DivideRoundingUp(leader->observation().nodes.size() * percent, 100) ||
      slow_disk_count > DivideRoundingUp(disk_count * percent, 100)) {
    context_.ReportViolation("outliers: {} nodes and {} disks exceed max_slow_percent={}",
                             slow_node_count, slow_disk_count, percent);
  }
}

}  // namespace spindown::fault_simulation
