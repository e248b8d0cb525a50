#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace spindown {

enum class WorkloadEventKind : uint8_t {
  kPowerCapPercent,
  kPowerCapClear,
  kKillNode,
  kPowerCut,
  kRestartNode,
  kFailDisk,
  kSlowDisk,
  kSlowNode,
  kDestroyNode,
  kDestroyRack,
  kAddRack,
  kDrainNode,
  kLoseRack,
};

constexpr auto GetEnumNames(WorkloadEventKind /*tag*/) {
  return std::to_array<std::string_view>({"power_cap_percent", "power_cap_clear", "kill_node",
                                          "power_cut", "restart_node", "fail_disk", "slow_disk",
                                          "slow_node", "destroy_node", "destroy_rack", "add_rack",
                                          "drain_node", "lose_rack"});
}

struct WorkloadEvent {
  Duration time{};  // From the start of the run.
  WorkloadEventKind kind = WorkloadEventKind::kPowerCapClear;
  double shed_percent = 0;    // For kPowerCapPercent.
  uint64_t target_index = 0;  // A node, disk or rack, modulo the count. kAddRack: its servers.
};

// Reads rows of `timestamp_us,event,argument` and returns them in time order. Pass
// WorkloadDescription::origin_timestamp_us. An error names the file, the line and the cause.
Result<std::vector<WorkloadEvent>> ReadEventFile(const std::string& path,
                                                 int64_t origin_timestamp_us);

}  // namespace spindown
