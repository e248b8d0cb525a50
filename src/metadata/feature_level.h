#pragma once

#include <cstdint>
#include <string_view>

#include "metadata/metadata_store.h"

namespace spindown {

// Raise this in a release that adds a field or a message which an older process must not ignore,
// and use that addition only once the cluster has the new level. Release 0.1.0 has level 1.
inline constexpr uint32_t kSupportedFeatureLevel = 5;
// Needed for HomeRecord::replacement and HomeRecord::bypassed_watermark.
inline constexpr uint32_t kReplacementFeatureLevel = 3;
inline constexpr uint32_t kVolumeLimitsFeatureLevel = 3;
// Needed for Replacement::absent_ranges, and for the bypass of a replacement.
inline constexpr uint32_t kPartialReplacementFeatureLevel = 5;
// Needed for internal runs, and for the fields of metadata/snapshot_records.h.
inline constexpr uint32_t kSnapshotFeatureLevel = 3;
// Needed for VolumeState::unlogged_entries.
inline constexpr uint32_t kDirectPreservationFeatureLevel = 5;

// Under the key MakeKey<FeatureLevelRecord>(""). The leader raises it, and it never decreases.
struct FeatureLevelRecord {
  static constexpr std::string_view kKeyPrefix = "feature-level";

  uint32_t level = 1;
};

// Fails with kUnsupportedVersion if the cluster's level exceeds kSupportedFeatureLevel.
Task<Result<>> CheckFeatureLevel(MetadataStore& metadata);
Result<> CheckFeatureLevel(uint32_t cluster_level, uint32_t supported_level);

}  // namespace spindown
