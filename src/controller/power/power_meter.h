#pragma once

#include <map>
#include <set>
#include <vector>

#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/power_limits.h"
#include "controller/telemetry/energy_ledger.h"
#include "controller/telemetry/event_log.h"
#include "power/bmc_client.h"

namespace spindown {

// Polls the BMCs, and stores their readings in the ClusterState and the EnergyLedger. It is the
// only user of the BmcClient, and neither meters nor resets a server that fails CheckBmcIdentity.
class PowerMeter {
 public:
  PowerMeter(const LeaderEnvironment& environment, BmcClient& bmc, EventLog& events,
             ClusterState& cluster, const PowerLimits& limits, EnergyLedger& ledger)
      : environment_(environment),
        bmc_(bmc),
        events_(events),
        cluster_(cluster),
        limits_(limits),
        ledger_(ledger) {}

  void StartPolling() { tasks_.Spawn(PollPeriodically()); }
  // Requests a reading from every BMC, and waits for them until `deadline`.
  Task<> CollectReadings(TimePoint deadline);
  // Requests a new reading and waits for it. Keeps the last reading on failure.
  Task<> ReadNode(NodeEntry& node);

  // Fails unless the BMC of `node` is accepted. Suspends only if there is no reading yet.
  Task<Result<>> VerifyBmc(NodeEntry& node);
  // Sends nothing if VerifyBmc fails.
  Task<Result<>> ResetServer(NodeEntry& node, ResetType type);

  // The powered servers whose watts are unknown, and therefore estimated.
  std::vector<NodeId> FindUnmeteredNodes() const;
  // Without a reading, these use the configured watts or the last metered ones, whichever are
  // higher. A pending boot counts in full.
  double GetNodeWatts(const NodeEntry& node) const;
  double GetClusterWatts() const;
  double GetBootWatts(const NodeEntry& node) const;
  // The watts that a cap reserves beyond those of a server that is off: for a powered `node` in its
  // current state, and for a boot of it.
  double GetReservedWatts(const NodeEntry& node) const;
  double GetReservedBootWatts(const NodeEntry& node) const;
  // True if there is a cap, and the other powered servers and a boot of `node` exceed it.
  bool WouldExceedCap(const NodeEntry& node) const;

 private:
  Duration GetPollInterval(const NodeEntry& node) const;
  Task<> PollNode(NodeEntry& node);
  void StoreReading(NodeEntry& node, Result<BmcReading> reading, TimePoint reading_time);
  Task<> PollPeriodically();

  const LeaderEnvironment& environment_;
  BmcClient& bmc_;
  EventLog& events_;
  ClusterState& cluster_;
  const PowerLimits& limits_;
  EnergyLedger& ledger_;
  std::map<NodeId, TimePoint> poll_times_;
  std::set<NodeId> pending_nodes_;
  WaitQueue completed_;
  TaskScope tasks_;
};

}  // namespace spindown
