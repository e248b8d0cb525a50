#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "controller/power/power_meter.h"

namespace spindown {

// The last phase of one emergency. Shuts down the servers that do not power off by themselves, and
// forces off those that are still powered shortly before the deadline. Its destruction cancels the
// requests that have not been sent.
class EmergencyPowerOff {
 public:
  // `unpowered_nodes` were confirmed to be off by an earlier leader of this emergency.
  EmergencyPowerOff(const LeaderEnvironment& environment, const LeaderStore& store,
                    ClusterState& cluster, PowerMeter& meter, std::set<NodeId> unpowered_nodes,
                    const std::vector<NodeBoot>& completed_boots)
      : environment_(environment),
        store_(store),
        cluster_(cluster),
        meter_(meter),
        unpowered_nodes_(std::move(unpowered_nodes)) {
    for (const NodeBoot& boot : completed_boots) completed_boots_.emplace(boot.node, boot.boot_id);
  }

  // A further call repeats the requests, and can only bring `deadline` forward.
  void StartRequests(TimePoint deadline);
  // True if a server has booted without a command after it was confirmed to be off, or after an
  // outage of its BMC. Call it after each plan.
  bool DetectPowerReturn();

 private:
  // A period in which both a node and its BMC were down. A BMC that loses its power together with
  // the server never reports kOff.
  struct BmcOutage {
    BootId boot_id = 0;  // The last one before the outage.
    TimePoint start_time;
    TimePoint end_time;  // The last time at which the BMC was known to be silent.
  };

  Task<> MonitorBmcs();
  // True if a boot that began before this term may be in progress.
  bool MayHaveInheritedBoot(const NodeEntry& node) const;
  void TrackBmcOutage(NodeEntry& node);
  bool HasBootedAfterOutage(const NodeEntry& node) const;
  // Returns the request that `node` needs now, if any.
  std::optional<ResetType> SelectReset(const NodeEntry& node) const;
  Task<> PowerOffServer(NodeEntry& node);

  const LeaderEnvironment& environment_;
  const LeaderStore& store_;
  ClusterState& cluster_;
  PowerMeter& meter_;
  TimePoint start_time_ = environment_.GetTime();
  TimePoint force_time_ = start_time_ + environment_.GetShutdownTimeout() + kMaxBmcStateDelay;
  TimePoint deadline_ = TimePoint::max();
  std::set<NodeId> unpowered_nodes_;
  std::set<NodeId> booting_nodes_;  // Their next boot may have begun before the emergency.
  std::set<std::pair<NodeId, BootId>> completed_boots_;  // See EmergencyRecord.
  std::map<NodeId, BmcOutage> outages_;
  TaskScope tasks_;
};

}  // namespace spindown
