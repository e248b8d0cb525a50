#include "manager/snapshot/preserver.h"

#include <algorithm>
#include <utility>

#include "base/byte_ranges.h"
#include "base/device_info.h"
#include "base/payload_cursor.h"

namespace spindown::manager {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kMinStartInterval = 20ms;
constexpr Duration kMaxStallTime = 30s;
constexpr uint64_t kMaxBatchSize = kMiB;
constexpr uint64_t kMinBatchesPerLog = 16;
// Preserving a unit needs log space, and the reclaim that frees log space needs that unit
// preserved. The pending units of a volume therefore fit into half of the relocation reserve of one
// log, and into less as that log fills.
constexpr double kMaxPendingLogShare = 1.0 / 32;
constexpr double kMaxPendingFreeShare = 0.25;

}  // namespace

std::optional<WaitReason> Preserver::AdmitWrite(ByteRange range) {
  if (!store_.ReserveUnits(range)) {
    volume_.RecordProbe("snapshot.write_awaited_space");
    // The table may show that slots are free.
    if (!store_.is_loaded()) StartSweep(runs_.FindRun(range.offset), IoPriority::kUrgentReclaim);
    return WaitReason::kSnapshotSpace;
  }
  if (store_.table().pending_count() == 0) return std::nullopt;
  const uint64_t log_capacity = volume_.host().cluster.min_log_capacity();
  const uint64_t unit_size = store_.layout().unit_size();
  const uint64_t record_count = 1 + DivideRoundingUp(unit_size, GetMaxAppendSize(log_capacity));
  const uint64_t pending_size =
      store_.table().pending_count() * (unit_size + (record_count * kMaxPhysicalSectorSize));
  // The write ends the record of a loss, which its units must inherit first.
  const bool overwrites_loss = !runs_.lost_ranges().FindPresent(range).empty();
  const double free_fraction = overwrites_loss ? 0 : kThrottleThreshold - io_.GetLogFillFraction();
  const double max_size =
      std::min(kMaxPendingLogShare, kMaxPendingFreeShare * free_fraction) * log_capacity;
  if (pending_size > max_size / 2) StartSweeps();
  if (pending_size <= max_size) return std::nullopt;
  volume_.RecordProbe("snapshot.write_awaited_preservation");
  return WaitReason::kPreservation;
}

Task<Result<>> Preserver::PreserveRange(const Run& run, ByteRange range, IoPriority priority) {
  if (run.is_internal() || runs_.snapshot_versions().empty()) co_return {};
  const auto make_error = [&] {
    return MakeError(ErrorCode::kUnavailable, "offset={} length={} is not preserved yet",
                     range.offset, range.length);
  };
  if (volume_.phase() != ManagerPhase::kServing) {
    if (co_await store_.IsRunPreserved(run)) co_return {};
    co_return make_error();
  }
  for (const UnitVersion unit : store_.table().ListPending(range)) {
    if (!IsOverwritten(run, unit)) continue;
    const ScopedCount count = IncrementScoped(waiting_writer_count_);
    const ScopedCount reserves = io_.AllowReserves();
    const TimePoint deadline = volume_.clock().GetTime() + kMaxStallTime;
    while (store_.table().IsPending(unit)) {
      StartSweep(run, priority);
      if (co_await volume_.clock().WaitFor(progressed_, kPollInterval)) continue;
      if (io_.GetLogFillFraction() >= 1 || volume_.clock().GetTime() >= deadline) {
        co_return make_error();
      }
    }
  }
  co_return {};
}

Task<> Preserver::AwaitPendingUnits(ByteRange range) {
  for (ScopedCount wait; !store_.table().ListPending(range, 1).empty();) {
    wait = volume_.waits().BeginWait(WaitReason::kPreservation);
    StartSweep(runs_.FindRun(range.offset), IoPriority::kUrgentReclaim);
    co_await volume_.clock().WaitFor(progressed_, kPollInterval);
  }
}

bool Preserver::IsOverwritten(const Run& run, UnitVersion unit) const {
  bool is_overwritten = false;
  run.redirects().VisitRange(store_.layout().GetUnitRange(unit.unit_index),
                             [&](const Redirect& entry) {
                               is_overwritten = entry.version > unit.version;
                               return !is_overwritten;
                             });
  return is_overwritten;
}

void Preserver::StartSweeps() {
  const TimePoint now = volume_.clock().GetTime();
  if (now < next_start_time_) return;
  next_start_time_ = now + kMinStartInterval;
  for (const Run& run : runs_) {
    if (store_.table().ListPending(run.range(), 1).empty()) continue;
    StartSweep(run, IoPriority::kUrgentReclaim);
  }
}

void Preserver::StartSweep(const Run& run, IoPriority priority) {
  const auto [sweep, is_new] = sweep_priorities_.try_emplace(run.range().offset, priority);
  sweep->second = std::min(sweep->second, priority);
  if (is_new) sweeps_.Spawn(SweepRun(run));
}

Task<> Preserver::SweepRun(const Run& run) {
  const uint64_t batch_size =
      std::min({kMaxBatchSize, volume_.host().snapshot_buffer_size,
                volume_.host().cluster.min_log_capacity() / kMinBatchesPerLog});
  const size_t max_count = std::max<size_t>(1, batch_size / store_.layout().unit_size());
  Result<> status = co_await store_.LoadTable();
  for (ByteRange remaining = run.range(); status;) {
    const Semaphore::Permit permit = co_await batch_slots_.Acquire();
    const Semaphore::Permit node_permit =
        co_await volume_.host().preservation_bytes.Acquire(batch_size);
    std::vector<UnitVersion> units = store_.table().ListPending(remaining, max_count);
    if (units.empty()) break;
    // If a recovery found only the newer entry of a unit, it would serve the older snapshot too.
    units.erase(std::ranges::unique(units, {}, &UnitVersion::unit_index).begin(), units.end());
    remaining =
        MakeRange(store_.layout().GetUnitRange(units.back().unit_index).end(), remaining.end());
    if (waiting_writer_count_ > 0 && io_.GetLogFillFraction() >= kThrottleThreshold) {
      std::erase_if(units, [&](UnitVersion unit) { return !IsOverwritten(run, unit); });
      if (units.empty()) continue;
    }
    status = co_await PreserveUnits(std::move(units), sweep_priorities_.at(run.range().offset));
    if (status) progressed_.NotifyAll();
  }
  if (!status) co_await volume_.clock().SleepFor(kRetryDelay);
  sweep_priorities_.erase(run.range().offset);
  if (status) progressed_.NotifyAll();
}

Task<Result<>> Preserver::PreserveUnits(std::vector<UnitVersion> units, IoPriority priority) {
  const uint64_t unit_size = store_.layout().unit_size();
  const MemoryCharge charge(volume_.host().runtime.memory, MemoryUse::kSnapshots,
                            units.size() * unit_size);
  std::vector<VersionedRange> ranges;
  for (const UnitVersion unit : units) {
    if (unit.version > runs_.committed_version()) co_await io_.AwaitCommits();
    ranges.push_back({store_.layout().GetUnitRange(unit.unit_index), unit.version});
  }
  const Result<Payload> data = co_await io_.Read(std::move(ranges), priority);
  if (!data && !HasError(data, ErrorCode::kIoError)) co_return ForwardError(data);
  // A deletion drops the retained records that the read may have needed.
  if (!std::ranges::all_of(units,
                           [&](UnitVersion unit) { return runs_.HasSnapshot(unit.version); })) {
    co_return MakeError(ErrorCode::kConflict, "a snapshot was deleted");
  }
  if (!data && units.size() > 1) {
    for (const UnitVersion unit : units) {
      if (Result<> status = co_await PreserveUnits({unit}, priority); !status) co_return status;
    }
    co_return {};
  }
  std::vector<UnitCopy> copies;
  if (data) {
    PayloadCursor cursor(*data);
    for (const UnitVersion unit : units) {
      Payload contents = cursor.Take(unit_size);
      const bool is_zero = !volume_.record().is_preallocated && contents.IsAllZeros();
      copies.push_back(
          {unit, is_zero ? SlotContents::kZeros : SlotContents::kData, std::move(contents)});
    }
  } else {
    copies.push_back({units.front(), SlotContents::kLost});
  }
  if (!co_await store_.StoreUnits(std::move(copies))) {
    co_return MakeError(ErrorCode::kNoSpace, "the snapshot store is full");
  }
  volume_.RecordProbe("snapshot.unit_preserved");
  co_return {};
}

}  // namespace spindown::manager
