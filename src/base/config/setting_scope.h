#pragma once

#include <cstdint>
#include <string_view>

namespace spindown {

enum class SettingScope : uint8_t {
  kOnline,   // Every process follows the leader's value, and reads it at each use.
  kCluster,  // Is read at the start of a process, and must be equal in all.
  kHost,     // Is read at the start of a process, and may differ.
};

SettingScope GetSettingScope(std::string_view key);

}  // namespace spindown
