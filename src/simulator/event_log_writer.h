#pragma once

#include <ostream>

#include "simulator/cluster/simulated_cluster.h"

namespace spindown {

// Copies the events of successive leaders to a stream, one line each.
class EventLogWriter {
 public:
  // Writes and flushes the events since the previous call.
  void WriteNewEvents(SimulatedCluster& cluster, std::ostream& output);

 private:
  WallTime last_event_time_;
};

}  // namespace spindown
