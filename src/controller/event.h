#pragma once

#include <cstdint>
#include <string>

#include "base/units.h"

namespace spindown {

struct Event {
  uint64_t sequence = 0;  // Starts at 1.
  WallTime time;
  std::string type;     // Such as "node_off"; see docs/monitoring.md.
  std::string subject;  // The name of a node or a volume, or "cluster".
  std::string reason;
};

}  // namespace spindown
