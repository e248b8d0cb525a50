#pragma once

#include <nlohmann/json.hpp>

#include <ostream>
#include <vector>

#include "simulator/energy_account.h"
#include "simulator/measurement/latency_recorder.h"

namespace spindown {

// One interval of a run; see "Timeline" in docs/evaluation/simulator.md.
struct TimelineRow {
  nlohmann::ordered_json values;       // Numbers by column name.
  std::vector<DiskState> disk_states;  // At the end of the interval, server by server.
  bool is_fault_window = false;
  bool has_reports = false;  // If false, the values that the nodes report are unknown.
};

// Writes `row` as a line of CSV and flushes it.
void WriteCsvRow(std::ostream& output, const TimelineRow& row, bool should_write_header);

// Of the logs of the running servers, as last reported to the leader.
struct LogUsage {
  double mean_fill_fraction = 0;
  double max_fill_fraction = 0;
  uint64_t live_bytes = 0;
};

LogUsage SummarizeLogs(const ClusterObservation& observation);

class TimelineSampler {
 public:
  // The run starts now. `cluster` must outlive the sampler.
  // Without `can_degrade` it visits no home, and `degraded_bytes` is 0.
  TimelineSampler(SimulatedCluster& cluster, bool can_degrade);

  // Describes the time since the previous row, in which `requests` completed. `causes` is
  // cumulative since the start of the run.
  TimelineRow SampleRow(const RequestStatistics& requests, JoulesByCause causes);

 private:
  void AddReportedValues(nlohmann::ordered_json& values);

  SimulatedCluster& cluster_;
  bool can_degrade_;
  TimePoint start_time_;
  MeterSnapshot previous_meters_;
  JoulesByCause previous_causes_;
  VolumeCounters previous_counters_;
};

}  // namespace spindown
