#include "controller/state/settings_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/config/setting_scope.h"
#include "base/config/settings.h"
#include "base/result_macros.h"

namespace spindown {
namespace {

// The Planner stores this setting.
constexpr const char* kPolicyKey = "policy.name";

bool IsSettingKey(const std::string& key) {
  return std::ranges::count(DescribeSettings({}), key, &SettingDescription::key) > 0;
}

}  // namespace

Task<Result<>> SettingsService::Load() {
  std::optional<SettingsRecord> stored;
  if (Result<> loaded = co_await store_.LoadSingleton(stored); !loaded) co_return loaded;
  if (stored) record_ = *std::move(stored);
  // The process's own settings can have changed, and conflict with an override.
  for (const auto& [key, value] : ListOverrides()) {
    overrides_[key] = value;
    if (const Result<Config> config = BuildConfig(overrides_); !config) {
      overrides_.erase(key);
      events_.RecordEvent("setting_changed", kClusterSubject,
                          fmt::format("{} is unset: {}", key, config.error().message));
    }
  }
  if (!overrides_.empty()) environment_.SetConfig(BuildConfig(overrides_).value());
  tasks_.Spawn(PublishInitialSettings());
  co_return {};
}

// The term must start even if the store accepts no write.
Task<> SettingsService::PublishInitialSettings() {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  const Result<> saved = co_await PublishSettings(environment_.config(), overrides_);
  if (!saved) spdlog::error("cannot publish the settings: {}", saved.error().message);
}

Task<Result<>> SettingsService::ApplyChanges(SettingChanges changes) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  SettingChanges overrides = changes;
  overrides.insert(overrides_.begin(), overrides_.end());
  const Result<Config> config = BuildConfig(overrides);
  if (!config) co_return ForwardError(config);
  if (Result<> saved = co_await PublishSettings(*config, overrides); !saved) co_return saved;
  overrides_ = ListOverrides();
  environment_.SetConfig(*config);
  for (const auto& [key, value] : changes) {
    events_.RecordEvent("setting_changed", kClusterSubject,
                        fmt::format("{} is {}", key, value.value_or("unset")));
  }
  if (changes.contains(kPolicyKey)) {
    if (Result<> set = co_await planner_.SetPolicy(config->policy.name); !set) co_return set;
  }
  co_return co_await planner_.SetConfig(*config);
}

SettingChanges SettingsService::ListOverrides() const {
  SettingChanges overrides;
  for (const ClusterSetting& setting : record_.settings) {
    if (setting.is_override && IsSettingKey(setting.key)) overrides[setting.key] = setting.value;
  }
  return overrides;
}

Result<Config> SettingsService::BuildConfig(const SettingChanges& overrides) const {
  Config config = process_config_;
  for (const auto& [key, value] : overrides) {
    if (!IsSettingKey(key) || GetSettingScope(key) != SettingScope::kOnline) {
      return MakeError(ErrorCode::kInvalidArgument, "{}: {}", key,
                       IsSettingKey(key)
                           ? "a daemon reads it only at its start; use --config or --set"
                           : "unknown setting; `spindown config show` lists them");
    }
    if (value) SPINDOWN_RETURN_IF_ERROR(ApplySetting(config, key, *value));
  }
  SPINDOWN_RETURN_IF_ERROR(ValidateConfig(config));
  return config;
}

Task<Result<>> SettingsService::PublishSettings(Config config, SettingChanges overrides) {
  SettingsRecord record;
  for (const SettingDescription& setting : DescribeSettings(config)) {
    if (GetSettingScope(setting.key) == SettingScope::kHost || setting.key == kPolicyKey) continue;
    record.settings.push_back({setting.key, setting.value, overrides[setting.key].has_value()});
  }
  if (record.settings == record_.settings) co_return {};
  const Result<Revision> saved = co_await store_.SaveSingleton<SettingsRecord>(record);
  if (!saved) co_return ForwardError(saved);
  record_ = std::move(record);
  co_return {};
}

}  // namespace spindown
