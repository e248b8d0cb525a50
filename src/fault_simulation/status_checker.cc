#include "fault_simulation/status_checker.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "controller/volumes/volume_status.h"

namespace spindown::fault_simulation {
namespace {

constexpr Duration kCheckInterval = 10ms;
// The disks are also scanned whenever a count or the state of a node changes.
constexpr Duration kScanInterval = 1min;

// Returns the homes of `report`, for a layout that the leader has not read yet.
VolumeState MakeReportedState(const VolumeReport& report) {
  VolumeState state{.id = report.volume};
  for (const HomeReport& home : report.homes) {
    state.runs.resize(std::max<size_t>(state.runs.size(), home.run_index + 1));
    state.runs[home.run_index].homes.push_back(
        {.id = home.id, .disk = home.disk, .is_readable = home.is_intact});
  }
  return state;
}

}  // namespace

void StatusChecker::CheckCopyCounts() {
  const TimePoint now = context_.clock.GetTime();
  if (now < next_check_time_) return;
  next_check_time_ = now + kCheckInterval;
  Leader* const leader = context_.cluster.FindLeader();
  if (leader == nullptr) return;
  if (std::exchange(term_, leader->store().term()) != term_) {
    failed_boot_ids_.clear();
    refreshed_streams_.clear();
    refresh_.reset();
  }
  if (refresh_ && refresh_->is_ready()) {
    refresh_.reset();
    next_scan_time_ = now;
  }

  const ClusterState& cluster = leader->cluster();
  ReportedCopies reported;
  for (const auto& [id, node] : cluster.nodes()) {
    if (IsKnownToBeDown(node)) reported.down_nodes.insert(id);
    reported.is_damage_detectable |=
        id == context_.damaged_node && !context_.has_latent_damage && HasRejoined(node);
  }
  if (reported == ReportedCopies() && context_.erased_homes.empty()) return;
  for (const auto& [id, volume] : cluster.volumes()) {
    reported.copy_counts[id] = GetVolumeStatus(leader->view(), volume).redundancy;
    const VolumeReport& report = volume.observation.report;
    if (report.layout_revision > volume.state_revision && !report.homes.empty()) {
      CheckHomes(cluster, MakeReportedState(report), reported);
    } else if (!volume.observation.state.runs.empty()) {
      CheckHomes(cluster, volume.observation.state.UnpackCopies(), reported);
    }
  }
  if (reported == scanned_copies_ && now < next_scan_time_) return;
  next_scan_time_ = now + kScanInterval;
  scanned_copies_ = reported;
  LowerOutdatedCounts(*leader, reported);
  durability_.CheckReportedCopies(reported);
}

void StatusChecker::LowerOutdatedCounts(Leader& leader, ReportedCopies& reported) {
  const auto is_down = [&](const StreamMember& member) {
    return reported.down_nodes.contains(member.disk.node) ||
           leader.cluster().GetDiskState(member.disk) == DiskState::kFailed;
  };
  std::set<std::pair<VolumeId, StreamId>> streams;
  for (const auto& [id, volume] : leader.cluster().volumes()) {
    if (reported.copy_counts.at(id) < 2) continue;
    for (const StreamRecord& stream : context_.GetMetadata<VolumeState>(id).streams) {
      const auto is_same_pair = [&](const StreamCopies& copies) {
        return stream.IsOnPair(copies.disks);
      };
      if (std::ranges::any_of(stream.members, is_down) &&
          std::ranges::none_of(volume.observation.report->stream_copies, is_same_pair) &&
          (refresh_ || !refreshed_streams_.contains({id, stream.id}))) {
        streams.emplace(id, stream.id);
        const auto running_count =
            static_cast<uint32_t>(std::ranges::count_if(stream.members, std::not_fn(is_down)));
        reported.copy_counts.at(id) = std::min(reported.copy_counts.at(id), running_count);
      }
    }
  }
  if (streams.empty() || refresh_) return;
  spdlog::info("the status checker requests reports for {} unreported streams", streams.size());
  refreshed_streams_.merge(streams);
  refresh_ = leader.RefreshReports();
}

bool StatusChecker::IsKnownToBeDown(const NodeEntry& node) {
  const NodeRecord& record = node.record();
  if (node.power_state() == NodePowerState::kFailed) {
    failed_boot_ids_[record.id] = record.boot_id;
    return true;
  }
  if (record.is_removed || record.off_state.is_lost) return true;
  return !node.is_running() && record.power_state != NodePowerState::kOff &&
         (record.boot_id == node.lifecycle.heartbeat_boot_id() ||
          record.boot_id == failed_boot_ids_[record.id]);
}

bool StatusChecker::HasRejoined(const NodeEntry& node) const {
  const auto change = context_.storage_change_process_ids.find(node.id());
  return change != context_.storage_change_process_ids.end() && node.process_id > change->second &&
         node.record().address == context_.cluster.GetServer(node.id()).address();
}

// Unlike the scan of the disks, this is not misled by truncated records that a log file still has.
void StatusChecker::CheckHomes(const ClusterState& cluster, const VolumeState& state,
                               const ReportedCopies& reported) {
  const auto may_count = [&](const HomeRecord& home) {
    if (!home.is_readable || reported.down_nodes.contains(home.disk.node)) return false;
    return !context_.erased_homes.contains({state.id, home.id, home.disk.node}) ||
           !HasRejoined(cluster.nodes().at(home.disk.node));
  };
  const uint32_t copy_count = reported.copy_counts.at(state.id);
  for (size_t index = 0; index < state.runs.size(); ++index) {
    const uint32_t home_count = CountCopies(state.runs[index].homes, may_count);
    if (copy_count <= home_count) continue;
    context_.ReportViolation("P1: status shows {} copies of volume {}, but run {} has {}",
                             copy_count, state.id, index, home_count);
  }
}

}  // namespace spindown::fault_simulation
