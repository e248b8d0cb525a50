#pragma once

#include <nlohmann/json_fwd.hpp>

#include <optional>
#include <set>

#include "metadata/copy_rule.h"
#include "simulator/cluster/simulated_cluster.h"

namespace spindown {

// Measures the time from the last fault until every run has all its copies.
class RepairTimer {
 public:
  explicit RepairTimer(SimulatedCluster& cluster) : cluster_(cluster) {}

  // From now on the homes on `unit` are no copies, whether or not the leader knows that.
  void ExcludeUnit(StorageUnit unit) { excluded_units_.insert(unit); }
  void RecordFault();
  // Adds `repair_seconds` if a run has lacked a copy. It is null if one still does.
  void AddToReport(nlohmann::ordered_json& report) const;

 private:
  // Unset without a leader.
  std::optional<bool> HasDegradedRun() const;
  Task<> MonitorRuns();

  SimulatedCluster& cluster_;
  std::set<StorageUnit> excluded_units_;
  TimePoint fault_time_;
  bool has_repair_ = false;
  std::optional<TimePoint> end_time_;  // Of the last repair.
  TaskScope monitor_;
};

}  // namespace spindown
