#include "controller/volumes/manager_assigner.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/volumes/manager_router.h"
#include "metadata/copy_rule.h"
#include "metadata/large_transaction.h"

namespace spindown {
namespace {

// A recovery that takes longer waits for a server, and no longer counts against the limit.
constexpr Duration kRecoverySlotTimeout = 2s;
constexpr Duration kRetryDelay = 250ms;
// A failover waits this long for a plan that knows of the failure, which chooses a better node.
constexpr Duration kPlanTimeout = 200ms;
// With this many volumes that plan takes longer, so a failover does not wait.
constexpr size_t kMinSlowPlanVolumeCount = 20'000;
// Model time. A second move right after a failover would interrupt the volume again.
constexpr Duration kUnplannedManagerHoldTime = 2min;
constexpr uint32_t kMaxStopCount = 6;
constexpr Duration kHistoryRetention = 1min;
// Model time. A node that failed from overload would fail again if its managers returned at once.
constexpr Duration kRejoinHandoverDelay = 2min;

EpochPageRecord BuildEpochPage(ClusterState& cluster, uint32_t page_id) {
  EpochPageRecord page{.id = page_id};
  for (uint32_t index = 0; index < EpochPageRecord::kVolumeCount; ++index) {
    const VolumeEntry* const volume =
        cluster.FindVolume((page_id * EpochPageRecord::kVolumeCount) + index);
    page.epochs.push_back(volume == nullptr ? 0 : volume->epoch.epoch);
  }
  return page;
}

// A new leader has no report, and neither does a manager that has not loaded the volume yet.
std::vector<StreamProgress> GetOpenStreams(const VolumeEntry& volume) {
  const std::vector<StreamProgress>& reported = volume.observation.report->open_streams;
  return reported.empty() ? volume.epoch.open_streams : reported;
}

}  // namespace

void ManagerAssigner::AssignManagers() {
  if (!commits_.empty()) return;
  if (environment_.GetTime() >= history_prune_time_) {
    history_prune_time_ = environment_.GetTime() + 1s;
    std::erase_if(recent_assignments_, [&](const auto& entry) {
      return environment_.GetTime() - entry.second.time > kHistoryRetention;
    });
  }
  std::vector<Assignment> assignments = SelectAssignments();
  if (!assignments.empty()) {
    commits_.Spawn(CommitAssignments(std::move(assignments)));
  } else if (has_deferred_assignments_ && retry_timer_.empty()) {
    retry_timer_.Spawn(RequestPlanLater());
  }
}

std::string_view ManagerAssigner::FindFailoverCause(const VolumeEntry& volume) const {
  const NodeEntry* const node = cluster_.FindNode(volume.epoch.manager);
  if (node == nullptr) return "the volume is new";
  if (!node->is_running()) return "the previous node is not running";
  if (node->record().boot_id != volume.epoch.manager_boot_id) return "the previous node restarted";
  if (volume.observation.report->phase != ManagerPhase::kStopped) return {};
  if (const auto found = recent_assignments_.find(volume.id());
      found != recent_assignments_.end()) {
    const Duration backoff = kRetryDelay * ((1U << found->second.stop_count) - 1);
    if (environment_.GetTime() < found->second.time + backoff) return {};
  }
  return "the previous manager stopped";
}

std::string_view ManagerAssigner::AdmitHandover(const VolumeEntry& volume, NodeId target) {
  if (target == volume.epoch.manager || limits_.is_shutting_down()) return {};
  if (!planner_.ShouldBePowered(volume.epoch.manager)) {
    return "the previous node is powering off";
  }
  if (CountRemainingHandovers() == 0) {
    queued_handovers_.insert(volume.id());
    return {};
  }
  ++window_handover_count_;
  return "the policy prefers this node";
}

uint32_t ManagerAssigner::CountRemainingHandovers() {
  if (environment_.GetTime() >= handover_window_end_) {
    handover_window_end_ = environment_.GetTime() + 1s;
    window_handover_count_ = 0;
  }
  const uint32_t limit = environment_.config().controller.handovers_per_second;
  return limit - std::min(limit, window_handover_count_);
}

void ManagerAssigner::ResumeHandovers() {
  if (queued_handovers_.empty()) return;
  for (uint32_t count = CountRemainingHandovers(); count > 0 && !queued_handovers_.empty();
       --count) {
    pending_volumes_.insert(queued_handovers_.extract(queued_handovers_.begin()).value());
  }
}

bool ManagerAssigner::IsHandoverPremature(const VolumeEntry& volume,
                                          const NodeEntry& target) const {
  const auto recent = recent_assignments_.find(volume.id());
  if (recent != recent_assignments_.end() &&
      planner_.plan_count() <= recent->second.started_plan_count) {
    return true;
  }
  if (WouldHandoverStallWrites(volume)) return true;
  return planner_.ShouldBePowered(volume.epoch.manager) &&
         target.lifecycle.rejoin_time() >
             environment_.GetTime() - environment_.ToClockDuration(kRejoinHandoverDelay);
}

// The current manager keeps its spinning logs until the planned ones spin. A new one cannot.
bool ManagerAssigner::WouldHandoverStallWrites(const VolumeEntry& volume) const {
  const auto is_spinning = [&](DiskId disk) { return IsSpinning(cluster_.GetDiskState(disk)); };
  const auto is_pair_ready = [&](const LogPair& pair) {
    return std::ranges::all_of(pair, is_spinning);
  };
  const auto is_pair_starting = [&](const LogPair& pair) {
    return planner_.ShouldSpin(pair[0]) && planner_.ShouldSpin(pair[1]);
  };
  const auto is_stream_ready = [&](const StreamRecord& stream) {
    return !stream.end_index && is_pair_ready({stream.members[0].disk, stream.members[1].disk});
  };
  const std::vector<LogPair>& pairs = planner_.GetLogPairs(volume.id());
  return cluster_.IsServing(volume) && std::ranges::none_of(pairs, is_pair_ready) &&
         std::ranges::any_of(pairs, is_pair_starting) &&
         std::ranges::any_of(volume.observation.state.streams, is_stream_ready);
}

size_t ManagerAssigner::CountRecoveries() {
  std::erase_if(recoveries_, [&](const auto& entry) {
    const VolumeEntry* const volume = cluster_.FindVolume(entry.second);
    return environment_.GetTime() - entry.first >= kRecoverySlotTimeout || volume == nullptr ||
           volume->observation.report->phase != ManagerPhase::kRecovering;
  });
  return recoveries_.size();
}

// The failure, restart or planned power-off of a node, and a broken link, change no volume.
void ManagerAssigner::UpdatePendingVolumes() {
  ResumeHandovers();
  decltype(host_states_) states;
  states.reserve(cluster_.nodes().size());
  for (const auto& [id, node] : cluster_.nodes()) {
    states.push_back(
        node.manager_count == 0
            ? std::tuple(true, true, BootId{})
            : std::tuple(node.is_running(), planner_.ShouldBePowered(id), node.record().boot_id));
  }
  const bool has_link_reports = !links_.reports().empty();
  const bool are_routes_due =
      std::exchange(routed_plan_count_, planner_.plan_count()) != planner_.plan_count() &&
      (std::exchange(had_link_reports_, has_link_reports) || has_link_reports);
  if (states == host_states_ && !are_routes_due) return;
  host_states_ = std::move(states);
  for (const auto& [id, volume] : cluster_.volumes()) {
    if (are_routes_due || !cluster_.HasRunningManager(volume) ||
        !planner_.ShouldBePowered(volume.epoch.manager)) {
      pending_volumes_.insert(pending_volumes_.end(), id);
    }
  }
}

std::vector<ManagerAssigner::Assignment> ManagerAssigner::SelectAssignments() {
  UpdatePendingVolumes();
  const size_t limit = environment_.config().controller.max_concurrent_recoveries;
  const size_t slot_count = limit - std::min(limit, CountRecoveries());
  // Small rounds would give each node only a few volumes at a time.
  const bool awaits_slots = slot_count < std::min(pending_volumes_.size(), (limit + 1) / 2);
  has_deferred_assignments_ = awaits_slots || !queued_handovers_.empty();
  if (awaits_slots) return {};
  ManagerRouter router(cluster_, planner_, links_);
  Round round{router};
  size_t failover_count = 0;
  for (auto id = pending_volumes_.begin();
       id != pending_volumes_.end() && failover_count < slot_count;) {
    const VolumeEntry* const volume = cluster_.FindVolume(*id);
    const size_t previous_count = round.assignments.size();
    id = volume != nullptr && SelectAssignment(*volume, round) ? std::next(id)
                                                               : pending_volumes_.erase(id);
    if (round.assignments.size() > previous_count && round.assignments.back().is_failover) {
      ++failover_count;
    }
  }
  std::ranges::stable_partition(round.assignments, &Assignment::is_failover);
  round.assignments.resize(std::min(round.assignments.size(), slot_count));
  return std::move(round.assignments);
}

bool ManagerAssigner::IsManagerHealthy(const VolumeEntry& volume) const {
  return cluster_.HasRunningManager(volume) &&
         volume.observation.report->phase != ManagerPhase::kStopped;
}

// True if the plan still names the failed node of the manager, kPlanTimeout after that failure.
bool ManagerAssigner::IsPlanLate(const VolumeEntry& volume) const {
  const NodeEntry* const node = cluster_.FindNode(volume.epoch.manager);
  return node != nullptr && !node->is_running() &&
         (cluster_.volumes().size() >= kMinSlowPlanVolumeCount ||
          environment_.GetTime() - node->lifecycle.state_change_time() >= kPlanTimeout);
}

// Returns 0 if no node qualifies. One without managers may belong to the shed reserve.
NodeId ManagerAssigner::SelectUnplannedManager(Round& round) const {
  const TimePoint overdue_time =
      environment_.GetTime() - (2 * environment_.config().node.heartbeat_interval);
  std::optional<std::tuple<bool, bool, uint32_t, NodeId>> best;
  for (const auto& [id, node] : cluster_.nodes()) {
    if (node.power_state() != NodePowerState::kOn || !node.is_known_to_peers ||
        node.observation.is_partitioned || node.observation.is_slow ||
        node.record().is_evacuating || IsStopExpected(node.record()) ||
        !planner_.ShouldBePowered(id)) {
      continue;
    }
    const bool is_core = std::ranges::binary_search(planner_.plan().roles.core_nodes, id);
    // A node whose heartbeat is overdue may be on the machine that has failed.
    const std::tuple rank(node.lifecycle.heartbeat_time() < overdue_time, !is_core,
                          node.manager_count + round.added_counts[id], id);
    if (!best || rank < *best) best = rank;
  }
  if (!best) return 0;
  ++round.added_counts[std::get<3>(*best)];
  return std::get<3>(*best);
}

bool ManagerAssigner::SelectAssignment(const VolumeEntry& volume, Round& round) {
  queued_handovers_.erase(volume.id());
  const VolumePlan* const plan = planner_.FindVolumePlan(volume.id());
  // The end of the adoption, and the first plan, each change the volume.
  if (!volume.record().adopted_homes.empty() || plan == nullptr) return false;
  const bool is_manager_healthy = IsManagerHealthy(volume);
  NodeId planned_id = plan->manager;
  bool is_unplanned = false;
  if (const NodeEntry* const planned = cluster_.FindNode(planned_id);
      !is_manager_healthy && planned != nullptr && !planned->is_running()) {
    has_deferred_assignments_ = true;
    is_unplanned = IsPlanLate(volume);
    if (is_unplanned) planned_id = SelectUnplannedManager(round);
  }
  const NodeId target_id = round.router.SelectManager(volume, planned_id);
  if (is_manager_healthy && target_id == volume.epoch.manager) return false;
  const NodeEntry* const target = cluster_.FindNode(target_id);
  if (target == nullptr || target->power_state() != NodePowerState::kOn) return true;
  if (!target->is_known_to_peers) return true;
  const bool is_cut_off = round.router.CountUnreachableDependencies(volume, volume.epoch.manager) >
                          round.router.CountUnreachableDependencies(volume, target_id);
  if (is_manager_healthy && !is_cut_off && IsHandoverPremature(volume, *target)) return true;
  has_deferred_assignments_ = true;
  const std::string_view failover_cause = is_manager_healthy && is_cut_off
                                              ? "a link of the previous node is broken"
                                              : FindFailoverCause(volume);
  const bool is_failover = !failover_cause.empty();
  const std::string_view cause = is_failover ? failover_cause : AdmitHandover(volume, target_id);
  if (cause.empty()) return !queued_handovers_.contains(volume.id());
  round.assignments.push_back(
      {.epoch = {volume.id(), volume.epoch.epoch + 1, target_id, target->record().boot_id,
                 target->record().address, GetOpenStreams(volume)},
       .is_failover = is_failover,
       .cause = cause,
       .is_unplanned = is_unplanned});
  return true;
}

Task<> ManagerAssigner::CommitAssignments(std::vector<Assignment> assignments) {
  const Semaphore::Permit permit = co_await epoch_mutex_.Acquire();
  std::erase_if(assignments, [&](const Assignment& assignment) {
    return cluster_.FindVolume(assignment.epoch.id) == nullptr;
  });
  // A node that receives many volumes at once needs few reports and requests for them.
  std::ranges::stable_sort(assignments, {}, [](const Assignment& assignment) {
    return std::pair(!assignment.is_failover, assignment.epoch.manager);
  });
  for (std::span<const Assignment> remaining = assignments; !remaining.empty();) {
    std::span<const Assignment> batch = remaining;
    if (const auto written = co_await WriteEpochs(BuildTransaction(batch)); !written) {
      spdlog::error("cannot assign {} managers: {}", remaining.size(), written.error().message);
      co_return;
    }
    for (const Assignment& assignment : batch) RecordAssignment(assignment);
    remaining = remaining.subspan(batch.size());
  }
}

// Only this class writes the EpochChangeRecord, so its revision is known. Comparing it saves the
// read with which LeaderStore::Write excludes the late application of an attempt that timed out.
Task<Result<Revision>> ManagerAssigner::WriteEpochs(Transaction transaction) {
  Result<Revision> revision = std::unexpected(Error{ErrorCode::kConflict});
  if (epoch_changes_revision_ != 0) {
    Transaction conditional = transaction;
    conditional.comparisons.push_back({MakeKey<EpochChangeRecord>(""), epoch_changes_revision_});
    revision = co_await store_.Commit(std::move(conditional));
  }
  // If an attempt was applied, no manager has received its epochs yet, so they can be rewritten.
  if (HasError(revision, ErrorCode::kConflict)) {
    revision = co_await store_.Write(std::move(transaction));
  }
  epoch_changes_revision_ = revision.value_or(0);
  co_return revision;
}

Transaction ManagerAssigner::BuildTransaction(std::span<const Assignment>& assignments) {
  Transaction transaction;
  std::map<uint32_t, EpochPageRecord> pages;
  for (const Assignment& assignment : assignments) {
    // It can add a page too, and the EpochChangeRecord comes last.
    if (transaction.puts.size() + pages.size() + 3 > kMaxLargeTransactionKeyCount) break;
    const EpochRecord& record = assignment.epoch;
    SPINDOWN_CHECK(record.epoch <= Version::kMaxEpoch);
    transaction.puts.push_back(MakePut(record.id, record));
    const uint32_t page_id = record.id / EpochPageRecord::kVolumeCount;
    if (!pages.contains(page_id)) pages[page_id] = BuildEpochPage(cluster_, page_id);
    pages[page_id].epochs[record.id % EpochPageRecord::kVolumeCount] = record.epoch;
  }
  assignments = assignments.first(transaction.puts.size());
  for (const auto& [id, page] : pages) {
    transaction.puts.push_back(MakePut(id, page));
    epoch_changes_.CountWrite(id);
  }
  transaction.puts.push_back(MakePut("", epoch_changes_));
  return transaction;
}

void ManagerAssigner::RecordAssignment(const Assignment& assignment) {
  VolumeEntry& volume = *cluster_.FindVolume(assignment.epoch.id);
  AssignmentHistory& history = recent_assignments_[volume.id()];
  history.time = environment_.GetTime();
  history.started_plan_count = planner_.started_plan_count();
  recoveries_.emplace_back(history.time, volume.id());
  volume.observation.manager_hold_end = TimePoint::min();
  if (assignment.is_unplanned) {
    environment_.probes().RecordHit("controller.failover_without_plan");
    volume.observation.manager_hold_end =
        environment_.model_clock().GetTime() + kUnplannedManagerHoldTime;
  }
  if (volume.observation.report->phase == ManagerPhase::kStopped) {
    environment_.probes().RecordHit("controller.stopped_manager_replaced");
    history.stop_count = std::min(history.stop_count + 1, kMaxStopCount);
  }
  if (volume.epoch.epoch != 0) {
    events_.RecordEvent(
        assignment.is_failover ? "manager_failover" : "manager_handover", volume.record().name,
        fmt::format("from {} to {} in epoch {}: {}", FormatNodeName(volume.epoch.manager),
                    FormatNodeName(assignment.epoch.manager), assignment.epoch.epoch,
                    assignment.cause));
  }
  cluster_.ApplyEpoch(assignment.epoch);
}

Task<> ManagerAssigner::RequestPlanLater() {
  co_await environment_.clock().SleepFor(kRetryDelay);
  cluster_.changed().Set();
}

}  // namespace spindown
