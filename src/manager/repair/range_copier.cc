#include "manager/repair/range_copier.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/byte_ranges.h"
#include "rpc/copy_messages.h"

namespace spindown::manager {
namespace {

// The target may be unable to reach a source that the manager reaches.
constexpr Duration kRetryDelay = 1min;
constexpr Duration kFullQueueDelay = 500ms;  // Model time.
constexpr Duration kAvailabilityCheckInterval = 1s;
constexpr uint64_t kRelayStepSize = 4 * kMiB;
// A write of a whole checksum unit does not depend on the unit's old contents, which may be torn.
constexpr uint64_t kMaxUnitSize = 64 * kKiB;
constexpr size_t kMaxZeroRangeCount = 1024;

RangeSet GetParts(const RangeSet& ranges, ByteRange span) {
  const RangeSet::Ranges parts = ranges.FindPresent(span);
  return RangeSet({parts.begin(), parts.end()});
}

}  // namespace

RangeSet FindCopyableRanges(const VolumeContext& volume, const RunTable& runs, const Run& run,
                            const RangeSet& ranges) {
  const TimePoint now = volume.clock().GetTime();
  RangeSet blocked_ranges;
  for (const ByteRange range : ranges.ranges()) {
    run.VisitUniformParts(range, [&](ByteRange part) {
      bool has_source = false;
      for (const Home& home : run.homes()) {
        if (home.CanSupply(part) && home.IsReachable(now)) return;
        has_source |= home.CanSupply(part) || (home.IsOutdated() && home.Holds(part));
      }
      if (!has_source) return;
      for (const ByteRange data : runs.allocation().FindAllocated(part)) {
        blocked_ranges.Insert(data);
      }
    });
  }
  return ranges.Subtract(blocked_ranges.Subtract(runs.lost_ranges()));
}

Task<Result<uint64_t>> RangeCopier::CopyRanges(const RangeSet& ranges, TimePoint deadline) {
  const RangeSet missing = FindCopyableRanges(
      volume_, runs_, run_, ranges.Subtract(writer_.GetHome().held_set.Unite(copied_ranges_)));
  for (uint64_t offset = run_.range().offset; offset < missing.end();) {
    const uint64_t begin_offset =
        missing.FindPresent(MakeRange(offset, missing.end())).front().offset;
    const RangeSet parts = GetParts(
        missing,
        GetAlignedPrefix(MakeRange(begin_offset, missing.end()), ListHomeDataRequest::kMaxLength));
    if (!run_.PinRanges(writer_.GetHome(), parts)) co_return begin_offset;
    const Result<uint64_t> end_offset = co_await CopyWindow(parts, deadline);
    if (!end_offset) co_return end_offset;
    offset = *end_offset;
    if (offset < missing.end() && volume_.model_clock().GetTime() >= deadline) co_return offset;
  }
  co_return run_.range().end();
}

Task<Result<>> RangeCopier::RelayRanges(const RangeSet& ranges) {
  if (!run_.PinRanges(writer_.GetHome(), ranges)) co_return {};
  const RangeSet data_ranges = ranges.Intersect(RangeSet(runs_.allocation().ranges()));
  copied_ranges_ = copied_ranges_.Unite(ranges);
  zero_ranges_ = zero_ranges_.Unite(ranges.Subtract(data_ranges));
  co_return co_await writer_.WriteRanges(data_ranges.ranges(), {});
}

Task<Result<RangeSet>> RangeCopier::Finish() {
  Result<> status = co_await writer_.WriteRanges({}, zero_ranges_.ranges());
  if (status) status = co_await writer_.AwaitSentBatch();
  if (!status) co_return ForwardError(status);
  co_return copied_ranges_.Subtract(writer_.omitted_ranges());
}

Task<Result<uint64_t>> RangeCopier::CopyWindow(const RangeSet& ranges, TimePoint deadline) {
  ByteRange window = MakeRange(ranges.ranges().front().offset, ranges.end());
  const RangeSet data_ranges = ranges.Intersect(co_await FindDataRanges(window));
  for (uint64_t offset = window.offset; offset < data_ranges.end();) {
    offset = data_ranges.FindPresent(MakeRange(offset, data_ranges.end())).front().offset;
    const Result<uint64_t> end_offset = co_await CopyDirectly(data_ranges, offset);
    if (!end_offset) co_return end_offset;
    if (std::exchange(offset, *end_offset) == *end_offset) {
      const ByteRange step = GetAlignedPrefix(MakeRange(offset, window.end()), kRelayStepSize);
      const RangeSet parts = GetParts(data_ranges, step);
      const Result<> sent = co_await writer_.WriteRanges(parts.ranges(), {});
      if (!sent) co_return ForwardError(sent);
      offset = step.end();
    }
    if (offset < data_ranges.end() && volume_.model_clock().GetTime() >= deadline) {
      window = MakeRange(window.offset, offset);
      break;
    }
  }
  const RangeSet copied = GetParts(ranges, window);
  copied_ranges_ = copied_ranges_.Unite(copied);
  zero_ranges_ = zero_ranges_.Unite(copied.Subtract(data_ranges));
  if (zero_ranges_.ranges().size() >= kMaxZeroRangeCount) {
    const RangeSet zero_ranges = std::exchange(zero_ranges_, {});
    const Result<> sent = co_await writer_.WriteRanges({}, zero_ranges.ranges());
    if (!sent) co_return ForwardError(sent);
  }
  co_return window.end();
}

// The redirect map has every version that a holder lacks, because the copied ranges are pinned.
Task<RangeSet> RangeCopier::FindDataRanges(ByteRange window) {
  if (runs_.allocation().FindAllocated(window).empty()) co_return RangeSet();
  RangeSet ranges = co_await ListWrittenRanges(window);
  const uint64_t unit_size = std::min(kMaxUnitSize, volume_.host().config.disk.extent_size);
  run_.redirects().VisitRange(window, [&](const Redirect& entry) {
    if (!entry.is_zero) ranges.Insert(AlignOutward(entry.range(), unit_size));
    return true;
  });
  const RangeSet::Ranges allocated = runs_.allocation().FindAllocated(window);
  co_return ranges.Intersect(RangeSet({allocated.begin(), allocated.end()}));
}

Task<RangeSet> RangeCopier::ListWrittenRanges(ByteRange window) {
  std::vector<HomeId> source_ids;
  for (const Home& home : run_.homes()) {
    source_ids.insert(home.status->IsSpinning() ? source_ids.begin() : source_ids.end(), home.id);
  }
  for (const HomeId source_id : source_ids) {
    const Home* const source = run_.FindHome(source_id);
    if (source == nullptr || !source->TakesReclaim() || !source->Holds(window) ||
        !source->IsReachable(volume_.clock().GetTime())) {
      continue;
    }
    DiskStatus& disk = *source->status;
    const uint64_t release_count = run_.release_count();
    const ListHomeDataRequest request{.home = run_.MakeReference(*source), .range = window};
    const auto call = volume_.CallNode(disk, disk.boot_id, request, writer_.GetTimeout());
    while (!call.is_ready() && disk.IsAvailable()) {
      co_await volume_.clock().WaitFor(call.completed(), kAvailabilityCheckInterval);
    }
    if (!call.is_ready() || run_.HasReleasedSince(source_id, release_count)) continue;
    Result<ListHomeDataResponse> response = co_await call;
    if (response) co_return RangeSet(std::move(response->written_ranges));
    runs_.HandleHomeError(run_, source_id, response.error());
  }
  co_return RangeSet({window});
}

Task<Result<uint64_t>> RangeCopier::CopyDirectly(const RangeSet& ranges, uint64_t offset) {
  const ByteRange first_sector{offset, kSectorSize};
  if (volume_.clock().GetTime() < writer_.GetHome().direct_copy_retry_time ||
      SelectSource(first_sector) == nullptr) {
    co_return offset;
  }
  // A later request would supersede the batch in flight.
  if (Result<> sent = co_await writer_.AwaitSentBatch(); !sent) co_return ForwardError(sent);
  const Home* const source = SelectSource(first_sector);
  if (source == nullptr || runs_.lost_ranges().Contains(first_sector)) co_return offset;
  const ByteRange span = runs_.lost_ranges().GetUniformPrefix(
      source->held_set.GetUniformPrefix(MakeRange(offset, ranges.end())));

  const HomeId source_id = source->id;
  const Version source_watermark = source->watermark;
  const uint64_t release_count = run_.release_count();
  DiskStatus& source_disk = *source->status;
  const DiskStatus& target_disk = *writer_.GetHome().status;
  CopyHomeRequest request{
      .home = writer_.reference(),
      .sequence = ++writer_.GetHome().write_sequence,
      .source_address = std::string(volume_.host().cluster.GetAddress(source_disk.id.node)),
      .source_node = source_disk.id.node,
      .source_boot_id = source_disk.boot_id,
      .source = run_.MakeReference(*source),
      .ranges = GetParts(ranges, span).ranges(),
      .priority = writer_.priority()};
  ScopedCount read_count = IncrementScoped(source_disk.outstanding_read_count);
  const auto call =
      volume_.CallNode(target_disk, writer_.boot_id(), std::move(request), writer_.GetTimeout());
  while (!call.is_ready() && source_disk.IsAvailable() && !writer_.IsTargetLost()) {
    co_await volume_.clock().WaitFor(call.completed(), kAvailabilityCheckInterval);
  }
  read_count.reset();
  Result<CopyHomeResponse> response = MakeError(ErrorCode::kUnavailable, "a disk is unavailable");
  if (call.is_ready()) response = co_await call;

  if (!response || response->end_offset <= offset || response->end_offset > span.end() ||
      run_.HasReleasedSince(source_id, release_count)) {
    volume_.RecordProbe("manager.direct_copy_failed");
    const bool is_queue_full = HasError(response, ErrorCode::kLimitExceeded);
    writer_.GetHome().direct_copy_retry_time =
        volume_.clock().GetTime() +
        (is_queue_full ? volume_.host().ToRealDuration(kFullQueueDelay) : kRetryDelay);
    co_return offset;
  }
  volume_.RecordProbe("manager.range_copied_directly");
  const uint64_t end_offset = response->end_offset;
  const Version pass_version = writer_.GetHome().pass_version;
  std::vector<ByteRange> newer_ranges;
  run_.redirects().VisitRange(MakeRange(offset, end_offset), [&](const Redirect& entry) {
    if (entry.version <= source_watermark || entry.version > pass_version) return true;
    for (const ByteRange part : ranges.FindPresent(entry.range())) AppendMerged(newer_ranges, part);
    return true;
  });
  const Result<> written = co_await writer_.WriteRanges(newer_ranges, {});
  if (!written) co_return ForwardError(written);
  co_return end_offset;
}

const Home* RangeCopier::SelectSource(ByteRange range) const {
  const ReadPlanner planner(copies_, IoPriority::kBackground);
  const Home* best = nullptr;
  std::pair best_cost(SourceRank::kUnreachable, 0U);
  for (const Home& home : run_.homes()) {
    if (!home.TakesReclaim() || !home.Holds(range)) continue;
    const std::pair cost(planner.RankSource({.disk = home.status, .run = &run_, .home = home.id}),
                         home.status->outstanding_read_count);
    if (cost < best_cost) std::tie(best, best_cost) = std::pair(&home, cost);
  }
  return best == nullptr || best->is_damaged || !best->damaged_ranges.empty() ? nullptr : best;
}

}  // namespace spindown::manager
