#include "simulator/flow/flow_volume.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <ranges>
#include <utility>

#include "base/prefetch_elements.h"
#include "metadata/records.h"
#include "simulator/flow/flow_parameters.h"

namespace spindown::flow {
namespace {

// In one step these are about the least load for which the policy sizes the log groups.
constexpr uint64_t kMaxQuietWriteCount = 120;
constexpr uint64_t kMaxQuietWrittenSize = 2 * kMiB;

}  // namespace

bool FlowVolume::ApplyDirective(NodeId node, const VolumeDirective& directive) {
  if (directive.epoch < epoch() || is_deleted_) return false;
  const bool is_new_epoch = directive.epoch > epoch();
  has_new_log_pairs_ |= directive.log_pairs != directive_.log_pairs;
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
  if (!is_new_epoch && !is_new_record) return false;
  if (is_new_record) LoadRecord();
  ReconcileStreams();
  StoreState();
  is_report_due_ = true;
  next_report_.reset();
  return true;
}

void FlowVolume::LoadRecord() {
  auto stored = DecodeRecord<VolumeRecord>(metadata_.Get(MakeKey<VolumeRecord>(report_.volume)));
  if (!stored) {
    is_deleted_ = true;
    next_report_.reset();
    for (const FlowRun& run : std::exchange(runs_, {})) {
      for (const FlowHome& home : run.homes) home.disk->RemoveHome(run.range.length);
    }
    return;
  }
  if (stored->revision == report_.record_revision) return;
  const VolumeRecord previous = std::exchange(record_, std::move(stored->record));
  is_report_due_ = true;
  next_report_.reset();
  report_.record_revision = stored->revision;
  report_.allocated_size = record_.size;
  report_.intact_home_count = record_.replica_count;
  store_size_ = record_.GetPlacedSize(kSnapshotStoreOffset);
  locality_ = Locality(record_.size);
  if (previous.id == 0) scan_offset_ = random_.DrawBelow(record_.size);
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
    have_homes_changed_ = true;
  }
  if (!std::ranges::is_sorted(run.homes, {}, get_rank)) {
    std::ranges::stable_sort(run.homes, {}, get_rank);
    have_homes_changed_ = true;
  }
  const bool is_complete =
      std::ranges::all_of(std::span(run.homes).first(disks.size()), &FlowHome::is_readable);
  for (size_t index = run.homes.size(); index-- > disks.size();) {
    if (!is_complete && run.homes[index].is_readable()) continue;
    run.homes[index].disk->RemoveHome(run.range.length);
    run.homes.erase(run.homes.begin() + index);
    have_homes_changed_ = true;
  }
}

void FlowVolume::ReconcileStreams() {
  has_new_log_pairs_ = false;
  have_streams_changed_ |= streams_.Reconcile(directive_.log_pairs, epoch());
}

bool FlowVolume::IsStateDue() const {
  if (have_homes_changed_) return true;
  if (!have_streams_changed_) return false;
  if ((context_.step_count + report_.volume) % context_.stream_store_period == 0) return true;
  const auto draining_nodes =
      std::views::filter([&](NodeId node) { return context_.hosts[node].is_draining; });
  return !std::ranges::equal(stored_stream_nodes_ | draining_nodes,
                             streams_.GetNodes() | draining_nodes);
}

void FlowVolume::StoreState() {
  if ((!have_homes_changed_ && !have_streams_changed_) || is_deleted_) return;
  EncodeState();
  CommitState();
}

void FlowVolume::EncodeState() {
  if (have_homes_changed_) IndexHomeDisks();
  have_homes_changed_ = have_streams_changed_ = false;
  stored_stream_nodes_.clear();
  std::ranges::copy(streams_.GetNodes(), std::back_inserter(stored_stream_nodes_));
  VolumeState state{.id = report_.volume,
                    .next_stream_id = streams_.next_stream_id(),
                    .next_home_id = next_home_id_,
                    .streams = streams_.ListRecords(),
                    .allocated = {{0, record_.size}}};
  state.runs.reserve(runs_.size());
  for (const FlowRun& run : runs_) {
    std::vector<HomeRecord>& homes = state.runs.emplace_back().homes;
    homes.reserve(run.homes.size());
    for (const FlowHome& home : run.homes) {
      homes.push_back({.id = home.id, .disk = home.disk->id(), .is_readable = home.is_readable()});
    }
  }
  encoded_state_ = EncodeRecord(state);
}

void FlowVolume::CommitState() {
  Transaction transaction;
  transaction.puts.push_back(
      {MakeKey<VolumeState>(report_.volume), std::exchange(encoded_state_, {})});
  // The leader deletes the records of a volume before its directives omit it.
  if (metadata_.Get(MakeKey<EpochRecord>(report_.volume)).revision == 0) return;
  report_.layout_revision = metadata_.Commit(transaction).value();
  if (next_report_) next_report_->layout_revision = report_.layout_revision;
}

void FlowVolume::IndexHomeDisks() {
  std::vector<DiskId> disks;
  for (const FlowRun& run : runs_) {
    for (const FlowHome& home : run.homes) disks.push_back(home.disk->id());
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

bool FlowVolume::ServeRequests(const RequestCounts& requests, uint32_t max_queue_depth,
                               LoadTally& tally) {
  read_outcomes_ = {};
  if (runs_.empty()) return false;
  if (has_new_log_pairs_) ReconcileStreams();
  read_outcomes_ = ServeReads(requests, max_queue_depth, tally);
  ServeWrites(requests, tally);
  const TimePoint now = context_.step_time;
  if (unflushed_size_ >= kFlushSize ||
      now - flush_time_ >= context_.config.manager.lazy_reclaim_age) {
    previous_flush_time_ = std::exchange(flush_time_, now);
    unflushed_size_ = 0;
  }
  return std::ranges::any_of(
      runs_ | std::views::transform(&FlowRun::homes) | std::views::join,
      [&](const FlowHome& home) { return !home.is_readable() || NeedsReclaim(home); });
}

bool FlowVolume::EndStep(LoadTally& tally) {
  if (runs_.empty()) return false;
  ReconcileStreams();
  streams_.ReportLiveRecords(tally);
  const bool is_state_due = IsStateDue();
  if (is_state_due) EncodeState();
  const bool is_urgent = !awaited_disks_.empty() || urgency_ != ReclaimUrgency::kNone;
  is_report_due_ |= std::exchange(was_report_urgent_, is_urgent) || is_urgent || is_state_due ||
                    !IsQuiet() ||
                    (context_.step_count + report_.volume) % context_.quiet_report_period == 0;
  if (is_report_due_) {
    next_report_ = BuildReport();
    reported_counters_ = report_.counters;
  }
  return is_state_due;
}

bool FlowVolume::IsQuiet() const {
  const VolumeCounters& counters = report_.counters;
  return counters.read_count == reported_counters_.read_count &&
         counters.write_count - reported_counters_.write_count <= kMaxQuietWriteCount &&
         counters.written_bytes - reported_counters_.written_bytes <= kMaxQuietWrittenSize;
}

void FlowVolume::UpdateHomes(LoadTally& tally) {
  is_report_due_ = true;
  for (size_t index = 0; index < runs_.size(); ++index) {
    bool has_completed_copy = false;
    for (FlowHome& home : runs_[index].homes) {
      if (!home.is_readable()) {
        AdvanceCopy(runs_[index], home);
        has_completed_copy |= home.is_readable();
      } else if (NeedsReclaim(home)) {
        if (home.pass.empty()) StartPass(runs_[index], home);
        AdvancePass(runs_[index], home, tally);
      }
    }
    if (has_completed_copy) {
      have_homes_changed_ = true;
      ReconcileHomes(index);
    }
  }
}

bool FlowVolume::NeedsReclaim(const FlowHome& home) const {
  if (home.GetOldestPendingTime() == TimePoint::max() || !home.disk->IsAvailable()) return false;
  const ReclaimMode mode = home.disk->view().reclaim_mode;
  if (mode == ReclaimMode::kNone && urgency_ != ReclaimUrgency::kForced) return false;
  return !home.pass.empty() || mode == ReclaimMode::kEager || urgency_ != ReclaimUrgency::kNone ||
         home.backlog.start_time <= flush_time_;
}

void FlowVolume::Relog(LoadTally& tally) {
  streams_.Relog(context_.hosts[manager_], offloaded_size_, tally);
}

bool FlowVolume::FreeLogs() {
  if (runs_.empty()) return false;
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
  urgency_ = streams_.PlanRelogs(can_reclaim);
  offloaded_size_ = offloaded_size;
  report_.offloaded_bytes = static_cast<uint64_t>(std::ceil(offloaded_size));
  // Each write of a run is an entry of the redirect map.
  report_.backlog_fraction =
      std::max(range_count / (1 - kSequentialShare) / config.max_map_entry_count,
               offloaded_size / static_cast<double>(config.max_offloaded_size));
  report_.are_writes_delayed =
      offloaded_size > 0 &&
      (report_.backlog_fraction >= kThrottleThreshold || streams_.AreLogsFull());
  if (report_.are_writes_delayed) urgency_ = ReclaimUrgency::kForced;
  return streams_.has_planned_relogs();
}

void FlowVolume::StartPass(FlowRun& run, FlowHome& home) const {
  home.pass = std::exchange(home.backlog, {});
  home.pass_progress = 0;
  const bool has_units = run.pending_unit_count >= 1 && store_size_ > 0;
  home.pass_unit_count = has_units ? std::exchange(run.pending_unit_count, 0) : 0;
}

// The first pass that would overwrite a unit of a snapshot copies it through the logs to the store.
void FlowVolume::PreserveUnits(double size, LoadTally& tally) {
  const uint64_t offset =
      kSnapshotStoreOffset + (static_cast<uint64_t>(preserved_size_) % store_size_);
  const auto store_run = std::ranges::find_if(
      runs_, [&](const FlowRun& other) { return other.range.Contains({offset, 1}); });
  AddBacklog(*store_run, 0, size, 1 + (size / kMiB));
  streams_.AppendInBackground(1 + (size / kMiB), size, tally);
}

// As in manager::ReadPlanner, a spinning home that has the data precedes the logs.
FlowDisk* FlowVolume::SelectPassSource(const FlowRun& run, const FlowHome& home) {
  const TimePoint start_time = home.pass.start_time;
  if (start_time > previous_flush_time_) return nullptr;
  const TimePoint write_time =
      start_time + Duration(random_.DrawBelow((previous_flush_time_ - start_time).count()));
  for (const FlowHome& other : run.homes) {
    if (other.is_readable() && other.GetOldestPendingTime() > write_time &&
        other.disk->IsSpinning() && other.disk->AllowsBackgroundIo()) {
      return other.disk;
    }
  }
  return streams_.SelectSourceLog(random_);
}

void FlowVolume::AdvancePass(const FlowRun& run, FlowHome& home, LoadTally& tally) {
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
  const double unpreserved_size = store_size_ == 0 ? 0 : remaining_share * unit_size;
  if (unpreserved_size > 0) share = std::min(share, streams_.GetAppendableShare(unpreserved_size));
  if (share == 0) return;
  if (FlowDisk* const source = SelectPassSource(run, home)) {
    share = std::min(share, source->GetAffordableShare(source_seconds));
    source->AddBackgroundWork(share * source_seconds, share * remaining_share * pass.range_count);
  }
  home.disk->AddBackgroundWork(share * home_seconds,
                               share * remaining_share * (pass.range_count + home.pass_unit_count));
  home.pass_progress += share * remaining_share;
  if (share == 1) home.pass = {};
  if (share * unpreserved_size > 0) PreserveUnits(share * unpreserved_size, tally);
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
  return next_report_ ? *std::exchange(next_report_, std::nullopt) : BuildReport();
}

void FlowVolume::PrefetchReport() const {
  if (!next_report_) return;
  PrefetchElements(next_report_->home_disks);
  PrefetchElements(next_report_->run_read_counts);
}

VolumeReport FlowVolume::BuildReport() const {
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
