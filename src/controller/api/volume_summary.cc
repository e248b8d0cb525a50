#include "controller/api/volume_summary.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "controller/api/volume_scan.h"

namespace spindown {
namespace {

constexpr Duration kFollowInterval = 3s;
// A scan is long while many volumes are unhealthy. It then caches little, and delays their
// recovery.
constexpr int kFollowPauseFactor = 9;

// The records of such a stream count without a VolumeChange::kObservation.
bool HasStreamInOneRack(const ClusterState& cluster, const VolumeEntry& volume) {
  return std::ranges::any_of(volume.observation.report->stream_copies, [&](const auto& stream) {
    return !cluster.domains().SpansTwoDomains(stream.disks, &DiskId::node);
  });
}

}  // namespace

void VolumeSummary::CountVolume(VolumeCondition condition) {
  ++volume_count;
  ++condition_counts[std::to_underlying(condition)];
}

int VolumeSummary::AddVolume(const VolumeEntry& volume, const VolumeStatus& status) {
  const bool is_blocked = !status.blocked_reason.empty();
  const bool is_recovering = status.condition == VolumeCondition::kRecovering;
  const bool is_degraded = status.redundancy < volume.record().replica_count;
  const bool has_single_rack_data =
      status.single_rack_home_bytes > 0 || status.single_rack_record_count > 0;
  const bool is_unhealthy = is_blocked || is_degraded || has_single_rack_data;
  CountVolume(status.condition);
  if (is_blocked || is_recovering) ++waiting_count;
  if (is_unhealthy) ++unhealthy_count;
  if (status.has_lost_records) ++lost_record_count;
  if (is_degraded) ++repair.degraded_count;
  if (status.is_migrating) ++repair.migrating_count;
  repair.remaining_bytes += status.repair_bytes;
  repair.unplaced_bytes += status.unplaced_bytes;
  if (has_single_rack_data) ++single_rack.volume_count;
  single_rack.home_bytes += status.single_rack_home_bytes;
  single_rack.record_count += status.single_rack_record_count;

  // Each condition outweighs all later ones.
  int urgency = 0;
  for (const bool condition :
       {status.has_lost_records, is_blocked, status.redundancy == 0, is_degraded,
        has_single_rack_data, is_recovering, status.repair_bytes + status.unplaced_bytes > 0}) {
    urgency = (2 * urgency) + (condition ? 1 : 0);
  }
  if (urgency > 0) urgent_volumes.emplace_back(-urgency, volume.id());
  return urgency;
}

void VolumeSummary::SortUrgentVolumes() {
  std::ranges::sort(urgent_volumes);
  urgent_volumes.resize(std::min(urgent_volumes.size(), kMaxListedCount));
}

std::set<VolumeId> VolumeSummary::ListUrgentVolumes(size_t max_count) const {
  std::set<VolumeId> ids;
  for (const auto& [urgency, id] : urgent_volumes) {
    if (ids.size() < max_count) ids.insert(id);
  }
  return ids;
}

Task<Result<VolumeSummary>> VolumeSummarizer::SummarizeVolumes() {
  VolumeSummary summary;
  const Result<> scanned = co_await ScanVolumes(
      controller_, 0,
      [&](const Leader& leader, const VolumeEntry& volume) {
        AddVolume(leader, volume, summary);
        return true;
      },
      [this](const Leader& leader) { UpdateInputs(leader); });
  if (!scanned) co_return ForwardError(scanned);
  summary.SortUrgentVolumes();
  const ClusterState& cluster = controller_.leader()->cluster();
  summary.offloaded_bytes = cluster.offloaded_bytes();
  if (volumes_.size() != summary.volume_count || volumes_.size() != cluster.volumes().size()) {
    volumes_.EraseIf([&](const auto& entry) {
      if (cluster.FindVolume(entry.first) != nullptr) return false;
      repair_demands_.AddShares(entry.second.repair_shares, -1);
      return true;
    });
  }
  co_return summary;
}

Task<> VolumeSummarizer::FollowChanges(Clock& clock) {
  for (Duration scan_time{};;
       co_await clock.SleepFor(std::max(kFollowInterval, kFollowPauseFactor * scan_time))) {
    const TimePoint start_time = clock.GetTime();
    const Leader* const leader = controller_.leader();
    if (leader != nullptr && leader->cluster().volumes().size() >= min_cached_volume_count_) {
      std::ignore = co_await SummarizeVolumes();
    } else if (leader == nullptr) {
      ClearVolumes();
    }
    scan_time = clock.GetTime() - start_time;
  }
}

void VolumeSummarizer::ClearVolumes() {
  volumes_ = {};
  repair_demands_ = {};
}

template <typename Value>
void VolumeSummarizer::SetInput(Input<Value>& input, Value value) {
  if (input.value != value) input = {value, generation_};
}

void VolumeSummarizer::UpdateInputs(const Leader& leader) {
  const ClusterState& cluster = leader.cluster();
  if (std::exchange(term_id_, leader.store().leader().term_id) != leader.store().leader().term_id) {
    ClearVolumes();
  }
  ++generation_;
  log_failures_ = ListLogFailures(cluster);
  SetInput(cluster_input_,
           {leader.store().term(), cluster.domains().has_racks(), cluster.log_reset_time()});
  for (const auto& [id, node] : cluster.nodes()) {
    SetInput(node_inputs_[id],
             {node.record_revision, node.power_state(), node.lifecycle.state_change_time()});
    has_timely_reports_[id] = HasTimelyReports(leader.view(), node);
    for (DiskId disk{id, 0}; disk.index < node.record().disk_count; ++disk.index) {
      const DiskState state = cluster.GetDiskState(disk);
      SetInput(disk_inputs_[disk], {state == DiskState::kActive ? DiskState::kIdle : state,
                                    leader.planner().ShouldSpin(disk)});
    }
  }
}

bool VolumeSummarizer::IsCurrent(const VolumeEntry& volume, const HealthyVolume& cached) const {
  const auto is_unchanged = [&](const auto& input) {
    return input.generation <= cached.generation;
  };
  const NodeId manager = volume.epoch.manager;
  return cached.change_count == volume.change_count && is_unchanged(cluster_input_) &&
         has_timely_reports_[manager] && is_unchanged(node_inputs_[manager]) &&
         std::ranges::all_of(cached.disks, [&](DiskId disk) {
           return is_unchanged(node_inputs_[disk.node]) && is_unchanged(disk_inputs_[disk]);
         });
}

void VolumeSummarizer::AddVolume(const Leader& leader, const VolumeEntry& volume,
                                 VolumeSummary& summary) {
  CachedVolume& cached = volumes_[volume.id()];
  if (std::exchange(cached.record_revision, volume.record_revision) != volume.record_revision) {
    repair_demands_.AddShares(cached.repair_shares, -1);
    cached.repair_shares = RepairDemands::ListShares(volume.record());
    repair_demands_.AddShares(cached.repair_shares);
  }
  if (cached.healthy && IsCurrent(volume, *cached.healthy)) {
    summary.CountVolume(cached.healthy->condition);
    return;
  }
  ++evaluation_count_;
  const ClusterState& cluster = leader.cluster();
  const VolumeStatus status = GetVolumeStatus(leader.view(), volume, log_failures_);
  HealthyVolume evaluated{.change_count = volume.change_count,
                          .generation = generation_,
                          .condition = status.condition,
                          .disks = {status.home_disks.begin(), status.home_disks.end()}};
  if (summary.AddVolume(volume, status) > 0 || status.is_migrating ||
      cluster.volumes().size() < min_cached_volume_count_ || !volume.has_loaded_report() ||
      !has_timely_reports_[volume.epoch.manager] || HasStreamInOneRack(cluster, volume)) {
    cached.healthy.reset();
    return;
  }
  for (const StreamCopies& stream : volume.observation.report->stream_copies) {
    for (const DiskId disk : stream.disks) {
      if (!absl::c_linear_search(evaluated.disks, disk)) evaluated.disks.push_back(disk);
    }
  }
  evaluated.disks.shrink_to_fit();
  cached.healthy = std::move(evaluated);
}

}  // namespace spindown
