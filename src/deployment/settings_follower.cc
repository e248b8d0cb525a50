#include "deployment/settings_follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/config/setting_scope.h"
#include "base/config/settings.h"
#include "metadata/records.h"
#include "metadata/settings_record.h"

namespace spindown {
namespace {

constexpr Duration kPollInterval = 10s;

void ApplyRecord(const SettingsRecord& record, Config& config) {
  for (const SettingDescription& own : DescribeSettings(config)) {
    const auto setting = std::ranges::find(record.settings, own.key, &ClusterSetting::key);
    if (setting == record.settings.end() || setting->value == own.value) continue;
    if (GetSettingScope(own.key) == SettingScope::kOnline &&
        ApplySetting(config, own.key, setting->value)) {
      spdlog::info("the cluster sets {}={}", own.key, setting->value);
    } else {
      spdlog::error("{}={} differs from the leader's value {}", own.key, own.value, setting->value);
    }
  }
}

}  // namespace

Task<> FollowClusterSettings(MetadataStore& metadata, Clock& clock, Config& config,
                             std::function<void()> handle_change) {
  for (Revision revision = 0;; co_await clock.SleepFor(kPollInterval)) {
    const auto stored = co_await GetRecord<SettingsRecord>(metadata, std::string());
    if (!stored || stored->revision <= revision) continue;
    revision = stored->revision;
    ApplyRecord(stored->record, config);
    if (handle_change) handle_change();
  }
}

}  // namespace spindown
