#include "policy/placement/layout_draft.h"

#include <algorithm>

#include "policy/placement/usage_learner.h"

namespace spindown {
namespace {

// The peaks of volumes that are rarely busy do not coincide. An unknown peak is that for which
// placement bounds the volumes on a disk.
double EstimateSharedLoad(const RunLoad& run) {
  const ReadHistory& history = run.volume->history;
  const double busy_share =
      std::max(history.usage().GetBusyShare(kOffPeak), history.usage().GetBusyShare(kPeak));
  const double load =
      run.load * std::min(1.0, busy_share / kParameters.migration.coinciding_busy_share);
  if (history.schedule().is_day_known()) return load;
  return std::max(load, run.read_share * kParameters.migration.unknown_volume_load);
}

void SetDetached(LayoutDraft::Run& run, bool is_detached) {
  if (std::exchange(run.is_detached, is_detached) == is_detached) return;
  for (Occupancy* occupancy : {&run.disk->occupancy, &run.disk->node->occupancy}) {
    is_detached ? occupancy->RemoveRun(run) : occupancy->AddRun(run);
  }
  run.disk->heat += (is_detached ? -1 : 1) * run.watts_per_byte * static_cast<double>(run.size);
}

void MoveSpace(LayoutDraft::Run& run, LayoutDraft::Disk& target) {
  run.disk->free_size += run.size;
  target.free_size -= run.size;
  run.disk = &target;
}

}  // namespace

LayoutDraft::Node& LayoutDraft::GetNode(NodeId id) {
  const auto [entry, is_new] = nodes_.try_emplace(id);
  Node& node = entry->second;
  if (!is_new) return node;
  node.model = &model_.nodes[id];
  node.disks.resize(load_[id].size());
  for (const DiskLoad& loaded : load_[id]) {
    Disk& disk = node.disks[loaded.id.index];
    disk = {&model_.GetDisk(loaded.id), &node, loaded.can_start_move,
            space_.GetFreeSize(loaded.id)};
    for (const RunLoad& source : loaded.runs) {
      const StallRisk risk = risks_.EstimateRisk(*source.volume);
      Run& run = runs_.emplace_back(Run{
          {source.volume->id, source.size(), EstimateActivity(model_, *source.volume, risk),
           EstimateStallRate(*source.volume, risk) * source.read_share, EstimateSharedLoad(source)},
          source.index,
          source.other_homes()});
      run.watts_per_byte =
          (cost_.EstimateDiskWatts(*disk.model, run.activity, 0) /
           std::min(static_cast<double>(source.record().size), model_.disk_costs.mean_capacity)) +
          (cost_.EstimateDiskWatts(*disk.model, {}, run.stall_rate) /
           static_cast<double>(run.size));
      run.disk = &disk;
      run.is_detached = true;
      SetDetached(run, false);
      disk.initial_runs.push_back(&run);
    }
  }
  return node;
}

void LayoutDraft::DetachRun(Run& run) {
  steps_.push_back({&run, run.disk, nullptr, run.is_detached, added_watts_});
  added_watts_ -= EstimateWatts(*run.disk);
  SetDetached(run, true);
  added_watts_ += EstimateWatts(*run.disk);
}

void LayoutDraft::MoveRun(Run& run, Disk& target) {
  if (!run.is_detached) DetachRun(run);
  steps_.push_back({&run, run.disk, &target, true, added_watts_});
  MoveSpace(run, target);
  added_watts_ -= EstimateWatts(target);
  SetDetached(run, false);
  added_watts_ += EstimateWatts(target);
}

void LayoutDraft::RollBack(size_t step_count) {
  for (; steps_.size() > step_count; steps_.pop_back()) {
    const Step& step = steps_.back();
    SetDetached(*step.run, step.was_detached);
    if (step.target != nullptr) MoveSpace(*step.run, *step.source);
    added_watts_ = step.previous_watts;
  }
}

double LayoutDraft::EstimateWatts(const Disk& disk) const {
  const Node& node = *disk.node;
  return cost_.EstimateDiskWatts(*disk.model, disk.occupancy.activity(),
                                 disk.occupancy.stall_rate()) +
         (node.occupancy.is_empty()
              ? 0
              : cost_.EstimateNodeWatts(*node.model, node.occupancy.activity()));
}

}  // namespace spindown
