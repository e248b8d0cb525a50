#include "controller/state/planner.h"

#include <spdlog/spdlog.h>

#include <array>
#include <utility>

#include "base/config/settings.h"
#include "policy/tables.h"

namespace spindown {
namespace {

constexpr Duration kHistorySaveInterval = 1h;
constexpr Duration kNewHistorySaveInterval = 2min;
constexpr size_t kHistoryBatchSize = 32;
constexpr size_t kHistoryJobSize = 2048;
constexpr Duration kNewPolicyPlanTimeout = 30s;
// Model time. Until then the policy has not observed which volumes are in use.
constexpr Duration kInheritedManagerHoldTime = 15min;

struct PlanDelta {
  PowerPlan plan;  // Without volumes.
  // Unset for a volume that the new plan lacks.
  std::vector<std::pair<VolumeId, std::optional<VolumePlan>>> volumes;
};

PlanDelta ComputePlanDelta(const PowerPlan& previous, const PowerPlan& plan) {
  const auto& [nodes, volumes, shed_reserve, cap_obstacle, is_hard_cap_reached, roles,
               updated_ids] = plan;
  PlanDelta delta{.plan = {nodes, {}, shed_reserve, cap_obstacle, is_hard_cap_reached, roles}};
  if (updated_ids) {
    for (const VolumeId id : *updated_ids) {
      // Unlike find(), this is safe while the event loop searches `previous` too.
      const auto old_entry = std::ranges::lower_bound(previous.volumes, id, {},
                                                      &VolumeMap<VolumePlan>::value_type::first);
      if (old_entry == previous.volumes.end() || old_entry->first != id ||
          old_entry->second != volumes.at(id)) {
        delta.volumes.emplace_back(id, volumes.at(id));
      }
    }
    return delta;
  }
  auto old_entry = previous.volumes.begin();
  const auto skip_entries_below = [&](uint64_t id) {
    for (; old_entry != previous.volumes.end() && old_entry->first < id; ++old_entry) {
      delta.volumes.emplace_back(old_entry->first, std::nullopt);
    }
  };
  for (const auto& [id, volume] : volumes) {
    skip_entries_below(id);
    const bool is_known = old_entry != previous.volumes.end() && old_entry->first == id;
    if (!is_known || (old_entry++)->second != volume) delta.volumes.emplace_back(id, volume);
  }
  skip_entries_below(UINT64_MAX);
  return delta;
}

}  // namespace

Planner::Planner(Runtime& runtime, Config config, Options options, LeaderStore& store,
                 EventLog& events, ClusterState& cluster)
    : runtime_(runtime),
      config_(std::move(config)),
      configured_policy_name_(config_.policy.name),
      options_(std::move(options)),
      store_(store),
      events_(events),
      cluster_(cluster) {}

Task<Result<>> Planner::Load(const LeaderEnvironment& environment) {
  config_ = environment.config();
  std::optional<PolicyRecord> stored;
  if (Result<> loaded = co_await store_.LoadSingleton(stored); !loaded) co_return loaded;
  std::optional<RolesRecord> roles;
  if (Result<> loaded = co_await store_.LoadSingleton(roles); !loaded) co_return loaded;
  plan_->roles = stored_roles_ = roles.value_or(RolesRecord());
  for (auto& [id, volume] : cluster_.observation().volumes) {
    volume.manager_hold_end = runtime_.model_clock.GetTime() + kInheritedManagerHoldTime;
    cluster_.MarkVolumeChanged(id);
  }
  const bool is_overridden = stored && stored->configured_name == configured_policy_name_;
  Result<> installed = co_await InstallPolicy(is_overridden ? stored->name : policy_name());
  if (installed) tasks_.Spawn(SaveHistoryPeriodically());
  co_return installed;
}

Task<> Planner::UpdatePlan() {
  ++started_plan_count_;
  const Future<PlanDelta> computed =
      worker_.StartJob([previous = plan_](PolicyWorker::Context& context) {
        const std::vector ids(context.unplanned_ids.begin(), context.unplanned_ids.end());
        context.unplanned_ids.clear();
        return ComputePlanDelta(*previous,
                                context.policy->UpdatePlanIncrementally(context.observation, ids));
      });
  PlanDelta delta = co_await computed;
  delta.plan.volumes = std::move(plan_->volumes);
  *plan_ = std::move(delta.plan);
  for (auto& [id, plan] : delta.volumes) SetVolumePlan(id, std::move(plan));
  ++plan_count_;
  space_.UpdateVolumes();
  if (plan_->roles != stored_roles_ && role_saves_.empty()) role_saves_.Spawn(SaveRoles());
  planned_.NotifyAll();
  state_changed_.NotifyAll();
}

void Planner::SetVolumePlan(VolumeId id, std::optional<VolumePlan> plan) {
  constexpr std::array kEventTypes = {"volume_active", "volume_reduced", "volume_sleeping"};
  if (!plan) {
    plan_->volumes.erase(id);
    return;
  }
  const VolumePlan* const previous = FindVolumePlan(id);
  if (const VolumeEntry* const volume = cluster_.FindVolume(id)) {
    cluster_.MarkVolumeChanged(id, VolumeChange::kPlan);
    if (previous != nullptr && previous->power_state != plan->power_state &&
        !(volume->is_preparing_sleep && plan->power_state == VolumePowerState::kActive)) {
      events_.RecordEvent(kEventTypes[std::to_underlying(plan->power_state)], volume->record().name,
                          std::string(plan->reason));
    }
  }
  plan_->volumes[id] = *std::move(plan);
}

Task<bool> Planner::WaitUntil(std::function<bool()> condition, Duration timeout) {
  const TimePoint deadline = runtime_.clock.GetTime() + timeout;
  const uint64_t outdated_count = started_plan_count_;
  cluster_.changed().Set();
  while (co_await runtime_.clock.WaitUntil(planned_, deadline)) {
    if (plan_count_ > outdated_count && condition()) co_return true;
  }
  co_return false;
}

Task<bool> Planner::WaitForState(std::function<bool()> condition, Duration timeout) {
  const TimePoint deadline = runtime_.clock.GetTime() + timeout;
  cluster_.changed().Set();
  while (co_await runtime_.clock.WaitUntil(state_changed_, deadline)) {
    if (condition()) co_return true;
  }
  co_return false;
}

Future<PowerPlan> Planner::PreviewCap(PowerCap cap) {
  return worker_.StartJob([cap](PolicyWorker::Context& context) {
    return context.policy->PreviewCap(context.observation, cap);
  });
}

Future<std::vector<HomeMove>> Planner::PlanMoves(std::vector<DiskId> lost_disks) {
  return worker_.StartJob([disks = std::move(lost_disks)](PolicyWorker::Context& context) {
    return context.policy->PlanMoves(context.observation, disks);
  });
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
  co_await WaitForNextPlan();
  co_return {};
}

Task<Result<>> Planner::SetConfig(Config config) {
  const Semaphore::Permit permit = co_await policy_mutex_.Acquire();
  co_await SaveHistory();
  config.policy.name = policy_name();
  config_ = std::move(config);
  if (Result<> installed = co_await InstallPolicy(policy_name()); !installed) co_return installed;
  co_await WaitForNextPlan();
  co_return {};
}

Task<> Planner::WaitForNextPlan() {
  co_await WaitUntil([] { return true; }, kNewPolicyPlanTimeout);
}

Task<> Planner::SaveHistory() {
  co_await SaveHistoryAfter(0);
  co_await SaveCycleBudgets();
}

Task<> Planner::SaveRoles() {
  while (plan_->roles != stored_roles_) {
    stored_roles_ = plan_->roles;
    const auto saved = co_await store_.Write({.puts = {MakePut("", stored_roles_)}});
    if (!saved) spdlog::warn("cannot save the log groups: {}", saved.error().message);
  }
}

Task<> Planner::SaveCycleBudgets() {
  const Semaphore::Permit permit = co_await budget_mutex_.Acquire();
  std::vector<CycleBudgetRecord> records = co_await worker_.StartJob(
      [](PolicyWorker::Context& context) { return context.policy->TakeChangedCycleBudgets(); });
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
  while (cluster_.volumes().upper_bound(last_id) != cluster_.volumes().end()) {
    std::vector<HistoryRecord> records =
        co_await worker_.StartJob([last_id](PolicyWorker::Context& context) {
          std::vector<HistoryRecord> histories;
          const auto& volumes = context.observation.volumes;
          for (auto volume = volumes.upper_bound(last_id);
               volume != volumes.end() && histories.size() < kHistoryJobSize; ++volume) {
            histories.push_back({volume->first, context.policy->SaveHistory(volume->first)});
          }
          return histories;
        });
    if (records.empty()) break;
    last_id = records.back().id;
    TaskScope writes;
    for (std::span remaining(records); !remaining.empty();) {
      const size_t count = std::min(remaining.size(), kHistoryBatchSize);
      writes.Spawn(WriteHistories(remaining.first(count)));
      remaining = remaining.subspan(count);
    }
    co_await writes.Join();
    if (records.size() < kHistoryJobSize) break;
  }
  co_return last_id;
}

Task<> Planner::WriteHistories(std::span<const HistoryRecord> records) {
  const Semaphore::Permit permit = co_await history_writes_.Acquire();
  std::vector<VolumeId> ids;
  for (const HistoryRecord& record : records) ids.push_back(record.id);
  // The locks keep the record of a deleted volume from being written again.
  const VolumeLocks::Guard guard = co_await cluster_.locks().LockVolumes(std::move(ids));
  Transaction batch;
  for (const HistoryRecord& record : records) {
    if (record.history.empty() || cluster_.FindVolume(record.id) == nullptr) continue;
    batch.puts.push_back(MakePut(record.id, record));
  }
  if (batch.puts.empty()) co_return;
  const Result<Revision> saved = co_await store_.Write(std::move(batch));
  if (!saved) spdlog::warn("cannot save the policy's history: {}", saved.error().message);
}

const NodePlan* Planner::FindNodePlan(NodeId node) const {
  const auto found = plan_->nodes.find(node);
  return found == plan_->nodes.end() ? nullptr : &found->second;
}

const VolumePlan* Planner::FindVolumePlan(VolumeId volume) const {
  const auto found = plan_->volumes.find(volume);
  return found == plan_->volumes.end() ? nullptr : &found->second;
}

const std::vector<LogPair>& Planner::GetLogPairs(VolumeId volume) const {
  const VolumePlan* const plan = FindVolumePlan(volume);
  return plan == nullptr ? kDefaultValue<std::vector<LogPair>> : plan->log_pairs;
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

Task<Result<>> Planner::InstallPolicy(std::string name) {
  auto histories = co_await store_.TakeMirrored<HistoryRecord>();
  if (!histories) co_return ForwardError(histories);
  auto budgets = co_await store_.List<CycleBudgetRecord>();
  if (!budgets) co_return ForwardError(budgets);
  VolumeLocks::Guard guard = co_await cluster_.locks().LockAll();
  config_.policy.name = std::move(name);
  tasks_.Spawn(InstallPlacer(std::move(guard)));
  // Later jobs wait for this one, so the caller need not.
  worker_.StartJob(
      [policy = std::make_shared<std::unique_ptr<PowerPolicy>>(options_.make_policy(config_)),
       stored_histories = std::move(histories->entries), stored_budgets = *std::move(budgets),
       roles = plan_->roles](PolicyWorker::Context& context) {
        context.policy = std::move(*policy);
        context.policy->RestoreRoles(roles);
        for (const auto& stored : stored_budgets) context.policy->RestoreCycleBudget(stored.record);
        for (const auto& [key, stored] : stored_histories) {
          const auto& record = std::any_cast<const HistoryRecord&>(stored.record);
          context.policy->RestoreHistory(record.id, record.history);
        }
        return true;
      });
  co_return {};
}

// The policy's thread fills the placer, while the event loop of a new leader takes the reports.
Task<> Planner::InstallPlacer([[maybe_unused]] VolumeLocks::Guard guard) {
  space_.RemovePlacer();
  const std::shared_ptr<Placer> placer = options_.make_placer(config_);
  co_await worker_.StartJob([placer](PolicyWorker::Context& context) {
    FillPlacer(*placer, context.observation, PowerPlan());
    return true;
  });
  space_.SetPlacer(placer);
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

}  // namespace spindown
