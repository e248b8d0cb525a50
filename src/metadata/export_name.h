#pragma once

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>
#include "base/result.h"

namespace spindown {

// "VOLUME@NAME", which is also the export name of that snapshot.
struct SnapshotName {
  static constexpr char kSeparator = '@';

  static Result<SnapshotName> Parse(std::string_view text) {
    const size_t index = text.find(kSeparator);
    if (index == std::string_view::npos || index == 0 || index + 1 == text.size() ||
        text.contains('/')) {
      return MakeError(ErrorCode::kInvalidArgument, "invalid snapshot {:?}: expected VOLUME@NAME",
                       text);
    }
    return SnapshotName{std::string(text.substr(0, index)), std::string(text.substr(index + 1))};
  }

  std::string Format() const { return volume_name + kSeparator + snapshot_name; }

  std::string volume_name;
  std::string snapshot_name;
};

// The name under which clients open a volume: "VOLUME", or "VOLUME~TOKEN" after `volume fence`.
struct ExportName {
  static constexpr char kTokenSeparator = '~';

  // Text without a valid token is taken as a volume name as a whole.
  static ExportName Parse(std::string_view text) {
    if (const Result<SnapshotName> snapshot = SnapshotName::Parse(text)) {
      return {.volume_name = snapshot->volume_name, .snapshot_name = snapshot->snapshot_name};
    }
    const size_t separator_index = text.find(kTokenSeparator);
    ExportName name{.volume_name{text.substr(0, separator_index)}};
    const bool has_token =
        separator_index != std::string_view::npos &&
        absl::SimpleHexAtoi(std::string(text.substr(separator_index + 1)), &name.fence_token) &&
        name.Format() == text;
    return has_token ? name : ExportName{.volume_name{text}};
  }

  std::string Format() const {
    if (!snapshot_name.empty()) return SnapshotName{volume_name, snapshot_name}.Format();
    return fence_token == 0 ? volume_name
                            : fmt::format("{}{}{:x}", volume_name, kTokenSeparator, fence_token);
  }

  std::string volume_name;
  uint64_t fence_token = 0;   // See VolumeRecord.
  std::string snapshot_name;  // If not empty, this is a SnapshotName, which needs no token.
};

}  // namespace spindown
