#include "manager/reclaim/reclaimer.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include "manager/reclaim/direct_reclaim.h"
#include "manager/repair/home_repair.h"
#include "manager/repair/range_copier.h"
#include "manager/state/byte_ranges.h"

namespace spindown::manager {
namespace {

// With two, a disk writes one home while the data for the next one is read.
constexpr uint32_t kMaxWorkersPerDisk = 2;
constexpr Duration kRetryDelay = 2s;
constexpr Duration kMinCheckInterval = 20ms;
// In model time.
constexpr Duration kEagerBatchAge = 1s;
constexpr Duration kMaxEagerBatchAge = 10s;
constexpr int kMinEagerPassCount = 8;
constexpr Duration kLargeBacklogBatchAge = 30s;
// While space is needed, a pass covers this share of a home's pending data, or the smaller of the
// two minimums. A larger pass seeks less, and paced writes do not wait for its end.
constexpr double kPartialPassShare = 1.0 / 32;
constexpr double kPacedPassShare = 1.0 / 8;
// A disk loses a rotation after each batch, so a batch holds what its run receives in this time.
constexpr Duration kBatchedWriteTime = 500ms;  // Model time.
constexpr uint64_t kMinPassEntryCount = 2048;
constexpr uint64_t kMinPassSize = 64 * kMiB;
constexpr uint64_t kMinPassesPerBound = 16;
// A pass frees space only at its end, and only once the other runs have had theirs. On an
// overloaded disk it shrinks so that the passes of all runs take kMaxSweepTime. In model time.
constexpr Duration kMaxSweepTime = 2min;
constexpr Duration kMinPartialPassTime = 5s;
constexpr Duration kMaxPartialPassTime = 1min;
constexpr uint64_t kMinSlowPassEntryCount = 8;
constexpr int kPassOverrunFactor = 2;  // A pass may take this multiple of its planned time.
// Of the copy within one pass, in model time. The end of a pass costs the target a few rotations.
constexpr Duration kCopyTime = 5s;
constexpr Duration kUrgentCopyTime = 1s;
constexpr uint64_t kMaxRelayedLength = kMiB;
// A pass of a bulk writer starts at the first size, and frees log space after at most the second.
constexpr uint64_t kMinBulkPassSize = 64 * kMiB;
constexpr uint64_t kMaxBulkPassSize = kGiB;
constexpr Duration kMaxQueuePenalty = 5min;  // Model time.

// Volumes that start together would otherwise run all their lazy passes together. Multiples of the
// golden ratio spread consecutive volume IDs evenly.
Duration GetFirstLazyAge(const VolumeContext& volume) {
  const double phase = std::fmod((volume.id() - 1) * std::numbers::phi, 1);
  return FromSeconds(ToSeconds(volume.config().lazy_reclaim_age) * (1 - phase));
}

}  // namespace

Reclaimer::Reclaimer(const VolumeCopies& copies, WriteBuffer& write_buffer, WritePressure& pressure,
                     StateCommitter& committer, const AppendQueue& append_queue)
    : copies_(copies),
      volume_(copies.volume),
      runs_(copies.runs),
      write_buffer_(write_buffer),
      pressure_(pressure),
      committer_(committer),
      append_queue_(append_queue),
      lazy_age_(GetFirstLazyAge(volume_)) {}

Task<> Reclaimer::RunLoop() {
  ChangeSignal::Subscription requests(volume_.reclaim_requested(), volume_.model_clock());
  while (true) {
    DropReclaimedBuffers();
    reloader_.Update();
    const bool has_large_backlog = pressure_.GetShareFraction() >= kLazyBacklogThreshold;
    pressure_.UpdatePacing(has_large_backlog && CanReduceBacklog());
    UpdateBottleneckDisk();
    AdvanceLazyVersion();
    const bool needs_polling =
        StartDueWorkers() || has_large_backlog ||
        (volume_.directive().has_sustained_writes && runs_.backlog().entry_count > 0);
    pressure_.reclaim_meter().SetActive(CountWorkers() > 0, volume_.clock().GetTime());
    const bool has_backlog = runs_.backlog().entry_count > 0;
    co_await volume_.clock().SleepFor(kMinCheckInterval);
    co_await (needs_polling ? requests.WaitFor(kEagerBatchAge)
                            : requests.WaitUntil(next_lazy_time_));
    if (!has_backlog) backlog_since_ = volume_.model_clock().GetTime();
  }
}

void Reclaimer::AdvanceLazyVersion() {
  const TimePoint now = volume_.model_clock().GetTime();
  if (now >= next_lazy_time_) {
    lazy_version_ = runs_.committed_version();
    next_lazy_time_ = TimePoint::max();
    lazy_age_ = volume_.config().lazy_reclaim_age;
  }
  const Duration interval = pressure_.GetShareFraction() >= kLazyBacklogThreshold
                                ? std::min(kLargeBacklogBatchAge, lazy_age_)
                                : lazy_age_;
  if (runs_.backlog().entry_count > 0) next_lazy_time_ = std::min(next_lazy_time_, now + interval);
}

bool Reclaimer::StartDueWorkers() {
  const TimePoint now = volume_.clock().GetTime();
  std::erase_if(repair_retry_times_, [&](const auto& entry) { return now >= entry.second; });
  bool needs_polling = !repair_retry_times_.empty();
  for (const Run& run : runs_) {
    for (const Home& home : run.homes()) {
      needs_polling |=
          now < home.retry_time || (runs_.backlog().entry_count > 0 &&
                                    home.status->view.reclaim_mode == ReclaimMode::kEager);
      if (!HasDueWork(run, home)) continue;
      uint32_t& worker_count = worker_counts_[home.disk];
      const uint32_t queued_count =
          pressure_.IsSpaceNeeded() ? queued_worker_counts_[home.disk] : 0;
      // The passes of a bulk writer are sequential, so a second one would only add seeks.
      const uint32_t max_count = volume_.directive().is_bulk_writer ? 1 : kMaxWorkersPerDisk;
      if (worker_count < max_count + queued_count) {
        workers_.Spawn(SweepDisk(home.status, IncrementScoped(worker_count)));
      }
    }
  }
  return needs_polling || pressure_.AreWritesDelayed();
}

uint32_t Reclaimer::CountWorkers() const {
  uint32_t total_count = 0;
  for (const auto& [disk, worker_count] : worker_counts_) total_count += worker_count;
  return total_count;
}

// Drops the records that every home has, and the flushed ones that only sleeping homes lack.
void Reclaimer::DropReclaimedBuffers() {
  Version reclaimed = runs_.committed_version();
  Version flushed = write_buffer_.flush_version();
  for (const Run& run : runs_) {
    for (const Home& home : run.homes()) {
      if (!run.HasPendingData(home)) continue;
      reclaimed = std::min(reclaimed, home.pending_after);
      if (runs_.CanReclaim(home)) flushed = std::min(flushed, home.pending_after);
    }
  }
  write_buffer_.DropThrough(std::max(reclaimed, flushed));
}

// Batches grow while eager reclaim fails to empty the backlog, because writes keep arriving.
Duration Reclaimer::GetEagerBatchAge(const DiskStatus& disk) const {
  const Duration busy_time =
      volume_.model_clock().GetTime() - std::max(backlog_since_, disk.reclaim_mode_since);
  return std::clamp(busy_time / kMinEagerPassCount, kEagerBatchAge, kMaxEagerBatchAge);
}

// A bulk writer has its own logs, so only it waits for its reclaim.
bool Reclaimer::IsUrgent(const Run& run, const Home& home) const {
  return run.LacksVersion(home, run.urgent_version) || pressure_.IsReclaimForced(run, home) ||
         (pressure_.GetPacingLevel() > 0 && !volume_.directive().is_bulk_writer) ||
         (!home.is_readable && releaser_.IsForced(run));
}

bool Reclaimer::IsPassDue(const Run& run, const Home& home) const {
  if (releaser_.NeedsGain(run, home)) return true;
  if (!run.HasPendingData(home) || reloader_.ShouldWait(run, home)) return false;
  if (pressure_.IsReclaimForced(run, home) || pressure_.GetPacingLevel() > 0) return true;
  const ReclaimMode mode = home.status->view.reclaim_mode;
  if (mode == ReclaimMode::kNone) return false;
  const bool is_bulk_writer = volume_.directive().is_bulk_writer;
  return run.LacksVersion(home, run.urgent_version) ||
         (is_bulk_writer && home.pending_size >= kMinBulkPassSize) ||
         reloader_.GetPassLimit(run, home) ||
         home.pending_after < std::max(lazy_version_, write_buffer_.flush_version()) ||
         ((mode == ReclaimMode::kEager || is_bulk_writer) &&
          volume_.model_clock().GetTime() - home.pending_since >= GetEagerBatchAge(*home.status));
}

bool Reclaimer::IsStepDue(UpdateStep step, const Run& run, const Home& home) const {
  if (step == UpdateStep::kPass) return IsPassDue(run, home);
  return (step == UpdateStep::kRepair ? IsRepairDue(home) : IsScanDue(run, home)) &&
         !repair_retry_times_.contains(home.id);
}

bool Reclaimer::HasDueWork(const Run& run, const Home& home) const {
  return home.TakesReclaim() && !home.has_writer && !home.is_reserved &&
         home.status->IsAvailable() &&
         std::ranges::any_of(kUpdateSteps,
                             [&](UpdateStep step) { return IsStepDue(step, run, home); }) &&
         volume_.clock().GetTime() >= home.retry_time;
}

Task<> Reclaimer::SweepDisk(const DiskStatus* disk, [[maybe_unused]] ScopedCount worker_count) {
  for (size_t index = 0; index < runs_.size(); ++index) {
    if (pressure_.IsSpaceNeeded() || volume_.directive().has_sustained_writes) {
      index = FindOldestDueRun(disk);
    }
    if (index == runs_.size()) break;
    Run& run = runs_[index];
    const auto is_due = [&](const Home& home) {
      return home.status == disk && HasDueWork(run, home);
    };
    if (std::ranges::none_of(run.homes(), is_due)) continue;
    const bool is_urgent = pressure_.IsSpaceNeeded();
    Semaphore& slots =
        is_urgent ? volume_.host().urgent_reclaim_slots : volume_.host().reclaim_slots;
    ScopedCount queued_count;
    if (!is_urgent) queued_count = IncrementScoped(queued_worker_counts_[disk->id]);
    const Semaphore::Permit permit = co_await slots.AcquireInOrder(
        volume_.model_clock().GetTime() + (is_urgent ? ComputeQueuePenalty(disk) : 0s));
    queued_count.reset();
    // An urgent worker may have replaced this one.
    if (!is_urgent && worker_counts_[disk->id] > kMaxWorkersPerDisk) break;
    co_await volume_.host().reclaim_rate.WaitUntilReady();
    const auto home = std::ranges::find_if(run.homes(), is_due);
    if (home != run.homes().end()) co_await UpdateHome(run, home->id);
  }
  volume_.reclaim_requested().Notify();
}

std::map<DiskId, Version> Reclaimer::ListOldestPendingVersions() const {
  std::map<DiskId, Version> oldest_versions;
  for (const Run& run : runs_) {
    for (const Home& home : run.homes()) {
      if (!home.TakesReclaim() || !run.HasPendingData(home)) continue;
      Version& oldest = oldest_versions.try_emplace(home.disk, home.pending_after).first->second;
      oldest = std::min(oldest, home.pending_after);
    }
  }
  return oldest_versions;
}

void Reclaimer::UpdateBottleneckDisk() {
  runs_.set_bottleneck_disk(std::nullopt);
  if (!pressure_.AreWritesDelayed() && !reloader_.is_active()) return;
  const std::map<DiskId, Version> oldest_versions = ListOldestPendingVersions();
  const auto oldest =
      std::ranges::min_element(oldest_versions, {}, [](const auto& entry) { return entry.second; });
  if (oldest != oldest_versions.end()) runs_.set_bottleneck_disk(oldest->first);
}

Duration Reclaimer::ComputeQueuePenalty(const DiskStatus* disk) const {
  const std::map<DiskId, Version> oldest_versions = ListOldestPendingVersions();
  const auto own = oldest_versions.find(disk->id);
  if (own == oldest_versions.end()) return {};
  const int64_t older_count = std::ranges::count_if(
      oldest_versions, [&](const auto& other) { return other.second < own->second; });
  return kMaxQueuePenalty * older_count / std::ssize(oldest_versions);
}

// Once writes are paced, reclaim continues in every mode.
bool Reclaimer::CanReduceBacklog() const {
  const bool is_paced = pressure_.GetPacingLevel() > 0;
  return std::ranges::all_of(runs_, [&](const Run& run) {
    return std::ranges::all_of(run.homes(), [&](const Home& home) {
      return !run.HasPendingData(home) || runs_.CanReclaim(home) ||
             (is_paced && home.TakesReclaim() && home.status->IsAvailable());
    });
  });
}

size_t Reclaimer::FindOldestDueRun(const DiskStatus* disk) const {
  std::pair oldest(Version{UINT64_MAX}, runs_.size());
  for (size_t index = 0; index < runs_.size(); ++index) {
    for (const Home& home : runs_[index].homes()) {
      if (home.status == disk && HasDueWork(runs_[index], home)) {
        oldest = std::min(oldest, std::pair(home.pending_after, index));
      }
    }
  }
  return oldest.second;
}

Version Reclaimer::SelectPassVersion(const Run& run, const Home& home) const {
  const std::optional<Version> limit = reloader_.GetPassLimit(run, home);
  if (!limit) {
    return std::min(SelectOldestPart(run, home), reloader_.GetMaxBufferedPassVersion(run, home));
  }
  if (*limit > home.pending_after || !reloader_.IsStalled()) {
    return std::min(*limit, SelectOldestPart(run, home));
  }
  return run.FindOldestPart(home, 0, kMinPassEntryCount, kMinPassSize, UINT64_MAX);
}

Version Reclaimer::SelectOldestPart(const Run& run, const Home& home) const {
  if (volume_.directive().is_bulk_writer && !pressure_.AreWritesDelayed() && home.is_readable) {
    const uint64_t max_size = std::min({kMaxBulkPassSize, run.range().length / kMinPassesPerBound,
                                        volume_.config().max_offloaded_size / kMinPassesPerBound});
    const Version version = run.FindOldestPart(home, 0, UINT64_MAX, max_size, UINT64_MAX);
    return version == run.last_version() ? runs_.committed_version() : version;
  }
  if (!pressure_.IsSpaceNeeded()) return runs_.committed_version();
  const uint64_t size_bound =
      std::min(volume_.host().cluster.min_log_capacity(), volume_.config().max_offloaded_size);
  const uint64_t min_size = std::min(kMinPassSize, size_bound / kMinPassesPerBound);
  const auto limit = max_pass_entry_counts_.find(home.disk);
  // A pass with a copy cannot be interrupted.
  const bool must_be_short = !home.is_readable || pressure_.AreWritesDelayed();
  const uint64_t max_count = limit == max_pass_entry_counts_.end() ? UINT64_MAX : limit->second;
  const Version version =
      must_be_short
          ? run.FindOldestPart(home, kPartialPassShare, kMinPassEntryCount, min_size, max_count)
          : run.FindOldestPart(home, kPacedPassShare, kMinPassEntryCount, min_size,
                               volume_.config().max_map_entry_count * kPacedPassShare);
  if (version == run.last_version()) return runs_.committed_version();
  volume_.RecordProbe("manager.partial_pass");
  return version;
}

Duration Reclaimer::GetMaxPassTime(const Home& home) const {
  const int64_t pass_count = std::ranges::count_if(runs_, [&](const Run& run) {
    const Home* const other = run.FindReadableHome(home.disk);
    return other != nullptr && run.HasPendingData(*other);
  });
  const Duration sweep_time = std::min(kMaxSweepTime, volume_.config().request_timeout / 5);
  return std::clamp(sweep_time / std::max<int64_t>(pass_count / kMaxWorkersPerDisk, 1),
                    kMinPartialPassTime, kMaxPartialPassTime);
}

void Reclaimer::AdjustPassSize(const Home& home, uint64_t entry_count, Duration duration) {
  const Duration max_time = GetMaxPassTime(home);
  if (duration > max_time) {
    const double fraction = ToSeconds(max_time) / ToSeconds(duration);
    max_pass_entry_counts_[home.disk] = std::max(
        kMinSlowPassEntryCount, static_cast<uint64_t>(static_cast<double>(entry_count) * fraction));
  } else if (const auto limit = max_pass_entry_counts_.find(home.disk);
             limit != max_pass_entry_counts_.end() && duration < max_time / 2) {
    limit->second *= 2;
    if (limit->second > volume_.config().max_map_entry_count) max_pass_entry_counts_.erase(limit);
  }
}

Task<> Reclaimer::UpdateHome(Run& run, HomeId home_id) {
  // The home stays listed, because this suspends only while the home has a writer.
  bool has_pass_failed = false;
  bool has_repair_failed = false;
  for (const UpdateStep step : kUpdateSteps) {
    Home& home = *run.FindHome(home_id);
    if (!home.TakesReclaim() || home.is_reserved || !home.status->IsAvailable()) break;
    if (!IsStepDue(step, run, home)) continue;
    if (!co_await RunUpdateStep(step, run, home)) {
      (step == UpdateStep::kPass ? has_pass_failed : has_repair_failed) = true;
    }
  }
  Home& home = *run.FindHome(home_id);
  if (has_pass_failed || has_repair_failed) {
    volume_.RecordProbe("manager.reclaim_failed");
    const TimePoint retry_time = volume_.clock().GetTime() + kRetryDelay;
    if (has_pass_failed) home.retry_time = retry_time;
    if (has_repair_failed) repair_retry_times_[home_id] = retry_time;
  } else {
    CommitProgress(*home.status);
  }
}

Task<Result<>> Reclaimer::RunUpdateStep(UpdateStep step, Run& run, Home& home) {
  HomeWriter writer(copies_, run, home,
                    IsUrgent(run, home) ? IoPriority::kUrgentReclaim : IoPriority::kBackground);
  Result<> result;
  if (step == UpdateStep::kRepair) {
    result = co_await RepairReportedRanges(volume_, committer_.stored_state(), writer);
  } else if (step == UpdateStep::kPass) {
    result = co_await RunPass(run, writer);
  } else {
    result = co_await ScanNextRange(volume_, run, writer);
  }
  if (!HasError(result, ErrorCode::kCorrupt) ||
      runs_.lost_ranges().ranges() == committer_.stored_state().lost_ranges) {
    co_return result;
  }
  co_await committer_.Commit();  // The next repair can then overwrite the lost sectors.
  co_return {};
}

// When a wake-up or a turn has emptied the backlog, the logs are emptied at once too. That happens
// once for each change of the reclaim mode, so the commit rate stays independent of the write rate.
void Reclaimer::CommitProgress(const DiskStatus& disk) {
  if (runs_.backlog().entry_count == 0 && disk.reclaim_mode_since > prompt_commit_time_) {
    prompt_commit_time_ = volume_.model_clock().GetTime();
    committer_.RequestSharedCommit();
  } else {
    committer_.ScheduleCommit();
  }
}

std::vector<Reclaimer::WrittenPrefix> Reclaimer::TakeWrittenPrefixes(const Home& home) {
  const auto entry = interrupted_passes_.extract(home.id);
  if (!entry || entry.mapped().boot_id != home.status->boot_id ||
      entry.mapped().watermark != home.watermark) {
    return {};
  }
  return std::move(entry.mapped().prefixes);
}

Task<Result<>> Reclaimer::RunPass(Run& run, HomeWriter& writer, uint64_t* copy_offset) {
  const HomeId home_id = writer.GetHome().id;
  Result<> status;
  if (homes_without_space_.erase(home_id) > 0) status = co_await ZeroUnusedChunks(run, writer);
  if (status) status = co_await CopyAndReclaim(run, writer, copy_offset);
  if (HasError(status, ErrorCode::kNoSpace) && run.chunk_size != 0 &&
      !writer.GetHome().is_readable) {
    homes_without_space_.insert(home_id);
  }
  co_return status;
}

// After a power cut during such a write, no state may list its range for the home.
Task<> Reclaimer::ReplicateReleases(HomeWriter& writer) {
  if (!writer.GetHome().are_releases_replicated) {
    co_await committer_.CommitAndReplicate();
    writer.GetHome().are_releases_replicated = true;
  }
}

Task<Result<>> Reclaimer::ZeroUnusedChunks(const Run& run, HomeWriter& writer) {
  co_await ReplicateReleases(writer);
  const RangeSet ranges = RangeSet({run.range()})
                              .Subtract(run.GetHeldRanges(writer.GetHome()))
                              .Subtract(runs_.chunks().used_ranges());
  const Result<> sent = co_await writer.WriteRanges({}, ranges.ranges());
  if (!sent) co_return sent;
  co_return co_await writer.AwaitSentBatch();
}

Task<Result<>> Reclaimer::CopyAndReclaim(Run& run, HomeWriter& writer, uint64_t* copy_offset) {
  const RangeSet pinned_ranges = releaser_.SelectGain(run, writer.GetHome());
  const bool has_copy = copy_offset != nullptr || !pinned_ranges.empty();
  if (!has_copy && !writer.GetHome().is_readable && !run.HasPendingData(writer.GetHome())) {
    co_return {};
  }
  Version version = SelectPassVersion(run, writer.GetHome());
  if (has_copy) version = std::max(version, run.GetMaxFloor(RangeSet({run.range()})));
  run.BeginPass(writer.GetHome(), version, volume_.model_clock().GetTime());
  Pass pass{.remaining_range = run.range(),
            .watermark = writer.GetHome().watermark,
            .new_watermark = writer.GetHome().pass_version,
            .skipped_prefixes = TakeWrittenPrefixes(writer.GetHome()),
            .is_sized_for_pacing = pressure_.IsSpaceNeeded()};
  if (IsUrgent(run, writer.GetHome())) writer.set_priority(IoPriority::kUrgentReclaim);
  Result<RangeSet> gained_ranges = RangeSet();
  if (has_copy) {
    pass.skipped_prefixes.clear();  // They would not hold for the gained ranges.
    gained_ranges = co_await CopyRanges(run, writer, pinned_ranges, copy_offset);
    if (!gained_ranges) co_return ForwardError(gained_ranges);
  }
  // The disk and Run::CompletePass must agree. A home that was demoted but has released nothing is
  // complete without a copy.
  pass.completes_home = writer.GetHome().held_set.Unite(*gained_ranges).Contains(run.range());
  const TimePoint start_time = volume_.model_clock().GetTime();
  if (!has_copy) {
    pass.deadline = start_time + (kPassOverrunFactor * GetMaxPassTime(writer.GetHome()));
  }
  if (volume_.directive().has_sustained_writes && writer.GetHome().is_readable) {
    writer.EnablePipelining();
  }
  if (const Result<> written = co_await WritePass(run, writer, pass); !written) co_return written;
  Home& home = writer.GetHome();
  if (has_copy) home.write_stamp = Version::Make(volume_.epoch(), home.write_sequence);
  AdjustPassSize(home, pass.written_entry_count, volume_.model_clock().GetTime() - start_time);
  std::vector<WrittenPrefix>& prefixes = pass.skipped_prefixes;
  const uint64_t end_offset = pass.is_interrupted ? pass.remaining_range.offset : run.range().end();
  std::erase_if(prefixes, [&](WrittenPrefix prefix) {
    return prefix.end_offset <= end_offset && prefix.version <= pass.new_watermark;
  });
  if (pass.is_interrupted) {
    prefixes.push_back({end_offset, pass.new_watermark});
  } else {
    run.CompletePass(home, *gained_ranges);
  }
  if (!prefixes.empty()) {
    interrupted_passes_[home.id] = {writer.boot_id(), home.watermark, std::move(prefixes)};
  }
  releaser_.ReleaseRanges(run);
  if (pass.completes_home) {
    volume_.RecordProbe("manager.home_copied");
    volume_.conditions_changed().Notify();
  }
  volume_.relog_requested().Notify();
  committer_.ScheduleCommit();
  co_return {};
}

Task<Result<RangeSet>> Reclaimer::CopyRanges(Run& run, HomeWriter& writer,
                                             const RangeSet& pinned_ranges, uint64_t* copy_offset) {
  co_await ReplicateReleases(writer);
  const bool is_urgent = !pinned_ranges.empty() || IsUrgent(run, writer.GetHome());
  const auto get_deadline = [&] {
    return volume_.model_clock().GetTime() + (is_urgent ? kUrgentCopyTime : kCopyTime);
  };
  RangeCopier copier(copies_, run, writer);
  std::vector<ByteRange> short_ranges = pinned_ranges.ranges();
  std::erase_if(short_ranges, [](ByteRange range) { return range.length > kMaxRelayedLength; });
  const Result<> relayed = co_await copier.RelayRanges(RangeSet(std::move(short_ranges)));
  if (!relayed) co_return ForwardError(relayed);
  Result<uint64_t> end_offset = co_await copier.CopyRanges(pinned_ranges, get_deadline());
  if (end_offset && copy_offset != nullptr) {
    const RangeSet remaining({MakeRange(*copy_offset, run.range().end())});
    end_offset = co_await copier.CopyRanges(remaining, get_deadline());
    if (end_offset) *copy_offset = *end_offset;
  }
  if (!end_offset) co_return ForwardError(end_offset);
  co_return co_await copier.Finish();
}

bool Reclaimer::Pass::CoversEntry(const Redirect& entry) const {
  return entry.version > watermark && entry.version <= new_watermark &&
         std::ranges::none_of(skipped_prefixes, [&](WrittenPrefix prefix) {
           return entry.end() <= prefix.end_offset && entry.version <= prefix.version;
         });
}

BatchLimits Reclaimer::SelectBatchLimits(const Home& home) const {
  const Duration age = volume_.model_clock().GetTime() - home.pending_since;
  const double share = ToSeconds(kBatchedWriteTime) / ToSeconds(std::max(age, kEagerBatchAge));
  const uint64_t recent_size = pressure_.IsSpaceNeeded()
                                   ? home.pending_size
                                   : static_cast<uint64_t>(share * home.pending_size);
  BatchLimits limits = SelectReclaimBatch(volume_.host().GetTuning(*home.status),
                                          append_queue_.queued_size(), CountWorkers(), recent_size);
  limits.data_size = volume_.host().FitBatchInMemory(limits.data_size);
  return limits;
}

void Reclaimer::MeasureBatch(const Run& run, const Home& home, double cost) {
  int count = 0;
  for (const Home& other : run.homes()) {
    if (other.id != home.id &&
        (!other.TakesReclaim() || other.status->IsLost() || !run.HasPendingData(other))) {
      continue;
    }
    if (other.watermark < home.watermark) return;
    if (other.watermark == home.watermark) ++count;
  }
  pressure_.reclaim_meter().AddCost(cost / static_cast<double>(count), volume_.clock().GetTime());
}

void Reclaimer::AdvancePass(const Run& run, const Home& home, std::span<const Redirect> entries,
                            Pass& pass) {
  uint64_t data_size = 0;
  for (const Redirect& entry : entries) data_size += entry.data_size();
  pass.written_entry_count += entries.size();
  if (!entries.empty()) {
    pass.remaining_range = MakeRange(entries.back().end(), pass.remaining_range.end());
  }
  volume_.host().reclaim_rate.ChargeBytes(data_size);
  MeasureBatch(run, home, pressure_.GetCost(entries.size(), data_size));
}

Task<Result<>> Reclaimer::WritePass(const Run& run, HomeWriter& writer, Pass& pass) {
  const auto visit_entries = [&](auto visit) {
    run.VisitHeldEntries(writer.GetHome(), pass.remaining_range, [&](const Redirect& entry) {
      return !pass.CoversEntry(entry) || visit(entry);
    });
  };
  HomeBatch batch;
  while (true) {
    if (IsUrgent(run, writer.GetHome())) writer.set_priority(IoPriority::kUrgentReclaim);
    DirectBatch direct_batch(copies_, run, writer);
    visit_entries([&](const Redirect& entry) { return direct_batch.TryAddEntry(entry); });
    if (direct_batch.IsWorthSending()) {
      const Result<std::span<const Redirect>> written = co_await direct_batch.Send();
      if (!written) co_return ForwardError(written);
      AdvancePass(run, writer.GetHome(), *written, pass);
    } else {
      batch = HomeBatch(SelectBatchLimits(writer.GetHome()));
      visit_entries([&](const Redirect& entry) {
        batch.AddEntry(entry);
        return !batch.IsFull();
      });
      AdvancePass(run, writer.GetHome(), batch.entries(), pass);
      if (!batch.IsFull()) break;
      if (const Result<> sent = co_await writer.WriteBatch(std::move(batch)); !sent) co_return sent;
    }
    if (volume_.model_clock().GetTime() >= pass.deadline &&
        (pass.is_sized_for_pacing ? pressure_.AreWritesDelayed() : pressure_.IsSpaceNeeded())) {
      pass.is_interrupted = true;
      co_return co_await writer.WriteLastBatch(HomeBatch(), Version{});
    }
    co_await volume_.host().reclaim_rate.WaitUntilReady();
  }
  co_return co_await writer.WriteLastBatch(std::move(batch), pass.new_watermark,
                                           pass.completes_home);
}

}  // namespace spindown::manager
