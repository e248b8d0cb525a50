#include "device/disk_region.h"

#include <algorithm>
#include "base/prefetch.h"

namespace spindown {
namespace {

constexpr Duration kStallCheckInterval = 1s;

}  // namespace

DiskRegion::Operation::Operation(DiskRegion& owner, ByteRanges region_ranges)
    : region(owner), ranges(std::move(region_ranges)) {
  region.operations_.push_back(*this);
  region.mechanism_.BeginOperation();
}

DiskRegion::Operation::~Operation() {
  region.operations_.erase(region.operations_.iterator_to(*this));
  region.mechanism_.EndOperation();
}

template <typename T>
struct DiskRegion::TypedOperation final : Operation {
  TypedOperation(DiskRegion& owner, ByteRanges region_ranges, Promise<Result<T>> result_promise)
      : Operation(owner, std::move(region_ranges)), promise(std::move(result_promise)) {}

  void Abort(const Error& error) override { promise.SetValue(std::unexpected(error)); }

  // An error of the host fails the disk: after a failed sync, the file's contents are unknown.
  void Complete(Result<T> host_result) {
    if (!host_result) region.mechanism_.Fail(host_result.error().message);
    if (region.mechanism_.failure()) Abort(*region.mechanism_.failure());
    promise.SetValue(std::move(host_result));
  }

  Promise<Result<T>> promise;
};

DiskRegion::DiskRegion(DiskEnclosure& enclosure, DiskMechanism& mechanism, RegionKind kind,
                       ByteRange platter_range)
    : enclosure_(enclosure),
      mechanism_(mechanism),
      platter_range_(platter_range),
      file_(enclosure.runtime.storage, kind, platter_range.length) {
  monitor_tasks_.Spawn(DetectStalledHostIo());
  monitor_tasks_.Spawn(AbortOperationsOnFailure());
}

template <typename T, typename Start>
Future<Result<T>> DiskRegion::StartOperation(Start start) {
  PrefetchObject(mechanism_);
  const Promise<Result<T>> promise;
  if (mechanism_.failure()) {
    promise.SetValue(std::unexpected(*mechanism_.failure()));
  } else if (has_power_) {
    operation_tasks_.Spawn(start(promise));
  }
  return promise.GetFuture();
}

Future<Result<Payload>> DiskRegion::Read(std::span<const ByteRange> ranges, IoContext context) {
  for (const ByteRange range : ranges) CheckRange(range);
  return StartOperation<Payload>([&](const auto& promise) {
    return RunRead(promise, ByteRanges(ranges.begin(), ranges.end()), context.priority);
  });
}

Future<Result<>> DiskRegion::WriteDurably(std::vector<WritePiece> pieces, IoContext context) {
  return StartOperation<void>(
      [&](const auto& promise) { return RunWrite(promise, std::move(pieces), context.priority); });
}

Future<Result<>> DiskRegion::Discard(ByteRange range, IoContext context) {
  return StartOperation<void>(
      [&](const auto& promise) { return RunDiscard(promise, range, context.priority); });
}

Future<Result<uint64_t>> DiskRegion::ReadGeneration() {
  return StartOperation<uint64_t>([&](const auto& promise) { return RunReadGeneration(promise); });
}

Future<Result<uint64_t>> DiskRegion::AdvanceGeneration(uint64_t lower_bound) {
  return StartOperation<uint64_t>(
      [&](const auto& promise) { return RunAdvanceGeneration(promise, lower_bound); });
}

Task<> DiskRegion::CutPower() {
  has_power_ = false;
  mechanism_.Halt();
  Random& random = enclosure_.runtime.random;
  std::vector<Future<Result<>>> host_writes;
  ByteRanges torn_ranges;
  for (const Operation& operation : operations_) {
    if (!operation.host_write) continue;
    host_writes.push_back(*operation.host_write);
    for (const ByteRange range : operation.ranges) {
      // The sectors of a random prefix have reached the platter.
      const uint64_t written_size = AlignDown(random.DrawBelow(range.length), kSectorSize);
      torn_ranges.push_back({range.offset + written_size, range.length - written_size});
    }
  }
  operation_tasks_.CancelAll();
  for (const Future<Result<>>& host_write : host_writes) std::ignore = co_await host_write;
  if (!torn_ranges.empty()) std::ignore = co_await file_.DamageSectors(torn_ranges);
}

void DiskRegion::CheckRange(ByteRange range) const {
  SPINDOWN_CHECK(range.offset % kSectorSize == 0 && range.length % kSectorSize == 0);
  SPINDOWN_CHECK(ByteRange{0, file_.end_offset()}.Contains(range));
}

Task<> DiskRegion::RunRead(Promise<Result<Payload>> promise, ByteRanges ranges,
                           IoPriority priority) {
  TypedOperation<Payload> operation(*this, std::move(ranges), std::move(promise));
  const Clock& clock = enclosure_.runtime.model_clock;
  const TimePoint target_time = IsSpinning(GetState())
                                    ? clock.GetTime() + enclosure_.config.policy.target_latency
                                    : TimePoint::max();
  if (!IsReady()) co_await WaitUntilReady(operation, priority);
  if (operation.ranges.empty()) co_return operation.Complete(Payload());

  const Future<Result<Payload>> host_read = file_.Read(operation.ranges);
  if (!IsInChecksumArea(operation)) {
    co_await mechanism_.Access(operation.ranges, platter_range_.offset, priority);
  }
  if (!host_read.is_ready()) BeginHostWait(operation);
  Result<Payload> data = co_await host_read;
  if (priority == IoPriority::kClientRead) {
    mechanism_.CountClientRead(clock.GetTime() > target_time);
  }
  operation.Complete(std::move(data));
}

Task<> DiskRegion::RunWrite(Promise<Result<>> promise, std::vector<WritePiece> pieces,
                            IoPriority priority) {
  TypedOperation<void> operation(*this, {}, std::move(promise));
  operation.ranges.reserve(pieces.size());
  for (const WritePiece& piece : pieces) {
    CheckRange(operation.ranges.emplace_back(piece.offset, piece.data.size()));
  }
  if (!IsReady()) co_await WaitUntilReady(operation, priority);

  operation.host_write = file_.WriteDurably(std::move(pieces));
  if (!IsInChecksumArea(operation)) {
    co_await mechanism_.Access(operation.ranges, platter_range_.offset, priority);
  }
  if (!operation.host_write->is_ready()) BeginHostWait(operation);
  operation.Complete(co_await *operation.host_write);
}

Task<> DiskRegion::RunDiscard(Promise<Result<>> promise, ByteRange range, IoPriority priority) {
  TypedOperation<void> operation(*this, {}, std::move(promise));
  if (!IsReady()) co_await WaitUntilReady(operation, priority);

  CheckRange(range);
  const Future<Result<>> host_discard = file_.Discard(range);
  if (!host_discard.is_ready()) BeginHostWait(operation);
  operation.Complete(co_await host_discard);
}

Task<> DiskRegion::RunReadGeneration(Promise<Result<uint64_t>> promise) {
  TypedOperation<uint64_t> operation(*this, {}, std::move(promise));
  co_await WaitUntilMounted(operation);
  operation.Complete(file_.superblock().generation());
}

Task<> DiskRegion::RunAdvanceGeneration(Promise<Result<uint64_t>> promise, uint64_t lower_bound) {
  TypedOperation<uint64_t> operation(*this, {}, std::move(promise));
  co_await WaitUntilMounted(operation);
  BeginHostWait(operation);
  operation.Complete(co_await file_.superblock().AdvanceGeneration(lower_bound));
}

Task<> DiskRegion::WaitUntilReady(Operation& operation, IoPriority priority) {
  mechanism_.Wake(priority);
  co_await WaitUntilMounted(operation);
  while (!IsSpinning(GetState())) co_await mechanism_.state_changed().Wait();
}

// The mount takes no mechanical time.
Task<> DiskRegion::WaitUntilMounted(Operation& operation) {
  if (!std::exchange(has_started_mount_, true)) operation_tasks_.Spawn(Mount());
  if (!is_mounted_) BeginHostWait(operation);
  while (!is_mounted_) co_await mounted_.Wait();
  operation.host_wait_time.reset();
}

Task<> DiskRegion::Mount() {
  const Result<> mounted = co_await file_.Mount(enclosure_.cluster_id, mechanism_.GetId());
  if (!mounted) co_return mechanism_.Fail(mounted.error().message);
  // With a mechanical model, the page cache keeps the host's latency out of the modelled one.
  if (enclosure_.config.disk.is_passthrough()) file_.EnableDirectIo();
  is_mounted_ = true;
  mounted_.NotifyAll();
}

void DiskRegion::BeginHostWait(Operation& operation) {
  operation.host_wait_time = Duration::zero();
  host_wait_started_.NotifyAll();
}

// Counts intervals instead of reading the clock, so that a pause of the process fails no disk.
Task<> DiskRegion::DetectStalledHostIo() {
  const auto is_waiting = [](const Operation& entry) { return entry.host_wait_time.has_value(); };
  while (true) {
    if (std::ranges::none_of(operations_, is_waiting)) co_await host_wait_started_.Wait();
    co_await enclosure_.runtime.clock.SleepFor(kStallCheckInterval);
    for (Operation& operation : operations_) {
      if (!is_waiting(operation)) continue;
      *operation.host_wait_time += kStallCheckInterval;
      if (*operation.host_wait_time > enclosure_.config.disk.failure_timeout) {
        mechanism_.Fail("host I/O has exceeded disk.failure_timeout_seconds");
      }
    }
  }
}

Task<> DiskRegion::AbortOperationsOnFailure() {
  while (!mechanism_.failure()) co_await mechanism_.state_changed().Wait();
  for (Operation& operation : operations_) operation.Abort(*mechanism_.failure());
  operation_tasks_.CancelAll();
}

}  // namespace spindown
