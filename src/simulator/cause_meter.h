#pragma once

#include <vector>

#include "controller/telemetry/energy_attribution.h"
#include "simulator/cluster/simulated_cluster.h"

namespace spindown {

// Divides the metered energy since its construction by the causes in the leader's plans. It reads
// the true meters, so unlike the energy ledger it misses nothing while a BMC or the leader is down.
class CauseMeter {
 public:
  struct Totals {
    JoulesByCause disk_joules = MakeJoulesByCause();
    // What the servers that were powered only for the shed reserve drew beyond their state when
    // off.
    double reserve_disk_joules = 0;
    double reserve_cluster_joules = 0;
  };

  // `cluster` must outlive the meter.
  explicit CauseMeter(SimulatedCluster& cluster);

  // Attributes the energy since the previous call. It also runs every few seconds.
  const Totals& Update();

 private:
  Task<> UpdatePeriodically();

  SimulatedCluster& cluster_;
  TimePoint update_time_;
  std::vector<BmcReading> readings_;  // Server by server.
  Totals totals_;
  TaskScope tasks_;
};

}  // namespace spindown
