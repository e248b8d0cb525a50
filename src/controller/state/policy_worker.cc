#include "controller/state/policy_worker.h"

#include "controller/state/time_slicer.h"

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

}  // namespace

Task<> RunJobInline(std::function<void()> job) {
  job();
  co_return;
}

Task<> RunJobWithDelay(Clock& clock, Duration duration, std::function<void()> job) {
  job();
  if (duration > 0s) co_await clock.SleepFor(duration);
}

Task<> PolicyWorker::UpdateObservation() {
  TimeSlicer slicer(clock_);
  for (const VolumeId id : std::exchange(changes_, {})) {
    CopyVolume(id);
    if (slicer.ShouldYield()) co_await slicer.Yield();
  }
  // The rest does not suspend, so the copy is the state of one instant.
  for (const VolumeId id : std::exchange(changes_, {})) CopyVolume(id);
  ClusterObservation& current = cluster_.observation();
  current.time = model_clock_.GetTime();
  current.wall_time = model_clock_.GetWallTime();
  for (const auto& [id, node] : current.nodes) context_->observation.nodes[id] = node;
  CopyClusterFields(current, context_->observation);
}

void PolicyWorker::CopyVolume(VolumeId id) {
  context_->unplanned_ids.insert(id);
  VolumeEntry* const volume = cluster_.FindVolume(id);
  if (volume == nullptr) {
    context_->observation.volumes.erase(id);
    return;
  }
  auto& [record, state, change_count, manager, report, command, manager_hold_end] =
      volume->observation;
  VolumeObservation& target = context_->observation.volumes[id];
  if (std::exchange(target.change_count, change_count) != change_count) {
    target.record = record;
    target.state = state;
  }
  target.manager = manager;
  std::vector<HomeReport> homes = std::exchange(report.homes, {});
  target.report = report;
  report.homes = std::move(homes);
  target.command = command;
  target.manager_hold_end = manager_hold_end;
}

}  // namespace spindown
