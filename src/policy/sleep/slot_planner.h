#pragma once

// Chooses between standby and a power-off for disks whose enclosure can switch their slots.

#include <span>
#include <vector>

#include "policy/cluster_model.h"

namespace spindown {

// `candidates[index]` is the standby of `disk`, with the stalls of the slowest wake-up. Moves the
// stalls that only a power-off causes to a new successor. Does nothing if there is no choice: the
// slot cannot be switched, or is off and reaches standby only by a spin-up.
void AddSlotCandidate(const DiskModel& disk, size_t index, std::span<const StallRisk> risks,
                      std::vector<SleepCandidate>& candidates);

// True if the slot of `disk` should be off whenever the disk does not spin.
bool ShouldPowerOffSlot(const ClusterModel& model, const DiskModel& disk);

}  // namespace spindown
