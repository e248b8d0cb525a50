#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace spindown {

// Why a disk draws power; see docs/evaluation/energy-causes.md. Of several causes, the first one
// counts. The energy ledger stores the names, so values may be reordered but not renamed.
enum class EnergyCause : uint8_t {
  kSettings,     // The class `latency`, `volume wake`, or a policy or setting that forbids sleep.
  kReads,        // The serving home of a volume that is being read.
  kForecast,     // The same, of a volume whose schedule forecasts reads.
  kNewVolumes,   // Of a volume that has not been observed for long enough.
  kReadLoad,     // A second home that shares the reads of an overloaded volume.
  kLogs,         // It takes appends, or holds records that reads need.
  kStallBudget,  // Its volumes are idle, but their expected stalls exceed the budget.
  kMigration,    // Includes repair.
  kReclaim,
  kScrub,
  kCycleBudget,
  kIdleTimeout,  // No plan holds it: it spins until its timeout, or is spinning down.
  kReserve,      // Its server is powered only for the shed reserve.
  kBoots,        // Its server boots or shuts down.
  kStandby,      // It is in standby, or its slot is off.
};

constexpr auto GetEnumNames(EnergyCause /*tag*/) {
  return std::to_array<std::string_view>({"settings", "reads", "forecast", "new_volumes",
                                          "read_load", "logs", "stall_budget", "migration",
                                          "reclaim", "scrub", "start_stop_budget", "idle_timeout",
                                          "reserve", "boots", "standby"});
}

}  // namespace spindown
