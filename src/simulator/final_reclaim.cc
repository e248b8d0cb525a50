#include "simulator/final_reclaim.h"

#include <utility>

namespace spindown {

uint64_t SumRemainingCopyBytes(const ClusterObservation& cluster) {
  uint64_t copy_bytes = 0;
  for (const auto& [id, volume] : cluster.volumes) {
    for (const HomeDiskReport& disk : volume.report->home_disks) copy_bytes += disk.copy_bytes;
  }
  return copy_bytes;
}

Task<uint64_t> ReclaimEverything(SimulatedCluster& cluster) {
  constexpr Duration kProgressTimeout = 30min;
  Clock& clock = cluster.world().clock();
  std::pair lowest_backlog(UINT64_MAX, UINT64_MAX);
  TimePoint deadline = clock.GetTime() + kProgressTimeout;
  while (true) {
    Leader* leader = co_await cluster.WaitForLeader();
    leader->SetReclaimAll(true);
    std::ignore = co_await leader->RefreshReports();
    leader = co_await cluster.WaitForLeader();

    uint64_t offloaded_bytes = 0;
    bool is_total_known = true;  // A recovering manager reports no off-loaded bytes.
    for (const auto& [id, volume] : leader->observation().volumes) {
      offloaded_bytes += volume.report->offloaded_bytes;
      is_total_known &= volume.report->phase == ManagerPhase::kServing;
    }
    const std::pair backlog(offloaded_bytes, SumRemainingCopyBytes(leader->observation()));
    if (is_total_known && backlog < lowest_backlog) {
      lowest_backlog = backlog;
      deadline = clock.GetTime() + kProgressTimeout;
    }
    if (lowest_backlog.first == 0 || clock.GetTime() >= deadline) co_return offloaded_bytes;
    co_await clock.SleepFor(1s);
  }
}

}  // namespace spindown
