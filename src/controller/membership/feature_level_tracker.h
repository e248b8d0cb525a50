#pragma once

#include <map>
#include <string>
#include <vector>

#include "controller/election/leader_store.h"
#include "controller/membership/gateway_registry.h"
#include "controller/membership/history_gate.h"
#include "controller/membership/journal_distributor.h"
#include "controller/state/cluster_state.h"
#include "controller/telemetry/event_log.h"
#include "metadata/feature_level.h"

namespace spindown {

// Raises the cluster's feature level to that of this release. No process of an earlier release can
// then start or lead. One that still runs has another wire format version, so it counts as failed.
class FeatureLevelTracker {
 public:
  FeatureLevelTracker(LeaderStore& store, EventLog& events, const ClusterState& cluster,
                      HistoryGate& history, const GatewayRegistry& gateways,
                      JournalDistributor& journals)
      : store_(store),
        events_(events),
        cluster_(cluster),
        history_(history),
        gateways_(gateways),
        journals_(journals) {}

  // Must precede every other commit of the term. Fails with kUnsupportedVersion if this release
  // does not support the cluster's level.
  Task<Result<>> Load();

  // Returns the names of the nodes and gateways whose last start was with an earlier release.
  std::vector<std::string> ListOutdatedMembers() const;

 private:
  Task<> PublishLevel();

  LeaderStore& store_;
  EventLog& events_;
  const ClusterState& cluster_;
  HistoryGate& history_;
  const GatewayRegistry& gateways_;
  JournalDistributor& journals_;
  TaskScope tasks_;
};

}  // namespace spindown
