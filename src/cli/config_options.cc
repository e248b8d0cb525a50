#include "cli/config_options.h"

#include <algorithm>

#include "base/check.h"
#include "base/config/settings.h"
#include "base/result_macros.h"
#include "device/disk_profile.h"

namespace spindown {

void ConfigOptions::AddTo(Command command, bool accepts_lists) {
  command.AddOption("--config", config_path_, "TOML file with settings.").SetValueName("FILE");
  Option assignments =
      command.AddOption("--set", assignments_, "Override settings; see `spindown config list`.");
  assignments.SetValueName("KEY=VALUE");
  if (!accepts_lists) assignments.RequireSingleValue();
}

void ConfigOptions::AddShorthand(Command command, const std::string& name, const std::string& key,
                                 const Config& defaults) {
  const std::vector<SettingDescription> settings = DescribeSettings(defaults);
  const auto setting = std::ranges::find(settings, key, &SettingDescription::key);
  SPINDOWN_CHECK(setting != settings.end());
  const std::string help = fmt::format("{} Values: {}. Default: {}.", setting->help,
                                       setting->allowed_values, setting->value);
  command.AddOption(name, shorthand_values_[key], help).SetValueName("VALUE");
}

Result<Config> ConfigOptions::Apply(Config config) const {
  if (config_path_) SPINDOWN_RETURN_IF_ERROR(ApplyTomlFile(config, *config_path_));
  for (const auto& [key, value] : shorthand_values_) {
    if (value) SPINDOWN_RETURN_IF_ERROR(ApplySetting(config, key, *value));
  }
  SPINDOWN_RETURN_IF_ERROR(ApplyAssignments(config, assignments_));
  SPINDOWN_RETURN_IF_ERROR(ValidateConfig(config));
  SPINDOWN_RETURN_IF_ERROR(ValidateDiskConfig(config.disk));
  return config;
}

}  // namespace spindown
