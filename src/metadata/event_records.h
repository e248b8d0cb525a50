#pragma once

// The records of the event log. Only the leader writes them.

#include <string>
#include <string_view>
#include <vector>

#include "base/identifiers.h"
#include "base/units.h"

namespace spindown {

struct Event {
  uint64_t sequence = 0;  // Starts at 1.
  WallTime time;
  std::string type;     // Such as "node_off"; see docs/reference/metrics.md.
  std::string subject;  // The name of a node or a volume, or kClusterSubject.
  std::string reason;
};

// Keyed by page number modulo EventLog::kPageCount.
struct EventPageRecord {
  static constexpr std::string_view kKeyPrefix = "events/";

  std::vector<Event> events;
};

}  // namespace spindown
