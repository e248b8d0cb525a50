#pragma once

#include <string_view>
#include <vector>

#include "base/result.h"
#include "controller/operations.h"
#include "metadata/schema.h"

namespace spindown {

// Labels are part of the VolumeRecord, which etcd and the nodes' journals store for every volume.
inline constexpr size_t kMaxLabelCount = 16;
inline constexpr size_t kMaxLabelsSize = 512;  // The bytes of all keys and values of a volume.

// Fails with kInvalidArgument or kLimitExceeded, and then leaves `labels` unchanged.
Result<> ApplyLabelChanges(const LabelChanges& changes, std::vector<VolumeLabel>& labels);

// `selector` is a comma-separated list of "KEY" and "KEY=VALUE". All must match.
bool MatchesLabelSelector(const std::vector<VolumeLabel>& labels, std::string_view selector);

}  // namespace spindown
