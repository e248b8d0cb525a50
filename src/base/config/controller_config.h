#pragma once

#include "base/config/setting_visitor.h"

namespace spindown {

struct ControllerConfig {
  Duration failure_timeout = 1750ms;
  Duration election_timeout = 2s;
  Duration reset_delay = 30s;
  Duration repair_delay = 15min;
  Duration rack_repair_delay = 4h;
  Duration off_check_interval = 11h;  // Leaves an hour for the queue of checks.
  Duration boot_interval = 200ms;
  Duration emergency_hold_time = 10min;
  uint32_t max_concurrent_recoveries = 4096;
  uint32_t handovers_per_second = 16;
  uint32_t max_slow_percent = 5;
  bool allows_majority_cold_start = false;
  Duration min_plan_interval{};
  uint64_t latency_history_size = 8 * kGiB;

  void VisitSettings(SettingVisitor& visitor) {
    visitor.VisitDuration("controller.failure_timeout_ms", failure_timeout, {100ms, 10min},
                          "Time without a heartbeat after which a node is marked failed.");
    visitor.VisitDuration("controller.election_timeout_ms", election_timeout, {100ms, 10min},
                          "Time without a renewal after which a standby controller takes over. "
                          "Half of it if the leader is also unreachable.");
    visitor.VisitDuration("controller.reset_delay_seconds", reset_delay, {1s, 8760h},
                          "Time from the failure of a node to its reset through the BMC. "
                          "Not divided by cluster.time_scale.");
    visitor.VisitDuration("controller.repair_delay_seconds", repair_delay, {0s, 8760h},
                          "Time from the failure of a node to the rebuild of its homes elsewhere.");
    visitor.VisitDuration(
        "controller.rack_repair_delay_seconds", rack_repair_delay, {0s, 8760h},
        "Time from the outage of a whole rack to the rebuild of its homes elsewhere.");
    visitor.VisitDuration("controller.off_check_interval_seconds", off_check_interval, {10s, 8760h},
                          "Longest time for which a server stays off before it boots to show that "
                          "it and its disks still work.");
    visitor.VisitDuration("controller.boot_interval_ms", boot_interval, {0ms, 10min},
                          "Shortest time between the power-on commands for two servers.");
    visitor.VisitDuration(
        "controller.emergency_hold_seconds", emergency_hold_time, {1s, 8760h},
        "Time after the deadline and the last renewal of an emergency at which a controller that "
        "still runs boots the cluster. Not divided by cluster.time_scale.");
    visitor.VisitCount("controller.max_concurrent_recoveries", max_concurrent_recoveries,
                       {1, 100000}, "Volume managers that may recover at the same time.");
    visitor.VisitCount("controller.handovers_per_second", handovers_per_second, {1, 100000},
                       "Rate limit of manager moves that no failure or power-off requires.");
    visitor.VisitCount("controller.max_slow_percent", max_slow_percent, {0, 25},
                       "Share of the nodes, and of the disks, that may be avoided as slow at the "
                       "same time, rounded up. 0 disables the detection.");
    visitor.VisitDuration("controller.min_plan_interval_ms", min_plan_interval, {0s, 1min},
                          "Least time from one plan to the next. It saves processor time, and "
                          "delays every step of a boot, a shed or a failover.");
    visitor.VisitSize("controller.latency_history_size", latency_history_size, {kMiB, kTiB},
                      "Disk space in which each controller keeps the latency history of the "
                      "volumes, for at most seven days.");
    visitor.VisitFlag(
        "controller.allow_majority_cold_start", allows_majority_cold_start,
        "Serve after one cold start although a whole rack is absent, or a minority of "
        "nodes in several racks. If etcd was rolled back, reads can then be stale. "
        "That cold start sets it to false.");
  }
};

}  // namespace spindown
