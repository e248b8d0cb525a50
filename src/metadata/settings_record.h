#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace spindown {

struct ClusterSetting {
  std::string key;
  std::string value;
  bool is_override = false;  // From `config set`, and not from the leader's own settings.
  bool operator==(const ClusterSetting&) const = default;
};

// Written only by the leader: its settings, except those that may differ between hosts.
struct SettingsRecord {
  static constexpr std::string_view kKeyPrefix = "settings";

  std::vector<ClusterSetting> settings;
};

}  // namespace spindown
