#include "metadata/feature_level.h"

#include "metadata/records.h"

namespace spindown {

Task<Result<>> CheckFeatureLevel(MetadataStore& metadata) {
  const auto stored = co_await GetRecord<FeatureLevelRecord>(metadata, std::string());
  if (HasError(stored, ErrorCode::kNotFound)) co_return {};
  if (!stored) co_return ForwardError(stored);
  co_return CheckFeatureLevel(stored->record.level, kSupportedFeatureLevel);
}

Result<> CheckFeatureLevel(uint32_t cluster_level, uint32_t supported_level) {
  if (cluster_level <= supported_level) return {};
  return MakeError(
      ErrorCode::kUnsupportedVersion,
      "the cluster has feature level {}, but this release supports level {}; upgrade spindown",
      cluster_level, supported_level);
}

}  // namespace spindown
