#pragma once

#include <algorithm>
#include <utility>

#include "base/device_info.h"
#include "base/identifiers.h"

namespace spindown {

inline double GetDiskWatts(const PowerCosts& power, DiskState state, bool is_slot_off = false) {
  if (is_slot_off && power.slot) return power.slot->off_watts;
  switch (state) {
    case DiskState::kActive:
      return power.active_watts;
    case DiskState::kIdle:
    case DiskState::kSpinningDown:
      return power.idle_watts;
    case DiskState::kSpinningUp:
      return power.spin_up_watts;
    case DiskState::kStandby:
    case DiskState::kFailed:
      return power.standby_watts;
    case DiskState::kOff:
      return 0;
  }
  std::unreachable();
}

// Raises the watts of each state in `maximum` to at least those of `power`.
inline void RaiseMaxWatts(const PowerCosts& power, PowerCosts& maximum) {
  for (const auto watts : {&PowerCosts::active_watts, &PowerCosts::idle_watts,
                           &PowerCosts::standby_watts, &PowerCosts::spin_up_watts}) {
    maximum.*watts = std::max(maximum.*watts, power.*watts);
  }
}

}  // namespace spindown
