#include "controller/state/policy_worker.h"

#include "controller/state/time_slicer.h"
#include "metadata/copy_rule.h"

namespace spindown {
namespace {

// Copies every member of `source` except its maps.
void CopyClusterFields(ClusterObservation& source, ClusterObservation& target) {
  ClusterObservation source_maps;
  ClusterObservation target_maps;
  const auto swap_maps = [&] {
    source.nodes.swap(source_maps.nodes);
    source.volumes.swap(source_maps.volumes);
    target.nodes.swap(target_maps.nodes);
    target.volumes.swap(target_maps.volumes);
  };
  swap_maps();
  target = source;
  swap_maps();
}

// What HasOnlyPlacedHomes reads of a node.
std::pair<BootId, uint32_t> GetHomeConditions(const NodeRecord& node) {
  uint32_t destroyed_count = 0;
  for (uint32_t index = 0; index < node.disk_count; ++index) {
    if (IsDestroyed(node, index)) ++destroyed_count;
  }
  return {node.unplanned_boot_id, destroyed_count};
}

// The stored watermarks lag, so a home without one can have data that its manager must verify.
bool ReportsUnverifiedHome(const ClusterState& cluster, const VolumeReport& report) {
  return std::ranges::any_of(report.home_disks, [&](const HomeDiskReport& disk) {
    const NodeEntry* const node = cluster.FindNode(disk.disk.node);
    return node != nullptr && disk.verified_boot_id < node->record().unplanned_boot_id;
  });
}

// True if the homes are those of the placement, and all are complete and verified. A policy assumes
// just that of the runs that a VolumeState lacks.
bool HasOnlyPlacedHomes(const ClusterState& cluster, const VolumeObservation& volume) {
  const auto is_placed = [&](const RunState& run, const RunPlacement& placement) {
    return run.homes.size() == placement.disks.size() &&
           std::ranges::all_of(placement.disks, [&](DiskId disk) {
             const auto home = std::ranges::find(run.homes, disk, &HomeRecord::disk);
             if (home == run.homes.end()) return false;
             const NodeRecord& node = cluster.GetNode(disk.node).record();
             return home->is_readable && !home->is_damaged && !home->is_leaving &&
                    !home->IsPartial() && !IsDestroyed(node, disk.index) &&
                    (home->verified_boot_id >= node.unplanned_boot_id ||
                     home->watermark == Version());
           });
  };
  return std::ranges::equal(volume.state.runs, volume.record->runs, is_placed) &&
         !ReportsUnverifiedHome(cluster, volume.report);
}

// Few volumes need a second copy of their homes, and the passes of a plan would decode it.
void CopyState(const ClusterState& cluster, VolumeObservation& source, ObservedState& target) {
  PackedVector<RunState> omitted_runs;
  if (HasOnlyPlacedHomes(cluster, source)) std::swap(omitted_runs, source.state.runs);
  target = ObservedState(source.state);
  if (!omitted_runs.empty()) std::swap(omitted_runs, source.state.runs);
}

}  // namespace

Task<> RunJobInline(std::function<void()> job) {
  job();
  co_return;
}

Task<> RunJobWithDelay(Clock& clock, Duration duration, std::function<void()> job) {
  job();
  if (duration > 0s) co_await clock.SleepFor(duration);
}

void PolicyWorker::CopyChangesIfIdle() {
  if (tasks_.empty()) CopyVolumes(TakeChanges());
}

std::vector<VolumeId> PolicyWorker::TakeChanges() {
  const VolumeIdSet ids = std::exchange(changes_, {});
  return {ids.begin(), ids.end()};
}

Task<> PolicyWorker::UpdateObservation() {
  // A node that is new to the copy can change during the slices too.
  for (const auto& [id, node] : cluster_.nodes()) {
    context_->observation.nodes.try_emplace(id, node.observation);
  }
  const std::vector<VolumeId> ids = TakeChanges();
  for (std::span remaining(ids); !remaining.empty();) {
    const size_t count = std::min(TimeSlicer::kSliceSize, remaining.size());
    CopyVolumes(remaining.first(count));
    remaining = remaining.subspan(count);
    if (!remaining.empty()) co_await TimeSlicer(clock_).Yield();
  }
  // The rest does not suspend, so the copy is the state of one instant.
  CopyVolumes(TakeChanges());
  ClusterObservation& current = cluster_.observation();
  current.time = model_clock_.GetTime();
  current.wall_time = model_clock_.GetWallTime();
  for (const auto& [id, node] : cluster_.nodes()) CopyNode(node);
  CopyClusterFields(current, context_->observation);
}

void PolicyWorker::CopyNode(const NodeEntry& node) {
  NodeObservation& target = context_->observation.nodes[node.id()];
  if (GetHomeConditions(target.record) != GetHomeConditions(node.record())) {
    for (const VolumeId id : node.home_volumes) {
      CopyState(cluster_, cluster_.FindVolume(id)->observation,
                context_->observation.volumes.at(id).state);
    }
  }
  target = node.observation;
}

void PolicyWorker::CopyVolumes(std::span<const VolumeId> ids) {
  for (const VolumeId id : ids) {
    context_->unplanned_ids.insert(context_->unplanned_ids.end(), id);
    VolumeEntry* const volume = cluster_.FindVolume(id);
    if (volume == nullptr) {
      context_->observation.volumes.erase(id);
      copied_volumes_.erase(id);
      continue;
    }
    CopiedVolume& copied = copied_volumes_[id];
    if (copied.copy == nullptr) copied.copy = &context_->observation.volumes[id];
    CopyVolume(*volume, copied);
  }
}

void PolicyWorker::CopyVolume(VolumeEntry& volume, CopiedVolume& copied) {
  auto& [record, state, change_count, manager, report, command, manager_hold_end,
         stream_change_count] = volume.observation;
  VolumeObservation& target = *copied.copy;
  if (std::exchange(copied.change_count, change_count) != change_count) {
    const bool has_new_record =
        std::exchange(copied.record_revision, volume.record_revision) != volume.record_revision;
    const bool had_runs = !target.state.runs.empty();
    if (has_new_record) target.record = record;
    CopyState(cluster_, volume.observation, target.state);
    const bool has_same_layout = !has_new_record && !had_runs && target.state.runs.empty();
    ++(has_same_layout ? target.stream_change_count : target.change_count);
  } else if (target.state.runs.empty() && ReportsUnverifiedHome(cluster_, report)) {
    CopyState(cluster_, volume.observation, target.state);
  }
  target.manager = manager;
  target.report = report;
  target.command = command;
  target.manager_hold_end = manager_hold_end;
}

}  // namespace spindown
