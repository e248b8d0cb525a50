#include "controller/power/boot_sequencer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <tuple>

#include "controller/membership/indirect_probe.h"
#include "controller/power/outage.h"
#include "controller/volumes/volume_status.h"
#include "metadata/copy_rule.h"
#include "metadata/power_order_record.h"
#include "rpc/connection_refusal.h"

namespace spindown {
namespace {

constexpr uint32_t kMaxBackoffExponent = 3;
constexpr int kPowerOnAttemptCount = 3;
constexpr Duration kCommandRetryDelay = 1s;
constexpr Duration kBusyRetryDelay = 5s;
// A stream that is still on a failed node after this time cannot be re-logged without that node.
constexpr Duration kRelogTimeout = 90s;
constexpr Duration kPlanSettleTimeout = 3s;
constexpr Duration kMaxEvidenceAge = 2s;
// From this number of failed boots on, each one releases the server's slot for kSlotReleaseTime.
constexpr uint32_t kSlotReleaseBootCount = 2;
constexpr Duration kSlotReleaseTime = 15min;

// Keeps `node` in `nodes` until the returned object is destroyed.
auto InsertScoped(std::set<NodeId>& nodes, NodeId node) {
  nodes.insert(node);
  return absl::Cleanup([&nodes, node] { nodes.erase(node); });
}

std::unexpected<Error> MakeCapError(const NodeEntry& node) {
  return MakeError(ErrorCode::kConflict, "booting node {} would exceed the power cap",
                   FormatNodeName(node.id()));
}

std::set<NodeId> FindAwaitedNodes(const ClusterState& cluster, VolumeFilter& waiting_volumes) {
  std::set<NodeId> nodes;
  for (const VolumeId id : waiting_volumes.ListVolumes()) {
    const std::vector<NodeId>& needed = cluster.FindVolume(id)->observation.report->needed_nodes;
    nodes.insert(needed.begin(), needed.end());
  }
  return nodes;
}

// True if a recovery or a read may wait for `node`. A serving manager also lists homes that it
// needs only for reclaim, and does not count the reads that wait for a log.
bool IsAwaitedByRequest(const ClusterState& cluster, VolumeFilter& waiting_volumes, NodeId node) {
  const auto has_waiting_read = [&](const HomeDiskReport& disk) {
    return disk.disk.node == node && disk.waiting_request_count > 0;
  };
  const bool has_streams = cluster.nodes().at(node).SumOccupancy().stream_count > 0;
  return std::ranges::any_of(waiting_volumes.ListVolumes(), [&](VolumeId id) {
    const VolumeReport& report = cluster.FindVolume(id)->observation.report;
    return std::ranges::count(report.needed_nodes, node) > 0 &&
           (report.phase != ManagerPhase::kServing || has_streams ||
            std::ranges::any_of(report.home_disks, has_waiting_read));
  });
}

bool IsBootableWitness(const NodeEntry& node) {
  return node.observation.is_missing_witness && node.observation.has_power_control() &&
         !node.record().is_in_maintenance;
}

// A logger cannot give up its slot in a cap before the cold start ends, so it boots after the
// witnesses that can, unless `should_defer_others`. A lower rank boots first.
int RankWitness(const NodeEntry& node, bool should_defer_others) {
  if (!node.observation.is_missing_witness) return 3;
  if (node.SumOccupancy().stream_count > 0) return 1;
  return should_defer_others ? 2 : 0;
}

// A cold start can end without its last witness, and a recovery needs its loggers. That witness
// should therefore be no logger, if the loggers leave it a slot in case it is needed.
bool ShouldDeferLastWitness(const ClusterState& cluster, const PowerCap& cap,
                            const std::vector<NodeEntry*>& candidates) {
  const size_t logger_count = std::ranges::count_if(cluster.nodes(), [](const auto& entry) {
    return entry.second.SumOccupancy().stream_count > 0;
  });
  const size_t other_count = std::ranges::count_if(candidates, [](const NodeEntry* node) {
    return RankWitness(*node, /*should_defer_others=*/false) == 0;
  });
  return other_count == 1 && !cap.max_watts && logger_count < cap.max_machine_count;
}

// True if a reset of `node` adds nothing to what `cap` limits. A boot does add watts.
bool HoldsMachineSlot(const std::optional<PowerCap>& cap, const NodeEntry& node) {
  if (!cap || cap->max_watts) return false;
  return (node.lifecycle.pending_boot() && node.lifecycle.pending_boot()->is_commanded) ||
         (!node.is_bmc_silent && node.GetBmcPowerState() == BmcPowerState::kOn);
}

// True if `node` is in a stream whose other member is down too, or has restarted while the stream
// was open. Neither a recovery nor re-logging can do without `node` then.
bool HoldsIrreplaceableLog(const ClusterState& cluster, NodeId node) {
  const auto is_irreplaceable = [&](const StreamRecord& stream) {
    const auto& [first, second] = stream.members;
    if (first.disk.node != node && second.disk.node != node) return false;
    const StreamMember& member = first.disk.node == node ? second : first;
    const NodeEntry& partner = cluster.nodes().at(member.disk.node);
    return !partner.is_running() ||
           (!stream.end_index && partner.record().boot_id != member.boot_id);
  };
  return std::ranges::any_of(cluster.volumes(), [&](const auto& entry) {
    return std::ranges::any_of(entry.second.observation.state.streams, is_irreplaceable);
  });
}

}  // namespace

void BootSequencer::ApplyPlan() {
  for (auto& [id, node] : cluster_.nodes()) {
    if (node.is_running() || node.lifecycle.pending_boot()) unpowered_failed_nodes_.erase(id);
    if (node.is_running() || node.record().is_removed) {
      backoffs_.erase(id);
    } else if (commanded_nodes_.contains(id)) {
      continue;
    } else if (node.lifecycle.pending_boot()) {
      SuperviseBoot(node);
    } else {
      SuperviseStoppedNode(node);
    }
  }
  if (boot_loop_.empty()) boot_loop_.Spawn(StartBoots());
}

std::optional<PowerCap> BootSequencer::GetPolicyCap() const {
  if (!limits_.cap()) return std::nullopt;
  PowerCap cap = *limits_.cap();
  const std::optional<OutageShed>& shed = limits_.outage_shed();
  uint32_t substitute_limit = GetSubstituteLimit();
  uint32_t unplanned_count = 0;  // Excludes the servers in an outage.
  for (const auto& [id, node] : cluster_.nodes()) {
    if (cap.max_watts && node.is_running() && restarting_nodes_.contains(id)) {
      *cap.max_watts -= meter_.GetReservedBootWatts(node) - meter_.GetReservedWatts(node);
    }
    if (!NeedsUnplannedPower(node)) continue;
    if (meter_.HasFailedPowerOff(node) && !restarting_nodes_.contains(id)) {
      if (substitute_limit == 0) continue;
      --substitute_limit;
    }
    if (shed && !IsInOutage(*shed, node)) ++unplanned_count;
    if (cap.max_machine_count > 0) --*cap.max_machine_count;
    if (cap.max_watts) *cap.max_watts -= meter_.GetReservedBootWatts(node);
  }
  if (shed) {
    const uint32_t limit = GetOutageLimit(*shed, cluster_);
    cap.max_machine_count =
        std::min(*cap.max_machine_count, limit - std::min(limit, unplanned_count));
  }
  return cap;
}

bool BootSequencer::NeedsWitnessSlot() const {
  bool needs_slot = false;
  for (const auto& [id, node] : cluster_.nodes()) {
    if (!IsBootableWitness(node)) continue;
    if (node.lifecycle.pending_boot()) return false;  // That boot may end the wait.
    needs_slot = needs_slot || (!cluster_.IsPowered(node) && !IsBootAdmitted(node) &&
                                (ShouldBoot(node) || HasPriority(node)));
  }
  return needs_slot;
}

// If all BMCs fail, each substitute stops a node that cannot boot again, and saves no power. So
// beyond one trial, each one requires a shutdown that has succeeded since the first failure.
uint32_t BootSequencer::GetSubstituteLimit() const {
  uint32_t inherited_count = 0;  // Failed power-offs of earlier terms.
  TimePoint first_exit_time = TimePoint::max();
  for (const auto& [id, node] : cluster_.nodes()) {
    if (!meter_.HasFailedPowerOff(node)) continue;
    if (node.lifecycle.heartbeat_boot_id() == 0) ++inherited_count;
    first_exit_time = std::min(first_exit_time, node.lifecycle.heartbeat_time());
  }
  if (first_exit_time == TimePoint::max()) return 0;

  uint32_t success_count = 0;
  uint32_t trial_count = 0;  // The last shutdown of an earlier term may have succeeded.
  for (const auto& [id, node] : cluster_.nodes()) {
    if (!node.WasConfirmedOff()) continue;
    if (node.lifecycle.heartbeat_boot_id() == 0) {
      trial_count = 1;
    } else if (node.lifecycle.heartbeat_time() >=
               first_exit_time - environment_.GetShutdownTimeout()) {
      ++success_count;
    }
  }
  // The substitutes of earlier terms remain: their slots are occupied, so no boot could use them.
  const PowerCap& cap = *limits_.cap();
  const uint32_t powered_count = cluster_.CountPoweredNodes();
  const uint32_t allowed_count =
      std::min<uint32_t>(powered_count, cap.max_machine_count.value_or(powered_count));
  const uint32_t excess_count = cap.Allows(allowed_count, meter_.GetClusterWatts())
                                    ? std::min(inherited_count, powered_count - allowed_count)
                                    : inherited_count;
  return std::max(inherited_count - excess_count + trial_count, 1U) + success_count;
}

Task<Result<>> BootSequencer::RestartNode(NodeEntry& node,
                                          std::function<Task<Result<>>()> confirm_restart) {
  const std::string name = FormatNodeName(node.id());
  if (restarting_nodes_.contains(node.id())) {
    co_return MakeError(ErrorCode::kConflict, "node {} is already restarting", name);
  }
  if (Result<> allowed = CheckBootAllowed(node); !allowed) co_return allowed;
  const auto restart = InsertScoped(restarting_nodes_, node.id());
  if (Result<> verified = co_await meter_.VerifyBmc(node); !verified) co_return verified;
  const auto can_start = [&] {
    // A boot draws more watts than a running server. A draining node may already be off, and
    // a node that has registered may run on another server.
    const bool holds_slot =
        !(limits_.cap() && limits_.cap()->max_watts) &&
        node.power_state() != NodePowerState::kOff &&
        node.power_state() != NodePowerState::kDraining &&
        node.GetBmcPowerState().value_or(BmcPowerState::kOff) != BmcPowerState::kOff;
    return !commanded_nodes_.contains(node.id()) && (holds_slot || IsBootAdmitted(node));
  };
  const Duration timeout = environment_.GetBootTimeout() + node.GetBmcStateDelay();
  const auto check_state = [&]() -> Result<> {
    if (!confirm_restart || IsRestartPending(node.record())) return {};
    return MakeError(ErrorCode::kConflict, "the restart of node {} was cancelled", name);
  };
  for (bool is_ready = false; !is_ready; is_ready = can_start()) {
    const bool is_in_time = co_await planner_.WaitUntil(
        [&] { return !CheckBootAllowed(node) || can_start(); }, timeout);
    if (!is_in_time) co_return MakeCapError(node);
    if (Result<> allowed = CheckBootAllowed(node); !allowed) co_return allowed;
    if (!confirm_restart) break;
    Result<> confirmed = co_await confirm_restart();
    if (!confirmed || node.power_state() == NodePowerState::kOff) co_return confirmed;
  }

  const BootId boot_id = node.record().boot_id;
  {
    const auto command = InsertScoped(commanded_nodes_, node.id());
    Result<> sent = co_await SendBootCommand(node, ResetType::kForceRestart, "restarted by request",
                                             {.check_state = check_state});
    if (!sent) co_return sent;
  }
  const auto has_rejoined = [&] { return node.lifecycle.heartbeat_boot_id() > boot_id; };
  co_await planner_.WaitUntil([&] { return has_rejoined() || !node.lifecycle.pending_boot(); },
                              timeout);
  if (has_rejoined()) co_return {};
  co_return MakeError(ErrorCode::kTimeout, "node {} did not rejoin after its restart", name);
}

bool BootSequencer::LacksRestartWatts(const NodeEntry& node) const {
  return IsRestartPending(node.record()) && limits_.cap() && limits_.cap()->max_watts &&
         !IsBootAdmitted(node);
}

Task<Result<>> BootSequencer::WaitForRestartWatts(const NodeEntry& node) {
  const auto has_room = [&] { return !LacksRestartWatts(node); };
  if (co_await planner_.WaitUntil(has_room, environment_.GetBootTimeout())) co_return {};
  co_return MakeCapError(node);
}

void BootSequencer::SuperviseBoot(NodeEntry& node) {
  const PendingBoot& boot = *node.lifecycle.pending_boot();
  const TimePoint effect_time =
      boot.start_time + (boot.is_commanded ? node.GetBmcStateDelay() : 0s);
  if (node.reading_time > effect_time && node.GetBmcPowerState() == BmcPowerState::kOff) {
    FailBoot(node, "the server did not stay powered on");
  } else if (environment_.GetTime() - effect_time >= environment_.GetBootTimeout()) {
    FailBoot(node, "the server did not boot in time");
  } else if (node.has_standard_bmc() && node.reading->power_state == BmcPowerState::kOff) {
    return;  // The power-on would take effect after a forced power-off.
  } else if (limits_.is_powering_off()) {
    if (boot.is_commanded) commands_.Spawn(ForceOff(node, "power emergency"));
  } else if (IsCapExcluding(node)) {
    // The first plans after a power cut count some servers twice: as planned, and in GetPolicyCap.
    if (!boot.is_commanded && environment_.GetTime() - boot.start_time < kPlanSettleTimeout &&
        GetPolicyCap() != cluster_.observation().cap) {
      return cluster_.changed().Set();
    }
    commands_.Spawn(ForceOff(node, "boot aborted for the power cap"));
  }
}

void BootSequencer::SuperviseStoppedNode(NodeEntry& node) {
  const std::optional<BmcPowerState> state = node.GetBmcPowerState();
  if (state == BmcPowerState::kOff && node.power_state() == NodePowerState::kFailed &&
      backoffs_.contains(node.id())) {
    unpowered_failed_nodes_.insert(node.id());
  } else if ((state == BmcPowerState::kPoweringOn || state == BmcPowerState::kOn) &&
             unpowered_failed_nodes_.erase(node.id()) > 0) {
    // Its power has returned, and the next reset would interrupt the boot. The node stays kFailed.
    node.lifecycle.BeginBoot();
    return;
  }
  if (node.has_standard_bmc() && node.lifecycle.is_shutdown_pending()) return;
  // Many BMCs report kOn during a boot.
  const bool is_on_after_shutdown =
      state == BmcPowerState::kOn && node.power_state() == NodePowerState::kOff &&
      node.reading_time - node.lifecycle.state_change_time() > environment_.GetShutdownTimeout();
  const bool has_inherited_boot = (node.has_standard_bmc() || (!state && node.is_bmc_silent)) &&
                                  node.power_state() == NodePowerState::kOff &&
                                  node.record().commanded_boot_id > node.record().boot_id;
  if ((state == BmcPowerState::kPoweringOn && !backoffs_.contains(node.id())) ||
      is_on_after_shutdown || has_inherited_boot) {
    node.lifecycle.BeginBoot();
    // The command can still take effect.
    if (has_inherited_boot && node.has_standard_bmc()) node.lifecycle.ConfirmBootCommand(0);
    node.lifecycle.MarkBooting(has_inherited_boot ? "an earlier leader commanded a boot"
                                                  : "the BMC reports a boot");
  } else if (state == BmcPowerState::kOn && node.power_state() == NodePowerState::kFailed &&
             IsCapExcluding(node) && !IsBackingOff(node)) {
    commands_.Spawn(ForceOff(node, "a failed server counts against the power cap"));
  }
}

void BootSequencer::FailBoot(NodeEntry& node, const std::string& reason) {
  environment_.probes().RecordHit("controller.boot_failed");
  events_.RecordEvent("boot_failed", FormatNodeName(node.id()), reason);
  PostponeReset(node);
  ResetBackoff& backoff = backoffs_.at(node.id());
  if (++backoff.failed_boot_count >= kSlotReleaseBootCount) {
    backoff.slot_release_end_time =
        environment_.GetTime() + environment_.ToClockDuration(kSlotReleaseTime);
  }
  node.lifecycle.FailBoot(reason);
}

void BootSequencer::PostponeReset(const NodeEntry& node) {
  ResetBackoff& backoff = backoffs_[node.id()];
  const uint32_t factor = 1U << std::min(backoff.attempt_count++, kMaxBackoffExponent);
  backoff.next_attempt_time =
      environment_.GetTime() + environment_.config().controller.reset_delay * factor;
}

bool BootSequencer::IsBackingOff(const NodeEntry& node) const {
  const auto found = backoffs_.find(node.id());
  return found != backoffs_.end() && environment_.GetTime() < found->second.next_attempt_time;
}

// Its partners may need several slots, so a server that fails under a cap is first reset in its
// own.
bool BootSequencer::IsFirstResetUnderCap(const NodeEntry& node) const {
  return limits_.cap() && node.power_state() == NodePowerState::kFailed &&
         !node.record().is_removed && node.observation.has_power_control() &&
         !backoffs_.contains(node.id()) && IsBootAdmitted(node);
}

// True if a volume waits for the failed `node`, or would after one more crash.
bool BootSequencer::IsFailedNodeNeeded(const NodeEntry& node) const {
  if (node.power_state() != NodePowerState::kFailed) return false;
  const auto found = backoffs_.find(node.id());
  const ResetBackoff backoff = found == backoffs_.end() ? ResetBackoff() : found->second;
  if (environment_.GetTime() < backoff.slot_release_end_time) return false;
  // A logger keeps its slot until its streams are re-logged: the other loggers of a blocked
  // recovery cannot drain, so no exchange may be possible later. One failed boot ends that.
  const bool awaits_relog =
      backoff.failed_boot_count == 0 &&
      (HoldsMachineSlot(limits_.cap(), node) ||
       environment_.GetTime() - node.lifecycle.state_change_time() >= kRelogTimeout);
  const bool has_needed_log = node.SumOccupancy().stream_count > 0 &&
                              (awaits_relog || HoldsIrreplaceableLog(cluster_, node.id()));
  return has_needed_log || IsBootableWitness(node) ||
         IsAwaitedByRequest(cluster_, waiting_volumes_, node.id()) ||
         HoldsOnlyCopy(cluster_, node.id());
}

bool BootSequencer::HasPriority(const NodeEntry& node) const {
  if (restarting_nodes_.contains(node.id())) return true;
  return !node.record().is_in_maintenance &&
         (IsFirstResetUnderCap(node) || IsFailedNodeNeeded(node));
}

bool BootSequencer::NeedsUnplannedPower(const NodeEntry& node) const {
  if (node.is_running()) return false;
  if (node.record().is_in_maintenance) {
    return cluster_.IsPowered(node) || HasPriority(node);
  }
  if (node.power_state() == NodePowerState::kBooting) {
    return !planner_.ShouldBePowered(node.id()) && !IsCapExcluding(node);
  }
  // Another server must power off instead of one whose shutdown is overdue.
  const bool is_shutdown_overdue =
      node.power_state() == NodePowerState::kOff && cluster_.IsPowered(node) &&
      (node.record().is_removed ||
       (node.observation.is_shutdown_blocked && !planner_.ShouldBePowered(node.id()))) &&
      environment_.GetTime() - node.lifecycle.state_change_time() >=
          environment_.GetShutdownTimeout();
  // Without an answering BMC no reset or power-off can succeed, and an attempt takes minutes.
  const bool is_uncontrollable = node.power_state() == NodePowerState::kFailed &&
                                 (node.is_bmc_silent || !node.observation.has_power_control());
  const bool may_be_running = (backoffs_.contains(node.id()) || is_uncontrollable) &&
                              !node.lifecycle.pending_boot() && cluster_.IsPowered(node);
  const bool is_unplanned_witness =
      IsBootableWitness(node) && ShouldBoot(node) && !planner_.ShouldBePowered(node.id());
  return is_shutdown_overdue || may_be_running || is_unplanned_witness || HasPriority(node);
}

// Only an emergency leaves streams on a node that is off.
bool BootSequencer::ShouldBoot(const NodeEntry& node) const {
  if (node.record().is_in_maintenance) return false;
  return node.power_state() == NodePowerState::kOff && !cluster_.IsPowered(node) &&
         (planner_.ShouldBePowered(node.id()) || node.SumOccupancy().stream_count > 0 ||
          IsBootableWitness(node));
}

bool BootSequencer::ShouldReset(const NodeEntry& node) const {
  if (node.power_state() != NodePowerState::kFailed || IsBackingOff(node) || IsCapExcluding(node)) {
    return false;
  }
  // A server that was already off at the election lost its power together with the controller.
  if (node.lifecycle.heartbeat_boot_id() == 0 && !cluster_.IsPowered(node)) return true;
  return IsFirstResetUnderCap(node) ||
         environment_.GetTime() - node.lifecycle.state_change_time() >=
             environment_.config().controller.reset_delay;
}

bool BootSequencer::IsBootAdmitted(const NodeEntry& node) const {
  return !meter_.WouldExceedCap(node) || limits_.cap()->is_soft ||
         (HoldsMachineSlot(limits_.cap(), node) && IsFailedNodeNeeded(node));
}

// A failed server is powered off only if the cap is exceeded or delays a planned boot.
bool BootSequencer::IsCapExcluding(const NodeEntry& node) const {
  if (node.record().is_in_maintenance) return false;  // A firmware update may be running.
  if (!limits_.cap() || planner_.ShouldBePowered(node.id()) || HasPriority(node)) {
    return false;
  }
  if (node.power_state() != NodePowerState::kFailed) {
    return node.SumOccupancy().stream_count == 0 &&
           !(IsBootableWitness(node) && IsBootAdmitted(node));
  }
  return meter_.WouldExceedCap(node) ||
         std::ranges::any_of(cluster_.nodes(), [&](const auto& entry) {
           return ShouldBoot(entry.second) && meter_.WouldExceedCap(entry.second);
         });
}

// Prefers servers that requests wait for, and then those that are off to those that have failed.
NodeEntry* BootSequencer::SelectNextBoot() const {
  std::vector<NodeEntry*> candidates;
  for (auto& [id, node] : cluster_.nodes()) {
    if (node.is_running() || node.lifecycle.pending_boot() || node.record().is_removed ||
        !node.observation.has_power_control() || commanded_nodes_.contains(id) ||
        restarting_nodes_.contains(id)) {
      continue;
    }
    if (node.record().is_in_maintenance) continue;
    if (ShouldBoot(node) || ShouldReset(node)) candidates.push_back(&node);
  }
  if (candidates.empty()) return nullptr;
  const std::set<NodeId> awaited = FindAwaitedNodes(cluster_, waiting_volumes_);
  const bool should_defer =
      limits_.cap() && ShouldDeferLastWitness(cluster_, *limits_.cap(), candidates);
  std::ranges::stable_sort(candidates, {}, [&](const NodeEntry* node) {
    return std::tuple(limits_.cap() ? RankWitness(*node, should_defer) : 0, !HasPriority(*node),
                      node->power_state() == NodePowerState::kFailed,
                      !awaited.contains(node->id()));
  });
  // If the cap refuses the first candidate, it admits only the reset of a powered server.
  const auto admitted = std::ranges::find_if(candidates, [&](const NodeEntry* node) {
    return (node == candidates.front() || cluster_.IsPowered(*node)) && IsBootAdmitted(*node);
  });
  return admitted == candidates.end() ? nullptr : *admitted;
}

Task<> BootSequencer::StartBoots() {
  // If no server runs at the start of the term, an emergency that no leader could store may have
  // shut them down. Its next renewal must arrive first.
  if (!std::exchange(has_awaited_renewals_, true) &&
      std::ranges::none_of(cluster_.nodes(), [](const auto& entry) {
        return entry.second.is_running() && entry.second.lifecycle.heartbeat_boot_id() != 0 &&
               entry.second.observation.has_power_control();
      })) {
    co_await environment_.clock().SleepFor(kMaxEmergencyRenewalDelay);
  }
  while (co_await store_.ConfirmTerm() && !limits_.is_shutting_down()) {
    NodeEntry* const node = SelectNextBoot();
    if (node == nullptr) co_return;
    // A hard cap that is not met yet admits only a reset in the server's own slot.
    if (meter_.WouldExceedCap(*node) && limits_.cap()->is_soft) {
      events_.RecordEvent("cap_exceeded", FormatNodeName(node->id()),
                          "the boot exceeds the soft power cap");
    }
    commands_.Spawn(node->power_state() == NodePowerState::kOff ? BootNode(*node)
                                                                : ResetFailedNode(*node));
    co_await environment_.model_clock().SleepFor(environment_.config().controller.boot_interval);
  }
}

Task<> BootSequencer::BootNode(NodeEntry& node) {
  const auto command = InsertScoped(commanded_nodes_, node.id());
  const NodePlan* const plan = planner_.FindNodePlan(node.id());
  const bool is_planned = plan != nullptr && plan->should_be_powered;
  std::ignore = co_await SendBootCommand(
      node, ResetType::kOn, is_planned ? plan->reason : "the server holds live log records");
}

// The node stays kFailed until it sends a heartbeat, so that no plan relies on the reset.
Task<> BootSequencer::ResetFailedNode(NodeEntry& node) {
  const auto command = InsertScoped(commanded_nodes_, node.id());
  const bool is_powered = cluster_.IsPowered(node);
  if (is_powered && !(co_await IsProcessLost(node) && IsBootAdmitted(node))) {
    PostponeReset(node);
    co_return;
  }
  if (node.record().is_removed) co_return;
  environment_.probes().RecordHit("controller.failed_node_reset");
  events_.RecordEvent("node_reset", FormatNodeName(node.id()), node.lifecycle.state_reason());
  std::ignore = co_await SendBootCommand(
      node, is_powered ? ResetType::kForceRestart : ResetType::kOn, std::nullopt,
      is_powered ? RequireLostProcess(node) : ResetConditions());
}

// A timeout is no evidence: a paused or partitioned node can still hold a needed copy.
Task<bool> BootSequencer::IsProcessLost(NodeEntry& node) {
  // A standard BMC can take a minute to answer, and the probe is then the only recent evidence.
  const bool has_standard_bmc = node.has_standard_bmc();
  if (has_standard_bmc) {
    co_await meter_.ReadNode(node);
    if (co_await IsReachableByPeers(environment_.network(), cluster_, node)) co_return false;
  }
  const TimePoint start_time = environment_.GetTime();
  const Result<EmptyResponse> response = co_await prober_.RequestHeartbeat(node);
  if (!has_standard_bmc) co_await meter_.ReadNode(node);
  if (response || !store_.IsTermConfirmed() || node.is_running()) co_return false;
  // The evidence would be outdated by the time the BMC is verified.
  if (!node.reading) co_return false;
  // The node may have started during a pause of this process.
  const TimePoint oldest_time = environment_.GetTime() - kMaxEvidenceAge;
  if (node.reading_time >= std::max(start_time, oldest_time)) {
    // The state of a standard BMC can predate the start of a node that is only paused.
    const bool may_predate_node =
        node.record().power_state != NodePowerState::kOff &&
        node.reading_time - node.GetBmcStateDelay() < node.lifecycle.heartbeat_time();
    if (node.reading->power_state != BmcPowerState::kOn && !may_predate_node) co_return true;
    if (node.reading->has_process_state()) co_return node.reading->process_id == 0;
  }
  co_return IsConnectionRefused(response.error()) && start_time >= oldest_time;
}

Task<Result<>> BootSequencer::StoreCommandedBoot(const NodeEntry& node, BootId boot_id) {
  // With any other stored state, the next leader counts the server as powered anyway.
  if (node.record().power_state != NodePowerState::kOff ||
      node.record().commanded_boot_id == boot_id) {
    co_return {};
  }
  co_return co_await cluster_.UpdateNodeRecord(
      node, [boot_id](NodeRecord& record) { record.commanded_boot_id = boot_id; });
}

ResetConditions BootSequencer::RequireLostProcess(NodeEntry& node) {
  return {.is_process_lost = [this, &node] { return IsProcessLost(node); },
          .probe_time = environment_.GetTime()};
}

Result<> BootSequencer::CheckBootAllowed(const NodeEntry& node) const {
  const std::string name = FormatNodeName(node.id());
  // No cap counts the server of a removed node.
  if (node.record().is_removed) {
    return MakeError(ErrorCode::kConflict, "node {} was removed before its boot", name);
  }
  if (limits_.is_shutting_down()) {
    return MakeError(ErrorCode::kConflict, "cannot boot node {}: the cluster is shutting down",
                     name);
  }
  if (node.IsStoppedForMaintenance()) {
    return MakeError(ErrorCode::kConflict,
                     "node {0} is stopped for maintenance; run `node end-maintenance {0}` first",
                     name);
  }
  return {};
}

// Stores the boot first: if the BMC falls silent, the next leader must still count the server.
Task<Result<>> BootSequencer::AttemptBootCommand(NodeEntry& node, ResetType type,
                                                 BootId next_boot_id, ResetConditions conditions) {
  const std::optional<PowerCap> admitting_cap = limits_.cap();
  const bool was_admitted = IsBootAdmitted(node);  // A restart in its own slot needs no admission.
  const BootId previous_commanded_boot_id = node.record().commanded_boot_id;
  bool is_cancelled = false;
  conditions.check_state = [&, check_request = conditions.check_state] {
    Result<> allowed = CheckBootAllowed(node);
    if (allowed && check_request) allowed = check_request();
    // During a slow commit the cap can change, and servers can join or power on by themselves.
    if (allowed && (was_admitted || limits_.cap() != admitting_cap) && !IsBootAdmitted(node)) {
      allowed = MakeCapError(node);
    }
    is_cancelled = !allowed;
    return allowed;
  };
  Result<> status = co_await meter_.VerifyBmc(node);
  if (status) status = co_await StoreCommandedBoot(node, next_boot_id);
  if (status) status = co_await meter_.ResetServer(node, type, std::move(conditions));
  if (is_cancelled) {
    node.lifecycle.CancelBoot();
    std::ignore = co_await StoreCommandedBoot(node, previous_commanded_boot_id);
  }
  co_return status;
}

Task<Result<>> BootSequencer::SendBootCommand(NodeEntry& node, ResetType type,
                                              std::optional<std::string> booting_reason,
                                              ResetConditions conditions) {
  const BootId boot_id = node.record().boot_id;
  node.lifecycle.BeginBoot();
  Result<> sent = co_await AttemptBootCommand(node, type, boot_id + 1, conditions);
  const TimePoint busy_deadline = environment_.GetTime() + node.GetBmcStateDelay();
  for (int attempt = 1; !sent; ++attempt) {
    // A BMC refuses commands during a change of power. Otherwise, only kOn can be repeated.
    const bool is_busy =
        HasError(sent, ErrorCode::kConflict) && environment_.GetTime() < busy_deadline;
    if (!is_busy && (type != ResetType::kOn || attempt >= kPowerOnAttemptCount)) break;
    co_await environment_.clock().SleepFor(is_busy ? kBusyRetryDelay : kCommandRetryDelay);
    // A cap was set meanwhile.
    if (!node.lifecycle.pending_boot() || !IsBootAdmitted(node)) break;
    if (node.lifecycle.heartbeat_boot_id() > boot_id) break;
    sent = co_await AttemptBootCommand(node, type, boot_id + 1, conditions);
  }
  if (!node.lifecycle.pending_boot() || node.lifecycle.heartbeat_boot_id() > boot_id) {
    node.lifecycle.CancelBoot();  // The node has rejoined or was removed, or a cap has intervened.
  } else if (!sent) {
    FailBoot(node, fmt::format("the BMC did not accept the command: {}", sent.error().message));
  } else {
    node.lifecycle.ConfirmBootCommand(type == ResetType::kOn ? 0 : boot_id);
    if (booting_reason) {
      node.lifecycle.MarkBooting(*std::move(booting_reason));
    }
  }
  co_return sent;
}

Task<> BootSequencer::ForceOff(NodeEntry& node, std::string reason) {
  const auto command = InsertScoped(commanded_nodes_, node.id());
  if (!co_await IsProcessLost(node)) {
    PostponeReset(node);
    co_return;
  }
  node.lifecycle.BeginForcedOff();
  ResetConditions conditions = RequireLostProcess(node);
  conditions.check_state = [&]() -> Result<> {
    if (!node.is_running() && (limits_.is_powering_off() || IsCapExcluding(node))) return {};
    return MakeError(ErrorCode::kConflict, "node {} may stay powered", FormatNodeName(node.id()));
  };
  if (!co_await meter_.ResetServer(node, ResetType::kForceOff, std::move(conditions))) {
    node.lifecycle.CancelForcedOff();
    PostponeReset(node);
    co_return;
  }
  environment_.probes().RecordHit("controller.stopped_node_forced_off");
  events_.RecordEvent("node_forced_off", FormatNodeName(node.id()), reason);
  if (node.has_standard_bmc() && node.power_state() == NodePowerState::kFailed) PostponeReset(node);
  node.lifecycle.CompleteForcedOff(std::move(reason));
  co_await meter_.ReadNode(node);
  std::ignore = co_await StoreCommandedBoot(node, 0);
}

}  // namespace spindown
