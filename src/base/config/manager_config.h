#pragma once

#include "base/config/setting_visitor.h"

namespace spindown {

struct ManagerConfig {
  Duration request_timeout = 10min;
  Duration hedge_delay = 70ms;
  uint32_t max_map_entry_count = 8'000'000;
  uint64_t max_offloaded_size = 256 * kGiB;
  Duration lazy_reclaim_age = 15min;
  Duration commit_interval = 20s;
  Duration commit_spacing = 5ms;
  double write_buffer_fraction = 0.5;
  uint64_t cache_block_size = 64 * kKiB;
  uint64_t read_ahead_size = 64 * kKiB;
  // A limit keeps bursts of reclaim from delaying client requests. Off because it also bounds a
  // node's sustained write rate. Set it on links below 10 Gbit/s. See journal/scale.md.
  double max_reclaim_mib_per_second = 0;
  // Also protects a client that resends on an older connection. Off because a live migration then
  // fails unless QEMU has reconnect-delay. Set it if every client reconnects. See
  // journal/connection-order.md.
  bool fences_newer_connections = false;

  void VisitSettings(SettingVisitor& visitor) {
    visitor.VisitDuration("manager.request_timeout_seconds", request_timeout, {1s, 24h},
                          "Longest wait of a write for log space. Under a cap, also times the "
                          "exchange of a server for a waiting read.");
    visitor.VisitDuration("manager.hedge_delay_ms", hedge_delay, {1ms, 1s},
                          "Time after which a stalled append is repeated on another log pair.");
    visitor.VisitCount("manager.max_map_entry_count", max_map_entry_count, {16, 1'000'000'000},
                       "Logged ranges or untruncated records of a volume at which its writes wait "
                       "for reclaim. Bounds the time of a failover.");
    visitor.VisitSize("manager.max_offloaded_size", max_offloaded_size, {64 * kKiB, 1024 * kTiB},
                      "Logged data of a volume at which its writes wait for reclaim.");
    visitor.VisitDuration("manager.lazy_reclaim_age_seconds", lazy_reclaim_age, {1s, 24h},
                          "Longest time for which writes to a spinning home are batched.");
    visitor.VisitNumber("manager.max_reclaim_mib_per_second", max_reclaim_mib_per_second, {0, 1e6},
                        "Rate at which the managers of a node may reclaim. 0 disables the limit.");
    visitor.VisitDuration("manager.commit_interval_seconds", commit_interval, {1s, 1h},
                          "Delay of log truncation after reclaim, unless a log needs the space.");
    visitor.VisitDuration("manager.commit_spacing_ms", commit_spacing, {0ms, 1min},
                          "Mean time between the cluster's commits of progress for volumes that "
                          "write little. Each waits at most 10 minutes for that.");
    visitor.VisitNumber("manager.write_buffer_fraction", write_buffer_fraction, {0, 1},
                        "Largest share of the cache that holds writes awaiting reclaim.");
    visitor.VisitSize("manager.cache_block_size", cache_block_size, {4 * kKiB, kMiB},
                      "Unit of the read cache for rotating disks, rounded down to a power of two.");
    visitor.VisitSize("manager.read_ahead_size", read_ahead_size, {0, kMiB},
                      "Data read past a cache miss on a rotating disk; more if it is sequential.");
    visitor.VisitFlag(
        "manager.fence_newer_connections", fences_newer_connections,
        "A write also fences newer NBD connections. A migration target must then reconnect.");
  }
};

}  // namespace spindown
