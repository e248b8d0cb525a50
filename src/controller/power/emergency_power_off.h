#pragma once

#include <optional>
#include <set>

#include "controller/power/power_meter.h"

namespace spindown {

// The last phase of one emergency. Shuts down the servers that do not power off by themselves, and
// forces off those that are still powered shortly before the deadline. Its destruction cancels the
// requests that have not been sent.
class EmergencyPowerOff {
 public:
  EmergencyPowerOff(const LeaderEnvironment& environment, const LeaderStore& store,
                    ClusterState& cluster, PowerMeter& meter)
      : environment_(environment), store_(store), cluster_(cluster), meter_(meter) {}

  // A further call repeats the requests, and can only bring `deadline` forward.
  void StartRequests(TimePoint deadline);
  // True if a server that was confirmed to be off has powered on. Call it after each plan.
  bool DetectPowerReturn();

 private:
  // Returns the request that `node` needs now, if any.
  std::optional<ResetType> SelectReset(const NodeEntry& node) const;
  Task<> PowerOffServer(NodeEntry& node);

  const LeaderEnvironment& environment_;
  const LeaderStore& store_;
  ClusterState& cluster_;
  PowerMeter& meter_;
  TimePoint start_time_ = environment_.GetTime();
  TimePoint force_time_ = start_time_ + environment_.GetShutdownTimeout() + kMaxBmcStateDelay;
  std::set<NodeId> unpowered_nodes_;
  TaskScope tasks_;
};

}  // namespace spindown
