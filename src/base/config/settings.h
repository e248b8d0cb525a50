#pragma once

// Reads and writes a Config as text. A rejected setting yields kInvalidArgument and a message with
// its key and the cause, after the file and line if there are any. After an error, `config` holds
// the settings that preceded it.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/config/config.h"
#include "base/result.h"

namespace spindown {

// Release 0.1.0 saved every setting. kSkip omits those at its defaults, which nobody chose.
enum class ReleasedDefaults : uint8_t { kApply, kSkip };

// A key that was deleted since release 0.1.0 only prints a warning.
Result<> ApplySetting(Config& config, std::string_view key, std::string_view value);
// Applies assignments of the form KEY=VALUE in order.
Result<> ApplyAssignments(Config& config, std::span<const std::string> assignments);
// `source_name` prefixes error messages.
Result<> ApplyToml(Config& config, std::string_view document, std::string_view source_name,
                   ReleasedDefaults released_defaults = ReleasedDefaults::kApply);
Result<> ApplyTomlFile(Config& config, const std::string& path,
                       ReleasedDefaults released_defaults = ReleasedDefaults::kApply);

// Checks the constraints between settings, except for those of ValidateDiskConfig.
Result<> ValidateConfig(const Config& config);

struct SettingDescription {
  std::string key;
  std::string value;  // In the syntax of ApplySetting.
  bool is_quoted_in_toml = false;
  std::string allowed_values;
  std::string help;
};

std::vector<SettingDescription> DescribeSettings(Config config);

// Returns a TOML document with the settings of `config` that differ from their defaults or fix
// the layout of its disks.
std::string FormatToml(const Config& config);

}  // namespace spindown
