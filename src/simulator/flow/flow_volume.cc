#include "simulator/flow/flow_volume.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include "metadata/records.h"
#include "simulator/flow/flow_parameters.h"

namespace spindown::flow {

bool FlowVolume::ApplyDirective(NodeId node, const VolumeDirective& directive) {
  if (directive.epoch < epoch() || is_deleted_) return false;
  const bool is_new_epoch = directive.epoch > epoch();
  directive_ = directive;
  if (is_new_epoch) {
    manager_ = node;
    report_.epoch = directive.epoch;
    report_.phase = ManagerPhase::kServing;
    report_.counters = {};
    report_.run_read_counts.clear();
    cached_read_count_ = 0;
    cache_turnover_ = context_.hosts[node].cache_turnover;
    // As in manager::Reclaimer, volumes that start together do not flush together.
    const double phase = std::fmod(report_.volume * std::numbers::phi, 1);
    flush_time_ = context_.clock.GetTime() -
                  FromSeconds(phase * ToSeconds(context_.config.manager.lazy_reclaim_age));
  }
  const bool is_new_record = directive.record_revision > report_.record_revision;
  if (is_new_record) LoadRecord();
  has_layout_changed_ |= streams_.Reconcile(directive_.log_pairs, epoch());
  const bool should_report = is_new_epoch || is_new_record || has_layout_changed_;
  is_report_due_ |= should_report;
  StoreState();
  return should_report;
}

void FlowVolume::LoadRecord() {
  auto stored = DecodeRecord<VolumeRecord>(metadata_.Get(MakeKey<VolumeRecord>(report_.volume)));
  if (!stored) {
    is_deleted_ = true;
    for (const FlowRun& run : std::exchange(runs_, {})) {
      for (const FlowHome& home : run.homes) home.disk->RemoveHome(run.range.length);
    }
    return;
  }
  if (stored->revision == report_.record_revision) return;
  const VolumeRecord previous = std::exchange(record_, std::move(stored->record));
  is_report_due_ = true;
  report_.record_revision = stored->revision;
  report_.allocated_size = record_.size;
  report_.intact_home_count = record_.replica_count;
  store_size_ = record_.GetPlacedSize(kSnapshotStoreOffset);
  locality_ = Locality(record_.size);
  if (previous.id == 0) scan_offset_ = context_.random.DrawBelow(record_.size);
  if (record_.snapshots.size() > previous.snapshots.size()) {
    snapshot_write_count_ = preserved_size_ = 0;
  }

  runs_.resize(record_.runs.size());
  client_run_indexes_.clear();
  for (uint32_t index = 0; index < runs_.size(); ++index) {
    const ByteRange range = runs_[index].range = record_.runs[index].range;
    if (range.offset < record_.size) {
      client_run_indexes_.push_back(index);
      runs_[index].share =
          static_cast<double>(std::min(range.length, record_.size - range.offset)) /
          static_cast<double>(record_.size);
    }
    ReconcileHomes(index);
  }
  StoreState();
}

void FlowVolume::ReconcileHomes(size_t run_index) {
  FlowRun& run = runs_[run_index];
  const std::vector<DiskId>& disks = record_.runs[run_index].disks;
  const auto get_rank = [&](const FlowHome& home) {
    return std::ranges::find(disks, home.disk->id()) - disks.begin();
  };
  const bool is_new_run = run.homes.empty();
  for (const DiskId id : disks) {
    FlowDisk& disk = context_.GetDisk(id);
    if (std::ranges::count(run.homes, &disk, &FlowHome::disk) > 0) continue;
    run.homes.push_back({.disk = &disk,
                         .id = next_home_id_++,
                         .uncopied_size = is_new_run ? 0 : static_cast<double>(run.range.length)});
    disk.AddHome(run.range.length, context_.clock.GetWallTime());
    has_layout_changed_ = true;
  }
  if (!std::ranges::is_sorted(run.homes, {}, get_rank)) {
    std::ranges::stable_sort(run.homes, {}, get_rank);
    has_layout_changed_ = true;
  }
  const bool is_complete =
      std::ranges::all_of(std::span(run.homes).first(disks.size()), &FlowHome::is_readable);
  for (size_t index = run.homes.size(); index-- > disks.size();) {
    if (!is_complete && run.homes[index].is_readable()) continue;
    run.homes[index].disk->RemoveHome(run.range.length);
    run.homes.erase(run.homes.begin() + index);
    has_layout_changed_ = true;
  }
}

void FlowVolume::StoreState() {
  if (!std::exchange(has_layout_changed_, false) || is_deleted_) return;
  VolumeState state{.id = report_.volume,
                    .next_stream_id = streams_.next_stream_id(),
                    .next_home_id = next_home_id_,
                    .streams = streams_.ListRecords(),
                    .allocated = {{0, record_.size}}};
  std::vector<DiskId> disks;
  for (const FlowRun& run : runs_) {
    RunState& run_state = state.runs.emplace_back();
    for (const FlowHome& home : run.homes) {
      run_state.homes.push_back(
          {.id = home.id, .disk = home.disk->id(), .is_readable = home.is_readable()});
      disks.push_back(home.disk->id());
    }
  }
  // The leader deletes the records of a volume before its directives omit it.
  if (metadata_.Get(MakeKey<EpochRecord>(state.id)).revision != 0) {
    report_.layout_revision =
        metadata_.Commit({.puts = {{MakeKey<VolumeState>(state.id), EncodeRecord(state)}}}).value();
  }

  std::ranges::sort(disks);
  disks.erase(std::ranges::unique(disks).begin(), disks.end());
  report_.home_disks.clear();
  for (const DiskId disk : disks) report_.home_disks.push_back({.disk = disk});
  for (FlowRun& run : runs_) {
    for (FlowHome& home : run.homes) {
      home.report_index = std::ranges::lower_bound(disks, home.disk->id()) - disks.begin();
    }
  }
}

ReadOutcomes FlowVolume::RunStep(const RequestCounts& requests, uint32_t max_queue_depth) {
  if (runs_.empty()) return {};
  is_report_due_ = true;
  const ReadOutcomes outcomes = ServeReads(requests, max_queue_depth);
  ServeWrites(requests);
  UpdateHomes();
  FreeLogs();
  has_layout_changed_ |= streams_.Reconcile(directive_.log_pairs, epoch());
  streams_.ReportLiveRecords();
  StoreState();
  return outcomes;
}

void FlowVolume::UpdateHomes() {
  const ManagerConfig& config = context_.config.manager;
  const TimePoint now = context_.step_time;
  if (unflushed_size_ >= kFlushSize || now - flush_time_ >= config.lazy_reclaim_age) {
    previous_flush_time_ = std::exchange(flush_time_, now);
    unflushed_size_ = 0;
  }

  for (size_t index = 0; index < runs_.size(); ++index) {
    bool has_completed_copy = false;
    for (FlowHome& home : runs_[index].homes) {
      if (home.is_readable()) {
        AdvanceReclaim(runs_[index], home);
      } else {
        AdvanceCopy(runs_[index], home);
        has_completed_copy |= home.is_readable();
      }
    }
    if (has_completed_copy) {
      has_layout_changed_ = true;
      ReconcileHomes(index);
    }
  }
}

void FlowVolume::AdvanceReclaim(FlowRun& run, FlowHome& home) {
  if (home.GetOldestPendingTime() == TimePoint::max() || !home.disk->IsAvailable()) return;
  const ReclaimMode mode = home.disk->view().reclaim_mode;
  if (mode == ReclaimMode::kNone && urgency_ != ReclaimUrgency::kForced) return;
  const bool is_due = mode == ReclaimMode::kEager || urgency_ != ReclaimUrgency::kNone ||
                      home.backlog.start_time <= flush_time_;
  if (home.pass.empty() && is_due) StartPass(run, home);
  if (!home.pass.empty()) AdvancePass(run, home);
}

void FlowVolume::FreeLogs() {
  const ManagerConfig& config = context_.config.manager;
  TimePoint oldest_pending_time = TimePoint::max();
  double offloaded_size = 0;
  double range_count = 0;
  bool can_reclaim = true;
  for (const FlowRun& run : runs_) {
    const FlowHome& oldest =
        *std::ranges::min_element(run.homes, {}, &FlowHome::GetOldestPendingTime);
    if (oldest.GetOldestPendingTime() == TimePoint::max()) continue;
    oldest_pending_time = std::min(oldest_pending_time, oldest.GetOldestPendingTime());
    offloaded_size += oldest.pass.size + oldest.backlog.size;
    range_count += oldest.pass.range_count + oldest.backlog.range_count;
    can_reclaim &= oldest.disk->AllowsBackgroundIo();
  }

  streams_.Truncate(oldest_pending_time);
  urgency_ = streams_.Relog(context_.hosts[manager_], offloaded_size, can_reclaim);
  report_.offloaded_bytes = static_cast<uint64_t>(std::ceil(offloaded_size));
  // Each write of a run is an entry of the redirect map.
  report_.backlog_fraction =
      std::max(range_count / (1 - kSequentialShare) / config.max_map_entry_count,
               offloaded_size / static_cast<double>(config.max_offloaded_size));
  report_.are_writes_delayed =
      offloaded_size > 0 &&
      (report_.backlog_fraction >= kThrottleThreshold || streams_.AreLogsFull());
  if (report_.are_writes_delayed) urgency_ = ReclaimUrgency::kForced;
}

// The first pass that would overwrite a unit of a snapshot copies it through the logs to the store.
void FlowVolume::StartPass(FlowRun& run, FlowHome& home) {
  home.pass = std::exchange(home.backlog, {});
  home.pass_progress = 0;
  home.pass_unit_count = 0;
  if (run.pending_unit_count < 1 || store_size_ == 0) return;
  home.pass_unit_count = std::exchange(run.pending_unit_count, 0);
  const double size = home.pass_unit_count * static_cast<double>(record_.snapshot_unit_size);
  const uint64_t offset =
      kSnapshotStoreOffset + (static_cast<uint64_t>(preserved_size_) % store_size_);
  const auto store_run = std::ranges::find_if(
      runs_, [&](const FlowRun& other) { return other.range.Contains({offset, 1}); });
  AddBacklog(*store_run, 0, size, 1 + (size / kMiB));
  streams_.Append(1 + (size / kMiB), size);
}

// As in manager::ReadPlanner, a spinning home that has the data precedes the logs.
FlowDisk* FlowVolume::SelectPassSource(const FlowRun& run, const FlowHome& home) {
  const TimePoint start_time = home.pass.start_time;
  if (start_time > previous_flush_time_) return nullptr;
  const TimePoint write_time =
      start_time + Duration(context_.random.DrawBelow((previous_flush_time_ - start_time).count()));
  for (const FlowHome& other : run.homes) {
    if (other.is_readable() && other.GetOldestPendingTime() > write_time &&
        other.disk->IsSpinning() && other.disk->AllowsBackgroundIo()) {
      return other.disk;
    }
  }
  return streams_.SelectSourceLog();
}

void FlowVolume::AdvancePass(const FlowRun& run, FlowHome& home) {
  const DiskModel& model = context_.model;
  const Backlog& pass = home.pass;
  const double remaining_share = 1 - home.pass_progress;
  const double unit_size = home.pass_unit_count * static_cast<double>(record_.snapshot_unit_size);
  const double home_seconds =
      remaining_share *
      model.GetAccessSeconds(kPassOverheadCost + (pass.range_count * kReclaimAccessCost) +
                                 (home.pass_unit_count * kPreservationAccessCost),
                             pass.size + unit_size);
  const double source_seconds =
      remaining_share * model.GetAccessSeconds(pass.range_count * kBackgroundReadCost, pass.size);
  double share = home.disk->GetAffordableShare(home_seconds);
  if (share == 0) return;
  if (FlowDisk* const source = SelectPassSource(run, home)) {
    share = std::min(share, source->GetAffordableShare(source_seconds));
    source->AddBackgroundWork(share * source_seconds, share * remaining_share * pass.range_count);
  }
  home.disk->AddBackgroundWork(share * home_seconds,
                               share * remaining_share * (pass.range_count + home.pass_unit_count));
  home.pass_progress += share * remaining_share;
  if (share == 1) home.pass = {};
}

void FlowVolume::AdvanceCopy(FlowRun& run, FlowHome& target) {
  if (!target.disk->AllowsBackgroundIo()) return;
  const auto get_rank = [](const FlowHome& home) {
    const bool is_source = home.is_readable() && home.disk->IsAvailable();
    return std::tuple(is_source, home.disk->AllowsBackgroundIo(), home.disk->free_seconds());
  };
  const FlowHome& source = *std::ranges::max_element(run.homes, {}, get_rank);
  if (!std::get<0>(get_rank(source))) return;
  const double seconds =
      context_.model.GetAccessSeconds(0, target.uncopied_size) / kCopyTransferShare;
  const double share =
      std::min(source.disk->GetAffordableShare(seconds), target.disk->GetAffordableShare(seconds));
  for (FlowDisk* const disk : {source.disk, target.disk}) {
    disk->AddBackgroundWork(share * seconds, share * target.uncopied_size / kMiB);
  }
  target.uncopied_size *= 1 - share;
}

VolumeReport FlowVolume::TakeReport() {
  is_report_due_ = false;
  VolumeReport report = report_;
  const TimePoint now = context_.clock.GetTime();
  for (const FlowRun& run : runs_) {
    for (const FlowHome& home : run.homes) {
      HomeDiskReport& disk = report.home_disks[home.report_index];
      disk.copy_bytes += static_cast<uint64_t>(std::ceil(home.uncopied_size));
      if (home.GetOldestPendingTime() == TimePoint::max()) continue;
      disk.pending_bytes += static_cast<uint64_t>(std::ceil(home.pass.size + home.backlog.size));
      disk.pending_age = std::max(disk.pending_age, now - home.GetOldestPendingTime());
      if (urgency_ == ReclaimUrgency::kForced && !home.disk->IsAvailable()) {
        report.needed_nodes.push_back(disk.disk.node);
      }
    }
  }
  for (const FlowDisk* const disk : awaited_disks_) {
    const auto home = std::ranges::find(report.home_disks, disk->id(), &HomeDiskReport::disk);
    if (home != report.home_disks.end()) ++home->waiting_request_count;
    if (!disk->IsAvailable()) report.needed_nodes.push_back(disk->id().node);
  }
  std::ranges::sort(report.needed_nodes);
  report.needed_nodes.erase(std::ranges::unique(report.needed_nodes).begin(),
                            report.needed_nodes.end());

  // As in manager::SnapshotStore.
  report.snapshots.used_size = static_cast<uint64_t>(preserved_size_);
  if (preserved_size_ > 0 && 3 * report.snapshots.used_size > 2 * store_size_) {
    report.snapshots.requested_store_size = 2 * report.snapshots.used_size;
  }
  return report;
}

}  // namespace spindown::flow
