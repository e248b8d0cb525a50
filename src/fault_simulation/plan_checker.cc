#include "fault_simulation/plan_checker.h"

#include <algorithm>
#include <tuple>

#include "base/codec.h"
#include "base/protobuf.h"

namespace spindown::fault_simulation {
namespace {

auto EncodeObservation(const VolumeObservation& volume, bool includes_runs) {
  const VolumeCommand command = volume.command.value_or(VolumeCommand());
  ObservedState state = volume.state;
  if (!includes_runs) state.runs = {};
  return std::tuple(EncodeProtobuf(*volume.record), EncodeToString(state),
                    EncodeProtobuf(*volume.report), volume.manager, volume.manager_hold_end,
                    volume.command.has_value(), command.should_sleep, command.time);
}

// Returns what differs first, or an empty string.
std::string FindDifference(const PowerPlan& plan, const PowerPlan& expected) {
  if (!std::ranges::equal(plan.volumes, expected.volumes)) return "the volumes";
  for (const auto& [id, node] : expected.nodes) {
    if (plan.nodes.at(id) != node) return FormatNodeName(id);
  }
  if (plan.roles != expected.roles) return "the roles";
  if (plan.shed_reserve != expected.shed_reserve) return "the shed reserve";
  return plan.cap_obstacle == expected.cap_obstacle ? "" : "the obstacle of the cap";
}

class CheckedPolicy final : public PowerPolicy {
 public:
  CheckedPolicy(const Config& config, PlanCheckerOptions options)
      : options_(std::move(options)),
        policy_(MakePolicyWithOptions(config, {.max_full_plan_volume_count = 0})),
        reference_(MakePolicyWithOptions(
            config, {.max_full_plan_volume_count = 0, .uses_summaries = false})) {}

  const PowerPlan& UpdatePlan(const ClusterObservation& cluster) override {
    return CheckPlan(policy_->UpdatePlan(cluster),
                     reference_->UpdatePlan(CheckAndComplete(cluster)));
  }
  const PowerPlan& UpdatePlanIncrementally(const ClusterObservation& cluster,
                                           std::span<const VolumeId> changed_ids) override {
    return CheckPlan(policy_->UpdatePlanIncrementally(cluster, changed_ids),
                     reference_->UpdatePlanIncrementally(CheckAndComplete(cluster), changed_ids));
  }
  PowerPlan PreviewCap(const ClusterObservation& cluster, const PowerCap& cap) const override {
    return policy_->PreviewCap(cluster, cap);
  }
  std::vector<HomeMove> PlanMoves(const ClusterObservation& cluster,
                                  const std::vector<DiskId>& lost_disks) override {
    std::vector<HomeMove> moves = policy_->PlanMoves(cluster, lost_disks);
    // A drain's trial passes a modified cluster to a policy that has never planned.
    const std::vector<HomeMove> expected = reference_->PlanMoves(
        complete_.nodes.empty() ? cluster : CheckAndComplete(cluster), lost_disks);
    const auto tie_fields = [](const HomeMove& move) {
      return std::tie(move.volume, move.run_index, move.source, move.target);
    };
    if (!std::ranges::equal(moves, expected, {}, tie_fields, tie_fields)) {
      options_.report_violation("plan: its moves differ from those of the full one");
    }
    return moves;
  }
  std::string SaveHistory(VolumeId volume) const override { return policy_->SaveHistory(volume); }
  void RestoreHistory(VolumeId volume, const std::string& history) override {
    policy_->RestoreHistory(volume, history);
    reference_->RestoreHistory(volume, history);
  }
  std::vector<CycleBudgetRecord> TakeChangedCycleBudgets() override {
    return policy_->TakeChangedCycleBudgets();
  }
  void RestoreCycleBudget(const CycleBudgetRecord& record) override {
    policy_->RestoreCycleBudget(record);
    reference_->RestoreCycleBudget(record);
  }
  void RestoreRoles(const RolesRecord& roles) override {
    policy_->RestoreRoles(roles);
    reference_->RestoreRoles(roles);
  }

 private:
  const PowerPlan& CheckPlan(const PowerPlan& plan [[clang::lifetimebound]],
                             const PowerPlan& expected) const {
    if (const std::string difference = FindDifference(plan, expected); !difference.empty()) {
      options_.report_violation("plan: it differs from the full one in " + difference);
    }
    return plan;
  }

  // Returns `copy` with all homes of the leader's state. It is valid until the next call.
  const ClusterObservation& CheckAndComplete(const ClusterObservation& copy) {
    complete_ = copy;
    // The caller is one of the leaders that have taken a copy at this instant.
    std::vector<const Leader*> leaders = options_.list_leaders();
    std::erase_if(leaders,
                  [&](const Leader* leader) { return leader->observation().time != copy.time; });
    const auto is_equal = [](const auto& copied, const auto& original) {
      const bool has_runs = !copied.second.state.runs.empty();
      return EncodeObservation(copied.second, has_runs) ==
             EncodeObservation(original.second, has_runs);
    };
    const auto is_copied = [&](const Leader* leader) {
      return std::ranges::equal(copy.volumes, leader->observation().volumes, is_equal);
    };
    if (leaders.empty()) return complete_;
    std::erase_if(leaders, std::not_fn(is_copied));
    if (leaders.empty()) {
      options_.report_violation("plan: the policy's copy of the volumes lacks a change");
    }
    if (leaders.size() == 1) complete_.volumes = leaders.front()->observation().volumes;
    return complete_;
  }

  PlanCheckerOptions options_;
  std::unique_ptr<PowerPolicy> policy_;
  std::unique_ptr<PowerPolicy> reference_;
  ClusterObservation complete_;
};

}  // namespace

std::unique_ptr<PowerPolicy> MakeCheckedPolicy(const Config& config, PlanCheckerOptions options) {
  return std::make_unique<CheckedPolicy>(config, std::move(options));
}

}  // namespace spindown::fault_simulation
