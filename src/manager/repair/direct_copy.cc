#include "manager/repair/direct_copy.h"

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
// A multiple of every checksum unit.
constexpr uint64_t kBoundaryAlignment = kMiB;

}  // namespace

Task<Result<uint64_t>> DirectCopy::CopyPrefix(const RangeSet& ranges, uint64_t offset) {
  if (volume_.clock().GetTime() < retry_time_ || SelectParts(ranges, offset).empty()) {
    co_return offset;
  }
  // A later request would supersede the batch in flight.
  if (Result<> sent = co_await writer_.AwaitSentBatch(); !sent) co_return ForwardError(sent);
  const RangeSet::Ranges parts = SelectParts(ranges, offset);
  if (parts.empty()) co_return offset;

  const Home* const source = SelectSource();
  const Version source_watermark = source->watermark;
  DiskStatus& source_disk = *source->status;
  const DiskStatus& target_disk = *writer_.GetHome().status;
  CopyHomeRequest request{
      .home = writer_.reference(),
      .sequence = ++writer_.GetHome().write_sequence,
      .source_address = std::string(volume_.host().cluster.GetAddress(source_disk.id.node)),
      .source_node = source_disk.id.node,
      .source_boot_id = source_disk.boot_id,
      .source = run_.MakeReference(*source),
      .ranges = {parts.begin(), parts.end()}};
  ScopedCount read_count = IncrementScoped(source_disk.outstanding_read_count);
  const auto call =
      volume_.CallNode(target_disk, writer_.boot_id(), std::move(request), writer_.GetTimeout());
  while (!call.is_ready() && source_disk.IsAvailable() && !writer_.IsTargetLost()) {
    co_await volume_.clock().WaitFor(call.completed(), kAvailabilityCheckInterval);
  }
  read_count.reset();
  Result<CopyHomeResponse> response = MakeError(ErrorCode::kUnavailable, "a disk is unavailable");
  if (call.is_ready()) response = co_await call;

  if (!response || response->end_offset <= offset || response->end_offset > parts.back().end() ||
      writer_.IsInvalidated()) {
    volume_.RecordProbe("manager.direct_copy_failed");
    const bool is_queue_full = HasError(response, ErrorCode::kLimitExceeded);
    retry_time_ = volume_.clock().GetTime() +
                  (is_queue_full ? volume_.host().ToRealDuration(kFullQueueDelay) : kRetryDelay);
    co_return offset;
  }
  volume_.RecordProbe("manager.range_copied_directly");
  writer_.GetHome().verified_boot_id = writer_.boot_id();
  const uint64_t end_offset = response->end_offset;
  if (writer_.is_replacement()) co_return end_offset;
  // The target pins these entries.
  const std::vector<ByteRange> newer_ranges =
      FindNewerRanges(ranges, MakeRange(offset, end_offset), source_watermark);
  const Result<> written = co_await writer_.WriteRanges(newer_ranges, {});
  if (!written) co_return ForwardError(written);
  co_return end_offset;
}

const Home* DirectCopy::SelectSource() const {
  const ReadPlanner planner(copies_, IoPriority::kBackground);
  const Home* best = nullptr;
  std::pair best_cost(SourceRank::kUnreachable, 0U);
  for (const Home& home : run_.homes()) {
    if (!home.is_readable || home.IsOutdated()) continue;
    const std::pair cost(planner.RankSource({.disk = home.status, .run = &run_, .home = home.id}),
                         home.status->outstanding_read_count);
    if (cost < best_cost) std::tie(best, best_cost) = std::pair(&home, cost);
  }
  return best == nullptr || best->is_damaged || !best->damaged_ranges.empty() ? nullptr : best;
}

std::vector<ByteRange> DirectCopy::FindNewerRanges(const RangeSet& ranges, ByteRange span,
                                                   Version source_watermark) const {
  const Home& target = writer_.GetHome();
  const Version version = writer_.is_replacement() ? target.watermark : target.pass_version;
  std::vector<ByteRange> newer_ranges;
  if (version <= source_watermark) return newer_ranges;
  run_.redirects().VisitRange(span, [&](const Redirect& entry) {
    if (entry.version <= source_watermark || entry.version > version) return true;
    for (const ByteRange part : ranges.FindPresent(entry.range())) AppendMerged(newer_ranges, part);
    return true;
  });
  return newer_ranges;
}

RangeSet::Ranges DirectCopy::SelectParts(const RangeSet& ranges, uint64_t offset) const {
  const Home* const source = SelectSource();
  if (source == nullptr) return {};
  const ByteRange span = MakeRange(offset, ranges.end());
  uint64_t end_offset = span.end();
  const auto end_before = [&](const auto& excluded) {
    if (excluded.empty()) return;
    end_offset = std::min(end_offset, AlignDown(excluded.front().offset, kBoundaryAlignment));
  };
  end_before(copies_.runs.lost_ranges().FindPresent(span));
  end_before(writer_.GetHome().FindAbsentRanges(span));
  if (writer_.is_replacement()) end_before(FindNewerRanges(ranges, span, source->watermark));
  return end_offset <= offset ? RangeSet::Ranges()
                              : ranges.FindPresent(MakeRange(offset, end_offset));
}

}  // namespace spindown::manager
