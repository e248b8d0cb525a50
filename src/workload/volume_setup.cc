#include "workload/volume_setup.h"

#include <algorithm>
#include <cmath>

#include "workload/distributions.h"

namespace spindown {
namespace {

constexpr uint64_t kAgingRandomKey = 200;
constexpr uint64_t kResizeCount = 4;
constexpr int kRecreationRoundCount = 10;
constexpr double kRecreatedShare = 0.1;

// Sizes grow linearly from half at `resize_count` 0 to the whole at kResizeCount.
std::vector<SetupTarget> ListTargets(std::span<const WorkloadVolume> volumes,
                                     uint64_t resize_count) {
  std::vector<SetupTarget> targets;
  targets.reserve(volumes.size());
  for (uint32_t index = 0; index < volumes.size(); ++index) {
    const uint64_t increment = volumes[index].size / (2 * kResizeCount);
    targets.push_back({index, AlignUp(increment * (kResizeCount + resize_count), kMiB)});
  }
  return targets;
}

}  // namespace

std::vector<SetupStep> PlanVolumeSetup(std::span<const WorkloadVolume> volumes,
                                       std::optional<uint64_t> aging_seed) {
  using enum SetupOperation;
  if (!aging_seed || volumes.empty()) return {{kCreate, ListTargets(volumes, kResizeCount)}};

  Random random = MakeKeyedRandom({*aging_seed, kAgingRandomKey});
  const auto shuffle_targets = [&](uint64_t resize_count) {
    std::vector<SetupTarget> targets = ListTargets(volumes, resize_count);
    std::ranges::shuffle(targets, random);
    return targets;
  };
  std::vector<SetupStep> steps = {{kCreate, ListTargets(volumes, 0)}};
  for (uint64_t resize_count = 1; resize_count <= kResizeCount; ++resize_count) {
    steps.push_back({kResize, shuffle_targets(resize_count)});
  }
  for (int round = 0; round < kRecreationRoundCount; ++round) {
    std::vector<SetupTarget> targets = shuffle_targets(kResizeCount);
    targets.resize(std::max<size_t>(1, std::llround(volumes.size() * kRecreatedShare)));
    steps.push_back({kDelete, targets});
    steps.push_back({kCreate, std::move(targets)});
  }
  return steps;
}

}  // namespace spindown
