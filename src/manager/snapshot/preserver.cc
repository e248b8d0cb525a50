#include "manager/snapshot/preserver.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/byte_ranges.h"
#include "base/device_info.h"
#include "base/payload_cursor.h"

namespace spindown::manager {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kSpacePollInterval = 50ms;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kMinStartInterval = 20ms;
constexpr Duration kMaxStallTime = 30s;
constexpr uint64_t kMaxBatchSize = kMiB;
// The batches that a volume logs concurrently take at most this share of a log, or one unit.
constexpr uint64_t kBatchLogDivisor = 64;
constexpr uint64_t kExcessBatchLogDivisor = 1024;  // The rotation needs the relocation reserve.
constexpr size_t kMaxCheckedUnitCount = 512;       // Of one call of AdmitWrite.
constexpr size_t kMaxQueuedSweepCount = 32;        // Of one run.
// A batch can fill the logs by itself, and they are empty again before its next attempt. A single
// cancellation can be due to an outage of the loggers instead.
constexpr uint32_t kMaxCancelledBatchCount = 2;

// Without an excess, the pending units of a volume fit into half of the relocation reserve of one
// log, and into less as that log fills. The volumes of a node share one such half for each disk.
constexpr double kMaxPendingLogShare = 1.0 / 32;
constexpr double kMaxPendingFreeShare = 0.25;

// In a smaller log, the padding of re-logged records can use up the relocation reserve.
constexpr uint64_t kMinRotatingLogCapacity = 16 * kMiB;
// Of the capacity of all logs, which hold each record twice. It makes rotations rare. The appends
// in flight can use up the reserve of a small log, so there it is a share of one log.
constexpr double kMaxExcessLogShare = 1.0 / 8;
constexpr uint64_t kMinLargeLogCapacity = 2 * kGiB;
constexpr double kRotationWriteShare = 1.0 / 128;
// The logs rotate for this long after the last batch that had a readable home.
constexpr Duration kRotationTimeout = 5s;
// Thresholds of the best log's fill fraction, for a volume with an excess.
constexpr double kExcessWakeFill = 0.6;       // Its homes are woken or booted.
constexpr double kMaxExcessGrowthFill = 0.7;  // The excess must shrink.
// Only the oldest segments rotate, and writes get kRotationWriteShare of the preservation's rate.
constexpr double kRotationSpaceFill = 0.8;
constexpr double kMaxExcessPreservationFill = 0.94;  // The preservation bypasses the logs.

bool HasSpinningHome(const Run& run) {
  return std::ranges::any_of(run.homes(), [](const Home& home) {
    return home.is_readable && home.status->IsSpinning() && home.status->AllowsBackgroundIo();
  });
}

// `data` has one unit for each of `copies` that is not known to be zeros.
void AssignData(const VolumeRecord& record, const Payload& data, std::vector<UnitCopy>& copies) {
  PayloadCursor cursor(data);
  for (UnitCopy& copy : copies) {
    if (copy.contents == SlotContents::kZeros) continue;
    copy.data = cursor.Take(record.snapshot_unit_size);
    if (!record.is_preallocated && copy.data.IsAllZeros()) copy.contents = SlotContents::kZeros;
  }
}

}  // namespace

std::optional<WaitReason> Preserver::AdmitWrite(ByteRange range, bool is_trim) {
  if (GetExcessSize() <= 0) excess_allowance_.reset();
  if (runs_.snapshot_versions().empty()) {
    volume_count_.reset();
  } else if (!volume_count_) {
    volume_count_ = IncrementScoped(volume_.host().preserving_volume_count);
  }
  const uint64_t previous_count = store_.table().pending_count();
  if (!store_.ReserveUnits(range)) {
    volume_.RecordProbe("snapshot.write_awaited_space");
    // The table may show that slots are free.
    if (!store_.is_loaded()) StartSweep(range);
    return WaitReason::kSnapshotSpace;
  }
  if (store_.table().pending_count() == 0) return std::nullopt;
  StartDueSweeps();
  // The write ends the record of a loss, which its units must inherit first.
  const bool overwrites_loss =
      !runs_.lost_ranges().FindPresent(range).empty() && store_.table().HasPending(range);
  const bool needs_credit = MustLeaveRotationSpace();
  if (!overwrites_loss && (!needs_credit || write_credit_size_ > 0) &&
      (GetExcessSize() <= GetWaitingTrimSize(range) || !AddsReclaimDependency(range) ||
       AdmitExcess(range, is_trim))) {
    if (needs_credit && !is_trim) write_credit_size_ -= static_cast<double>(range.length);
    if (range.Overlaps(waiting_trim_.range)) waiting_trim_ = {};
    return std::nullopt;
  }
  const uint64_t reserved_count = store_.table().pending_count() - previous_count;
  if (is_trim && reserved_count > 0) waiting_trim_ = {range, reserved_count};
  if (store_.table().HasPending(range)) StartSweep(range);
  volume_.RecordProbe("snapshot.write_awaited_preservation");
  return WaitReason::kPreservation;
}

void Preserver::ReleaseUnits(ByteRange range, const RangeSet& sent_ranges) {
  for (const Version version : runs_.snapshot_versions()) {
    std::vector<UnitVersion> units;
    const auto check_unit = [&](UnitVersion unit) {
      if (!IsOverwritten(unit) &&
          sent_ranges.FindPresent(store_.layout().GetUnitRange(unit.unit_index)).empty()) {
        units.push_back(unit);
      }
      return true;
    };
    store_.table().VisitPending(range, check_unit, version);
    store_.ReleaseUnits(units);
  }
  if (range.Overlaps(waiting_trim_.range)) waiting_trim_ = {};
}

double Preserver::GetWaitingTrimSize(ByteRange write_range) const {
  // A write to any part of one of the trim's units makes reclaim depend on that unit.
  if (waiting_trim_.reserved_count == 0 ||
      AlignOutward(write_range, store_.layout().unit_size()).Overlaps(waiting_trim_.range)) {
    return 0;
  }
  return GetLogSize(
      std::min(waiting_trim_.reserved_count, store_.table().CountPending(waiting_trim_.range)));
}

bool Preserver::AdmitExcess(ByteRange range, bool is_trim) {
  const double fill_fraction = io_.GetLogFillFraction();
  if (!CanRotateLogs() || fill_fraction >= kThrottleThreshold || GetExcessFraction() > 1) {
    return false;
  }
  // While a home spins, an excess grows only by unallocated units, which need no read.
  const bool is_mostly_unallocated =
      is_trim && GetLogSize(store_.table().pending_data_count()) <= GetReservedSize();
  if (fill_fraction < kMaxExcessGrowthFill && (is_mostly_unallocated || !store_.is_loaded() ||
                                               !HasSpinningHome(runs_.FindRun(range.offset)))) {
    excess_allowance_ = GetExcessSize();
  } else if (excess_allowance_ && *excess_allowance_ < GetExcessSize()) {
    // The part of the excess in runs that sleep cannot shrink.
    uint64_t sleeping_count = 0;
    for (const Run& run : runs_) {
      if (!HasSpinningHome(run) && !run.range().Overlaps(range)) {
        sleeping_count += store_.table().CountPending(run.range());
      }
    }
    if (fill_fraction < kMaxExcessGrowthFill) {
      excess_allowance_ = std::max(*excess_allowance_, GetLogSize(sleeping_count));
    }
  }
  return excess_allowance_ >= GetExcessSize();
}

void Preserver::TrackRecoveredExcess() {
  if (CanRotateLogs() && !FitsReserve()) excess_allowance_ = GetExcessSize();
}

double Preserver::GetLogSize(uint64_t unit_count) const {
  const uint64_t unit_size = store_.layout().unit_size();
  const uint64_t record_count = 1 + DivideRoundingUp(unit_size, io_.GetMaxRecordSize());
  return static_cast<double>(unit_count * (unit_size + (record_count * kMaxPhysicalSectorSize)));
}

bool Preserver::FitsReserve() const {
  return GetLogSize(store_.table().pending_count()) <=
         kMaxPendingLogShare * volume_.host().cluster.min_log_capacity();
}

bool Preserver::CanRotateLogs() const {
  return volume_.host().cluster.min_log_capacity() >= kMinRotatingLogCapacity;
}

double Preserver::GetReservedSize() const {
  const double free_fraction = std::max(0.0, kThrottleThreshold - io_.GetLogFillFraction());
  const HostContext& host = volume_.host();
  const double volume_share = std::min(1.0, static_cast<double>(host.config.node.disk_count) /
                                                std::max(host.preserving_volume_count, 1U));
  return std::min(kMaxPendingLogShare, kMaxPendingFreeShare * free_fraction) * volume_share *
         host.cluster.min_log_capacity();
}

double Preserver::GetExcessSize() const {
  return GetLogSize(store_.table().pending_count()) - GetReservedSize();
}

double Preserver::GetExcessFraction() const {
  const ClusterView& cluster = volume_.host().cluster;
  const uint64_t capacity = cluster.min_log_capacity() >= kMinLargeLogCapacity
                                ? cluster.total_log_capacity()
                                : cluster.min_log_capacity();
  return GetLogSize(store_.table().pending_data_count()) /
         std::min<double>(volume_.config().max_offloaded_size, kMaxExcessLogShare * capacity);
}

// The last units use the relocation reserve only if the rotation makes no space for them, because
// many volumes can reach theirs together.
bool Preserver::HasExcess() const {
  return excess_allowance_ && GetExcessSize() > 0 &&
         (!FitsReserve() || volume_.clock().GetTime() < stall_deadline_);
}

bool Preserver::HasLargeBacklog(bool is_internal) const {
  uint64_t logged_size = 0;
  for (const Run& run : runs_) {
    if (run.is_internal() != is_internal) continue;
    logged_size += run.redirects().data_size() + run.retained().GetDataSize();
  }
  return logged_size > kMaxPendingLogShare * volume_.host().cluster.min_log_capacity();
}

// A rotation frees only the space that the clients' records do not take.
bool Preserver::MustLeaveRotationSpace() const {
  if (!HasExcess() || io_.GetLogFillFraction() < kRotationSpaceFill) return false;
  return io_.GetLogFillFraction() >= kThrottleThreshold || HasLargeBacklog(/*is_internal=*/false);
}

bool Preserver::ShouldBypassLogs() const {
  return (volume_.phase() != ManagerPhase::kServing ||
          io_.GetLogFillFraction() >= kMaxExcessPreservationFill ||
          cancelled_batch_count_ >= kMaxCancelledBatchCount) &&
         !volume_.directive().should_quiesce && !volume_.waits().HasWait(WaitReason::kMetadata);
}

bool Preserver::MustBypassLogs() const {
  return ShouldBypassLogs() && direct_writer_.AreHomesAvailable() &&
         (volume_.clock().GetTime() < direct_deadline_ || !HasLogSpace({.is_for_home = true}));
}

bool Preserver::MustReclaimStoreFirst() const {
  if (MustBypassLogs()) return !direct_writer_.IsStoreReclaimed();
  return HasExcess() && (pressure_.AreWritesDelayed() || pressure_.GetPacingLevel() > 0 ||
                         HasLargeBacklog(/*is_internal=*/true));
}

// Another volume may pin the tail. If each rotated all of its released records then, none could.
uint64_t Preserver::GetRotationEndIndex(const Stream& stream) const {
  const double fill_fraction = io_.GetLogFillFraction();
  if (!HasExcess() || volume_.clock().GetTime() >= rotation_deadline_ ||
      std::isinf(fill_fraction)) {
    return 0;
  }
  return fill_fraction < kRotationSpaceFill ? stream.release_end_index : stream.tail_end_index;
}

Task<Result<>> Preserver::PreserveRange(const Run& run, ByteRange range, IoPriority priority) {
  if (run.is_internal() || runs_.snapshot_versions().empty()) co_return {};
  const auto make_error = [&] {
    return MakeError(ErrorCode::kUnavailable, "offset={} length={} is not preserved yet",
                     range.offset, range.length);
  };
  if (volume_.phase() != ManagerPhase::kServing && !store_.AddAppliedWrites()) {
    if (co_await store_.IsRunPreserved(run)) co_return {};
    co_return make_error();
  }
  const auto sweep = std::make_shared<Sweep>(Sweep{range, priority, /*is_for_home=*/true});
  if (SelectUnits(*sweep).empty()) co_return {};
  const ScopedCount count = IncrementScoped(waiting_writer_count_);
  QueueSweep(sweep);
  TimePoint deadline = volume_.clock().GetTime() + kMaxStallTime;
  while (!sweep->IsComplete()) {
    if (MustReclaimStoreFirst()) {
      StartSweep(run.range());
      co_return make_error();
    }
    const uint64_t previous_offset = sweep->next_offset;
    const bool is_notified = co_await volume_.clock().WaitFor(progressed_, kPollInterval);
    const TimePoint now = volume_.clock().GetTime();
    if (sweep->next_offset != previous_offset) {
      deadline = now + kMaxStallTime;
    } else if (now >= deadline ||
               (!is_notified && io_.GetLogFillFraction() >= 1 && !MustBypassLogs())) {
      co_return make_error();
    }
  }
  co_return {};
}

Task<> Preserver::AwaitPendingUnits(ByteRange range) {
  for (ScopedCount wait; store_.table().HasPending(range);) {
    wait = volume_.waits().BeginWait(WaitReason::kPreservation);
    StartSweep(range);
    co_await volume_.clock().WaitFor(progressed_, kPollInterval);
  }
}

bool Preserver::IsOverwritten(UnitVersion unit) const {
  const ByteRange range = store_.layout().GetUnitRange(unit.unit_index);
  bool is_overwritten = false;
  runs_.FindRun(range.offset).redirects().VisitRange(range, [&](const Redirect& entry) {
    is_overwritten = entry.version > unit.version;
    return !is_overwritten;
  });
  return is_overwritten;
}

bool Preserver::AddsReclaimDependency(ByteRange range) const {
  bool adds_dependency = false;
  size_t unit_count = 0;
  const auto check_unit = [&](UnitVersion unit) {
    adds_dependency = ++unit_count > kMaxCheckedUnitCount || !IsOverwritten(unit);
    return !adds_dependency;
  };
  store_.table().VisitPending(range, check_unit, runs_.snapshot_versions().back());
  return adds_dependency;
}

// The allocation map only grows while the volume has a snapshot.
bool Preserver::IsAllocated(UnitVersion unit) const {
  return unit.version > runs_.committed_version() ||
         !runs_.allocation().FindAllocated(store_.layout().GetUnitRange(unit.unit_index)).empty();
}

void Preserver::StartDueSweeps() {
  const TimePoint now = volume_.clock().GetTime();
  if (now < next_start_time_ || store_.table().pending_count() == 0 ||
      GetLogSize(store_.table().pending_count()) <= GetReservedSize() / 2) {
    return;
  }
  next_start_time_ = now + kMinStartInterval;
  const bool may_wake_homes =
      !CanRotateLogs() || io_.GetLogFillFraction() >= kExcessWakeFill || GetExcessFraction() > 0.5;
  for (const Run& run : runs_) {
    if ((may_wake_homes || HasSpinningHome(run)) && store_.table().HasPending(run.range())) {
      StartSweep(run.range());
    }
  }
}

void Preserver::StartSweep(ByteRange range) {
  for (uint64_t offset = range.offset; offset < range.end();) {
    const ByteRange part = IntersectRanges(range, runs_.FindRun(offset).range());
    offset = part.end();
    QueueSweep(std::make_shared<Sweep>(Sweep{part}));
  }
}

void Preserver::QueueSweep(std::shared_ptr<Sweep> sweep) {
  Run& run = runs_.FindRun(sweep->range.offset);
  const auto [position, is_new] = sweep_queues_.try_emplace(run.range().offset);
  SweepQueue& queue = position->second;
  EraseEndedSweeps(queue);
  const auto is_duplicate = [&](const std::shared_ptr<Sweep>& queued) {
    return !queued->is_for_home && queued->range == sweep->range;
  };
  // A write that still waits repeats its request.
  if (!sweep->is_for_home &&
      (queue.size() >= kMaxQueuedSweepCount || std::ranges::any_of(queue, is_duplicate))) {
    return;
  }
  queue.push_back(std::move(sweep));
  if (is_new) sweeps_.Spawn(SweepRun(run));
}

void Preserver::EraseEndedSweeps(SweepQueue& queue) {
  std::erase_if(queue, [](const std::shared_ptr<Sweep>& sweep) {
    return sweep->IsComplete() || (sweep->is_for_home && sweep.use_count() == 1);
  });
}

void Preserver::UpdateDeadlines(Run& run) {
  direct_deadline_ = ShouldBypassLogs()
                         ? std::min(direct_deadline_, volume_.clock().GetTime() + kMaxStallTime)
                         : TimePoint::max();
  const auto is_available = [](const Home& home) {
    return home.is_readable && home.status->IsAvailable();
  };
  const TimePoint deadline = volume_.clock().GetTime() + kRotationTimeout;
  // A rotation is useless while the preservation waits for a server.
  if (std::ranges::any_of(run.homes(), is_available) ||
      std::ranges::none_of(run.homes(), &Home::is_readable)) {
    rotation_deadline_ = deadline;
  }
  if (!MustReclaimStoreFirst()) return;
  for (Home& home : run.homes()) home.retry_time = std::max(home.retry_time, deadline);
}

Task<> Preserver::SweepRun(Run& run) {
  SweepQueue& queue = sweep_queues_.at(run.range().offset);
  const auto has_space = [&](const std::shared_ptr<Sweep>& sweep) {
    return MustBypassLogs() ? direct_writer_.IsStoreReclaimed() : HasLogSpace(*sweep);
  };
  std::vector<ScopedCount> home_waits;
  for (ScopedCount wait; !queue.empty(); EraseEndedSweeps(queue)) {
    Result<> status = co_await store_.LoadTable();
    UpdateDeadlines(run);
    home_waits = ShouldBypassLogs() ? direct_writer_.RequestHomes() : std::vector<ScopedCount>();
    const auto next = std::ranges::find_if(queue, has_space);
    if (status && next == queue.end()) {
      if (!wait) volume_.conditions_changed().Notify();
      wait = volume_.waits().BeginWait(WaitReason::kSnapshotLogSpace);
      co_await volume_.clock().SleepFor(kSpacePollInterval);
      for (const std::shared_ptr<Sweep>& sweep : queue) SelectUnits(*sweep);
      continue;
    }
    wait.reset();
    if (status) {
      const std::shared_ptr<Sweep> sweep = std::move(*next);
      queue.erase(next);
      queue.push_back(sweep);
      status = co_await AdvanceSweep(*sweep);
    }
    if (status) {
      progressed_.NotifyAll();
    } else {
      co_await volume_.clock().SleepFor(kRetryDelay);
      std::erase_if(queue, [](const auto& sweep) { return !sweep->is_for_home; });
    }
  }
  sweep_queues_.erase(run.range().offset);
}

Task<Result<>> Preserver::AdvanceSweep(Sweep& sweep) {
  sweep.is_direct = MustBypassLogs();
  std::vector<UnitVersion> units = SelectUnits(sweep);
  if (units.empty()) co_return {};
  const Result<> status = co_await PreserveUnits(units, sweep);
  // If a recovery found only the newer entry of a unit, it would serve the older snapshot too. A
  // batch therefore has one entry of each unit, and the sweep stays at a unit that has another.
  for (const UnitVersion unit : units) {
    const ByteRange range = store_.layout().GetUnitRange(unit.unit_index);
    if (store_.table().HasPending(range)) break;
    sweep.next_offset = range.end();
  }
  SelectUnits(sweep);
  co_return status;
}

uint64_t Preserver::GetMaxLoggingSize() const {
  return volume_.host().cluster.min_log_capacity() /
         (HasExcess() ? kExcessBatchLogDivisor : kBatchLogDivisor);
}

uint64_t Preserver::GetBatchSize(const Sweep& sweep) const {
  return std::max(store_.layout().unit_size(),
                  std::min({kMaxBatchSize, volume_.host().snapshot_buffer_size,
                            sweep.is_direct ? UINT64_MAX : GetMaxLoggingSize()}));
}

std::vector<UnitVersion> Preserver::SelectUnits(Sweep& sweep) const {
  std::vector<UnitVersion> units;
  if (sweep.IsComplete()) return units;
  uint64_t free_size = GetBatchSize(sweep);
  store_.table().VisitPending(MakeRange(sweep.next_offset, sweep.range.end()), [&](auto unit) {
    if (sweep.is_for_home && !IsOverwritten(unit)) return true;
    if (sweep.is_direct && unit.version > runs_.committed_version()) return true;
    // An unallocated unit needs only its entry, which in the worst case has its own sector.
    const uint64_t size = IsAllocated(unit) ? store_.layout().unit_size() : kSectorSize;
    if (size > free_size) return false;
    free_size -= size;
    units.push_back(unit);
    return true;
  });
  sweep.next_offset = units.empty() ? sweep.range.end()
                                    : store_.layout().GetUnitRange(units.front().unit_index).offset;
  return units;
}

// Only the units that a home waits for may take the last space, and then the relocation reserve.
bool Preserver::HasLogSpace(const Sweep& sweep) const {
  if (volume_.phase() != ManagerPhase::kServing) return false;
  const double fill_fraction = io_.GetLogFillFraction();
  if (HasExcess()) return fill_fraction < kMaxExcessPreservationFill;
  if (sweep.is_for_home) return !std::isinf(fill_fraction);
  return fill_fraction < (waiting_writer_count_ > 0 ? kThrottleThreshold : kFullThreshold);
}

Task<Result<>> Preserver::PreserveUnits(std::vector<UnitVersion> units, const Sweep& sweep) {
  std::vector<UnitCopy> copies;
  std::vector<VersionedRange> ranges;
  for (const UnitVersion unit : units) {
    copies.push_back({unit, IsAllocated(unit) ? SlotContents::kData : SlotContents::kZeros});
    if (copies.back().contents == SlotContents::kZeros) continue;
    ranges.push_back({store_.layout().GetUnitRange(unit.unit_index), unit.version});
  }
  if (std::ranges::max(units, {}, &UnitVersion::version).version > runs_.committed_version() &&
      !co_await io_.TryLogging(io_.AwaitCommits())) {
    co_return {};
  }
  Semaphore::Permit node_permit;
  const Result<Payload> data = co_await io_.ReadWithinBudget(
      std::move(ranges), sweep.priority, volume_.host().preservation_bytes, node_permit);
  if (!data && !HasError(data, ErrorCode::kIoError)) co_return ForwardError(data);
  // A deletion drops the retained records that the read may have needed.
  if (!std::ranges::all_of(units,
                           [&](UnitVersion unit) { return runs_.HasSnapshot(unit.version); })) {
    co_return MakeError(ErrorCode::kConflict, "a snapshot was deleted");
  }
  if (!data && units.size() > 1) {
    node_permit = {};
    for (const UnitVersion unit : units) {
      if (Result<> status = co_await PreserveUnits({unit}, sweep); !status) co_return status;
    }
    co_return {};
  }
  const MemoryCharge charge(volume_.host().runtime.memory, MemoryUse::kSnapshots,
                            data ? data->size() : 0);
  if (data) {
    AssignData(volume_.record(), *data, copies);
  } else {
    copies.front().contents = SlotContents::kLost;
  }
  co_return co_await StoreBatch(std::move(copies), sweep);
}

Task<Result<>> Preserver::StoreBatch(std::vector<UnitCopy> copies, const Sweep& sweep) {
  const Semaphore::Permit permit = co_await batch_slots_.Acquire(
      sweep.is_direct
          ? kMaxBatchCount
          : DivideRoundingUp(kMaxBatchCount * GetBatchSize(sweep), GetMaxLoggingSize()));
  if (!sweep.is_direct && (MustBypassLogs() || !HasLogSpace(sweep))) co_return {};
  if (io_.GetLogFillFraction() < kMaxExcessPreservationFill) {
    stall_deadline_ = volume_.clock().GetTime() + kMaxStallTime;
  }
  // The unit of a refused write can have been released during the read.
  std::erase_if(copies, [&](const UnitCopy& copy) {
    return !store_.table().HasPending(store_.layout().GetUnitRange(copy.unit.unit_index));
  });
  if (copies.empty()) co_return {};
  const double size = GetLogSize(copies.size());
  const Result<> stored = co_await store_.StoreUnits(std::move(copies), sweep.is_direct);
  if (!sweep.is_direct && HasError(stored, ErrorCode::kUnavailable)) {
    ++cancelled_batch_count_;
    // The deadline can have passed while a repair kept the store's homes from being written.
    if (volume_.clock().GetTime() >= direct_deadline_) direct_deadline_ = TimePoint::max();
  }
  if (!stored) co_return stored;
  cancelled_batch_count_ = 0;
  if (sweep.is_direct) {
    direct_deadline_ = TimePoint::max();
    volume_.RecordProbe("snapshot.unit_preserved_directly");
  }
  if (excess_allowance_) *excess_allowance_ -= size / 2;
  write_credit_size_ =
      std::min<double>(write_credit_size_ + (kRotationWriteShare * size), kMaxBatchSize);
  volume_.RecordProbe("snapshot.unit_preserved");
  co_return {};
}

}  // namespace spindown::manager
