#include "controller/state/planner.h"

#include <spdlog/spdlog.h>

#include <array>
#include <utility>

#include "base/config/settings.h"

namespace spindown {
namespace {

constexpr Duration kHistorySaveInterval = 1h;
constexpr Duration kNewHistorySaveInterval = 2min;
constexpr size_t kHistoryBatchSize = 32;

}  // namespace

Planner::Planner(Runtime& runtime, Config config, PolicyFactory make_policy, LeaderStore& store,
                 EventLog& events, ClusterState& cluster)
    : runtime_(runtime),
      config_(std::move(config)),
      configured_policy_name_(config_.policy.name),
      make_policy_(std::move(make_policy)),
      store_(store),
      events_(events),
      cluster_(cluster) {}

Task<Result<>> Planner::Load(const LeaderEnvironment& environment) {
  config_ = environment.config();
  std::optional<PolicyRecord> stored;
  if (Result<> loaded = co_await store_.LoadSingleton(stored); !loaded) co_return loaded;
  const bool is_overridden = stored && stored->configured_name == configured_policy_name_;
  Result<> installed = co_await InstallPolicy(is_overridden ? stored->name : policy_name());
  if (installed) tasks_.Spawn(SaveHistoryPeriodically());
  co_return installed;
}

void Planner::UpdatePlan() {
  ClusterObservation& observation = cluster_.observation();
  observation.time = runtime_.model_clock.GetTime();
  observation.wall_time = runtime_.model_clock.GetWallTime();
  plan_ = &policy_->UpdatePlan(observation);
  RecordVolumeEvents();
  planned_.NotifyAll();
}

Task<bool> Planner::WaitUntil(std::function<bool()> condition, Duration timeout) {
  const TimePoint deadline = runtime_.clock.GetTime() + timeout;
  cluster_.changed().Set();
  while (co_await runtime_.clock.WaitUntil(planned_, deadline)) {
    if (condition()) co_return true;
  }
  co_return false;
}

Task<Result<>> Planner::SetPolicy(std::string name) {
  Config validated = config_;
  if (Result<> valid = ApplySetting(validated, "policy.name", name); !valid) co_return valid;
  const Semaphore::Permit permit = co_await policy_mutex_.Acquire();
  if (name == policy_name()) co_return {};
  co_await SaveHistory();
  const auto saved = co_await store_.SaveSingleton<PolicyRecord>({{name, configured_policy_name_}});
  if (!saved) co_return ForwardError(saved);
  if (Result<> installed = co_await InstallPolicy(name); !installed) co_return installed;
  events_.RecordEvent("policy_changed", kClusterSubject, fmt::format("the policy is {}", name));
  UpdatePlan();
  cluster_.changed().Set();
  co_return {};
}

Task<Result<>> Planner::SetConfig(Config config) {
  const Semaphore::Permit permit = co_await policy_mutex_.Acquire();
  co_await SaveHistory();
  config.policy.name = policy_name();
  config_ = std::move(config);
  if (Result<> installed = co_await InstallPolicy(policy_name()); !installed) co_return installed;
  UpdatePlan();
  cluster_.changed().Set();
  co_return {};
}

Task<> Planner::SaveHistory() {
  co_await SaveHistoryAfter(0);
  co_await SaveCycleBudgets();
}

Task<> Planner::SaveCycleBudgets() {
  const Semaphore::Permit permit = co_await budget_mutex_.Acquire();
  std::vector<CycleBudgetRecord> records = policy_->TakeChangedCycleBudgets();
  while (!records.empty()) {
    Transaction batch;
    for (; !records.empty() && batch.puts.size() < kHistoryBatchSize; records.pop_back()) {
      batch.puts.push_back(MakePut(records.back().id, records.back()));
    }
    const Result<Revision> saved = co_await store_.Write(std::move(batch));
    if (!saved) spdlog::warn("cannot save the start/stop budgets: {}", saved.error().message);
  }
}

// Returns the highest ID that it has visited.
Task<VolumeId> Planner::SaveHistoryAfter(VolumeId last_id) {
  for (;;) {
    // The mutex keeps the record of a deleted volume from being written again.
    const Semaphore::Permit permit = co_await cluster_.placement_mutex().Acquire();
    Transaction batch;
    for (auto volume = cluster_.volumes().upper_bound(last_id);
         volume != cluster_.volumes().end() && batch.puts.size() < kHistoryBatchSize; ++volume) {
      last_id = volume->first;
      const HistoryRecord record{last_id, policy_->SaveHistory(last_id)};
      if (!record.history.empty()) batch.puts.push_back(MakePut(last_id, record));
    }
    if (batch.puts.empty()) co_return last_id;
    const Result<Revision> saved = co_await store_.Write(std::move(batch));
    if (!saved) spdlog::warn("cannot save the policy's history: {}", saved.error().message);
  }
}

const NodePlan* Planner::FindNodePlan(NodeId node) const {
  const auto found = plan_->nodes.find(node);
  return found == plan_->nodes.end() ? nullptr : &found->second;
}

const VolumePlan* Planner::FindVolumePlan(VolumeId volume) const {
  const auto found = plan_->volumes.find(volume);
  return found == plan_->volumes.end() ? nullptr : &found->second;
}

bool Planner::ShouldBePowered(NodeId node) const {
  const NodePlan* const plan = FindNodePlan(node);
  return plan == nullptr || plan->should_be_powered;
}

bool Planner::ShouldSpin(DiskId disk) const {
  const NodePlan* const plan = FindNodePlan(disk.node);
  return plan != nullptr && plan->should_be_powered && disk.index < plan->disks.size() &&
         !plan->disks[disk.index].directive.idle_timeout;
}

// Invalidates the plan.
Task<Result<>> Planner::InstallPolicy(std::string name) {
  const auto histories = co_await store_.List<HistoryRecord>();
  if (!histories) co_return ForwardError(histories);
  const auto budgets = co_await store_.List<CycleBudgetRecord>();
  if (!budgets) co_return ForwardError(budgets);
  config_.policy.name = std::move(name);
  policy_ = make_policy_(config_);
  for (const auto& stored : *budgets) policy_->RestoreCycleBudget(stored.record);
  for (const auto& stored : *histories) {
    policy_->RestoreHistory(stored.record.id, stored.record.history);
  }
  co_return {};
}

// A new volume is saved sooner, so that the next leader does not treat it as new again.
Task<> Planner::SaveHistoryPeriodically() {
  VolumeId last_saved_id = 0;
  for (Duration elapsed{};; elapsed += kNewHistorySaveInterval) {
    co_await runtime_.model_clock.SleepFor(kNewHistorySaveInterval);
    last_saved_id =
        co_await SaveHistoryAfter(elapsed % kHistorySaveInterval == 0s ? 0 : last_saved_id);
    co_await SaveCycleBudgets();
  }
}

void Planner::RecordVolumeEvents() {
  constexpr std::array kEventTypes = {"volume_active", "volume_reduced", "volume_sleeping"};
  for (const auto& [id, plan] : plan_->volumes) {
    VolumePowerState& state = volume_states_.try_emplace(id, plan.power_state).first->second;
    if (std::exchange(state, plan.power_state) == plan.power_state) continue;
    events_.RecordEvent(kEventTypes[std::to_underlying(state)],
                        cluster_.volumes().at(id).record().name, plan.reason);
  }
  if (volume_states_.size() > plan_->volumes.size()) {
    std::erase_if(volume_states_,
                  [&](const auto& entry) { return !plan_->volumes.contains(entry.first); });
  }
}

}  // namespace spindown
