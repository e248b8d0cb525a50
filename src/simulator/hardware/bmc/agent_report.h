#pragma once

#include <vector>

#include "base/units.h"
#include "device/envelope.h"
#include "power/bmc_client.h"

namespace spindown {

// What a BmcAgent tells its BMC simulator. The agent overwrites it in a file, without a sync, and
// the simulator reads it on demand, so it survives the crash of either process.
struct AgentReport {
  static constexpr EnvelopeFormat kFormat{.magic = "SPINAGNT", .version = 1};
  // The environment variable with the path of the file.
  static constexpr const char* kPathVariable = "SPINDOWN_BMC_REPORT";
  // The one with the indexes of the slots that are off at the start, separated by commas.
  static constexpr const char* kOffSlotsVariable = "SPINDOWN_BMC_OFF_SLOTS";

  WallTime time;
  std::vector<DiskMeterReading> disks;
  bool has_shut_down = false;
};

}  // namespace spindown
