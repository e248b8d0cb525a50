#include "simulator/final_reclaim.h"

namespace spindown {

Task<uint64_t> ReclaimEverything(SimulatedCluster& cluster) {
  constexpr Duration kProgressTimeout = 30min;
  Clock& clock = cluster.world().clock();
  uint64_t lowest_offloaded_bytes = UINT64_MAX;
  TimePoint deadline = clock.GetTime() + kProgressTimeout;
  while (true) {
    Leader* leader = co_await cluster.WaitForLeader();
    leader->SetReclaimAll(true);
    std::ignore = co_await leader->RefreshReports();
    leader = co_await cluster.WaitForLeader();

    uint64_t offloaded_bytes = 0;
    bool is_total_known = true;  // A recovering manager reports no off-loaded bytes.
    for (const auto& [id, volume] : leader->observation().volumes) {
      offloaded_bytes += volume.report.offloaded_bytes;
      is_total_known &= volume.report.phase == ManagerPhase::kServing;
    }
    if (is_total_known && offloaded_bytes < lowest_offloaded_bytes) {
      lowest_offloaded_bytes = offloaded_bytes;
      deadline = clock.GetTime() + kProgressTimeout;
    }
    if (lowest_offloaded_bytes == 0 || clock.GetTime() >= deadline) co_return offloaded_bytes;
    co_await clock.SleepFor(1s);
  }
}

}  // namespace spindown
