#pragma once

#include <map>
#include <string>
#include <vector>

#include "controller/membership/gateway_registry.h"
#include "controller/state/leader_context.h"
#include "metadata/feature_level.h"

namespace spindown {

// Raises the cluster's feature level to that of this release once every node, gateway and standby
// controller supports it. A server that is off counts with the level of its last boot.
class FeatureLevelTracker {
 public:
  FeatureLevelTracker(LeaderContext& context, const GatewayRegistry& gateways)
      : context_(context), gateways_(gateways) {}

  // Fails with kUnsupportedVersion if this release does not support the cluster's level.
  Task<Result<>> Load();
  void RecordStandby(uint32_t feature_level);

  uint32_t level() const { return level_; }
  // Returns the names of the members that support a lower level than this release.
  std::vector<std::string> ListOutdatedMembers() const;

 private:
  Task<> RaiseLevel();

  LeaderContext& context_;
  const GatewayRegistry& gateways_;
  uint32_t level_ = FeatureLevelRecord().level;
  TimePoint outdated_standby_expiry_time_;
  TaskScope tasks_;
};

}  // namespace spindown
