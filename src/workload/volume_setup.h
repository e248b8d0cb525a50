#pragma once

// The volume operations that precede the first request of a run; see docs/evaluation/workloads.md.

#include <optional>
#include <span>
#include <vector>

#include "workload/workload.h"

namespace spindown {

enum class SetupOperation : uint8_t { kCreate, kResize, kDelete };

struct SetupTarget {
  uint32_t volume_index = 0;
  uint64_t size = 0;  // After the operation. Unused by kDelete.
  bool operator==(const SetupTarget&) const = default;
};

// One operation on distinct volumes. It must complete on all of them before the next step starts.
struct SetupStep {
  SetupOperation operation = SetupOperation::kCreate;
  std::vector<SetupTarget> targets;
  bool operator==(const SetupStep&) const = default;
};

// Returns steps that end with exactly `volumes`. With `aging_seed`, they include the resizes and
// deletions of `--aged`; without, there is one kCreate.
std::vector<SetupStep> PlanVolumeSetup(std::span<const WorkloadVolume> volumes,
                                       std::optional<uint64_t> aging_seed);

}  // namespace spindown
