#pragma once

#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/result.h"
#include "base/units.h"
#include "runtime/task.h"

namespace spindown {

// The Redfish PowerState values.
enum class BmcPowerState : uint8_t { kOn, kOff, kPoweringOn, kPoweringOff };

// The Redfish ResetType values. kForceOff is a power cut.
enum class ResetType : uint8_t { kOn, kForceOff, kGracefulShutdown, kForceRestart };

// Counters are cumulative across the server's boots.
struct DiskMeterReading {
  DiskState state = DiskState::kOff;
  double watts = 0;
  double joules = 0;
  uint64_t spin_up_count = 0;
};

struct BmcReading {
  BmcPowerState power_state = BmcPowerState::kOff;
  double watts = 0;  // Of the whole server, including its disks.
  double joules = 0;
  // OEM extensions of the BMC simulator.
  std::vector<DiskMeterReading> disks;
  uint32_t process_id = 0;  // 0 while the node process is not running.

  bool has_watts = true;    // False if the power sensor is absent or has failed.
  bool has_joules = true;   // Only the BMC simulator has an energy counter.
  std::string system_uuid;  // As ParseSystemUuid returns it. Empty if the BMC reports none.

  // False for a standard BMC, which knows nothing about the node process or its exit, and whose
  // power state can lag a command by kMaxBmcStateDelay.
  bool has_process_state() const { return !disks.empty(); }
};

inline constexpr Duration kMaxBmcStateDelay = 150s;

// Reaches the BMCs of servers. Each call completes within a few minutes, and fails with
// kUnavailable or kTimeout if the BMC does not answer.
class BmcClient {
 public:
  virtual ~BmcClient() = default;

  virtual Task<Result<BmcReading>> GetReading(std::string bmc_url) = 0;
  // Fails with kConflict while the BMC is busy, and with kInvalidArgument if it lacks `type`.
  virtual Task<Result<>> ResetSystem(std::string bmc_url, ResetType type) = 0;
};

}  // namespace spindown
