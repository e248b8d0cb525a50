#pragma once

#include <map>
#include <string>
#include <vector>

#include "controller/election/leader_store.h"
#include "controller/membership/gateway_registry.h"
#include "controller/membership/history_gate.h"
#include "controller/membership/journal_distributor.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/telemetry/event_log.h"
#include "metadata/feature_level.h"

namespace spindown {

// Raises the cluster's feature level to that of this release once every node, gateway and standby
// controller supports it. A server that is off counts with the level of its last boot.
class FeatureLevelTracker {
 public:
  FeatureLevelTracker(const LeaderEnvironment& environment, LeaderStore& store, EventLog& events,
                      const ClusterState& cluster, const HistoryGate& history,
                      const GatewayRegistry& gateways, JournalDistributor& journals)
      : environment_(environment),
        store_(store),
        events_(events),
        cluster_(cluster),
        history_(history),
        gateways_(gateways),
        journals_(journals) {}

  // Fails with kUnsupportedVersion if this release does not support the cluster's level.
  Task<Result<>> Load();
  void RecordStandby(uint32_t feature_level);

  uint32_t level() const { return level_; }
  // Returns the names of the members that support a lower level than this release.
  std::vector<std::string> ListOutdatedMembers() const;

 private:
  Task<> RaiseLevel();

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  EventLog& events_;
  const ClusterState& cluster_;
  const HistoryGate& history_;
  const GatewayRegistry& gateways_;
  JournalDistributor& journals_;
  uint32_t level_ = FeatureLevelRecord().level;
  TimePoint outdated_standby_expiry_time_;
  TaskScope tasks_;
};

}  // namespace spindown
