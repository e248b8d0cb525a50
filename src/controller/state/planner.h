#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/policy_worker.h"
#include "controller/state/space_allocator.h"

namespace spindown {

using PolicyFactory = std::function<std::unique_ptr<PowerPolicy>(const Config&)>;
using PlacerFactory = std::function<std::unique_ptr<Placer>(const Config&)>;

// Owns the PowerPolicy and its latest plan, and persists the policy's name and what it has learned.
//
// The cluster keeps changing while a plan is computed. A plan can therefore lack a node or a
// volume, list a deleted volume, and name a node that has failed since.
class Planner {
 public:
  struct Options {
    PolicyFactory make_policy;
    PlacerFactory make_placer;
    JobRunner run_job;
  };

  Planner(Runtime& runtime, Config config, Options options, LeaderStore& store, EventLog& events,
          ClusterState& cluster);

  // Requires a loaded ClusterState, and precedes every other call.
  Task<Result<>> Load(const LeaderEnvironment& environment);
  // Replaces the plan, marks each volume whose plan has changed, and resumes the callers of
  // WaitUntil afterwards. Calls must not overlap.
  Task<> UpdatePlan();
  // Requests a plan, and evaluates `condition` after the first one that starts after this call, and
  // after each later one. False on timeout.
  Task<bool> WaitUntil(std::function<bool()> condition, Duration timeout);
  // Like WaitUntil, for a `condition` that does not depend on a new plan. It is evaluated after
  // each plan, and at each call of NotifyStateWaiters.
  Task<bool> WaitForState(std::function<bool()> condition, Duration timeout);
  void NotifyStateWaiters() { state_changed_.NotifyAll(); }
  Task<Result<>> SetPolicy(std::string name);
  // Restarts the policy with `config`, except for its policy name.
  Task<Result<>> SetConfig(Config config);
  Task<> SaveHistory();
  void CopyChangesIfIdle() { worker_.CopyChangesIfIdle(); }  // See PolicyWorker.

  // See PowerPolicy.
  Future<PowerPlan> PreviewCap(PowerCap cap);
  Future<std::vector<HomeMove>> PlanMoves(std::vector<DiskId> lost_disks);
  // Calls job(policy, cluster) like PolicyWorker::StartJob, for planning a hypothetical cluster.
  // `policy` is a new instance without history.
  template <typename Job>
  auto StartScratchJob(Job job) {
    return worker_.StartJob(
        [owned_job = std::move(job), policy = std::shared_ptr(options_.make_policy(config_))](
            PolicyWorker::Context& context) { return owned_job(*policy, context.observation); });
  }

  SpaceAllocator& space() { return space_; }
  bool has_waiters() const { return !planned_.empty() || !state_changed_.empty(); }
  bool is_planning() const { return started_plan_count_ > plan_count_; }
  uint64_t plan_count() const { return plan_count_; }
  // The plans with a higher count reflect every change so far.
  uint64_t started_plan_count() const { return started_plan_count_; }
  const std::string& policy_name() const { return config_.policy.name; }
  bool is_policy_overridden() const { return policy_name() != configured_policy_name_; }
  const PowerPlan& plan() const { return *plan_; }
  // Both return null for a node or a volume that is newer than the plan.
  const NodePlan* FindNodePlan(NodeId node) const;
  const VolumePlan* FindVolumePlan(VolumeId volume) const;
  // Empty for a volume that is newer than the plan.
  const std::vector<LogPair>& GetLogPairs(VolumeId volume) const;
  bool ShouldBePowered(NodeId node) const;
  // True if the plan keeps the disk's node powered and the disk spinning.
  bool ShouldSpin(DiskId disk) const;

 private:
  Task<Result<>> InstallPolicy(std::string name);
  Task<> InstallPlacer(VolumeLocks::Guard guard);
  Task<> WaitForNextPlan();
  void SetVolumePlan(VolumeId id, std::optional<VolumePlan> plan);
  Task<> SaveRoles();
  Task<VolumeId> SaveHistoryAfter(VolumeId last_id);
  Task<> WriteHistories(std::span<const HistoryRecord> records);
  Task<> SaveCycleBudgets();
  Task<> SaveHistoryPeriodically();

  Runtime& runtime_;
  Config config_;
  std::string configured_policy_name_;
  Options options_;
  LeaderStore& store_;
  EventLog& events_;
  ClusterState& cluster_;
  // The job of a plan reads it, so only UpdatePlan modifies it, after that job.
  const std::shared_ptr<PowerPlan> plan_ = std::make_shared<PowerPlan>();
  uint64_t started_plan_count_ = 0;
  uint64_t plan_count_ = 0;
  RolesRecord stored_roles_;
  SpaceAllocator space_{cluster_, *plan_};
  PolicyWorker worker_{runtime_.clock, runtime_.model_clock, cluster_, options_.run_job};
  WaitQueue planned_;
  WaitQueue state_changed_;
  Semaphore policy_mutex_{1};
  Semaphore budget_mutex_{1};
  Semaphore history_writes_{4};
  TaskScope role_saves_;
  TaskScope tasks_;
};

}  // namespace spindown
