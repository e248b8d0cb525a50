#include "simulator/repair_timer.h"

#include <nlohmann/json.hpp>

#include <algorithm>

#include "controller/volumes/volume_status.h"

namespace spindown {
namespace {

constexpr Duration kPollInterval = 2s;
// The leader has noticed a failed node within this time.
constexpr Duration kDetectionTime = 2min;

}  // namespace

void RepairTimer::RecordFault() {
  fault_time_ = cluster_.world().clock().GetTime();
  if (monitor_.empty()) monitor_.Spawn(MonitorRuns());
}

void RepairTimer::AddToReport(nlohmann::ordered_json& report) const {
  if (!has_repair_) return;
  report["repair_seconds"] = nullptr;
  if (!end_time_ && HasDegradedRun().value_or(true)) return;
  const TimePoint end_time = end_time_.value_or(cluster_.world().clock().GetTime());
  report["repair_seconds"] = ToSeconds(std::max(end_time, fault_time_) - fault_time_);
}

std::optional<bool> RepairTimer::HasDegradedRun() const {
  const Leader* const leader = cluster_.FindLeader();
  if (leader == nullptr) return std::nullopt;
  const auto is_copy = [&](const HomeRecord& home) {
    return IsIntact(leader->cluster(), home) && !excluded_units_.contains({home.disk.node}) &&
           !excluded_units_.contains({home.disk.node, home.disk.index});
  };
  for (const auto& [id, volume] : leader->observation().volumes) {
    for (const RunState& run : volume.state.runs) {
      if (CountCopies(run.homes, is_copy) < volume.record->replica_count) return true;
    }
  }
  return false;
}

Task<> RepairTimer::MonitorRuns() {
  Clock& clock = cluster_.world().clock();
  do {
    co_await clock.SleepFor(kPollInterval);
    const std::optional<bool> is_degraded = HasDegradedRun();
    if (is_degraded == true) {
      has_repair_ = true;
      end_time_.reset();
    } else if (is_degraded && !end_time_) {
      end_time_ = clock.GetTime();
    }
  } while (!end_time_ || clock.GetTime() < fault_time_ + kDetectionTime);
}

}  // namespace spindown
