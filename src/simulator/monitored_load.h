#pragma once

#include <vector>

#include "simulator/measurement/latency_recorder.h"

namespace spindown {

// What a RunMonitor observes of the clients.
class MonitoredLoad {
 public:
  virtual ~MonitoredLoad() = default;

  virtual uint64_t issued_count() const = 0;
  // Returns the statistics of the requests that completed since the previous call.
  virtual RequestStatistics TakeRecentStatistics() = 0;
  // Returns the volumes on which a read started within the last `period`.
  virtual std::vector<VolumeId> ListRecentlyReadVolumes(Duration period) const = 0;
};

}  // namespace spindown
