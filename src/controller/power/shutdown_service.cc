#include "controller/power/shutdown_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace spindown {
namespace {

constexpr Duration kQuiesceTimeout = 15s;
constexpr Duration kQuiesceDuration = 1min;
// What each step of an emergency leaves before the latest start of the servers' shutdown.
constexpr Duration kReclaimMargin = 10s;
constexpr Duration kSealMargin = 5s;
constexpr Duration kPowerOffTimeout = 2s;
constexpr Duration kMinSealTime = 1s;
// Further sources count as the unnamed one, since an emergency is never refused.
constexpr size_t kMaxSourceCount = 128;

Task<> RequestGracefulShutdown(PowerMeter& meter, NodeEntry& node) {
  const Result<> sent = co_await meter.ResetServer(node, ResetType::kGracefulShutdown);
  if (sent) co_return;
  spdlog::error("cannot shut down {}: {}", FormatNodeName(node.id()), sent.error().message);
}

}  // namespace

Task<Result<>> ShutdownService::Load() {
  Result<> loaded = co_await store_.LoadSingleton(emergency_);
  if (!loaded) co_return loaded;
  if (emergency_ && emergency_->sources.empty()) emergency_->sources = {""};
  is_emergency_stored_ = emergency_.has_value();
  co_return co_await order_.Load();
}

std::string ShutdownService::EncodeUnsavedEmergency() const {
  return emergency_ && !is_emergency_stored_ ? EncodeRecord(*emergency_) : std::string();
}

void ShutdownService::InheritEmergency(const std::string& encoded_record) {
  if (emergency_ || encoded_record.empty()) return;
  auto inherited = DecodeRecord<EmergencyRecord>({.value = encoded_record, .revision = 1});
  if (!inherited) return;
  emergency_ = std::move(inherited->record);
  tasks_.Spawn(SaveState());
}

std::vector<std::string> ShutdownService::GetEmergencySources() const {
  return emergency_ ? emergency_->sources : std::vector<std::string>();
}

void ShutdownService::ResumeEmergency(WallTime process_start_time) {
  if (!emergency_) return;
  const bool has_surviving_node = std::ranges::any_of(emergency_->boots, [&](const NodeBoot& boot) {
    return cluster_.nodes().at(boot.node).lifecycle.heartbeat_boot_id() == boot.boot_id;
  });
  if (has_surviving_node || process_start_time <= emergency_->start_time) {
    procedure_.Spawn(RunEmergency());
  } else {
    tasks_.Spawn(HandlePowerReturn("the controller and the nodes have restarted"));
  }
}

void ShutdownService::ApplyPlan() {
  if (!limits_.is_powering_off()) return;
  if (environment_.clock().GetWallTime() >=
      emergency_->deadline + environment_.config().controller.emergency_hold_time) {
    tasks_.Spawn(HandlePowerReturn("the controller still has power long after the deadline"));
    return;
  }
  for (const auto& [id, node] : cluster_.nodes()) {
    if (!cluster_.IsPowered(node)) {
      unpowered_nodes_.insert(id);
    } else if (unpowered_nodes_.contains(id)) {
      tasks_.Spawn(HandlePowerReturn("a server has powered on without a command"));
      return;
    }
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

Task<Result<ShutdownOutcome>> ShutdownService::StartEmergency(Duration deadline,
                                                              PowerOrigin origin) {
  if (const Result<> admitted = order_.AdmitRequest(origin); !admitted) {
    co_return ForwardError(admitted);
  }
  std::vector<std::string> sources = GetEmergencySources();
  const std::string source = sources.size() < kMaxSourceCount ? origin.source : "";
  if (std::ranges::count(sources, source) == 0) sources.push_back(source);
  const TimePoint start_time = environment_.GetTime();
  const WallTime now = environment_.clock().GetWallTime();
  if (!emergency_ || now + deadline < emergency_->deadline) {
    events_.RecordEvent("emergency_started", kClusterSubject,
                        fmt::format("the deadline is in {} s{}", ToSeconds(deadline),
                                    DescribeSource(origin.source)));
    emergency_ = {.start_time = now, .deadline = now + deadline, .sources = sources};
    for (const auto& [id, node] : cluster_.nodes()) {
      emergency_->boots.push_back({id, node.record().boot_id});
    }
    tasks_.Spawn(SaveState());  // The shutdown must not wait for the metadata store.
    procedure_.CancelAll();
    procedure_.Spawn(RunEmergency());
  } else {
    emergency_->sources = sources;
    tasks_.Spawn(SaveState());
  }
  co_await planner_.WaitUntil([&] { return !emergency_ || FindPoweredNode().empty(); }, deadline);
  if (!emergency_) co_return MakeOutcome(start_time, "the emergency has ended");
  const std::string obstacle = FindPoweredNode();
  co_return MakeOutcome(start_time, obstacle.empty() ? FindUnsealedVolume() : obstacle);
}

Task<Result<>> ShutdownService::WithdrawEmergency(RestoreRequest request) {
  if (Result<> admitted = order_.AdmitRequest(request.origin); !admitted) co_return admitted;
  if (emergency_) {
    std::erase_if(emergency_->sources,
                  [&](const std::string& source) { return request.EndsSource(source); });
    if (!emergency_->sources.empty()) co_return co_await SaveEmergency();
  }
  co_return co_await EndEmergency("restored by request" + DescribeSource(request.origin.source));
}

Task<Result<>> ShutdownService::EndEmergency(std::string reason) {
  procedure_.CancelAll();
  SetPhase(ShutdownPhase::kNone);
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
  unpowered_nodes_.clear();
  cluster_.changed().Set();
}

Task<> ShutdownService::RunEmergency() {
  Planner& planner = planner_;
  const TimePoint shutdown_time =
      environment_.GetTime() + (emergency_->deadline - environment_.clock().GetWallTime()) -
      environment_.ToClockDuration(environment_.config().node.shutdown_time);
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

  // A node cannot commit kOff while the metadata store is unreachable.
  co_await environment_.clock().SleepFor(kPowerOffTimeout);
  for (auto& [id, node] : cluster_.nodes()) {
    if (cluster_.IsPowered(node) && node.power_state() != NodePowerState::kOff &&
        node.observation.has_power_control()) {
      tasks_.Spawn(RequestGracefulShutdown(meter_, node));
    }
  }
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
  const Semaphore::Permit permit = co_await save_mutex_.Acquire();
  const bool has_emergency = emergency_.has_value();
  const Result<Revision> saved = co_await order_.SaveWithLimit(emergency_);
  if (!saved) co_return ForwardError(saved);
  is_emergency_stored_ = has_emergency;
  co_return {};
}

Task<> ShutdownService::SaveState() {
  const Result<> saved = co_await SaveEmergency();
  if (!saved) spdlog::error("cannot save the emergency: {}", saved.error().message);
  co_await ledger_.Save();
  co_await planner_.SaveHistory();
}

bool ShutdownService::HasReclaimableData() const {
  return std::ranges::any_of(cluster_.volumes(), [&](const auto& entry) {
    return std::ranges::any_of(
        entry.second.observation.report.home_disks, [&](const HomeDiskReport& home) {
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
  }
  return {};
}

ShutdownOutcome ShutdownService::MakeOutcome(TimePoint start_time, std::string obstacle) const {
  ShutdownOutcome outcome{.elapsed = environment_.GetTime() - start_time,
                          .obstacle = std::move(obstacle)};
  for (const auto& [id, volume] : cluster_.volumes()) {
    outcome.offloaded_bytes += volume.observation.report.offloaded_bytes;
  }
  return outcome;
}

}  // namespace spindown
