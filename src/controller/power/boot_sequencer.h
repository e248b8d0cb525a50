#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "controller/election/leader_store.h"
#include "controller/membership/node_prober.h"
#include "controller/power/power_meter.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/planner.h"
#include "controller/state/power_limits.h"
#include "controller/state/volume_filter.h"
#include "controller/telemetry/event_log.h"

namespace spindown {

// Boots the servers that the plan needs, staggered and within a hard cap. Resets failed servers,
// with exponential backoff. Except in RestartNode, it forces off only a server without a node
// process.
class BootSequencer {
 public:
  BootSequencer(const LeaderEnvironment& environment, LeaderStore& store, EventLog& events,
                ClusterState& cluster, Planner& planner, const PowerLimits& limits,
                NodeProber& prober, PowerMeter& meter)
      : environment_(environment),
        store_(store),
        events_(events),
        cluster_(cluster),
        planner_(planner),
        limits_(limits),
        prober_(prober),
        meter_(meter) {}

  void ApplyPlan();
  // Returns the cap less the share of servers that need power although the policy does not plan
  // them: those of RestartNode, and failed ones that a volume needs or that may still be running.
  std::optional<PowerCap> GetPolicyCap() const;
  // See ClusterObservation::needs_witness_slot.
  bool NeedsWitnessSlot() const;
  // Power-cycles `node` once a hard cap has room, and waits until it has rejoined. Fails if it is
  // stopped for maintenance.
  // A graceful restart passes `confirm_restart`, which is called after the wait for the cap.
  Task<Result<>> RestartNode(NodeEntry& node, std::function<Task<Result<>>()> confirm_restart = {});
  // True if a hard watt cap has no room for the pending restart of `node`.
  bool LacksRestartWatts(const NodeEntry& node) const;
  Task<Result<>> WaitForRestartWatts(const NodeEntry& node);

 private:
  // Returns how many servers may power off instead of hosts whose power-off has failed.
  uint32_t GetSubstituteLimit() const;
  void SuperviseBoot(NodeEntry& node);
  void SuperviseStoppedNode(NodeEntry& node);
  void FailBoot(NodeEntry& node, const std::string& reason);
  void PostponeReset(const NodeEntry& node);

  bool IsBackingOff(const NodeEntry& node) const;
  bool IsFirstResetUnderCap(const NodeEntry& node) const;
  bool IsFailedNodeNeeded(const NodeEntry& node) const;
  bool HasPriority(const NodeEntry& node) const;
  bool NeedsUnplannedPower(const NodeEntry& node) const;
  bool ShouldBoot(const NodeEntry& node) const;
  bool ShouldReset(const NodeEntry& node) const;
  bool IsBootAdmitted(const NodeEntry& node) const;
  bool IsCapExcluding(const NodeEntry& node) const;
  NodeEntry* SelectNextBoot() const;

  Task<> StartBoots();
  Task<> BootNode(NodeEntry& node);
  Task<> ResetFailedNode(NodeEntry& node);
  Task<bool> IsProcessLost(NodeEntry& node);
  Task<Result<>> StoreCommandedBoot(const NodeEntry& node, BootId boot_id);
  // Requires that IsProcessLost has just returned true.
  ResetConditions RequireLostProcess(NodeEntry& node);
  Result<> CheckBootAllowed(const NodeEntry& node) const;
  Task<Result<>> AttemptBootCommand(NodeEntry& node, ResetType type, BootId next_boot_id,
                                    ResetConditions conditions);
  // Sets kBooting on success if there is a `booting_reason`.
  Task<Result<>> SendBootCommand(NodeEntry& node, ResetType type,
                                 std::optional<std::string> booting_reason,
                                 ResetConditions conditions = {});
  Task<> ForceOff(NodeEntry& node, std::string reason);

  struct ResetBackoff {
    uint32_t attempt_count = 0;
    TimePoint next_attempt_time;
    uint32_t failed_boot_count = 0;
    TimePoint slot_release_end_time = TimePoint::min();  // Until then a cap makes no room for it.
  };

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  EventLog& events_;
  ClusterState& cluster_;
  Planner& planner_;
  const PowerLimits& limits_;
  NodeProber& prober_;
  PowerMeter& meter_;
  mutable VolumeFilter waiting_volumes_{cluster_, [](const VolumeEntry& volume) {
                                          return !volume.observation.report->needed_nodes.empty();
                                        }};
  std::map<NodeId, ResetBackoff> backoffs_;
  std::set<NodeId> commanded_nodes_;  // A BMC command for each is in progress.
  std::set<NodeId> restarting_nodes_;
  std::set<NodeId> unpowered_failed_nodes_;  // As of the last plan, and without a boot since.
  bool has_awaited_renewals_ = false;
  TaskScope commands_;
  TaskScope boot_loop_;
};

}  // namespace spindown
