#include "controller/membership/feature_level_tracker.h"

namespace spindown {
namespace {

// Also the time in which each running standby controller probes a new leader.
constexpr Duration kCheckInterval = 10s;

}  // namespace

Task<Result<>> FeatureLevelTracker::Load() {
  std::optional<FeatureLevelRecord> record;
  if (Result<> loaded = co_await store_.LoadSingleton(record); !loaded) co_return loaded;
  if (record) level_ = record->level;
  if (level_ < kSupportedFeatureLevel) tasks_.Spawn(RaiseLevel());
  co_return CheckFeatureLevel(level_, kSupportedFeatureLevel);
}

void FeatureLevelTracker::RecordStandby(uint32_t feature_level) {
  if (feature_level >= kSupportedFeatureLevel) return;
  outdated_standby_expiry_time_ = environment_.GetTime() + kCheckInterval;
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
  if (environment_.GetTime() < outdated_standby_expiry_time_) {
    names.emplace_back("standby controller");
  }
  return names;
}

Task<> FeatureLevelTracker::RaiseLevel() {
  const std::optional<FeatureLevelRecord> record{{kSupportedFeatureLevel}};
  for (;;) {
    co_await environment_.clock().SleepFor(kCheckInterval);
    if (!history_.is_confirmed() || !ListOutdatedMembers().empty()) continue;
    if (co_await store_.SaveSingleton(record)) break;
  }
  // A restore must not lower the level once a feature of it is in use.
  std::ignore = co_await journals_.DistributeKeys({MakeKey<FeatureLevelRecord>("")});
  level_ = record->level;
  events_.RecordEvent("feature_level_raised", kClusterSubject,
                      fmt::format("every member supports feature level {}", level_));
}

}  // namespace spindown
