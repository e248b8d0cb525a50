#include "manager/reclaim/reclaimer.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <set>
#include <utility>

#include "manager/reclaim/replacement_pass.h"
#include "manager/repair/home_repair.h"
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
constexpr int kPassOverrunFactor = 2;        // A pass may take this multiple of its planned time.
constexpr Duration kMaxQueuePenalty = 5min;  // Model time.

// Volumes that start together would otherwise run all their lazy passes together. Multiples of the
// golden ratio spread consecutive volume IDs evenly.
Duration GetFirstLazyAge(const VolumeContext& volume) {
  const double phase = std::fmod((volume.id() - 1) * std::numbers::phi, 1);
  return FromSeconds(ToSeconds(volume.config().lazy_reclaim_age) * (1 - phase));
}

// Returns the lowest watermark of the other homes. If they are too few copies of their records,
// returns that of `new_home`, which then keeps the records in two logs.
Version GetRedundantVersion(const FailureDomainMap& domains, const Run& run, const Home& new_home) {
  Version version{UINT64_MAX};
  std::set<NodeId> nodes;
  for (const Home& home : run.homes()) {
    if (home.id == new_home.id) continue;
    if (!home.IsVerified() || home.is_leaving || home.status->IsLost()) return new_home.watermark;
    version = std::min(version, home.watermark);
    nodes.insert(home.disk.node);
  }
  const bool is_redundant =
      nodes.size() >= 2 &&
      (domains.SpansTwoDomains(nodes) || !domains.AreSeparate(*nodes.begin(), new_home.disk.node));
  return is_redundant ? version : new_home.watermark;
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
    const bool has_large_backlog = pressure_.GetShareFraction() >= kLazyBacklogThreshold;
    pressure_.UpdatePacing(has_large_backlog && CanReduceBacklog());
    UpdateBottleneckDisk();
    AdvanceLazyVersion();
    const bool needs_polling = StartDueWorkers() || has_large_backlog;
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
  bool needs_polling = false;
  const TimePoint now = volume_.clock().GetTime();
  for (const Run& run : runs_) {
    for (const Home& home : run.homes()) {
      needs_polling |=
          now < home.retry_time || (runs_.backlog().entry_count > 0 &&
                                    home.status->view.reclaim_mode == ReclaimMode::kEager);
      if (!HasDueWork(run, home)) continue;
      uint32_t& worker_count = worker_counts_[home.disk];
      const uint32_t queued_count =
          pressure_.IsSpaceNeeded() ? queued_worker_counts_[home.disk] : 0;
      if (worker_count < kMaxWorkersPerDisk + queued_count) {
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

bool Reclaimer::IsUrgent(const Run& run, const Home& home) const {
  return home.watermark < run.urgent_version || pressure_.IsReclaimForced(run, home) ||
         pressure_.GetPacingLevel() > 0;
}

bool Reclaimer::IsPassDue(const Run& run, const Home& home) const {
  if (!run.HasPendingData(home)) return false;
  if (pressure_.IsReclaimForced(run, home) || pressure_.GetPacingLevel() > 0) return true;
  const ReclaimMode mode = home.status->view.reclaim_mode;
  if (mode == ReclaimMode::kNone) return false;
  return home.watermark < run.urgent_version ||
         home.pending_after < std::max(lazy_version_, write_buffer_.flush_version()) ||
         (mode == ReclaimMode::kEager &&
          volume_.model_clock().GetTime() - home.pending_since >= GetEagerBatchAge(*home.status));
}

bool Reclaimer::HasDueWork(const Run& run, const Home& home) const {
  return home.TakesReclaim() && !home.has_writer && !home.is_reserved &&
         home.status->IsAvailable() &&
         (IsPassDue(run, home) || IsRepairDue(home) || IsScanDue(run, home)) &&
         volume_.clock().GetTime() >= home.retry_time;
}

Task<> Reclaimer::SweepDisk(const DiskStatus* disk, [[maybe_unused]] ScopedCount worker_count) {
  for (size_t index = 0; index < runs_.size(); ++index) {
    if (pressure_.IsSpaceNeeded()) index = FindOldestDueRun(disk);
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
  if (!pressure_.AreWritesDelayed()) return;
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
  // The pass of a replacement reads a whole unit for an entry, and cannot be interrupted.
  if (!pressure_.IsSpaceNeeded() && !home.replacement) return runs_.committed_version();
  const uint64_t size_bound =
      std::min(volume_.host().cluster.min_log_capacity(), volume_.config().max_offloaded_size);
  const uint64_t min_size = pressure_.IsSpaceNeeded()
                                ? std::min(kMinPassSize, size_bound / kMinPassesPerBound)
                                : UINT64_MAX;
  const auto limit = max_pass_entry_counts_.find(home.disk);
  const bool must_be_short = home.replacement || pressure_.AreWritesDelayed();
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
  bool has_failed = false;
  for (const UpdateStep step : {UpdateStep::kRepair, UpdateStep::kPass, UpdateStep::kScan}) {
    Home& home = *run.FindHome(home_id);
    if (!home.TakesReclaim() || home.is_reserved || !home.status->IsAvailable()) break;
    if (!co_await RunUpdateStep(step, run, home)) has_failed = true;
  }
  Home& home = *run.FindHome(home_id);
  if (has_failed) {
    volume_.RecordProbe("manager.reclaim_failed");
    home.retry_time = volume_.clock().GetTime() + kRetryDelay;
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
  } else if (step == UpdateStep::kPass && IsPassDue(run, home)) {
    result = co_await RunPass(run, writer);
  } else if (step == UpdateStep::kScan && IsScanDue(run, home)) {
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
    committer_.RequestCommit();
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

Task<Result<>> Reclaimer::RunPass(Run& run, HomeWriter& writer) {
  const TimePoint start_time = volume_.model_clock().GetTime();
  Pass pass{.remaining_range = run.range(),
            .watermark = writer.GetHome().watermark,
            .new_watermark = SelectPassVersion(run, writer.GetHome()),
            .skipped_prefixes = TakeWrittenPrefixes(writer.GetHome()),
            .deadline = start_time + (kPassOverrunFactor * GetMaxPassTime(writer.GetHome())),
            .is_sized_for_pacing = pressure_.IsSpaceNeeded()};
  run.BeginPass(writer.GetHome(), pass.new_watermark, start_time);
  if (IsUrgent(run, writer.GetHome())) writer.set_priority(IoPriority::kUrgentReclaim);
  Result<> written;
  if (writer.GetHome().replacement) {
    run.redirects().VisitRange(run.range(), [&](const Redirect& entry) {
      if (pass.CoversEntry(entry)) ++pass.written_entry_count;
      return true;
    });
    written = co_await WriteReplacementPass(copies_, run, writer, pass.new_watermark);
    MeasureBatch(run, writer.GetHome(),
                 pressure_.GetCost(pass.written_entry_count, writer.GetHome().pass_size));
  } else {
    written = co_await WritePass(run, writer, pass);
  }
  Home& home = writer.GetHome();
  if (!written || (!home.is_readable && !home.replacement)) co_return written;
  AdjustPassSize(home, pass.written_entry_count, volume_.model_clock().GetTime() - start_time);
  std::vector<WrittenPrefix>& prefixes = pass.skipped_prefixes;
  const uint64_t end_offset = pass.is_interrupted ? pass.remaining_range.offset : run.range().end();
  std::erase_if(prefixes, [&](WrittenPrefix prefix) {
    return prefix.end_offset <= end_offset && prefix.version <= pass.new_watermark;
  });
  if (pass.is_interrupted) {
    prefixes.push_back({end_offset, pass.new_watermark});
  } else {
    run.CompletePass(home);
  }
  if (!prefixes.empty()) {
    interrupted_passes_[home.id] = {writer.boot_id(), home.watermark, std::move(prefixes)};
  }
  volume_.relog_requested().Notify();
  committer_.ScheduleCommit();
  co_return {};
}

Task<Result<>> Reclaimer::AdvanceNewHome(Run& run, HomeWriter& writer, ByteRange copied_range) {
  const FailureDomainMap& domains = volume_.host().cluster.domains();
  const Version version = GetRedundantVersion(domains, run, writer.GetHome());
  if (version <= writer.GetHome().watermark || !IsUrgent(run, writer.GetHome())) co_return {};
  const Version copied_version = writer.GetHome().pass_version;
  if (version > copied_version) {
    Pass pass{copied_range, copied_version, version};
    const Result<> written = co_await WritePass(run, writer, pass);
    if (!written) co_return written;
  }
  Home& home = writer.GetHome();
  if (GetRedundantVersion(domains, run, home) < version) co_return {};
  run.BeginPass(home, version, volume_.model_clock().GetTime());
  run.CompletePass(home);
  run.BeginPass(home, std::max(version, copied_version), volume_.model_clock().GetTime());
  volume_.relog_requested().Notify();
  committer_.ScheduleCommit();
  co_return {};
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
  if (home.watermark > run.min_watermark()) return;
  const auto count = std::ranges::count(run.homes(), home.watermark, &Home::watermark);
  pressure_.reclaim_meter().AddCost(cost / static_cast<double>(count), volume_.clock().GetTime());
}

Task<Result<>> Reclaimer::WritePass(const Run& run, HomeWriter& writer, Pass& pass) {
  // The disk must not list an incomplete home with a watermark.
  const Version durable_watermark = writer.GetHome().is_readable ? pass.new_watermark : Version{};
  ByteRange& remaining = pass.remaining_range;
  const auto collect_batch = [&] {
    if (IsUrgent(run, writer.GetHome())) writer.set_priority(IoPriority::kUrgentReclaim);
    HomeBatch batch(SelectBatchLimits(writer.GetHome()));
    const uint64_t previous_count = pass.written_entry_count;
    run.redirects().VisitRange(remaining, [&](const Redirect& entry) {
      if (!pass.CoversEntry(entry)) return true;
      ++pass.written_entry_count;
      batch.AddEntry(entry);
      remaining = MakeRange(entry.end(), remaining.end());
      return !batch.IsFull();
    });
    volume_.host().reclaim_rate.ChargeBytes(batch.data_size());
    MeasureBatch(run, writer.GetHome(),
                 pressure_.GetCost(pass.written_entry_count - previous_count, batch.data_size()));
    return batch;
  };
  HomeBatch batch = collect_batch();
  for (; batch.IsFull(); batch = collect_batch()) {
    if (const Result<> sent = co_await writer.WriteBatch(std::move(batch)); !sent) co_return sent;
    if (volume_.model_clock().GetTime() >= pass.deadline &&
        (pass.is_sized_for_pacing ? pressure_.AreWritesDelayed() : pressure_.IsSpaceNeeded())) {
      pass.is_interrupted = true;
      co_return co_await writer.WriteLastBatch(HomeBatch(), Version{});
    }
    co_await volume_.host().reclaim_rate.WaitUntilReady();
  }
  co_return co_await writer.WriteLastBatch(std::move(batch), durable_watermark);
}

}  // namespace spindown::manager
