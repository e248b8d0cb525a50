#pragma once

// Divides the energy of disks by EnergyCause, for the energy ledger and the simulator.

#include <map>
#include <string_view>

#include "policy/power_policy.h"
#include "power/bmc_client.h"

namespace spindown {

using JoulesByCause = std::map<EnergyCause, double>;

// Returns 0 J for every cause.
JoulesByCause MakeJoulesByCause();
// Returns a phrase for operators.
std::string_view DescribeCause(EnergyCause cause);

// Returns the increase of an energy counter. It is 0 for a counter that has decreased, because the
// value from which that counter restarted is unknown.
double GetJoulesIncrease(double previous, double current);

// Returns why a disk of a running server draws the power of `state`.
EnergyCause GetEnergyCause(const PowerPlan& plan, DiskId disk, DiskState state);

// Adds the energy that the disks of `node` drew between two readings to `joules`. The readings must
// have equally many disks, and be only seconds apart: `plan` and `is_running` stand for the whole
// interval.
void AttributeDiskEnergy(const PowerPlan& plan, NodeId node, bool is_running,
                         const BmcReading& previous, const BmcReading& current,
                         JoulesByCause& joules);

}  // namespace spindown
