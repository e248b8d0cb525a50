#pragma once

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace spindown {

// The name under which clients open a volume: "VOLUME", or "VOLUME~TOKEN" after `volume fence`.
struct ExportName {
  static constexpr char kTokenSeparator = '~';

  // Text without a valid token is taken as a volume name as a whole.
  static ExportName Parse(std::string_view text) {
    const size_t separator_index = text.find(kTokenSeparator);
    ExportName name{.volume_name{text.substr(0, separator_index)}};
    const bool has_token =
        separator_index != std::string_view::npos &&
        absl::SimpleHexAtoi(std::string(text.substr(separator_index + 1)), &name.fence_token) &&
        name.Format() == text;
    return has_token ? name : ExportName{.volume_name{text}};
  }

  std::string Format() const {
    return fence_token == 0 ? volume_name
                            : fmt::format("{}{}{:x}", volume_name, kTokenSeparator, fence_token);
  }

  std::string volume_name;
  uint64_t fence_token = 0;  // See VolumeRecord.
};

}  // namespace spindown
