#pragma once

#include <optional>
#include <string_view>

namespace spindown {

// Returns the default of `key` in release 0.1.0, in the syntax of ApplySetting, or nothing if that
// release had no such setting.
std::optional<std::string_view> FindReleasedDefault(std::string_view key);

}  // namespace spindown
