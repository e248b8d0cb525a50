#include "controller/membership/feature_level_tracker.h"

namespace spindown {

Task<Result<>> FeatureLevelTracker::Load() {
  std::optional<FeatureLevelRecord> record;
  if (Result<> loaded = co_await store_.LoadSingleton(record); !loaded) co_return loaded;
  if (record && record->level >= kSupportedFeatureLevel) {
    co_return CheckFeatureLevel(record->level, kSupportedFeatureLevel);
  }
  record = {kSupportedFeatureLevel};
  const auto saved = co_await store_.SaveSingleton(record);
  if (!saved) co_return ForwardError(saved);
  tasks_.Spawn(PublishLevel());
  co_return {};
}

std::vector<std::string> FeatureLevelTracker::ListOutdatedMembers() const {
  std::vector<std::string> names;
  for (const auto& [id, node] : cluster_.nodes()) {
    const NodeRecord& record = node.observation.record;
    if (!record.is_removed && record.feature_level < kSupportedFeatureLevel) {
      names.push_back(FormatNodeName(id));
    }
  }
  for (const auto& [name, gateway] : gateways_.gateways()) {
    if (gateway.identity.feature_level < kSupportedFeatureLevel) names.push_back(name);
  }
  return names;
}

Task<> FeatureLevelTracker::PublishLevel() {
  while (!co_await history_.WaitUntilConfirmed()) {
  }
  events_.RecordEvent("feature_level_raised", kClusterSubject,
                      fmt::format("the cluster has feature level {}", kSupportedFeatureLevel));
  // A restore must not lower the level.
  std::ignore = co_await journals_.DistributeKeys({MakeKey<FeatureLevelRecord>("")});
}

}  // namespace spindown
