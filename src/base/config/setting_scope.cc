#include "base/config/setting_scope.h"

#include <array>
#include <utility>

namespace spindown {

SettingScope GetSettingScope(std::string_view key) {
  using enum SettingScope;
  // The first matching prefix counts.
  static constexpr auto kScopes = std::to_array<std::pair<std::string_view, SettingScope>>({
      {"cluster.", kCluster},
      {"controller.election_timeout_ms", kCluster},
      {"controller.", kOnline},
      {"disk.extent_size", kCluster},
      {"logger.release_fill_fraction", kCluster},
      {"manager.commit_interval_seconds", kOnline},
      {"manager.commit_spacing_ms", kOnline},
      {"manager.fence_newer_connections", kCluster},
      {"manager.hedge_delay_ms", kOnline},
      {"manager.lazy_reclaim_age_seconds", kOnline},
      {"manager.request_timeout_seconds", kOnline},
      {"node.boot_", kOnline},
      {"node.heartbeat_interval_ms", kCluster},
      {"node.idle_watts", kOnline},
      {"node.off_watts", kOnline},
      {"node.scrub_period_seconds", kCluster},
      {"node.shutdown_seconds", kOnline},
      {"policy.", kOnline},
  });
  for (const auto& [prefix, scope] : kScopes) {
    if (key.starts_with(prefix)) return scope;
  }
  return kHost;
}

}  // namespace spindown
