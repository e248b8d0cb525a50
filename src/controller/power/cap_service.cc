#include "controller/power/cap_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "controller/power/outage.h"
#include "controller/power/power_off_sequencer.h"

namespace spindown {
namespace {

constexpr Duration kCapTimeout = 110s;  // Model time.
constexpr Duration kCapTimeoutSlack = 10s;
constexpr Duration kReadingTimeout = 250ms;
constexpr Duration kExpiryCheckInterval = 1s;
constexpr size_t kMaxSourceCount = 64;

Result<> ValidateRequest(const CapRequest& request) {
  const PowerCap& cap = request.cap;
  if (request.shed_percent.has_value() == (cap.max_machine_count || cap.max_watts)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a cap needs either a percentage to shed or a limit on machines or watts");
  }
  if (request.shed_percent && !(*request.shed_percent > 0 && *request.shed_percent <= 100)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the percentage to shed must be above 0 and at most 100, not {}",
                     *request.shed_percent);
  }
  if (cap.max_watts && !(std::isfinite(*cap.max_watts) && *cap.max_watts >= 0)) {
    return MakeError(ErrorCode::kInvalidArgument, "the watt limit must be at least 0, not {}",
                     *cap.max_watts);
  }
  return {};
}

std::string DescribeCap(const CapRecord& record) {
  std::string text = record.cap.is_soft ? "soft cap" : "hard cap";
  if (const auto count = record.cap.max_machine_count) text += fmt::format(", {} machines", *count);
  if (const auto watts = record.cap.max_watts) text += fmt::format(", {} W", *watts);
  if (record.shed_percent) {
    text += fmt::format(", to shed {}% of {}", *record.shed_percent, record.shed_base_count);
  }
  return text;
}

template <typename T>
bool IsLowerLimit(const std::optional<T>& limit, const std::optional<T>& other) {
  return limit && (!other || *limit < *other);
}

struct ShedBase {
  uint32_t server_count = 0;
  uint32_t failed_count = 0;  // Of `server_count`.
  std::vector<NodeId> failed_nodes;
};

ShedBase GetShedBase(const std::optional<CapRecord>& record) {
  if (!record) return {};
  return {record->shed_base_count, record->shed_failed_count, record->shed_failed_nodes};
}

// Takes the lowest of each limit. The result is hard if any cap is, and expires with the last one.
std::optional<CapRecord> CombineCaps(std::vector<SourceCap> sources, const ShedBase& base) {
  if (sources.empty()) return std::nullopt;
  CapRecord record{.cap = {.is_soft = true}, .expiry_time = sources.front().expiry_time};
  for (const auto& [source, cap, shed_percent, expiry_time] : sources) {
    if (IsLowerLimit(cap.max_machine_count, record.cap.max_machine_count)) {
      record.cap.max_machine_count = cap.max_machine_count;
      record.shed_percent = shed_percent;
    }
    if (IsLowerLimit(cap.max_watts, record.cap.max_watts)) record.cap.max_watts = cap.max_watts;
    if (!cap.is_soft) record.cap.is_soft = false;
    if (shed_percent) {
      record.shed_base_count = base.server_count;
      record.shed_failed_count = base.failed_count;
      record.shed_failed_nodes = base.failed_nodes;
    }
    if (IsLowerLimit(record.expiry_time, expiry_time)) record.expiry_time = expiry_time;
  }
  record.sources = std::move(sources);
  return record;
}

std::optional<PowerCap> FindSourceCap(const CapRecord& record, const std::string& source) {
  const auto found = std::ranges::find(record.sources, source, &SourceCap::source);
  return found == record.sources.end() ? std::nullopt : std::optional(found->cap);
}

std::vector<VolumeId> FindSleptVolumes(const PowerPlan& before, const PowerPlan& after) {
  std::vector<VolumeId> volumes;
  for (const auto& [id, plan] : before.volumes) {
    const auto found = after.volumes.find(id);
    if (plan.power_state != VolumePowerState::kSleeping && found != after.volumes.end() &&
        found->second.power_state == VolumePowerState::kSleeping) {
      volumes.push_back(id);
    }
  }
  return volumes;
}

// Includes the servers that are off only because of an emergency or a failure. Otherwise a shed
// during a power outage would hold the cluster at 0 machines after it. OutageShed excludes the
// failed servers until they return. A minority whose repair delay has expired is not expected to.
ShedBase CountShedBase(const LeaderView& view) {
  const bool includes_planned_nodes = view.limits.IsAffectedByShutdown(view.environment.GetTime());
  uint32_t base_count = 0;
  std::vector<NodeId> failed_nodes;
  bool has_recent_failure = false;
  for (const auto& [id, node] : view.cluster.nodes()) {
    const NodeRecord& record = node.record();
    // A BMC can accept a power-on although its server has no power.
    const bool has_lost_power = node.power_state() == NodePowerState::kFailed &&
                                !node.is_bmc_silent &&
                                node.GetBmcPowerState() == BmcPowerState::kOff;
    if ((view.cluster.IsPowered(node) && !has_lost_power) ||
        (includes_planned_nodes && !record.is_removed && view.planner.ShouldBePowered(id))) {
      ++base_count;
    } else if (node.power_state() == NodePowerState::kFailed && !record.is_in_maintenance) {
      failed_nodes.push_back(id);
      has_recent_failure |=
          !node.has_repair_delay_passed && record.power_state != NodePowerState::kOff;
    }
  }
  const uint32_t failed_count = failed_nodes.size();
  if (!has_recent_failure && failed_count <= base_count) return {.server_count = base_count};
  return {base_count + failed_count, failed_count, std::move(failed_nodes)};
}

// True while a shed during an outage has yet to be applied to the servers that kept their power.
bool IsOutageShedPending(const LeaderView& view) {
  const std::optional<OutageShed>& shed = view.limits.outage_shed();
  return shed &&
         CountPoweredOutsideOutage(*shed, view.cluster) > GetOutageLimit(*shed, view.cluster);
}

std::optional<OutageShed> FindOutageShed(const std::optional<CapRecord>& record) {
  if (!record || record->shed_failed_count == 0) return std::nullopt;
  OutageShed shed{.base_count = record->shed_base_count,
                  .failed_count = record->shed_failed_count,
                  .failed_nodes = record->shed_failed_nodes};
  for (const SourceCap& cap : record->sources) {
    shed.shed_percent = std::max(shed.shed_percent, cap.shed_percent.value_or(0));
  }
  return shed;
}

// Lowers the machine limit of `cap`, which includes a shed of `record`, to that of the servers that
// have power. If no server has, only the limit of the whole base is in force.
PowerCap ApplyOutageLimit(PowerCap cap, const CapRecord& record, const ClusterState& cluster) {
  const std::optional<OutageShed> shed = FindOutageShed(record);
  if (shed && ListNodesInOutage(*shed, cluster).size() < shed->base_count) {
    cap.max_machine_count = std::min(*cap.max_machine_count, GetOutageLimit(*shed, cluster));
  }
  return cap;
}

// Returns a powered host whose node has exited and whose BMC accepts no power-off, or null.
const NodeEntry* FindBlockedHost(const ClusterState& cluster) {
  for (const auto& [id, node] : cluster.nodes()) {
    if (node.IsStoredAsOff() && node.observation.is_shutdown_blocked && cluster.IsPowered(node)) {
      return &node;
    }
  }
  return nullptr;
}

bool AreAllPowerOffsBlocked(const LeaderView& view) {
  return FindBlockedHost(view.cluster) != nullptr &&
         std::ranges::none_of(view.cluster.nodes(), [&](const auto& entry) {
           return view.cluster.IsPowered(entry.second) &&
                  !view.planner.ShouldBePowered(entry.first) &&
                  !entry.second.observation.is_shutdown_blocked;
         });
}

// A watt cap reserves power for only one spin-up on each server.
bool HasConcurrentSpinUps(const ClusterState& cluster) {
  return std::ranges::any_of(cluster.observation().nodes, [](const auto& entry) {
    return std::ranges::count(entry.second.disks, DiskState::kSpinningUp, &DiskReport::state) > 1;
  });
}

}  // namespace

Task<Result<>> CapService::Load() {
  std::optional<CapRecord> record;
  if (Result<> loaded = co_await store_.LoadSingleton(record); !loaded) co_return loaded;
  if (Result<> loaded = co_await order_.Load(); !loaded) co_return loaded;
  if (record && record->sources.empty()) {
    record->sources.push_back({"", record->cap, record->shed_percent, record->expiry_time});
  }
  // Any node can be one of those that an earlier release has only counted.
  if (record && record->shed_failed_count > 0 && record->shed_failed_nodes.empty()) {
    for (const auto& [id, node] : cluster_.nodes()) {
      if (node.is_running() && !node.record().is_in_maintenance) {
        record->shed_failed_nodes.push_back(id);
      }
    }
  }
  ApplyRecord(record);
  for (const SourceCap& cap : GetSourceCaps()) {
    if (!cap.expiry_time) continue;
    expiry_times_[cap.source] =
        environment_.GetTime() + (*cap.expiry_time - environment_.clock().GetWallTime());
  }
  tasks_.Spawn(ExpireCaps());
  co_return {};
}

Task<Result<CapOutcome>> CapService::SetCap(CapRequest request) {
  if (const Result<> valid = ValidateRequest(request); !valid) co_return ForwardError(valid);
  const TimePoint start_time = environment_.model_clock().GetTime();
  Semaphore::Permit permit = co_await mutex_.Acquire();
  co_await meter_.CollectReadings(environment_.GetTime() + kReadingTimeout);
  const CapRecord record = MakeRecord(request);
  if (record.sources.size() > kMaxSourceCount) {
    co_return MakeError(ErrorCode::kConflict, "{} sources already hold a cap", kMaxSourceCount);
  }
  const std::string& source = request.origin.source;
  CapOutcome outcome{.cap = *FindSourceCap(record, source),
                     .powered_before = cluster_.CountPoweredNodes(),
                     .watts_before = meter_.GetClusterWatts()};
  if (request.is_dry_run) {
    co_await PreviewCap(ApplyOutageLimit(record.cap, record, cluster_), outcome);
    if (request.shed_percent) outcome.cap = ApplyOutageLimit(outcome.cap, record, cluster_);
    co_return outcome;
  }
  if (const Result<> admitted = order_.AdmitRequest(request.origin); !admitted) {
    co_return ForwardError(admitted);
  }
  const std::string reason = DescribeCap(record) + DescribeSource(source);
  if (const Result<> committed = co_await CommitRecord(record, reason); !committed) {
    co_return ForwardError(committed);
  }
  if (request.expires_after) {
    expiry_times_[source] = environment_.GetTime() + *request.expires_after;
  }
  permit = {};
  co_await WaitForCap(source, outcome);
  if (request.shed_percent) outcome.cap = ApplyOutageLimit(outcome.cap, record, cluster_);
  outcome.elapsed = environment_.model_clock().GetTime() - start_time;
  co_return outcome;
}

Task<Result<>> CapService::ClearCap(RestoreRequest request) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (Result<> admitted = order_.AdmitRequest(request.origin); !admitted) co_return admitted;
  std::vector<SourceCap> sources = GetSourceCaps();
  std::erase_if(sources, [&](const SourceCap& cap) { return request.EndsSource(cap.source); });
  co_return co_await CommitRecord(CombineCaps(sources, GetShedBase(record_)),
                                  "restored by request" + DescribeSource(request.origin.source));
}

PowerCap CapService::GetEnforcedCap() const {
  return record_ ? ApplyOutageLimit(record_->cap, *record_, cluster_) : PowerCap();
}

ShedReserve CapService::GetShedReserve() const {
  constexpr Duration kDrainTime = 2s;
  ShedReserve reserve{.estimated_time = kDrainTime + environment_.config().node.shutdown_time};
  for (const NodeId id : planner_.plan().shed_reserve) {
    ++reserve.machine_count;
    reserve.watts +=
        meter_.GetNodeWatts(cluster_.nodes().at(id)) - environment_.config().node.off_watts;
  }
  return reserve;
}

std::string CapService::FindMeteringGap(const PowerCap& cap) const {
  if (!cap.max_watts) return {};
  const std::vector<NodeId> nodes = meter_.FindUnmeteredNodes();
  if (nodes.empty()) return {};
  return fmt::format("the power of {}{} is not metered, so the cap is held only on estimated watts",
                     FormatNodeName(nodes.front()),
                     nodes.size() > 1 ? fmt::format(" and {} more", nodes.size() - 1) : "");
}

std::vector<SourceCap> CapService::GetSourceCaps() const {
  return record_ ? record_->sources : std::vector<SourceCap>();
}

// All sheds count from one base, so that those of two sources do not compound.
CapRecord CapService::MakeRecord(const CapRequest& request) const {
  std::vector<SourceCap> sources = GetSourceCaps();
  const bool has_shed = std::ranges::any_of(
      sources, [](const SourceCap& cap) { return cap.shed_percent.has_value(); });
  const ShedBase base = has_shed ? GetShedBase(record_) : CountShedBase(view_);
  SourceCap requested{request.origin.source, request.cap, request.shed_percent};
  if (request.expires_after) {
    requested.expiry_time = environment_.clock().GetWallTime() + *request.expires_after;
  }
  if (request.shed_percent) {
    requested.cap.max_machine_count =
        CountRemainingMachines(base.server_count, *request.shed_percent);
  }
  std::erase_if(sources, [&](const SourceCap& cap) { return cap.source == requested.source; });
  sources.push_back(std::move(requested));
  std::ranges::sort(sources, {}, &SourceCap::source);
  return *CombineCaps(std::move(sources), base);
}

Task<Result<>> CapService::CommitRecord(std::optional<CapRecord> record, std::string reason) {
  if (const auto saved = co_await order_.SaveWithLimit(record); !saved) {
    co_return ForwardError(saved);
  }
  if (record == record_) co_return {};
  events_.RecordEvent(record ? "cap_set" : "cap_cleared", kClusterSubject, std::move(reason));
  ApplyRecord(record);
  co_return {};
}

void CapService::ApplyRecord(std::optional<CapRecord> record) {
  limits_.SetCap(record ? std::optional(record->cap) : std::nullopt);
  record_ = std::move(record);
  limits_.SetOutageShed(FindOutageShed(record_));
  std::erase_if(expiry_times_, [&](const auto& entry) {
    return !record_ || !FindSourceCap(*record_, entry.first);
  });
  cluster_.changed().Set();
  record_changed_.Set();
}

Task<> CapService::PreviewCap(PowerCap cap, CapOutcome& outcome) const {
  const PowerPlan plan = co_await planner_.PreviewCap(cap);
  outcome.watts_after = outcome.watts_before;
  for (const auto& [id, node_plan] : plan.nodes) {
    const NodeEntry& node = cluster_.nodes().at(id);
    if (node.record().is_removed) continue;
    if (node_plan.should_be_powered) ++outcome.powered_after;
    if (node_plan.should_be_powered == cluster_.IsPowered(node)) continue;
    if (!node_plan.should_be_powered) outcome.powered_off_nodes.push_back(id);
    outcome.watts_after -= meter_.GetNodeWatts(node);
    outcome.watts_after += node_plan.should_be_powered ? meter_.GetBootWatts(node)
                                                       : environment_.config().node.off_watts;
  }
  outcome.slept_volumes = FindSleptVolumes(planner_.plan(), plan);
  outcome.obstacle = plan.cap_obstacle.empty() ? FindMeteringGap(outcome.cap) : plan.cap_obstacle;
}

Task<> CapService::WaitForCap(std::string source, CapOutcome& outcome) {
  const ClusterState& cluster = cluster_;
  Duration bmc_delay{};
  const PowerPlan plan_before = planner_.plan();
  for (const auto& [id, node] : cluster.nodes()) {
    bmc_delay = std::max(bmc_delay, node.GetBmcStateDelay());
    if (cluster.IsPowered(node)) outcome.powered_off_nodes.push_back(id);
  }
  const bool is_shed = std::ranges::any_of(GetSourceCaps(), [&](const SourceCap& cap) {
    return cap.source == source && cap.shed_percent;
  });
  const TimePoint deadline = environment_.GetTime() + environment_.ToClockDuration(kCapTimeout);
  const auto is_met = [&] {
    return outcome.cap.Allows(cluster.CountPoweredNodes(), meter_.GetClusterWatts()) &&
           !(is_shed && IsOutageShedPending(view_));
  };
  const auto is_replaced = [&] {
    return !record_ || FindSourceCap(*record_, source) != outcome.cap;
  };
  co_await planner_.WaitUntil(
      [&] {
        // A watt cap is met durably only once the plan has been executed.
        if (is_replaced() || (!outcome.cap.max_watts && is_met())) return true;
        if (environment_.GetTime() >= deadline && AreAllPowerOffsBlocked(view_)) return true;
        if (outcome.cap.max_watts && HasConcurrentSpinUps(cluster)) return false;
        return FindExcessNode() == nullptr && (is_met() || !planner_.plan().cap_obstacle.empty());
      },
      environment_.ToClockDuration(kCapTimeout) + kCapTimeoutSlack + (2 * bmc_delay));

  std::erase_if(outcome.powered_off_nodes,
                [&](NodeId id) { return cluster.IsPowered(cluster.nodes().at(id)); });
  outcome.slept_volumes = FindSleptVolumes(plan_before, planner_.plan());
  outcome.powered_after = cluster.CountPoweredNodes();
  outcome.watts_after = meter_.GetClusterWatts();
  outcome.obstacle = FindMeteringGap(outcome.cap);
  if (!is_met()) outcome.obstacle = is_replaced() ? "the cap was replaced" : FindObstacle();
}

// Returns a powered node that the plan powers off, or null.
const NodeEntry* CapService::FindExcessNode() const {
  for (const auto& [id, node] : cluster_.nodes()) {
    if (node.power_state() == NodePowerState::kFailed) continue;
    if (cluster_.IsPowered(node) && !planner_.ShouldBePowered(id)) return &node;
  }
  return nullptr;
}

std::string CapService::FindObstacle() const {
  if (AreAllPowerOffsBlocked(view_)) {
    return FormatNodeName(FindBlockedHost(cluster_)->id()) +
           " has not powered off, because its BMC does not accept the request";
  }
  if (const NodeEntry* const node = FindExcessNode()) {
    const std::string obstacle = FindPowerOffObstacle(view_, *node);
    return obstacle.empty() ? FormatNodeName(node->id()) + " has not powered off" : obstacle;
  }
  const std::string& obstacle = planner_.plan().cap_obstacle;
  if (!obstacle.empty()) return obstacle;
  for (const auto& [id, node] : cluster_.nodes()) {
    if (node.power_state() == NodePowerState::kFailed && cluster_.IsPowered(node)) {
      return FormatNodeName(id) +
             " has failed, but may still run or hold needed data; if it has no power, run `node "
             "start-maintenance`";
    }
  }
  return "the servers that the policy keeps powered exceed the cap";
}

Task<> CapService::ExpireCaps() {
  Clock& clock = environment_.clock();
  for (;;) {
    while (!record_) co_await record_changed_.WaitUntil(clock);
    co_await clock.SleepFor(kExpiryCheckInterval);
    const Semaphore::Permit permit = co_await mutex_.Acquire();
    const auto has_expired = [&](const SourceCap& cap) {
      return cap.expiry_time && expiry_times_.at(cap.source) <= clock.GetTime();
    };
    std::vector<SourceCap> sources = GetSourceCaps();
    const bool has_expired_cap = std::erase_if(sources, has_expired) > 0;
    // The return of a server is stored, so that a later failure does not lower the limit again.
    ShedBase base = GetShedBase(record_);
    if (const std::optional<OutageShed>& shed = limits_.outage_shed()) {
      base.failed_nodes = ListNodesInOutage(*shed, cluster_);
    }
    const uint32_t failed_count = std::min<uint32_t>(base.failed_count, base.failed_nodes.size());
    if (!has_expired_cap && failed_count == base.failed_count) continue;
    base.failed_count = failed_count;
    const std::string reason = has_expired_cap ? "the cap expired" : "servers have regained power";
    const Result<> updated = co_await CommitRecord(CombineCaps(sources, base), reason);
    if (!updated) spdlog::error("cannot update the cap ({}): {}", reason, updated.error().message);
  }
}

}  // namespace spindown
