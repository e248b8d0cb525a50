#include "manager/snapshot/clone_copier.h"

#include <algorithm>
#include <utility>

#include "base/byte_ranges.h"
#include "base/payload_cursor.h"
#include "metadata/records.h"
#include "rpc/snapshot_messages.h"

namespace spindown::manager {
namespace {

constexpr Duration kRetryDelay = 250ms;
constexpr Duration kOverdueInterval = 500ms;
constexpr Duration kMinStallTime = 1min;  // Model time.
// A copied window does not suspend, so the event loop serves heartbeats after this much of a scan.
constexpr uint64_t kScanSizePerTimeSlice = 32 * MapSnapshotRequest::kMaxLength;
constexpr Duration kTimeSliceGap = 100us;
constexpr uint64_t kMaxBackgroundCopyCount = 4;
// Above the fill at which reclaim is urgent. The rest is for the copies that clients wait for.
constexpr double kMaxBackgroundFill = 0.75;
constexpr uint64_t kMaxComparisonCount = 16;
constexpr uint64_t kUnitsPerByte = 8;

Task<> RunWithPermit(Task<> task, [[maybe_unused]] Semaphore::Permit permit) { co_await task; }

// True if every home of `range` is given up, and no log has any part of it.
bool IsWithoutSource(const Run& run, ByteRange range) {
  const auto holds_data = [&](const Home& home) {
    return home.is_readable || (home.HasData() && !home.held_set.FindPresent(range).empty());
  };
  if (!run.range().Contains(range) || std::ranges::any_of(run.homes(), holds_data)) return false;
  bool is_logged = false;
  run.redirects().VisitRange(range, [&](const Redirect& /*entry*/) {
    is_logged = true;
    return false;
  });
  return !is_logged;
}

// A nonzero sector of a clone is either copied or a client's. A zero one may be uncopied instead.
bool HasAmbiguousSector(const Payload& clone_data, const Payload& origin_data) {
  PayloadCursor clone(clone_data);
  PayloadCursor origin(origin_data);
  for (uint64_t offset = 0; offset < clone_data.size(); offset += kSectorSize) {
    const bool is_origin_zero = origin.Take(kSectorSize).IsAllZeros();
    if (clone.Take(kSectorSize).IsAllZeros() && !is_origin_zero) return true;
  }
  return false;
}

}  // namespace

CloneCopier::CloneCopier(VolumeContext& volume, RunTable& runs, StateCommitter& committer,
                         BackgroundIo& io, CloneOrigin origin)
    : volume_(volume),
      runs_(runs),
      committer_(committer),
      io_(io),
      origin_(origin),
      unit_size_(volume.record().snapshot_unit_size),
      charge_(volume.host().runtime.memory, MemoryUse::kSnapshots,
              GetCloneBitmapSize(origin.size, unit_size_)) {
  task_.Spawn(CopyVolume());
}

template <typename Request>
Task<Result<typename Request::Response>> CloneCopier::CallOrigin(Request request,
                                                                 bool is_prefetch) {
  Network& network = volume_.host().runtime.network;
  request.volume = origin_.volume;
  request.version = origin_.version;
  const TimePoint issue_time = volume_.model_clock().GetTime();
  ScopedCount blocked_count;
  for (ScopedCount wait;; co_await volume_.clock().SleepFor(kRetryDelay)) {
    if (is_prefetch && IsCopied(request.range)) {
      co_return MakeError(ErrorCode::kUnavailable, "offset={} is already copied",
                          request.range.offset);
    }
    if (!origin_epoch_) co_await RefreshOriginRoute();
    if (!origin_epoch_) {
      wait = volume_.waits().BeginWait(WaitReason::kCloneOrigin);
      continue;
    }
    request.epoch = origin_epoch_->epoch;
    const PeerId manager = network.ResolvePeer(origin_epoch_->manager_address);
    if constexpr (requires { request.age; }) {
      request.age = volume_.model_clock().GetTime() - issue_time;
    }
    const auto raise_priority = [&] { return !is_prefetch && RaisePriority(request); };
    raise_priority();
    const auto call = CallPeer(network, manager, request, MakeSilenceTimeout(kFirstReadTimeout));
    while (!call.is_ready() && origin_epoch_->epoch == request.epoch && !raise_priority()) {
      if (!co_await volume_.clock().WaitFor(call.completed(), kOverdueInterval)) {
        StartRouteRefresh();
      }
    }
    if (!call.is_ready()) continue;
    auto response = co_await call;
    if (response || HasError(response, ErrorCode::kIoError)) co_return response;
    blocked_count =
        HasError(response, kRecoverableLossError) ? IncrementScoped(blocked_read_count_) : nullptr;
    StartRouteRefresh();
    wait = volume_.waits().BeginWait(WaitReason::kCloneOrigin);
  }
}

// The last route stays in use while the metadata store is unreachable.
void CloneCopier::StartRouteRefresh() {
  const TimePoint now = volume_.clock().GetTime();
  if (!route_refresh_.empty() || now < next_refresh_time_) return;
  next_refresh_time_ = now + kRetryDelay;
  route_refresh_.Spawn(RefreshOriginRoute());
}

Task<> CloneCopier::RefreshOriginRoute() {
  auto stored = co_await GetRecord<EpochRecord>(volume_.host().metadata, origin_.volume);
  if (stored) origin_epoch_ = std::move(stored->record);
}

Task<> CloneCopier::CopyRange(ByteRange range) {
  const auto awaited =
      awaited_ranges_.insert(awaited_ranges_.end(), {range, volume_.model_clock().GetTime()});
  if (range.length <= kMaxVolumeRequestSize) {
    co_await FillRange(range, std::nullopt);
  } else {  // A trim, which usually covers unallocated space.
    const uint64_t end_offset = std::min(AlignUp(range.end(), unit_size_), origin_.size);
    for (uint64_t offset = AlignDown(range.offset, unit_size_); offset < end_offset;) {
      const ByteRange window =
          GetAlignedPrefix(MakeRange(offset, end_offset), MapSnapshotRequest::kMaxLength);
      co_await CopyWindow(window, /*is_background=*/false);
      offset = window.end();
    }
  }
  awaited_ranges_.erase(awaited);
}

bool CloneCopier::IsStalled() const {
  return !awaited_ranges_.empty() && io_.LacksLogSpace() &&
         volume_.model_clock().GetTime() - awaited_ranges_.front().start_time >=
             std::min(kMinStallTime, volume_.config().request_timeout);
}

bool CloneCopier::IsAwaited(ByteRange range) const {
  return std::ranges::any_of(
      awaited_ranges_, [&](const AwaitedRange& awaited) { return awaited.range.Overlaps(range); });
}

bool CloneCopier::RaisePriority(ReadSnapshotRequest& request) const {
  if (request.is_urgent) return false;
  request.is_urgent = IsAwaited(request.range);
  return request.is_urgent;
}

bool CloneCopier::IsMarked(uint64_t offset) const {
  const uint64_t index = offset / unit_size_;
  return (static_cast<uint8_t>(bitmap_[index / kUnitsPerByte]) & (1U << (index % kUnitsPerByte))) !=
         0;
}

bool CloneCopier::IsInProgress(uint64_t offset) const {
  return std::ranges::any_of(active_ranges_,
                             [&](ByteRange range) { return range.Contains({offset, 1}); });
}

bool CloneCopier::IsCopied(ByteRange range) const {
  const uint64_t end_offset = std::min(range.end(), origin_.size);
  for (uint64_t offset = std::max(AlignDown(range.offset, unit_size_), copied_prefix_size_);
       offset < end_offset; offset += unit_size_) {
    if (bitmap_.empty() || !IsMarked(offset) || IsInProgress(offset)) return false;
  }
  return true;
}

Task<> CloneCopier::CopyVolume() {
  co_await LoadBitmap();
  while (copied_prefix_size_ < origin_.size) {
    const ByteRange window = GetAlignedPrefix(MakeRange(copied_prefix_size_, origin_.size),
                                              MapSnapshotRequest::kMaxLength);
    co_await CopyWindow(window, /*is_background=*/true);
    copied_prefix_size_ = window.end();
    if (window.end() % kScanSizePerTimeSlice == 0) co_await volume_.clock().SleepFor(kTimeSliceGap);
  }
  volume_.RecordProbe("snapshot.clone_copied");
  volume_.host().request_report();
}

Task<> CloneCopier::LoadBitmap() {
  const uint64_t size = GetCloneBitmapSize(origin_.size, unit_size_);
  std::string bitmap;
  bitmap.reserve(size);
  for (uint64_t read_size = kMaxVolumeRequestSize; bitmap.size() < size;) {
    const ByteRange range{kCloneBitmapOffset + bitmap.size(),
                          std::min(read_size, size - bitmap.size())};
    if (const std::optional<Payload> data = co_await ReadOwnRange(range)) {
      bitmap += data->ToString();
    } else if (range.length > kSectorSize) {
      read_size = kSectorSize;
    } else {
      const uint64_t size_per_byte = kUnitsPerByte * unit_size_;
      co_await ResolveUnknownUnits(IntersectRanges(
          {bitmap.size() * size_per_byte, kSectorSize * size_per_byte}, {0, origin_.size}));
      const std::string marks(kSectorSize, '\xff');
      co_await io_.QueueWrite(range, Payload::FromBytes(marks));
      co_await io_.AwaitCommits();
      bitmap += marks;
    }
  }
  bitmap_ = std::move(bitmap);
  progressed_.NotifyAll();
  volume_.conditions_changed().Notify();  // For PlanRewrite.
}

Task<std::optional<Payload>> CloneCopier::ReadOwnRange(ByteRange range) {
  ScopedCount blocked_count;
  for (ScopedCount wait; runs_.lost_ranges().FindPresent(range).empty();) {
    Result<Payload> data = co_await io_.Read({{range}}, IoPriority::kUrgentReclaim);
    if (data) co_return *std::move(data);
    if (HasError(data, ErrorCode::kIoError)) break;
    blocked_count =
        HasError(data, kRecoverableLossError) ? IncrementScoped(blocked_read_count_) : nullptr;
    wait = volume_.waits().BeginWait(WaitReason::kCloneOrigin);
    co_await volume_.clock().SleepFor(kRetryDelay);
  }
  co_return std::nullopt;
}

Task<> CloneCopier::ResolveUnknownUnits(ByteRange range) {
  std::vector<ByteRange> parts;
  const RangeSet allocated = co_await MapOrigin(range);
  for (const ByteRange units : allocated.FindPresent(range)) {
    VisitAlignedParts(units, kMaxVolumeRequestSize, [&](ByteRange part) { parts.push_back(part); });
  }
  RangeSet ambiguous_units;
  Semaphore slots(kMaxComparisonCount);
  TaskScope comparisons;
  for (const ByteRange part : parts) {
    Semaphore::Permit permit = co_await slots.Acquire();
    comparisons.Spawn(RunWithPermit(FindAmbiguousUnits(part, ambiguous_units), std::move(permit)));
  }
  co_await comparisons.Join();
  std::vector<ByteRange> lost_ranges = ambiguous_units.ranges();
  if (lost_ranges.empty()) co_return;
  if (runs_.lost_ranges().ranges().size() + lost_ranges.size() > kMaxLostRangeCount / 2) {
    lost_ranges = {MakeRange(lost_ranges.front().offset, lost_ranges.back().end())};
  }
  co_await StoreLoss(std::move(lost_ranges));
}

Task<> CloneCopier::FindAmbiguousUnits(ByteRange range, RangeSet& ambiguous_units) {
  const MemoryCharge charge(volume_.host().runtime.memory, MemoryUse::kSnapshots, 2 * range.length);
  if (IsWithoutSource(runs_.FindRun(range.offset), range) ||
      runs_.allocation().FindAllocated(range).empty() || runs_.lost_ranges().Contains(range)) {
    co_return ambiguous_units.Insert(range);
  }
  if (const std::optional<Payload> data = co_await ReadOwnRange(range)) {
    if (const auto origin = co_await CallOrigin(ReadSnapshotRequest{.range = range})) {
      co_return VisitAlignedParts(range, unit_size_, [&](ByteRange unit) {
        const uint64_t position = unit.offset - range.offset;
        if (HasAmbiguousSector(data->Slice(position, unit.length),
                               origin->data.Slice(position, unit.length))) {
          ambiguous_units.Insert(unit);
        }
      });
    }
  }
  if (range.length <= unit_size_) co_return ambiguous_units.Insert(range);
  for (const ByteRange half : SplitAtUnit(range)) {
    co_await FindAmbiguousUnits(half, ambiguous_units);
  }
}

std::array<ByteRange, 2> CloneCopier::SplitAtUnit(ByteRange range) const {
  const uint64_t middle = range.offset + AlignUp(range.length / 2, unit_size_);
  return {MakeRange(range.offset, middle), MakeRange(middle, range.end())};
}

Task<> CloneCopier::StoreLoss(std::vector<ByteRange> ranges) {
  for (const ByteRange range : ranges) {
    while (!runs_.MarkLost(range)) co_await volume_.clock().SleepFor(kRetryDelay);
  }
  co_await committer_.Commit();
}

RangeRewrite CloneCopier::PlanRewrite(ByteRange lost_range) const {
  if (bitmap_.empty()) return {lost_range};
  const uint64_t position = lost_range.offset - kCloneBitmapOffset;
  if (position >= bitmap_.size()) return {lost_range, Payload()};
  return {{lost_range.offset, kSectorSize},
          Payload::FromBytes(std::string_view(bitmap_).substr(position, kSectorSize))};
}

Task<RangeSet> CloneCopier::MapOrigin(ByteRange window) {
  const auto map = co_await CallOrigin(MapSnapshotRequest{.range = window});
  RangeSet allocated;
  for (const ByteRange range : map ? map->ranges : std::vector{window}) {
    allocated.Insert(AlignOutward(range, unit_size_));
  }
  co_return allocated;
}

Task<> CloneCopier::CopyWindow(ByteRange window, bool is_background) {
  if (IsCopied(window)) co_return;
  const RangeSet allocated = co_await MapOrigin(window);
  for (const ByteRange range : allocated.FindAbsent(window)) {
    co_await FillRange(range, Payload());
  }
  Semaphore slots(kMaxBackgroundCopyCount);
  TaskScope copies;
  for (const ByteRange range : allocated.FindPresent(window)) {
    for (uint64_t offset = range.offset; offset < range.end();) {
      const ByteRange part =
          GetAlignedPrefix(MakeRange(offset, range.end()), kMaxVolumeRequestSize);
      offset = part.end();
      Semaphore::Permit permit = co_await slots.Acquire();
      co_await io_.AwaitLowPressure(is_background ? kMaxBackgroundFill : kFullThreshold);
      copies.Spawn(
          RunWithPermit(is_background ? CopyInBackground(part) : FillRange(part, std::nullopt),
                        std::move(permit)));
    }
  }
  co_await copies.Join();
}

Task<> CloneCopier::CopyInBackground(ByteRange range) {
  const MemoryCharge charge(volume_.host().runtime.memory, MemoryUse::kSnapshots, range.length);
  const auto response =
      co_await CallOrigin(ReadSnapshotRequest{.range = range}, /*is_prefetch=*/true);
  if (!response) co_return co_await FillRange(range, std::nullopt);
  TaskScope writes;
  for (uint64_t position = 0; position < range.length;) {
    // Before each record, because the clones of one snapshot fill the same logs concurrently.
    co_await io_.AwaitLowPressure(kMaxBackgroundFill);
    const uint64_t length =
        std::min(range.length - position, AlignUp(io_.GetMaxRecordSize(), unit_size_));
    writes.Spawn(
        FillRange({range.offset + position, length}, response->data.Slice(position, length)));
    position += length;
  }
  co_await writes.Join();
}

Task<> CloneCopier::FillRange(ByteRange range, std::optional<Payload> data) {
  const uint64_t end_offset = std::min(AlignUp(range.end(), unit_size_), origin_.size);
  for (uint64_t offset = AlignDown(range.offset, unit_size_); offset < end_offset;) {
    while (bitmap_.empty() || IsInProgress(offset)) co_await progressed_.Wait();
    const uint64_t max_end =
        data ? end_offset : std::min(end_offset, offset + kMaxVolumeRequestSize);
    ByteRange units{offset, 0};
    while (units.end() < max_end && !IsMarked(units.end()) && !IsInProgress(units.end())) {
      units.length = std::min(units.length + unit_size_, max_end - offset);
    }
    offset += std::max(units.length, unit_size_);
    if (units.length == 0) continue;
    const auto active = active_ranges_.insert(active_ranges_.end(), units);
    co_await io_.AwaitLowPressure(kFullThreshold);
    if (!data) {
      co_await CopyUnits(units);
    } else if (!data->empty()) {
      co_await WriteUnits(units, data->Slice(units.offset - range.offset, units.length));
    }
    co_await MarkUnits(units);
    active_ranges_.erase(active);
    progressed_.NotifyAll();
  }
}

Task<> CloneCopier::CopyUnits(ByteRange range) {
  const MemoryCharge charge(volume_.host().runtime.memory, MemoryUse::kSnapshots, range.length);
  const auto response = co_await CallOrigin(ReadSnapshotRequest{.range = range});
  if (response) {
    co_await WriteUnits(range, response->data);
  } else if (range.length > unit_size_) {
    for (const ByteRange half : SplitAtUnit(range)) co_await CopyUnits(half);
  } else {
    co_await StoreLoss({range});
  }
}

Task<> CloneCopier::WriteUnits(ByteRange range, Payload data) {
  if (!data.IsAllZeros()) co_await io_.QueueWrite(range, std::move(data));
  co_await io_.AwaitCommits();
}

Task<> CloneCopier::MarkUnits(ByteRange range) {
  const uint64_t first_index = range.offset / unit_size_;
  const uint64_t end_index = DivideRoundingUp(range.end(), unit_size_);
  for (uint64_t index = first_index; index < end_index; ++index) {
    char& byte = bitmap_[index / kUnitsPerByte];
    byte = static_cast<char>(static_cast<uint8_t>(byte) | (1U << (index % kUnitsPerByte)));
  }
  for (uint64_t offset = AlignDown(first_index / kUnitsPerByte, kSectorSize);
       offset * kUnitsPerByte < end_index; offset += kSectorSize) {
    co_await io_.AwaitRecordSpace();
    io_.QueueRecord({kCloneBitmapOffset + offset, kSectorSize},
                    Payload::FromBytes(std::string_view(bitmap_).substr(offset, kSectorSize)));
  }
  co_await io_.AwaitCommits();
}

}  // namespace spindown::manager
