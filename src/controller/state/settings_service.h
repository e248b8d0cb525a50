#pragma once

#include <map>
#include <optional>
#include <string>

#include "controller/state/leader_environment.h"
#include "controller/state/planner.h"
#include "metadata/settings_record.h"

namespace spindown {

// By key. An unset value removes an override.
using SettingChanges = std::map<std::string, std::optional<std::string>>;

// Applies the overrides of `config set` to the leader, and publishes its settings.
class SettingsService {
 public:
  SettingsService(LeaderEnvironment& environment, LeaderStore& store, EventLog& events,
                  Planner& planner)
      : environment_(environment), store_(store), events_(events), planner_(planner) {}

  // Follows EventLog::Load, and precedes Planner::Load. Removes each override that is invalid
  // with the settings of this process.
  Task<Result<>> Load();
  // Applies all changes, or none if one is invalid.
  Task<Result<>> ApplyChanges(SettingChanges changes);

  const std::vector<ClusterSetting>& settings() const { return record_.settings; }

 private:
  SettingChanges ListOverrides() const;
  Result<Config> BuildConfig(const SettingChanges& overrides) const;
  Task<> PublishInitialSettings();
  Task<Result<>> PublishSettings(Config config, SettingChanges overrides);

  LeaderEnvironment& environment_;
  LeaderStore& store_;
  EventLog& events_;
  Planner& planner_;
  const Config& process_config_ = environment_.config();
  SettingsRecord record_;
  SettingChanges overrides_;  // The applied ones.
  Semaphore mutex_{1};
  TaskScope tasks_;
};

}  // namespace spindown
