#pragma once

#include <cmath>
#include <initializer_list>
#include <string>
#include <vector>

#include "simulator/cluster/simulated_cluster.h"

namespace spindown::fault_simulation {

// The cluster and the load of one seed.
struct Scenario {
  SimulatedClusterOptions cluster;
  std::vector<VolumeSpecification> volumes;  // The volume at index i gets the ID i + 1.
  uint32_t gateway_count = 0;
  uint64_t max_request_size = 0;
  double write_fraction = 0;
  double zeroing_fraction = 0;  // Of the writes.
  Duration max_client_idle_time{};
  Duration fault_phase_duration{};
  Duration max_fault_interval{};
  bool checks_plans = false;  // It doubles the cost of each plan.
  bool has_snapshots = false;
};

Scenario DrawScenario(Random& random);
std::string DescribeScenario(const Scenario& scenario);

std::string DrawPolicyName(Random& random);

template <typename T>
T DrawChoice(Random& random, std::initializer_list<T> choices) {
  return choices.begin()[random.DrawBelow(choices.size())];
}

// Log-uniform, so that every order of magnitude is equally likely.
inline Duration DrawDuration(Random& random, Duration minimum, Duration maximum) {
  return FromSeconds(ToSeconds(minimum) *
                     std::pow(ToSeconds(maximum) / ToSeconds(minimum), random.DrawFraction()));
}

}  // namespace spindown::fault_simulation
