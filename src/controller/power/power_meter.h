#pragma once

#include <map>
#include <set>

#include "controller/state/leader_context.h"
#include "controller/telemetry/energy_ledger.h"

namespace spindown {

// Polls the BMCs, and stores their readings in the ClusterState and the EnergyLedger.
class PowerMeter {
 public:
  PowerMeter(LeaderContext& context, EnergyLedger& ledger) : context_(context), ledger_(ledger) {}

  void StartPolling() { tasks_.Spawn(PollPeriodically()); }
  // Requests a reading from every BMC, and waits for them until `deadline`.
  Task<> CollectReadings(TimePoint deadline);
  // Requests a new reading and waits for it. Keeps the last reading on failure.
  Task<> ReadNode(NodeEntry& node);

  // These fall back on the configured values without a reading. A pending boot counts in full.
  double GetNodeWatts(const NodeEntry& node) const;
  double GetClusterWatts() const;
  double GetBootWatts(const NodeEntry& node) const;
  // The watts that a cap reserves for `node` beyond those of a server that is off.
  double GetReservedWatts(const NodeEntry& node) const;
  // True if there is a cap, and the powered servers together with `node` exceed it.
  bool WouldExceedCap(const NodeEntry& node) const;

 private:
  Duration GetPollInterval(const NodeEntry& node) const;
  Task<> PollNode(NodeEntry& node);
  Task<> PollPeriodically();

  LeaderContext& context_;
  EnergyLedger& ledger_;
  std::map<NodeId, TimePoint> poll_times_;
  std::set<NodeId> pending_nodes_;
  WaitQueue completed_;
  TaskScope tasks_;
};

}  // namespace spindown
