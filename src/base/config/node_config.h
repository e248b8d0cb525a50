#pragma once

#include "base/config/setting_visitor.h"

namespace spindown {

struct NodeConfig {
  uint32_t disk_count = 12;
  // Cuts the write latency to a tenth. Off because the reference server has no flash, and the
  // device saves no energy. Set it to model servers that have one. See journal/flash-logs.md.
  bool has_flash_log = false;
  uint64_t memory_size = 4 * kGiB;
  uint64_t cache_size = 4 * kGiB;
  Duration boot_time = 60s;
  Duration shutdown_time = 7s;
  double idle_watts = 95;
  double boot_watts = 120;
  double off_watts = 10;
  Duration heartbeat_interval = 500ms;
  Duration garbage_collection_interval = 10min;
  Duration scrub_period = 30 * 24h;
  double max_copy_mib_per_second = 1000;  // 84% of 10 Gbit/s.

  // Of a simulated server. Its flash device follows its disks.
  uint32_t GetDeviceCount() const { return disk_count + (has_flash_log ? 1 : 0); }

  void VisitSettings(SettingVisitor& visitor) {
    visitor.VisitCount("node.disk_count", disk_count, {1, 64}, "Disks in a server.");
    visitor.VisitFlag("node.flash_log", has_flash_log,
                      "A server with simulated disks also has a flash device for its log.");
    visitor.VisitSize("node.memory_size", memory_size, {512 * kMiB, kTiB},
                      "Memory of a node for its caches, buffers, checksums, maps and indexes.");
    visitor.VisitSize("node.cache_size", cache_size, {0, kTiB},
                      "Largest part of node.memory_size for cached reads and buffered writes.");
    visitor.VisitDuration("node.boot_seconds", boot_time, {0s, 1h}, "Boot time of a server.");
    visitor.VisitDuration("node.shutdown_seconds", shutdown_time, {0s, 1h},
                          "Shutdown time of a server.");
    visitor.VisitNumber("node.idle_watts", idle_watts, {0, 1e5},
                        "Power of a running server without its disks.");
    visitor.VisitNumber("node.boot_watts", boot_watts, {0, 1e5},
                        "Power of a booting server without its disks.");
    visitor.VisitNumber("node.off_watts", off_watts, {0, 1e5}, "Power of a server that is off.");
    visitor.VisitDuration("node.heartbeat_interval_ms", heartbeat_interval, {10ms, 1min},
                          "Time between the reports of a node to the controller.");
    visitor.VisitDuration(
        "node.garbage_collection_interval_seconds", garbage_collection_interval, {1s, 24h},
        "Mean time between the checks of a node for unlisted log records and homes.");
    visitor.VisitDuration(
        "node.scrub_period_seconds", scrub_period, {0s, 365 * 24h},
        "Time in which every copy of the data is verified. 0 disables scrubbing.");
    visitor.VisitNumber("node.max_copy_mib_per_second", max_copy_mib_per_second, {0, 1e6},
                        "Rate at which a node sends, and at which it receives, the data of repairs "
                        "and migrations. Keep it below that of its link. 0 disables the limit.");
  }
};

}  // namespace spindown
