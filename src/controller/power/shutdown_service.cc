#include "controller/power/shutdown_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/result_macros.h"

namespace spindown {
namespace {

constexpr Duration kQuiesceTimeout = 15s;
constexpr Duration kQuiesceDuration = 1min;
// What each step of an emergency leaves before the latest start of the servers' shutdown.
constexpr Duration kReclaimMargin = 10s;
constexpr Duration kSealMargin = 5s;
constexpr Duration kMinSealTime = 1s;
constexpr Duration kReadingTimeout = 250ms;
// Further sources count as the unnamed one, since an emergency is never refused.
constexpr size_t kMaxSourceCount = 128;

WallTime GetSourceDeadline(const EmergencyRecord& record, const std::string& source) {
  const auto found = std::ranges::find(record.source_deadlines, source, &SourceDeadline::source);
  return found == record.source_deadlines.end() ? record.deadline : found->deadline;
}

std::string EncodeEmergency(const std::optional<EmergencyRecord>& record) {
  return record ? EncodeRecord(*record) : std::string();
}

std::vector<NodeBoot> ListCompletedBoots(const ClusterState& cluster) {
  std::vector<NodeBoot> boots;
  for (const auto& [id, node] : cluster.nodes()) {
    const NodeLifecycle& lifecycle = node.lifecycle;
    if (lifecycle.heartbeat_boot_id() == node.record().boot_id && !lifecycle.pending_boot() &&
        (node.is_running() || lifecycle.IsSilent())) {
      boots.push_back({id, node.record().boot_id});
    }
  }
  return boots;
}

}  // namespace

Task<Result<>> ShutdownService::Load() {
  Result<> loaded = co_await store_.LoadSingleton(emergency_);
  if (!loaded) co_return loaded;
  if (emergency_ && emergency_->sources.empty()) emergency_->sources = {""};
  for (const std::string& source : GetEmergencySources()) {
    AddSource(source, GetSourceDeadline(*emergency_, source));
  }
  for (const auto& [id, node] : cluster_.nodes()) {
    if (emergency_ && node.WasConfirmedOff() && !node.record().is_in_maintenance) {
      inherited_off_nodes_.insert(id);
    }
  }
  stored_emergency_ = EncodeEmergency(emergency_);
  loaded = co_await order_.Load();
  stored_version_ = order_.version();
  co_return loaded;
}

ProbeLeaderResponse ShutdownService::DescribeUnsavedEmergency() const {
  std::string encoded = EncodeEmergency(emergency_);
  // A repeated request can change only the order.
  const bool is_stored = encoded == stored_emergency_ && order_.version() == stored_version_;
  if (!emergency_ || is_stored) return {};
  return {std::move(encoded), order_.version(), order_.EncodeOrder()};
}

bool ShutdownService::InheritEmergency(const ProbeLeaderResponse& copy) {
  if (copy.emergency_version <= order_.version()) return false;
  const auto inherited =
      DecodeRecord<EmergencyRecord>({.value = copy.unsaved_emergency, .revision = 1});
  if (!inherited) return false;
  const EmergencyRecord& record = inherited->record;
  const auto is_held = [&](const std::string& source) {
    return environment_.clock().GetWallTime() <
           GetSourceDeadline(record, source) + environment_.config().controller.emergency_hold_time;
  };
  if (std::ranges::none_of(record.sources, is_held)) return false;
  // The store can have been restored from a backup that lacks a node.
  const auto is_known = [&](const NodeBoot& boot) { return cluster_.nodes().contains(boot.node); };
  if (!std::ranges::all_of(record.boots, is_known)) return false;
  order_.InheritSenders(copy.emergency_order);
  if (!emergency_) emergency_ = record;
  emergency_->deadline = std::min(emergency_->deadline, record.deadline);
  for (const std::string& source : record.sources) {
    AddSource(source, GetSourceDeadline(record, source));
  }
  tasks_.Spawn(SaveState());
  return true;
}

void ShutdownService::AddSource(const std::string& source, WallTime deadline) {
  const TimePoint time = environment_.GetTime() + (deadline - environment_.clock().GetWallTime());
  if (source_deadlines_.contains(source) && source_deadlines_.at(source) >= time) return;
  source_deadlines_[source] = time;
  if (std::ranges::count(emergency_->sources, source) == 0) emergency_->sources.push_back(source);
  std::erase_if(emergency_->source_deadlines,
                [&](const SourceDeadline& entry) { return entry.source == source; });
  emergency_->source_deadlines.push_back({source, deadline});
}

std::vector<std::string> ShutdownService::GetEmergencySources() const {
  return emergency_ ? emergency_->sources : std::vector<std::string>();
}

void ShutdownService::ResumeEmergency(WallTime process_start_time, WallTime host_boot_time) {
  if (!emergency_) return;
  const bool has_surviving_node = std::ranges::any_of(emergency_->boots, [&](const NodeBoot& boot) {
    return cluster_.nodes().at(boot.node).lifecycle.heartbeat_boot_id() == boot.boot_id;
  });
  has_restarted_ = !has_surviving_node && process_start_time > emergency_->start_time;
  // A process can also be restarted on battery.
  if (has_restarted_ && host_boot_time > emergency_->start_time) {
    tasks_.Spawn(HandlePowerReturn("the host of the controller has booted"));
    return;
  }
  // Boots that this leader has commanded before it inherited the emergency are no return of power.
  has_restarted_ = has_restarted_ && std::ranges::none_of(cluster_.nodes(), [](const auto& entry) {
                     const std::optional<PendingBoot>& boot = entry.second.lifecycle.pending_boot();
                     return boot && boot->is_commanded;
                   });
  procedure_.CancelAll();
  procedure_.Spawn(RunEmergency());
}

bool ShutdownService::HasStartingNode() const {
  return std::ranges::any_of(emergency_->boots, [&](const NodeBoot& boot) {
    const NodeEntry& node = cluster_.nodes().at(boot.node);
    if (node.lifecycle.heartbeat_boot_id() != 0) {
      return node.lifecycle.heartbeat_boot_id() > boot.boot_id;
    }
    return node.reading && node.reading->has_process_state() &&
           (node.reading->process_id != 0 ||
            node.reading->power_state == BmcPowerState::kPoweringOn);
  });
}

void ShutdownService::ApplyPlan() {
  if (has_restarted_ && HasStartingNode()) {
    tasks_.Spawn(HandlePowerReturn("the controller and the nodes have restarted"));
  }
  if (!power_off_) return;
  const auto has_hold_time_passed = [&](const auto& entry) {
    return environment_.GetTime() >=
           entry.second + environment_.config().controller.emergency_hold_time;
  };
  if (std::ranges::all_of(source_deadlines_, has_hold_time_passed)) {
    tasks_.Spawn(HandlePowerReturn("every lease has expired, and the controller still has power"));
  } else if (power_off_->DetectPowerReturn()) {
    tasks_.Spawn(HandlePowerReturn("a server has powered on without a command"));
  }
}

Task<Result<ShutdownOutcome>> ShutdownService::Quiesce() {
  const TimePoint start_time = environment_.GetTime();
  if (!emergency_) {
    events_.RecordEvent("quiesce", kClusterSubject, "planned shutdown");
    procedure_.CancelAll();
    procedure_.Spawn(ResumeAfterQuiesce());
    SetPhase(ShutdownPhase::kQuiescing);
    co_await planner_.WaitUntil([&] { return FindUnsealedVolume().empty(); }, kQuiesceTimeout);
  }
  co_await SaveState();
  co_return MakeOutcome(start_time, FindUnsealedVolume());
}

std::string ShutdownService::GetSourceName(const PowerOrigin& origin) const {
  const bool fits =
      source_deadlines_.size() < kMaxSourceCount || source_deadlines_.contains(origin.source);
  return fits ? origin.source : "";
}

void ShutdownService::BeginEmergency(Duration deadline, const PowerOrigin& origin) {
  const WallTime now = environment_.clock().GetWallTime();
  const bool is_earliest = !emergency_ || now + deadline < emergency_->deadline;
  if (is_earliest) {
    events_.RecordEvent("emergency_started", kClusterSubject,
                        fmt::format("the deadline is in {} s{}", ToSeconds(deadline),
                                    DescribeSource(origin.source)));
    if (!emergency_) emergency_ = EmergencyRecord{.completed_boots = ListCompletedBoots(cluster_)};
    emergency_->start_time = now;
    emergency_->deadline = now + deadline;
    emergency_->boots.clear();
    for (const auto& [id, node] : cluster_.nodes()) {
      emergency_->boots.push_back({id, node.record().boot_id});
    }
  }
  AddSource(GetSourceName(origin), now + deadline);
  tasks_.Spawn(SaveState());  // The shutdown must not wait for the metadata store.
  if (is_earliest || power_off_) {
    procedure_.CancelAll();
    procedure_.Spawn(RunEmergency());
  }
}

Task<Result<ShutdownOutcome>> ShutdownService::StartEmergency(Duration deadline,
                                                              PowerOrigin origin) {
  if (const Result<> admitted = order_.AdmitRequest(origin); !admitted) {
    co_return ForwardError(admitted);
  }
  const TimePoint start_time = environment_.GetTime();
  BeginEmergency(deadline, origin);
  if (!co_await planner_.WaitUntil([&] { return !emergency_ || FindPoweredNode().empty(); },
                                   deadline)) {
    co_await meter_.CollectReadings(environment_.GetTime() + kReadingTimeout);
  }
  co_return MakeOutcome(start_time, emergency_ ? FindPoweredNode() : "the emergency has ended");
}

// The order of the requests lacks the sender of an emergency that no leader has stored.
bool ShutdownService::WasWithdrawn(const PowerOrigin& origin, Duration age) const {
  return std::ranges::any_of(withdrawals_, [&](const Withdrawal& withdrawal) {
    const PowerOrigin& other = withdrawal.request.origin;
    const bool was_sent_earlier =
        other.boot_id == origin.boot_id && other.monotonic_ns < origin.monotonic_ns;
    return withdrawal.request.EndsSource(origin.source) && !was_sent_earlier &&
           environment_.GetTime() - withdrawal.time < age;
  });
}

Result<> ShutdownService::RenewEmergency(Duration deadline, Duration age, const PowerOrigin& origin,
                                         WallTime host_boot_time) {
  const WallTime now = environment_.clock().GetWallTime();
  const std::string source = GetSourceName(origin);
  const bool is_known = source_deadlines_.contains(source);
  if (!emergency_ && host_boot_time > now - age) {
    return MakeError(ErrorCode::kConflict,
                     "the emergency has ended: the host of the controller has booted since");
  }
  if (!is_known && WasWithdrawn(origin, age)) {
    return MakeError(ErrorCode::kConflict, "the emergency has ended: a restore has followed it");
  }
  SPINDOWN_RETURN_IF_ERROR(order_.AdmitRenewal(origin));
  if (!is_known) {
    BeginEmergency(std::max(deadline - age, Duration::zero()), origin);
    return {};
  }
  AddSource(source, now);
  if (renewal_save_.empty()) renewal_save_.Spawn(SaveOrLogError());
  return {};
}

Task<Result<>> ShutdownService::WithdrawEmergency(RestoreRequest request) {
  if (Result<> admitted = order_.AdmitRequest(request.origin); !admitted) co_return admitted;
  order_.EndLimit(request.origin.source);
  if (withdrawals_.size() == kMaxSourceCount) withdrawals_.erase(withdrawals_.begin());
  withdrawals_.push_back({request, environment_.GetTime()});
  if (emergency_) {
    std::erase_if(emergency_->sources,
                  [&](const std::string& source) { return request.EndsSource(source); });
    std::erase_if(emergency_->source_deadlines,
                  [&](const SourceDeadline& entry) { return request.EndsSource(entry.source); });
    std::erase_if(source_deadlines_,
                  [&](const auto& entry) { return request.EndsSource(entry.first); });
    if (!emergency_->sources.empty()) co_return co_await SaveEmergency();
  } else if (!request.is_for_all_sources) {
    co_return co_await SaveEmergency();  // A quiesce belongs to no source.
  }
  co_return co_await EndEmergency("restored by request" + DescribeSource(request.origin.source));
}

Task<Result<>> ShutdownService::EndEmergency(std::string reason) {
  procedure_.CancelAll();
  SetPhase(ShutdownPhase::kNone);
  source_deadlines_.clear();
  inherited_off_nodes_.clear();
  has_restarted_ = false;
  order_.EndLimit(std::nullopt);
  // A restore that ends nothing must still supersede an emergency that arrives late.
  if (!std::exchange(emergency_, std::nullopt)) co_return co_await SaveEmergency();
  cluster_.observation().should_reclaim_all = false;
  limits_.SetRecoveryDeadline(
      environment_.GetTime() + environment_.GetShutdownTimeout() +
      environment_.ToClockDuration(environment_.config().controller.boot_interval *
                                   std::ssize(cluster_.nodes())));
  events_.RecordEvent("emergency_ended", kClusterSubject, std::move(reason));
  co_return co_await SaveEmergency();
}

void ShutdownService::SetPhase(ShutdownPhase phase) {
  limits_.SetShutdownPhase(phase);
  power_off_.reset();
  if (limits_.is_powering_off()) {
    power_off_.emplace(environment_, store_, cluster_, meter_, inherited_off_nodes_,
                       emergency_->completed_boots);
  }
  cluster_.changed().Set();
}

Task<> ShutdownService::RunEmergency() {
  Planner& planner = planner_;
  const TimePoint deadline =
      environment_.GetTime() + (emergency_->deadline - environment_.clock().GetWallTime());
  const TimePoint shutdown_time =
      deadline - environment_.ToClockDuration(environment_.config().node.shutdown_time);
  const auto get_time_left = [&] { return shutdown_time - environment_.GetTime(); };

  if (!limits_.is_powering_off()) {
    SetPhase(ShutdownPhase::kQuiescing);
    cluster_.observation().should_reclaim_all = get_time_left() > kReclaimMargin;
    co_await planner.WaitUntil(
        [&] { return FindUnsealedVolume().empty() && !HasReclaimableData(); },
        get_time_left() - kReclaimMargin);
    cluster_.observation().should_reclaim_all = false;
    co_await planner.WaitUntil([&] { return FindUnsealedVolume().empty(); },
                               std::max(get_time_left() - kSealMargin, kMinSealTime));
    SetPhase(ShutdownPhase::kPoweringOff);
  }
  power_off_->StartRequests(deadline);
}

Task<> ShutdownService::ResumeAfterQuiesce() {
  co_await environment_.clock().SleepFor(kQuiesceDuration);
  SetPhase(ShutdownPhase::kNone);
}

Task<> ShutdownService::HandlePowerReturn(const char* evidence) {
  environment_.probes().RecordHit("controller.power_returned");
  const Result<> ended = co_await EndEmergency(evidence);
  if (!ended) spdlog::error("cannot end the emergency: {}", ended.error().message);
}

Task<Result<>> ShutdownService::SaveEmergency() {
  order_.IncrementVersion();  // Before the wait, because an earlier call may still commit.
  const Semaphore::Permit permit = co_await save_mutex_.Acquire();
  std::string encoded = EncodeEmergency(emergency_);
  const uint64_t version = order_.version();
  const Result<Revision> saved = co_await order_.SaveWithLimit(emergency_);
  if (!saved) co_return ForwardError(saved);
  stored_emergency_ = std::move(encoded);
  stored_version_ = version;
  co_return {};
}

Task<> ShutdownService::SaveOrLogError() {
  const Result<> saved = co_await SaveEmergency();
  if (!saved) spdlog::error("cannot save the emergency: {}", saved.error().message);
}

Task<> ShutdownService::SaveState() {
  co_await SaveOrLogError();
  co_await ledger_.Save();
  co_await planner_.SaveHistory();
}

bool ShutdownService::HasReclaimableData() const {
  return std::ranges::any_of(cluster_.volumes(), [&](const auto& entry) {
    return std::ranges::any_of(
        entry.second.observation.report->home_disks, [&](const HomeDiskReport& home) {
          return home.pending_bytes > 0 && cluster_.IsDiskReachable(home.disk);
        });
  });
}

std::string ShutdownService::FindUnsealedVolume() const {
  for (const auto& [id, volume] : cluster_.volumes()) {
    if (std::ranges::any_of(volume.observation.state.streams,
                            [](const StreamRecord& stream) { return !stream.end_index; })) {
      return fmt::format("volume {} has an open log stream", volume.record().name);
    }
  }
  return {};
}

std::string ShutdownService::FindPoweredNode() const {
  for (const auto& [id, node] : cluster_.nodes()) {
    if (cluster_.IsPowered(node) && !node.record().bmc_url.empty()) {
      return fmt::format("{} is still powered", FormatNodeName(id));
    }
    // Its node may have exited in an earlier term, without a shutdown of its host.
    const NodeRecord& record = node.record();
    if (node.is_bmc_silent && !node.reading && !node.WasConfirmedOff() && !record.is_removed &&
        !record.is_in_maintenance) {
      return fmt::format("{} may still be powered: its BMC does not answer", FormatNodeName(id));
    }
  }
  return {};
}

ShutdownOutcome ShutdownService::MakeOutcome(TimePoint start_time, std::string obstacle) const {
  ShutdownOutcome outcome{.elapsed = environment_.GetTime() - start_time,
                          .obstacle = std::move(obstacle)};
  for (const auto& [id, volume] : cluster_.volumes()) {
    outcome.offloaded_bytes += volume.observation.report->offloaded_bytes;
  }
  return outcome;
}

}  // namespace spindown
