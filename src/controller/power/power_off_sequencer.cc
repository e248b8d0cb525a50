#include "controller/power/power_off_sequencer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "base/text.h"
#include "metadata/copy_rule.h"

namespace spindown {
namespace {

// Time for managers to verify the homes of a node that has rejoined, and to report if they need it.
constexpr Duration kRejoinHoldTime = 10s;
constexpr Duration kHeartbeatPollInterval = 5ms;
// Added to node.heartbeat_interval_ms to give the timeout for the heartbeats of partners.
constexpr Duration kHeartbeatMargin = 250ms;
// A blocked recovery verifies no home, and may wait for the slot of the draining node in a cap.
constexpr Duration kBlockedRecoveryTimeout = 15s;

// A draining node does not count: an earlier leader may have permitted its power-off.
bool StaysPowered(const NodeEntry& node, const NodeEntry& stopping_node) {
  if (node.power_state() != NodePowerState::kOn) return false;
  // Of two homes in maintenance, a cap may take one. The other then cannot be stopped.
  const bool accepts_maintenance = stopping_node.record().is_in_maintenance &&
                                   stopping_node.power_state() == NodePowerState::kDraining;
  return accepts_maintenance ? !IsRestartPending(node.record()) : !IsStopExpected(node.record());
}

bool IsHomeReadable(const ClusterState& cluster, const HomeRecord& home) {
  return home.is_readable && cluster.GetDiskState(home.disk) != DiskState::kFailed;
}

// An outdated home serves nothing, and a damaged one only its intact sectors.
auto RankContents(const VolumeReport& report, const HomeRecord& home) {
  return std::pair(!std::ranges::binary_search(report.outdated_homes, home.id), !home.is_damaged);
}

// True if `home` can serve `run` as well as `node` does, after `node` has powered off.
bool IsPartnerHome(const ClusterState& cluster, const VolumeReport& report, const RunState& run,
                   const HomeRecord& home, NodeId node) {
  const auto is_better_on_node = [&](const HomeRecord& local) {
    return local.disk.node == node && IsHomeReadable(cluster, local) &&
           RankContents(report, local) > RankContents(report, home);
  };
  return home.disk.node != node && !home.is_leaving && IsHomeReadable(cluster, home) &&
         StaysPowered(cluster.nodes().at(home.disk.node), cluster.nodes().at(node)) &&
         std::ranges::none_of(run.homes, is_better_on_node);
}

bool HasPartner(const ClusterState& cluster, const VolumeReport& report, const RunState& run,
                NodeId node) {
  return std::ranges::any_of(run.homes, [&](const HomeRecord& home) {
    return IsPartnerHome(cluster, report, run, home, node);
  });
}

bool HoldsLastPoweredHome(const ClusterState& cluster, const VolumeReport& report,
                          const RunState& run, NodeId node) {
  const auto is_readable_on_node = [&](const HomeRecord& home) {
    return home.disk.node == node && IsHomeReadable(cluster, home);
  };
  return std::ranges::any_of(run.homes, is_readable_on_node) &&
         !HasPartner(cluster, report, run, node);
}

bool HasHomeOn(const RunState& run, NodeId node) {
  return std::ranges::any_of(run.homes, [&](const auto& home) { return home.disk.node == node; });
}

bool IsVolumeAwake(const LeaderView& view, VolumeId id) {
  const VolumePlan* const plan = view.planner.FindVolumePlan(id);
  return plan == nullptr || plan->power_state != VolumePowerState::kSleeping;
}

// After an unplanned boot a home may be empty or rolled back, until its manager has checked it.
bool IsHomeUnchecked(const ClusterState& cluster, const VolumeReport& report,
                     const HomeRecord& home) {
  const BootId boot_id = cluster.nodes().at(home.disk.node).record().unplanned_boot_id;
  if (home.verified_boot_id >= boot_id ||
      std::ranges::binary_search(report.outdated_homes, home.id)) {
    return false;
  }
  const auto disk = std::ranges::find(report.home_disks, home.disk, &HomeDiskReport::disk);
  return disk == report.home_disks.end() || disk->verified_boot_id < boot_id;
}

// Returns the distinct partner lists of the runs that have a home on `node` and a partner. Sleeping
// volumes are included, because the plan may rely on their powered homes too. The list of an awake
// volume omits unchecked homes, so it can be empty.
std::set<std::vector<NodeId>> ListPartnerGroups(const LeaderView& view, const NodeEntry& node) {
  const ClusterState& cluster = view.cluster;
  std::set<std::vector<NodeId>> groups;
  for (const VolumeId id : node.home_volumes) {
    const VolumeObservation& volume = cluster.volumes().at(id).observation;
    const bool is_blocked =
        volume.report->phase == ManagerPhase::kRecovering &&
        !volume.report->blocked_reason.empty() &&
        view.environment.GetTime() - node.lifecycle.state_change_time() >= kBlockedRecoveryTimeout;
    const bool requires_check = IsVolumeAwake(view, id) && !is_blocked;
    for (const RunState& run : volume.state.runs) {
      if (!HasHomeOn(run, node.id()) || !HasPartner(cluster, volume.report, run, node.id())) {
        continue;
      }
      std::vector<NodeId> partners;
      for (const HomeRecord& home : run.homes) {
        if (requires_check && IsHomeUnchecked(cluster, volume.report, home)) continue;
        if (IsPartnerHome(cluster, volume.report, run, home, node.id())) {
          partners.push_back(home.disk.node);
        }
      }
      groups.insert(std::move(partners));
    }
  }
  return groups;
}

// True if a cold start delays the assignment of managers, and the cap needs a power-off meanwhile.
bool MustPowerOffInColdStart(const LeaderView& view) {
  const ClusterObservation& cluster = view.cluster.observation();
  if (cluster.needs_witness_slot) return true;
  const std::optional<PowerCap>& cap = view.limits.cap();
  return cap &&
         std::ranges::any_of(cluster.nodes | std::views::values,
                             &NodeObservation::is_missing_witness) &&
         (cap->max_watts || view.cluster.CountPoweredNodes() > cap->max_machine_count);
}

bool RunsManager(const ClusterState& cluster, const NodeEntry& node) {
  return std::ranges::any_of(cluster.volumes() | std::views::values, [&](const auto& volume) {
    return volume.epoch.manager == node.id() && cluster.HasRunningManager(volume);
  });
}

}  // namespace

std::string FindPowerOffObstacle(const LeaderView& view, const NodeEntry& node) {
  const std::string name = FormatNodeName(node.id());
  if (node.record().bmc_url.empty()) return fmt::format("{} has no BMC", name);
  if (node.observation.is_bmc_rejected) return fmt::format("the BMC of {} is rejected", name);
  if (node.manager_count > 0 &&
      (!MustPowerOffInColdStart(view) || RunsManager(view.cluster, node))) {
    return fmt::format("{} manages {} volumes", name, node.manager_count);
  }
  if (const uint32_t count = node.SumOccupancy().stream_count; count > 0) {
    return fmt::format("{} holds {} log streams", name, count);
  }
  if (const NodePlan* const plan = view.planner.FindNodePlan(node.id());
      plan != nullptr && plan->is_power_off_deferred) {
    return fmt::format("{} reclaims the log records of another draining node", name);
  }
  for (const VolumeId id : node.home_volumes) {
    if (!IsVolumeAwake(view, id)) continue;
    const VolumeEntry& volume = *view.cluster.FindVolume(id);
    for (const RunState& run : volume.observation.state.runs) {
      if (HoldsLastPoweredHome(view.cluster, volume.observation.report, run, node.id())) {
        return fmt::format("{} holds the last powered home of awake volume {}", name,
                           volume.record().name);
      }
    }
  }
  return {};
}

void PowerOffSequencer::ApplyPlan() {
  std::vector<Candidate> candidates;
  for (auto& [id, node] : cluster_.nodes()) {
    if (!node.is_running() || committing_nodes_.contains(id)) continue;
    const bool is_draining = node.power_state() == NodePowerState::kDraining;
    const bool is_permitted = node.lifecycle.power_off_revision() == node.record_revision;
    if (ShouldPowerOff(node) != is_draining) {
      commits_.Spawn(
          CommitPowerState(node, is_draining ? NodePowerState::kOn : NodePowerState::kDraining));
    } else if (!is_draining) {
      continue;
    } else if (view_.limits.is_powering_off()) {
      node.lifecycle.PermitPowerOff(node.record_revision);
    } else if (!FindPowerOffObstacle(view_, node).empty()) {
      // A new revision of the record revokes the permission.
      if (is_permitted) commits_.Spawn(CommitPowerState(node, NodePowerState::kDraining));
    } else if (!is_permitted && verification_.empty() && !confirming_nodes_.contains(id)) {
      candidates.push_back({&node, node.record_revision});
    }
  }
  if (!candidates.empty()) verification_.Spawn(VerifyCandidates(std::move(candidates)));
}

bool PowerOffSequencer::ShouldPowerOff(const NodeEntry& node) const {
  if (!node.observation.has_power_control()) return false;
  if (view_.limits.is_powering_off()) return true;
  if (!view_.limits.cap() &&
      node.lifecycle.rejoin_time() > environment_.GetTime() - kRejoinHoldTime) {
    return false;
  }
  return !view_.planner.ShouldBePowered(node.id());
}

Task<> PowerOffSequencer::CommitPowerState(NodeEntry& node, NodePowerState state) {
  if (state == NodePowerState::kOn) environment_.probes().RecordHit("controller.drain_cancelled");
  committing_nodes_.insert(node.id());
  node.lifecycle.RevokePowerOff();
  if (state == NodePowerState::kDraining) {
    node.lifecycle.SetDrainReason(view_.limits.is_powering_off()
                                      ? "power emergency"
                                      : view_.planner.plan().nodes.at(node.id()).reason);
  }
  NodeRecord record = node.record();
  record.power_state = state;
  const Result<> swapped = co_await cluster_.SwapNodeRecord(std::move(record));
  committing_nodes_.erase(node.id());
  if (!swapped && swapped.error().code != ErrorCode::kConflict) {
    spdlog::error("cannot set node {} to {}: {}", FormatNodeName(node.id()), FormatEnum(state),
                  swapped.error().message);
  }
}

Task<> PowerOffSequencer::VerifyCandidates(std::vector<Candidate> candidates) {
  if (const Result<> refreshed = co_await cluster_.RefreshVolumeStates(); !refreshed) {
    spdlog::error("cannot verify a power-off: {}", refreshed.error().message);
    co_return;
  }
  std::set<NodeId> partners;
  for (const Candidate& candidate : candidates) {
    if (!IsEligible(candidate)) {
      environment_.probes().RecordHit("controller.power_off_verification_failed");
      continue;
    }
    PartnerGroups groups = ListPartnerGroups(view_, *candidate.node);
    for (const std::vector<NodeId>& group : groups) partners.insert(group.begin(), group.end());
    confirming_nodes_.insert(candidate.node->id());
    confirmations_.Spawn(PermitAfterHeartbeats(candidate, std::move(groups)));
  }
  for (const NodeId id : partners) prober_.RequestHeartbeat(cluster_.nodes().at(id));
  cluster_.changed().Set();
}

bool PowerOffSequencer::IsEligible(const Candidate& candidate) const {
  const NodeEntry& node = *candidate.node;
  return node.record_revision == candidate.draining_revision && node.is_running() &&
         ShouldPowerOff(node) && FindPowerOffObstacle(view_, node).empty();
}

// After a timeout ApplyPlan repeats the verification, so no permission uses an old heartbeat.
Task<> PowerOffSequencer::PermitAfterHeartbeats(Candidate candidate, PartnerGroups groups) {
  const TimePoint verification_time = environment_.GetTime();
  const TimePoint deadline =
      verification_time + environment_.config().node.heartbeat_interval + kHeartbeatMargin;
  // A heartbeat of a later boot confirms nothing, because that boot's homes are unchecked.
  std::map<NodeId, BootId> boot_ids;
  for (const std::vector<NodeId>& group : groups) {
    for (const NodeId id : group) boot_ids[id] = cluster_.nodes().at(id).record().boot_id;
  }
  const auto has_confirmed_partner = [&](const std::vector<NodeId>& group) {
    return std::ranges::any_of(group, [&](NodeId id) {
      const NodeEntry& partner = cluster_.nodes().at(id);
      return partner.lifecycle.heartbeat_time() > verification_time &&
             partner.record().boot_id == boot_ids.at(id) && StaysPowered(partner, *candidate.node);
    });
  };
  while (environment_.GetTime() < deadline) {
    if (std::ranges::all_of(groups, has_confirmed_partner)) {
      if (IsEligible(candidate)) {
        candidate.node->lifecycle.PermitPowerOff(candidate.draining_revision);
      }
      break;
    }
    co_await environment_.clock().SleepFor(kHeartbeatPollInterval);
  }
  confirming_nodes_.erase(candidate.node->id());
  cluster_.changed().Set();
}

}  // namespace spindown
