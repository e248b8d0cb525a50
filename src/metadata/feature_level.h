#pragma once

#include <cstdint>
#include <string_view>

#include "metadata/metadata_store.h"

namespace spindown {

// Raise this in a release that stores a field which an older process must not drop or ignore. The
// leader stores it before any other record, so no code needs to test the cluster's level. Release
// 0.1.0 has level 1.
inline constexpr uint32_t kSupportedFeatureLevel = 6;

// Under the key MakeKey<FeatureLevelRecord>(""). The leader raises it, and it never decreases.
struct FeatureLevelRecord {
  static constexpr std::string_view kKeyPrefix = "feature-level";

  uint32_t level = 1;
};

// Fails with kUnsupportedVersion if the cluster's level exceeds kSupportedFeatureLevel.
Task<Result<>> CheckFeatureLevel(MetadataStore& metadata);
Result<> CheckFeatureLevel(uint32_t cluster_level, uint32_t supported_level);

}  // namespace spindown
