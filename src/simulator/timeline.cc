#include "simulator/timeline.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "base/text.h"
#include "controller/volumes/volume_status.h"
#include "metadata/copy_rule.h"

namespace spindown {
namespace {

double RoundForOutput(double value) { return std::round(value * 1e4) / 1e4; }

// The counters of the managers restart when the leader changes.
uint64_t SubtractSaturating(uint64_t current, uint64_t previous) {
  return current - std::min(current, previous);
}

void AddPlanValues(const PowerPlan& plan, nlohmann::ordered_json& values) {
  const auto count_volumes = [&](VolumePowerState state) {
    return std::ranges::count_if(
        plan.volumes, [&](const auto& entry) { return entry.second.power_state == state; });
  };
  values["active_volumes"] = count_volumes(VolumePowerState::kActive);
  values["reduced_volumes"] = count_volumes(VolumePowerState::kReduced);
  values["sleeping_volumes"] = count_volumes(VolumePowerState::kSleeping);
  values["reserve_servers"] = plan.shed_reserve.size();
}

// The size of the runs that lack a copy, as far as the leader knows.
uint64_t SumDegradedSizes(const Leader& leader) {
  const auto is_copy = [&](const HomeRecord& home) { return IsIntact(leader.cluster(), home); };
  uint64_t size = 0;
  for (const auto& [id, volume] : leader.observation().volumes) {
    const VolumeRecord& record = volume.record;
    for (size_t index = 0; index < std::min(record.runs.size(), volume.state.runs.size());
         ++index) {
      if (CountCopies(volume.state.runs[index].homes, is_copy) < record.replica_count) {
        size += record.runs[index].range.length;
      }
    }
  }
  return size;
}

}  // namespace

void WriteCsvRow(std::ostream& output, const TimelineRow& row, bool should_write_header) {
  std::vector<std::string> names;
  std::vector<std::string> cells;
  for (const auto& column : row.values.items()) {
    names.push_back(column.key());
    cells.push_back(column.value().dump());
  }
  if (should_write_header) output << fmt::format("{}\n", fmt::join(names, ","));
  output << fmt::format("{}\n", fmt::join(cells, ",")) << std::flush;
}

LogUsage SummarizeLogs(const ClusterObservation& observation) {
  LogUsage usage;
  double total_fill = 0;
  uint64_t log_count = 0;
  for (const auto& [id, node] : observation.nodes) {
    if (node.power_state != NodePowerState::kOn) continue;
    for (const DiskReport& disk : node.disks) {
      ++log_count;
      total_fill += disk.log_fill_fraction;
      usage.max_fill_fraction = std::max(usage.max_fill_fraction, disk.log_fill_fraction);
      usage.live_bytes += disk.live_log_bytes;
    }
  }
  usage.mean_fill_fraction = total_fill / std::max<uint64_t>(log_count, 1);
  return usage;
}

TimelineSampler::TimelineSampler(SimulatedCluster& cluster, bool can_degrade)
    : cluster_(cluster),
      can_degrade_(can_degrade),
      start_time_(cluster.world().clock().GetTime()),
      previous_meters_(ReadClusterMeters(cluster)) {}

TimelineRow TimelineSampler::SampleRow(const RequestStatistics& requests, JoulesByCause causes) {
  MeterSnapshot meters = ReadClusterMeters(cluster_);
  previous_meters_.disks.resize(meters.disks.size());  // For added servers.
  const double seconds = ToSeconds(meters.time - previous_meters_.time);
  TimelineRow row;
  row.values = {
      {"hours", RoundForOutput(ToSeconds(meters.time - start_time_) / ToSeconds(1h))},
      {"disk_watts", RoundForOutput((meters.disk_joules - previous_meters_.disk_joules) / seconds)},
      {"cluster_watts",
       RoundForOutput((meters.cluster_joules - previous_meters_.cluster_joules) / seconds)},
      {"powered_servers", std::ranges::count_if(cluster_.servers(), &SimulatedServer::IsPowered)}};

  uint64_t spin_up_count = 0;
  for (size_t index = 0; index < meters.disks.size(); ++index) {
    row.disk_states.push_back(meters.disks[index].state);
    spin_up_count +=
        meters.disks[index].spin_up_count - previous_meters_.disks[index].spin_up_count;
  }
  for (uint8_t state = 0; const std::string_view name : GetEnumNames(DiskState{})) {
    row.values[fmt::format("{}_disks", name)] =
        std::ranges::count(row.disk_states, static_cast<DiskState>(state++));
  }
  row.values["spin_up_count"] = spin_up_count;
  row.values.update(ConvertToJson(requests));
  row.values["unaffected_max_ms"] =
      RoundForOutput(1000 * ToSeconds(requests.max_unaffected_latency));
  AddReportedValues(row.values);
  const Leader* const leader = cluster_.FindLeader();
  row.has_reports =
      leader != nullptr && std::ranges::any_of(leader->observation().nodes, [](const auto& entry) {
        return entry.second.power_state == NodePowerState::kOn;
      });
  for (const auto& [cause, joules] : causes) {
    row.values[fmt::format("{}_watts", FormatEnum(cause))] =
        RoundForOutput((joules - previous_causes_[cause]) / seconds);
  }
  previous_causes_ = std::move(causes);
  previous_meters_ = std::move(meters);
  return row;
}

void TimelineSampler::AddReportedValues(nlohmann::ordered_json& values) {
  const Leader* leader = cluster_.FindLeader();
  const ClusterObservation empty_observation;
  const PowerPlan empty_plan;
  const ClusterObservation& observation = leader ? leader->observation() : empty_observation;

  VolumeCounters counters;
  uint64_t offloaded_bytes = 0;
  for (const auto& [id, volume] : observation.volumes) {
    counters.home_read_count += volume.report->counters.home_read_count;
    counters.stalled_read_count += volume.report->counters.stalled_read_count;
    offloaded_bytes += volume.report->offloaded_bytes;
  }
  values["home_read_count"] =
      SubtractSaturating(counters.home_read_count, previous_counters_.home_read_count);
  values["stalled_read_count"] =
      SubtractSaturating(counters.stalled_read_count, previous_counters_.stalled_read_count);
  values["offloaded_bytes"] = offloaded_bytes;
  previous_counters_ = counters;
  const LogUsage logs = SummarizeLogs(observation);
  values["mean_log_fill"] = RoundForOutput(logs.mean_fill_fraction);
  values["max_log_fill"] = RoundForOutput(logs.max_fill_fraction);
  values["live_log_bytes"] = logs.live_bytes;
  values["degraded_bytes"] = leader && can_degrade_ ? SumDegradedSizes(*leader) : 0;
  AddPlanValues(leader ? leader->plan() : empty_plan, values);
}

}  // namespace spindown
