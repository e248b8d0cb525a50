#include "policy/power_policy.h"

#include "policy/caps/cap_exchange.h"
#include "policy/caps/cap_planner.h"
#include "policy/caps/reserve_planner.h"
#include "policy/caps/swap_planner.h"
#include "policy/cluster_model.h"
#include "policy/logs/bulk_planner.h"
#include "policy/logs/core_planner.h"
#include "policy/logs/log_planner.h"
#include "policy/logs/reclaim_planner.h"
#include "policy/placement/manager_planner.h"
#include "policy/placement/migration_batch.h"
#include "policy/placement/move_planner.h"
#include "policy/placement/usage_learner.h"
#include "policy/sleep/cycle_budget.h"
#include "policy/sleep/disk_planner.h"
#include "policy/sleep/node_planner.h"
#include "policy/sleep/scrub_planner.h"
#include "policy/sleep/volume_planner.h"

namespace spindown {
namespace {

std::string_view DescribeDemand(NodeDemand demand) {
  switch (demand) {
    case NodeDemand::kNone:
      return "no volume needs it";
    case NodeDemand::kCheck:
      return "periodic check of a server that is off";
    case NodeDemand::kReserve:
      return "shed reserve";
    case NodeDemand::kScrub:
      return "scrub";
    case NodeDemand::kReclaim:
      return "scheduled reclaim";
    case NodeDemand::kSecondHome:
      return "second home of an active or latency volume";
    case NodeDemand::kLastHome:
      return "last home of a sleeping standard volume";
    case NodeDemand::kRepair:
      return "repair or migration";
    case NodeDemand::kUrgentReclaim:
      return "logs are filling";
    case NodeDemand::kCore:
      return "hosts managers and logs";
    case NodeDemand::kServing:
      return "serves an awake volume";
    case NodeDemand::kForcedReclaim:
      return "a full log waits for its reclaim";
    case NodeDemand::kRequest:
      return "a request waits for it";
  }
}

EnergyCause GetPowerCause(const ClusterModel& model, const NodeModel& node) {
  if (model.IsPermanent(node)) return EnergyCause::kStandby;
  switch (model.GetDemand(node)) {
    case NodeDemand::kReserve:
      if (model.decisions.reclaim.demands[node.id] != NodeDemand::kNone) {
        return EnergyCause::kReclaim;
      }
      return model.decisions.reserve.causes[node.id].value_or(EnergyCause::kStandby);
    case NodeDemand::kScrub:
      return EnergyCause::kScrub;
    case NodeDemand::kReclaim:
    case NodeDemand::kUrgentReclaim:
    case NodeDemand::kForcedReclaim:
      return EnergyCause::kReclaim;
    case NodeDemand::kRepair:
      return EnergyCause::kMigration;
    default:
      return EnergyCause::kStandby;
  }
}

bool IsHardCapReached(const ClusterModel& model) {
  const size_t powered_count = std::ranges::count_if(
      model.nodes, [&](const NodeModel& node) { return model.IsPlannedOn(node); });
  return model.cap && !model.cap->is_soft &&
         powered_count >= model.decisions.cap.machine_count.value_or(0);
}

bool IsManagerHeld(const ClusterModel& model, const VolumeModel& volume) {
  if (model.time >= volume.manager_hold_end || volume.manager == 0) return false;
  const NodeModel& node = model.nodes[volume.manager];
  return model.IsAvailable(node) && !node.is_avoided && !node.is_evacuating &&
         !model.IsSwappable(node) && (model.IsCore(node) || model.IsServingVolumes(node));
}

std::vector<VolumeId> ListVolumesWithNewPairs(const ClusterModel& model,
                                              const LogAssignment& previous) {
  const LogAssignment& current = model.decisions.logs;
  std::vector<VolumeId> ids;
  IndexedTable<bool> is_list_unchanged;
  for (size_t index = 0; index < std::min(previous.pair_lists.size(), current.pair_lists.size());
       ++index) {
    is_list_unchanged[index] = previous.pair_lists[index] == current.pair_lists[index];
  }
  for (const auto& [id, index] : current.pair_list_indexes) {
    if (previous.pair_list_indexes[id] != index || !is_list_unchanged[index] ||
        !model.uses_summaries) {
      ids.push_back(id);
    }
  }
  return ids;
}

// The four policies share every planning pass. They differ in the rules that the passes apply.
class PlanningPolicy final : public PowerPolicy {
 public:
  PlanningPolicy(const Config& config, PlanningOptions options) : model_(config) {
    model_.uses_summaries = options.uses_summaries;
    model_.max_full_plan_volume_count = options.max_full_plan_volume_count;
  }

  const PowerPlan& UpdatePlan(const ClusterObservation& cluster) override {
    return BuildPlan(cluster, cluster.cap);
  }

  const PowerPlan& UpdatePlanIncrementally(const ClusterObservation& cluster,
                                           std::span<const VolumeId> changed_ids) override {
    return BuildPlan(cluster, cluster.cap, changed_ids);
  }

  PowerPlan PreviewCap(const ClusterObservation& cluster, const PowerCap& cap) const override {
    return PlanningPolicy(*this).BuildPlan(cluster, cap);
  }

  std::vector<HomeMove> PlanMoves(const ClusterObservation& cluster,
                                  const std::vector<DiskId>& lost_disks) override {
    model_.UpdateMembership(cluster);
    return move_planner_->PlanMoves(cluster, lost_disks);
  }

  std::string SaveHistory(VolumeId volume) const override {
    const auto entry = model_.volumes.find(volume);
    return entry == model_.volumes.end() ? std::string() : entry->second.history.Save();
  }

  void RestoreHistory(VolumeId volume, const std::string& history) override {
    model_.volumes[volume].history.Restore(history);
  }

  std::vector<CycleBudgetRecord> TakeChangedCycleBudgets() override {
    return spindown::TakeChangedCycleBudgets(model_);
  }

  void RestoreCycleBudget(const CycleBudgetRecord& record) override {
    model_.stored_cycle_budgets[record.id] = record;
  }

  void RestoreRoles(const RolesRecord& roles) override {
    for (const NodeId id : roles.core_nodes) model_.decisions.core.is_core[id] = true;
    for (const NodeId id : roles.log_hosts) model_.decisions.core.is_log_host[id] = true;
    log_planner_.RestoreGroups(roles.log_groups);
    if (roles.stall_credit) model_.stall_budget.RestoreCredit(*roles.stall_credit);
  }

 private:
  const PowerPlan& BuildPlan(const ClusterObservation& cluster, const std::optional<PowerCap>& cap,
                             ClusterModel::ChangedIds changed_ids = std::nullopt) {
    model_.Observe(cluster, cap, changed_ids);
    UpdateCycleBudgets(model_);
    LearnUsage(model_);
    RunPasses();
    UpdateVolumePlans();
    plan_.shed_reserve = model_.decisions.reserve.nodes;
    plan_.cap_obstacle = model_.decisions.cap.blocked_reason;
    plan_.is_hard_cap_reached = IsHardCapReached(model_);
    plan_.roles = {.log_groups = log_planner_.ListGroups(),
                   .stall_credit = model_.stall_budget.GetCredit()};
    for (const auto& [id, observed] : cluster.nodes) CopyNodePlan(model_.nodes[id]);
    return plan_;
  }

  void UpdateVolumePlans() {
    if (model_.is_full_plan) {
      plan_.volumes.EraseIf(
          [&](const auto& entry) { return !model_.volumes.contains(entry.first); });
    }
    plan_.updated_volumes.reset();
    const bool are_all_planned = manager_planner_.PlanManagers(model_, plan_);
    const auto get_manager = [&](const VolumeModel& volume) { return GetManager(volume); };
    const LogAssignment previous_logs = std::exchange(
        model_.decisions.logs, log_planner_.PlanLogPairs(model_, get_manager, are_all_planned));
    if (are_all_planned) {
      for (const auto& [id, volume] : model_.volumes) CopyVolumePlan(volume);
      return;
    }
    std::vector<VolumeId>& ids = plan_.updated_volumes.emplace(model_.updated_ids);
    for (const VolumeModel* volume : model_.updated_volumes) CopyVolumePlan(*volume);
    for (const VolumeId id : ListVolumesWithNewPairs(model_, previous_logs)) {
      CopyLogPairs(id);
      ids.push_back(id);
    }
    SortAndDeduplicate(ids);
  }

  void RunPasses() {
    Decisions& decisions = model_.decisions;
    const auto store_result = [&]<typename PassResult>(PassResult& destination, PassResult result) {
      decisions.demands.Merge(result.demands);
      destination = std::move(result);
    };
    decisions.demands = {};
    decisions.cap = {.machine_count = decisions.cap.machine_count};

    decisions.sleep = volume_planner_.PlanVolumeStates(model_);
    store_result(decisions.homes, node_planner_.PlanNodeDemands(model_));
    store_result(decisions.migration, PlanMigrationBatch(model_));
    decisions.swaps = PlanSwappableNodes(model_);
    store_result(decisions.core, PlanCoreNodes(model_));
    store_result(decisions.bulk, PlanBulkWriters(model_));
    store_result(decisions.reclaim, PlanCatchUps(model_));
    store_result(decisions.scrub, PlanScrubs(model_));
    store_result(decisions.reserve, PlanShedReserve(model_));
    store_result(decisions.exchange, PlanCapExchange(model_));
    decisions.cap = ApplyPowerCap(model_);
    // An exchange that found no slot is selected anew in the next plan.
    std::optional<CapExchange>& exchange = decisions.exchange.current;
    const auto lacks_slot = [&](const NodeModel& node) {
      return exchange->NeedsNode(node.id) && model_.IsCapped(node);
    };
    const bool is_refused = exchange && std::ranges::any_of(model_.nodes, lacks_slot);
    decisions.exchange.was_read_exchange_refused = is_refused && exchange->copy_nodes.empty();
    if (is_refused) exchange.reset();
    decisions.disks = disk_planner_.PlanDiskUses(model_);
  }

  void CopyNodePlan(const NodeModel& node) {
    NodePlan& plan = plan_.nodes[node.id];
    plan.should_be_powered = model_.IsPlannedOn(node);
    plan.is_power_off_deferred = model_.decisions.cap.is_power_off_deferred[node.id];
    plan.reason = model_.IsCapped(node) ? "power cap" : DescribeDemand(model_.GetDemand(node));
    plan.cause = GetPowerCause(model_, node);
    if (model_.IsCore(node)) plan_.roles.core_nodes.push_back(node.id);
    if (model_.IsLogHost(node)) plan_.roles.log_hosts.push_back(node.id);
    plan.disks.clear();
    for (const DiskModel& disk : node.disks) plan.disks.push_back(BuildDiskPlan(model_, disk));
  }

  void CopyVolumePlan(const VolumeModel& volume) {
    const VolumeStates::Volume& state = model_.GetState(volume);
    const bool is_capped = std::as_const(model_).decisions.cap.is_volume_capped[volume.id];
    VolumePlan& plan = plan_.volumes[volume.id];
    plan.power_state = is_capped ? VolumePowerState::kSleeping : state.power_state;
    plan.reason = is_capped ? "a power cap keeps its servers off" : state.reason;
    plan.has_sustained_writes = state.has_sustained_writes;
    CopyLogPairs(volume.id);
    plan.manager = GetManager(volume);
  }

  NodeId GetManager(const VolumeModel& volume) const {
    if (IsManagerHeld(model_, volume)) return volume.manager;
    const BulkPlan::Writer* const writer = model_.decisions.bulk.FindLoggedWriter(volume.id);
    return writer != nullptr ? writer->manager : plan_.volumes.at(volume.id).manager;
  }

  void CopyLogPairs(VolumeId id) {
    const BulkPlan::Writer* const writer = model_.decisions.bulk.FindLoggedWriter(id);
    VolumePlan& plan = plan_.volumes.at(id);
    plan.is_bulk_writer = writer != nullptr;
    plan.log_pairs = writer != nullptr ? writer->pairs : model_.decisions.logs.GetPairs(id);
  }

  ClusterModel model_;
  VolumePlanner volume_planner_;
  NodePlanner node_planner_;
  DiskPlanner disk_planner_;
  LogPlanner log_planner_;
  ManagerPlanner manager_planner_;
  // A preview shares it, and does not use it.
  std::shared_ptr<MovePlanner> move_planner_ = std::make_shared<MovePlanner>(model_);
  PowerPlan plan_;
};

}  // namespace

bool ApplyMove(VolumeRecord& record, const HomeMove& move) {
  if (move.run_index >= record.runs.size()) return false;
  std::vector<DiskId> disks = record.runs[move.run_index].disks;
  auto position = disks.end();
  if (move.source) {
    position = std::ranges::find(disks, *move.source);
    if (position == disks.end()) return false;
    position = disks.erase(position);
  }
  if (move.target) {
    if (std::ranges::count(disks, move.target->node, &DiskId::node) > 0) return false;
    disks.insert(position, *move.target);
  }
  if (disks.empty()) return false;
  record.runs[move.run_index].disks = std::move(disks);
  return true;
}

std::unique_ptr<PowerPolicy> MakePowerPolicy(const Config& config) {
  return MakePolicyWithOptions(config, {});
}

std::unique_ptr<PowerPolicy> MakePolicyWithOptions(const Config& config, PlanningOptions options) {
  return std::make_unique<PlanningPolicy>(config, options);
}

}  // namespace spindown
