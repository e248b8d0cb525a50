#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "policy/power_policy.h"

namespace spindown {

using PolicyFactory = std::function<std::unique_ptr<PowerPolicy>(const Config&)>;

// Owns the PowerPolicy and its latest plan, and persists the policy's name and history.
class Planner {
 public:
  Planner(Runtime& runtime, Config config, PolicyFactory make_policy, LeaderStore& store,
          EventLog& events, ClusterState& cluster);

  // Requires a loaded ClusterState, and precedes every other call.
  Task<Result<>> Load(const LeaderEnvironment& environment);
  // Replaces the plan, and resumes the callers of WaitUntil afterwards.
  void UpdatePlan();
  // Requests a plan, and evaluates `condition` after it and each later one. False on timeout.
  Task<bool> WaitUntil(std::function<bool()> condition, Duration timeout);
  Task<Result<>> SetPolicy(std::string name);
  // Restarts the policy with `config`, except for its policy name.
  Task<Result<>> SetConfig(Config config);
  Task<> SaveHistory();

  bool has_waiters() const { return !planned_.empty(); }
  PowerPolicy& policy() { return *policy_; }
  // Returns a new instance without history, for planning a hypothetical cluster.
  std::unique_ptr<PowerPolicy> MakeScratchPolicy() const { return make_policy_(config_); }
  const std::string& policy_name() const { return config_.policy.name; }
  bool is_policy_overridden() const { return policy_name() != configured_policy_name_; }
  const PowerPlan& plan() const { return *plan_; }
  // Both return null for a node or a volume that is newer than the plan.
  const NodePlan* FindNodePlan(NodeId node) const;
  const VolumePlan* FindVolumePlan(VolumeId volume) const;
  bool ShouldBePowered(NodeId node) const;
  // True if the plan keeps the disk's node powered and the disk spinning.
  bool ShouldSpin(DiskId disk) const;

 private:
  Task<Result<>> InstallPolicy(std::string name);
  Task<VolumeId> SaveHistoryAfter(VolumeId last_id);
  Task<> SaveCycleBudgets();
  Task<> SaveHistoryPeriodically();
  void RecordVolumeEvents();

  Runtime& runtime_;
  Config config_;
  std::string configured_policy_name_;
  PolicyFactory make_policy_;
  LeaderStore& store_;
  EventLog& events_;
  ClusterState& cluster_;
  std::unique_ptr<PowerPolicy> policy_;
  PowerPlan initial_plan_;  // Empty.
  const PowerPlan* plan_ = &initial_plan_;
  std::map<VolumeId, VolumePowerState> volume_states_;
  WaitQueue planned_;
  Semaphore policy_mutex_{1};
  Semaphore budget_mutex_{1};
  TaskScope tasks_;
};

}  // namespace spindown
