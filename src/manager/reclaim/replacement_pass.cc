#include "manager/reclaim/replacement_pass.h"

#include <optional>
#include <vector>

#include "base/byte_ranges.h"

namespace spindown::manager {
namespace {

// Bounds the size of the VolumeState. Whole windows can add as many ranges again. Other zeroed
// ranges are written as data.
constexpr size_t kMaxZeroedRangesPerVolume = 2048;
// Fewer zeros in a window are written without a search for its data.
constexpr uint64_t kMinAvoidedZeroSize = kMiB;

struct PendingRanges {
  std::vector<ByteRange> data_ranges;
  std::vector<ByteRange> zero_ranges;
  uint64_t written_zero_size = 0;  // The zeros among `data_ranges`.
};

// Calls `visit` for the entries of `range` with a version in (`watermark`, `new_watermark`].
void VisitPendingEntries(const Run& run, ByteRange range, Version watermark, Version new_watermark,
                         auto visit) {
  run.redirects().VisitRange(range, [&](const Redirect& entry) {
    return entry.version <= watermark || entry.version > new_watermark || visit(entry);
  });
}

bool IsInValidUnit(const ValidRanges& valid, uint64_t offset) {
  return !valid.ranges.FindPresent(AlignOutward({offset, 1}, valid.unit_size)).empty();
}

void AddDataRange(ByteRange range, const ValidRanges& valid, PendingRanges& pending) {
  if (range.length == 0) return;
  const ByteRange units = AlignOutward(range, valid.unit_size);
  AppendMerged(pending.data_ranges,
               MakeRange(IsInValidUnit(valid, range.offset) ? range.offset : units.offset,
                         IsInValidUnit(valid, range.end() - 1) ? range.end() : units.end()));
}

size_t GetMaxZeroedRangeCount(const VolumeCopies& copies) {
  return DivideRoundingUp(kMaxZeroedRangesPerVolume, copies.runs.size());
}

// Returns the part of `range` that `zeroed` then contains, if any.
std::optional<ByteRange> RecordZeroedExtents(const VolumeCopies& copies, ByteRange range,
                                             uint64_t unit_size, RangeSet& zeroed) {
  const bool is_recorded = zeroed.Contains(range);
  const uint64_t alignment = is_recorded ? unit_size : copies.volume.host().config.disk.extent_size;
  const uint64_t begin_offset = AlignUp(range.offset, alignment);
  const uint64_t end_offset = AlignDown(range.end(), alignment);
  if (begin_offset >= end_offset) return std::nullopt;
  if (!is_recorded) {
    RangeSet extended = zeroed;
    extended.Insert(MakeRange(begin_offset, end_offset));
    if (extended.ranges().size() > GetMaxZeroedRangeCount(copies)) return std::nullopt;
    zeroed = std::move(extended);
  }
  return MakeRange(begin_offset, end_offset);
}

PendingRanges ListPendingRanges(const VolumeCopies& copies, const Run& run, const Home& home,
                                ByteRange window, const ValidRanges& valid,
                                RangeSet& zeroed_ranges) {
  PendingRanges pending;
  VisitPendingEntries(run, window, home.watermark, home.pass_version, [&](const Redirect& entry) {
    const std::optional<ByteRange> zeroed =
        entry.is_zero ? RecordZeroedExtents(copies, entry.range(), valid.unit_size, zeroed_ranges)
                      : std::nullopt;
    if (entry.is_zero) pending.written_zero_size += entry.length - (zeroed ? zeroed->length : 0);
    AddDataRange(MakeRange(entry.offset, zeroed ? zeroed->offset : entry.end()), valid, pending);
    if (zeroed) {
      AppendMerged(pending.zero_ranges, *zeroed);
      AddDataRange(MakeRange(zeroed->end(), entry.end()), valid, pending);
    }
    return true;
  });
  return pending;
}

// Copies all data of `window` that the replacement lacks, if that is less than `max_size` and can
// be read. Returns true if it has, so that every unwritten unit of `window` holds zeros.
Task<Result<bool>> TryFillWindow(const VolumeCopies& copies, HomeWriter& writer, ByteRange window,
                                 const ValidRanges& valid, uint64_t max_size) {
  const std::vector<ByteRange> missing_ranges =
      valid.FindMissingUnits(co_await writer.FindRangesToCopy(window));
  uint64_t size = 0;
  for (const ByteRange range : missing_ranges) size += range.length;
  if (size >= max_size) co_return false;
  const Result<> sent = co_await writer.WriteRanges(missing_ranges, {});
  if (writer.has_failed_write()) co_return ForwardError(sent);
  co_return sent&& copies.runs.lost_ranges().FindPresent(window).empty();
}

// Writes the pending entries of `window`, and adds to `zeroed_ranges`.
Task<Result<>> WriteWindow(const VolumeCopies& copies, const Run& run, HomeWriter& writer,
                           ByteRange window, RangeSet& zeroed_ranges) {
  Result<ValidRanges> valid = co_await writer.ListValidRanges(window);
  if (!valid) co_return ForwardError(valid);
  RangeSet with_window = zeroed_ranges;
  with_window.Insert(window);
  PendingRanges pending =
      ListPendingRanges(copies, run, writer.GetHome(), window, *valid, zeroed_ranges);
  // The zeros cannot be omitted, because a bypassed home may have older data there.
  if (pending.written_zero_size >= kMinAvoidedZeroSize &&
      with_window.ranges().size() <= 2 * GetMaxZeroedRangeCount(copies)) {
    const Result<bool> is_filled =
        co_await TryFillWindow(copies, writer, window, *valid, pending.written_zero_size);
    if (!is_filled) co_return ForwardError(is_filled);
    if (*is_filled) {
      zeroed_ranges = std::move(with_window);
      valid->ranges.Insert(window);
      pending = ListPendingRanges(copies, run, writer.GetHome(), window, *valid, zeroed_ranges);
    }
  }
  co_return co_await writer.WriteRanges(pending.data_ranges, pending.zero_ranges,
                                        DamageHandling::kMarkAbsent);
}

}  // namespace

Task<Result<>> WriteReplacementPass(const VolumeCopies& copies, const Run& run, HomeWriter& writer,
                                    Version new_watermark) {
  RangeSet zeroed_ranges(writer.GetHome().replacement->zeroed_ranges);
  for (uint64_t offset = run.range().offset; offset < run.range().end();) {
    ByteRange window;
    VisitPendingEntries(run, MakeRange(offset, run.range().end()), writer.GetHome().watermark,
                        new_watermark, [&](const Redirect& entry) {
                          window = GetListWindow(run, entry.offset);
                          return false;
                        });
    if (window.length == 0) break;
    offset = window.end();
    const Result<> sent = co_await WriteWindow(copies, run, writer, window, zeroed_ranges);
    if (!sent) co_return sent;
    copies.volume.RecordProbe("manager.replacement_reclaimed");
  }
  const Result<> written = co_await writer.WriteLastBatch(HomeBatch(), new_watermark);
  // Only the new watermark proves that the disk has the data within these ranges.
  std::optional<Replacement>& replacement = writer.GetHome().replacement;
  if (written && replacement) replacement->zeroed_ranges = zeroed_ranges.ranges();
  co_return written;
}

}  // namespace spindown::manager
