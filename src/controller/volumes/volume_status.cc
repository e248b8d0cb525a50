#include "controller/volumes/volume_status.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <map>
#include <span>

#include "base/text.h"
#include "metadata/copy_rule.h"

namespace spindown {
namespace {

// The plan decides whether a volume sleeps, because its disks can spin for other volumes.
VolumeCondition GetCondition(const LeaderView& view, const VolumeEntry& volume,
                             std::span<const RunState> runs) {
  const VolumePlan* const plan = view.planner.FindVolumePlan(volume.id());
  if (plan == nullptr || !view.cluster.IsServing(volume)) return VolumeCondition::kRecovering;
  if (std::ranges::any_of(volume.observation.report->home_disks,
                          &HomeDiskReport::waiting_request_count)) {
    return VolumeCondition::kWaking;
  }
  if (plan->power_state == VolumePowerState::kSleeping) return VolumeCondition::kSleeping;

  const auto is_spinning = [&](const HomeRecord& home) {
    return IsSpinning(view.cluster.GetDiskState(home.disk));
  };
  const auto is_starting = [&](const HomeRecord& home) {
    return view.planner.ShouldSpin(home.disk) ||
           view.cluster.GetDiskState(home.disk) == DiskState::kSpinningUp;
  };
  VolumeCondition condition = VolumeCondition::kActive;
  for (const RunState& run : runs) {
    if (std::ranges::all_of(run.homes, is_spinning)) continue;
    if (std::ranges::none_of(run.homes, is_spinning) &&
        std::ranges::any_of(run.homes, is_starting)) {
      return VolumeCondition::kWaking;
    }
    condition = VolumeCondition::kReduced;
  }
  return condition;
}

std::set<NodeId> FindLoggerNodes(const ClusterState& cluster, const ObservedState& state) {
  std::set<NodeId> members;
  std::set<NodeId> holders;
  for (const StreamRecord& stream : state.streams) {
    for (const StreamMember& member : stream.members) {
      const auto [node, index] = member.disk;
      members.insert(node);
      const std::vector<DiskReport>& disks = cluster.GetNode(node).observation.disks;
      if (index < disks.size() && disks[index].live_log_bytes > 0) holders.insert(node);
    }
  }
  return holders.size() >= 2 ? holders : members;
}

size_t CountWorkingNodes(const ClusterState& cluster) {
  const auto is_working = [](const DiskReport& disk) { return disk.state != DiskState::kFailed; };
  return std::ranges::count_if(cluster.nodes(), [&](const auto& entry) {
    return entry.second.is_running() &&
           std::ranges::any_of(entry.second.observation.disks, is_working);
  });
}

// The manager cannot tell a lost server from one that the cap keeps off.
std::string GetBlockedReason(const LeaderView& view, const VolumeEntry& volume) {
  const ClusterState& cluster = view.cluster;
  const VolumeReport& report = volume.observation.report;
  if (!cluster.HasRunningManager(volume)) {
    // Without a manager's report, the reason is the leader's own for assigning no manager.
    if (!volume.has_loaded_report() && !report.blocked_reason.empty()) return report.blocked_reason;
    return "waiting for a running node to manage the volume";
  }
  if (!view.limits.cap() || view.limits.cap()->is_soft) return report.blocked_reason;
  if (report.phase == ManagerPhase::kServing && !report.blocked_reason.empty() &&
      CountWorkingNodes(cluster) < 2) {
    return report.blocked_reason + "; the power cap can keep a second logger off, so raise it";
  }
  if (view.planner.plan().cap_obstacle.empty() || report.phase != ManagerPhase::kRecovering) {
    return report.blocked_reason;
  }
  for (const NodeId id : report.needed_nodes) {
    const NodeEntry& node = cluster.GetNode(id);
    if (cluster.IsPowered(node) || !node.observation.has_power_control()) continue;
    return fmt::format("recovery waits for {}, which the power cap keeps off; raise the cap",
                       FormatNodeName(id));
  }
  return report.blocked_reason;
}

const HomeReport* FindHomeReport(const VolumeReport& report, HomeId id) {
  const auto home = std::ranges::lower_bound(report.homes, id, {}, &HomeReport::id);
  return home != report.homes.end() && home->id == id ? &*home : nullptr;
}

// True if the manager has reported homes that the cached VolumeState does not show yet.
bool IsStateOutdated(const VolumeEntry& volume) {
  const VolumeReport& report = volume.observation.report;
  return !report.homes.empty() && report.layout_revision > volume.state_revision;
}

bool AwaitsVerification(const ClusterState& cluster, const VolumeEntry& volume,
                        const HomeRecord& home) {
  const BootId boot_id = cluster.GetNode(home.disk.node).record().unplanned_boot_id;
  if (const HomeReport* const reported = FindHomeReport(volume.observation.report, home.id)) {
    return reported->verified_boot_id < boot_id ||
           (IsStateOutdated(volume) && !reported->is_intact);
  }
  // The logs hold every write above the stored watermark.
  return home.watermark > Version{} && home.verified_boot_id < boot_id;
}

bool IsLost(const ClusterState& cluster, DiskId disk) {
  const NodeEntry& node = cluster.GetNode(disk.node);
  return node.record().is_removed || node.IsAbsent() ||
         cluster.GetDiskState(disk) == DiskState::kFailed;
}

bool CanHoldCopies(const ClusterState& cluster, DiskId disk) {
  const NodeEntry* const node = cluster.FindNode(disk.node);
  return node != nullptr && !node->HasCrashed() && !IsLost(cluster, disk);
}

bool IsLogVerified(const ClusterState& cluster, DiskId disk, BootId verified_boot_id) {
  return CanHoldCopies(cluster, disk) &&
         verified_boot_id >= cluster.GetNode(disk.node).record().boot_id;
}

uint32_t CountIntactMembers(const ClusterState& cluster, const StreamCopies& stream) {
  uint32_t count = 0;
  for (size_t member = 0; member < stream.disks.size(); ++member) {
    if (IsLogVerified(cluster, stream.disks[member], stream.verified_boot_ids[member])) ++count;
  }
  return stream.is_damaged ? std::min(count, 1U) : count;
}

// Returns the fewest intact members of any stream.
uint32_t CountLogCopies(const ClusterState& cluster, const VolumeEntry& volume) {
  uint32_t count = 2;
  for (const StreamCopies& stream : volume.observation.report->stream_copies) {
    count = std::min(count, CountIntactMembers(cluster, stream));
  }
  if (volume.has_loaded_report()) return count;
  for (const StreamRecord& stream : volume.observation.state.streams) {
    const auto [first, second] = stream.members;
    const StreamCopies copies{{first.disk, second.disk}, {first.boot_id, second.boot_id}};
    count = std::min(count, CountIntactMembers(cluster, copies));
  }
  return count;
}

// A manager reports each new stream immediately, unless a link to or from the leader is broken.
bool MayHaveUnreportedStream(const LeaderView& view, const VolumeEntry& volume) {
  const NodeEntry* const manager = view.cluster.FindNode(volume.epoch.manager);
  return manager != nullptr && (!volume.has_loaded_report() || !HasTimelyReports(view, *manager));
}

// True if a stream that opened on `node` after `report_time` could have no verified member there.
bool HasLogFailedSince(const NodeEntry& node, std::optional<TimePoint> report_time) {
  const NodeRecord& record = node.record();
  if (record.is_removed) {
    return node.lifecycle.state_change_time() >= report_time &&
           node.lifecycle.heartbeat_boot_id() != 0;
  }
  // A manager with an outdated NodeView also uses a node that failed before `report_time`.
  if (node.HasCrashed()) return true;
  const bool is_unplanned_boot = record.boot_id > 1 && record.unplanned_boot_id == record.boot_id;
  return report_time && (node.disk_failure_time > report_time ||
                         (is_unplanned_boot && node.lifecycle.running_since() > report_time));
}

// Returns the fewest intact members of any stream that may have opened since the last report.
uint32_t CountUnreportedLogCopies(const LeaderView& view, const VolumeEntry& volume,
                                  const LogFailures& failures) {
  if (!MayHaveUnreportedStream(view, volume)) return 2;
  std::optional<NodeId> previous_id;
  uint32_t same_rack_logger_count = 0;
  for (const auto& [time, node] : failures) {
    if (time < volume.loaded_report_time.value_or(TimePoint::max())) break;
    if (!HasLogFailedSince(*node, volume.loaded_report_time)) continue;
    if (node->record().allows_same_rack_logs && ++same_rack_logger_count == 2) return 0;
    if (previous_id && view.cluster.domains().AreSeparate(*previous_id, node->id())) return 0;
    previous_id = node->id();
  }
  return previous_id ? 1 : 2;
}

// The leader learns of streams only from reports. Since its last one, the manager may have opened a
// stream on a log that was then emptied or rolled back.
bool ReportPredatesLogReset(const ClusterState& cluster, const VolumeEntry& volume) {
  const auto manager = cluster.nodes().find(volume.epoch.manager);
  if (manager == cluster.nodes().end()) return false;
  const NodeEntry& node = manager->second;
  return (node.is_running() || node.power_state() == NodePowerState::kFailed) &&
         node.lifecycle.report_time().value_or(node.lifecycle.heartbeat_time()) <
             cluster.log_reset_time();
}

// True if the manager may have dropped the home on `home_disk` since its last report, in favour of
// a home that is no copy now.
bool MayBeDropped(const ClusterState& cluster, const VolumeEntry& volume, size_t run_index,
                  DiskId home_disk) {
  const auto has_stopped_since_report = [&](DiskId disk) {
    return !CanHoldCopies(cluster, disk) &&
           volume.loaded_report_time <= cluster.GetNode(disk.node).lifecycle.state_change_time();
  };
  if (run_index >= volume.record().runs.size()) return false;
  const std::vector<DiskId>& desired_disks = volume.record().runs[run_index].disks;
  return std::ranges::count(desired_disks, home_disk) == 0 &&
         std::ranges::any_of(desired_disks, has_stopped_since_report);
}

// Returns the fewest copies of any run, from the report or the cached state, whichever is newer.
uint32_t CountHomeCopies(const ClusterState& cluster, const VolumeEntry& volume,
                         std::span<const RunState> runs) {
  uint32_t count = UINT32_MAX;
  if (!IsStateOutdated(volume)) {
    // The cached VolumeRecord can be older than the state, and lack its last runs.
    for (size_t index = 0; const RunState& run : runs) {
      count = std::min(count, CountCopies(run.homes, [&](const HomeRecord& home) {
                         return IsVerifiedCopy(cluster, volume, home) &&
                                !MayBeDropped(cluster, volume, index, home.disk);
                       }));
      ++index;
    }
    return count;
  }
  std::map<uint32_t, std::vector<HomeReport>> homes_by_run;
  for (const HomeReport& home : volume.observation.report->homes) {
    homes_by_run[home.run_index].push_back(home);
  }
  for (const auto& [run_index, homes] : homes_by_run) {
    count = std::min(count, CountCopies(homes, [&](const HomeReport& home) {
                       return home.is_intact && !home.is_leaving &&
                              CanHoldCopies(cluster, home.disk) &&
                              home.verified_boot_id >=
                                  cluster.GetNode(home.disk.node).record().unplanned_boot_id &&
                              !MayBeDropped(cluster, volume, run_index, home.disk);
                     }));
  }
  return count;
}

// If every copy has failed, as before the nodes of a cluster start, it counts those that may
// return.
bool IsInSingleRack(const ClusterState& cluster, std::span<const DiskId> copies) {
  const auto is_working = [&](DiskId disk) { return CanHoldCopies(cluster, disk); };
  const bool is_any_working = std::ranges::any_of(copies, is_working);
  absl::InlinedVector<NodeId, 4> nodes;
  for (const DiskId disk : copies) {
    if (!is_any_working || is_working(disk)) nodes.push_back(disk.node);
  }
  return !nodes.empty() && !cluster.domains().SpansTwoDomains(nodes);
}

uint64_t CountSingleRackRecords(const ClusterState& cluster, const VolumeEntry& volume) {
  uint64_t record_count = 0;
  if (cluster.IsServing(volume)) {
    for (const StreamCopies& stream : volume.observation.report->stream_copies) {
      if (stream.is_damaged || IsInSingleRack(cluster, stream.disks)) {
        record_count += stream.record_count;
      }
    }
    return record_count;
  }
  // Only a recovery finds the end of an open stream.
  for (const StreamRecord& stream : volume.observation.state.streams) {
    if (IsInSingleRack(cluster, std::array{stream.members[0].disk, stream.members[1].disk})) {
      record_count += std::max<uint64_t>(1, stream.committed_end_index - stream.start_index);
    }
  }
  return record_count;
}

void AddRackStatus(const ClusterState& cluster, const VolumeEntry& volume,
                   std::span<const RunState> runs, VolumeStatus& status) {
  const VolumeRecord& record = volume.record();
  for (size_t index = 0; index < std::min(record.runs.size(), runs.size()); ++index) {
    const RunPlacement& desired = record.runs[index];
    absl::InlinedVector<DiskId, 4> copies;
    for (const HomeRecord& home : runs[index].homes) {
      if (home.is_readable && !home.is_damaged && !AwaitsVerification(cluster, volume, home)) {
        copies.push_back(home.disk);
      }
    }
    if (IsInSingleRack(cluster, copies)) status.single_rack_home_bytes += desired.GetReservedSize();
    const size_t placed_count = std::ranges::count_if(desired.disks, [&](DiskId disk) {
      return !IsDestroyed(cluster.GetNode(disk.node).record(), disk.index);
    });
    status.unplaced_bytes += (record.replica_count - placed_count) * desired.GetReservedSize();
  }
  status.single_rack_record_count = CountSingleRackRecords(cluster, volume);
}

bool HasConverged(const RunState& actual, const RunPlacement& desired) {
  return actual.homes.size() == desired.disks.size() &&
         std::ranges::all_of(actual.homes, [&](const HomeRecord& home) {
           return home.is_readable && std::ranges::count(desired.disks, home.disk) != 0;
         });
}

}  // namespace

bool HasTimelyReports(const LeaderView& view, const NodeEntry& node) {
  if (node.HasCrashed() || node.record().is_removed || view.cluster.is_leader_isolated() ||
      view.cluster.IsReportOverdue(node)) {
    return false;
  }
  const Duration silence = view.environment.GetTime() - node.lifecycle.heartbeat_time();
  return !node.is_running() || silence <= 2 * view.environment.config().node.heartbeat_interval;
}

bool IsIntact(const ClusterState& cluster, const HomeRecord& home) {
  return home.is_readable && !IsLost(cluster, home.disk);
}

bool IsVerifiedCopy(const ClusterState& cluster, const VolumeEntry& volume,
                    const HomeRecord& home) {
  const HomeReport* const reported = FindHomeReport(volume.observation.report, home.id);
  if (IsStateOutdated(volume) && (reported == nullptr || reported->is_leaving)) return false;
  return home.is_readable && !home.is_damaged && !home.is_leaving &&
         CanHoldCopies(cluster, home.disk) && !AwaitsVerification(cluster, volume, home);
}

bool IsVerifiedCopy(const ClusterState& cluster, const VolumeEntry& volume,
                    const StreamRecord& stream, const StreamMember& member) {
  // A report identifies a stream only by its pair, so the worst stream of that pair decides.
  std::optional<BootId> boot_id;
  for (const StreamCopies& copies : volume.observation.report->stream_copies) {
    if (!stream.IsOnPair(copies.disks)) continue;
    if (copies.is_damaged) return false;
    const BootId reported_id = copies.verified_boot_ids[copies.disks[0] == member.disk ? 0 : 1];
    boot_id = std::min(boot_id.value_or(reported_id), reported_id);
  }
  return IsLogVerified(cluster, member.disk, boot_id.value_or(member.boot_id));
}

bool HoldsOnlyCopy(const ClusterState& cluster, NodeId node) {
  const auto is_local = [&](const HomeRecord& home) { return home.disk.node == node; };
  const auto is_remote_copy = [&](const HomeRecord& home) {
    return !is_local(home) && IsIntact(cluster, home);
  };
  return std::ranges::any_of(cluster.GetNode(node).home_volumes, [&](VolumeId id) {
    return std::ranges::any_of(cluster.FindVolume(id)->observation.state.runs,
                               [&](const RunState& run) {
                                 return std::ranges::any_of(run.homes, is_local) &&
                                        std::ranges::none_of(run.homes, is_remote_copy);
                               });
  });
}

// It has each node for which HasLogFailedSince can be true, at least with the time that that needs.
LogFailures ListLogFailures(const ClusterState& cluster) {
  LogFailures failures;
  for (const auto& [id, node] : cluster.nodes()) {
    if (HasLogFailedSince(node, std::nullopt)) {
      failures.emplace_back(TimePoint::max(), &node);
    } else if (HasLogFailedSince(node, TimePoint::min())) {
      failures.emplace_back(
          std::max<std::optional<TimePoint>>(node.disk_failure_time, node.lifecycle.running_since())
              .value(),
          &node);
    }
  }
  std::ranges::stable_sort(failures, std::greater(), &LogFailures::value_type::first);
  return failures;
}

VolumeStatus GetVolumeStatus(const LeaderView& view, const VolumeEntry& volume) {
  return GetVolumeStatus(
      view, volume,
      MayHaveUnreportedStream(view, volume) ? ListLogFailures(view.cluster) : LogFailures());
}

VolumeStatus GetVolumeStatus(const LeaderView& view, const VolumeEntry& volume,
                             const LogFailures& failures) {
  const VolumeRecord& record = volume.record();
  const ObservedState& state = volume.observation.state;
  const VolumeReport& report = volume.observation.report;
  const std::vector<RunState> runs = state.runs.Unpack();
  VolumeStatus status{.condition = GetCondition(view, volume, runs),
                      .redundancy = std::min({record.replica_count, report.intact_home_count,
                                              CountHomeCopies(view.cluster, volume, runs)}),
                      .blocked_reason = GetBlockedReason(view, volume)};
  for (size_t index = 0; index < record.runs.size(); ++index) {
    const RunPlacement& desired = record.runs[index];
    status.home_disks.insert(desired.disks.begin(), desired.disks.end());
    if (index < runs.size() && !HasConverged(runs[index], desired)) {
      status.is_migrating = true;
    }
  }
  for (const RunState& run : runs) {
    for (const HomeRecord& home : run.homes) status.home_disks.insert(home.disk);
  }
  // Two members are all the copies of a logged write, also with three replicas.
  const uint32_t log_count = std::min(CountLogCopies(view.cluster, volume),
                                      CountUnreportedLogCopies(view, volume, failures));
  if (log_count < 2) status.redundancy = std::min(status.redundancy, log_count);
  if (!volume.has_loaded_report() && !state.lost_ranges.empty() && !state.is_loss_provisional) {
    status.redundancy = 0;
  }
  if (ReportPredatesLogReset(view.cluster, volume)) {
    status.redundancy = std::min(status.redundancy, 1U);
  }
  status.has_lost_records = !report.lost_streams.empty();
  if (status.has_lost_records) status.redundancy = 0;
  AddRackStatus(view.cluster, volume, runs, status);
  status.logger_nodes = FindLoggerNodes(view.cluster, state);
  for (const HomeDiskReport& disk : report.home_disks) status.repair_bytes += disk.copy_bytes;
  return status;
}

std::string FormatVolumeAttributes(const VolumeRecord& record) {
  return fmt::format(
      "size {}, class {}, {} replicas, {} allowed clients, IOPS limit {}, bandwidth limit {}",
      FormatSize(record.size), FormatEnum(record.volume_class), record.replica_count,
      record.allowed_clients.size(), record.limits.requests_per_second,
      FormatSize(record.limits.bytes_per_second));
}

}  // namespace spindown
