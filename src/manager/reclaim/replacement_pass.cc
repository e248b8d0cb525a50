#include "manager/reclaim/replacement_pass.h"

#include <optional>
#include <vector>

#include "base/byte_ranges.h"

namespace spindown::manager {
namespace {

// Bounds the size of the VolumeState. Other zeroed ranges are written as data.
constexpr size_t kMaxZeroedRangesPerVolume = 2048;

struct PendingRanges {
  std::vector<ByteRange> data_ranges;
  std::vector<ByteRange> zero_ranges;
};

// Calls `visit` for the entries of `range` with a version in (`watermark`, `new_watermark`].
void VisitPendingEntries(const Run& run, ByteRange range, Version watermark, Version new_watermark,
                         auto visit) {
  run.redirects().VisitRange(range, [&](const Redirect& entry) {
    return entry.version <= watermark || entry.version > new_watermark || visit(entry);
  });
}

void AddDataRange(ByteRange range, const ValidRanges& valid, PendingRanges& pending) {
  if (range.length == 0) return;
  const ByteRange units = AlignOutward(range, valid.unit_size);
  AppendMerged(pending.data_ranges,
               MakeRange(valid.ranges.Contains({range.offset, 1}) ? range.offset : units.offset,
                         valid.ranges.Contains({range.end() - 1, 1}) ? range.end() : units.end()));
}

// Returns the part of `range` that it has recorded as zeroed, if any.
std::optional<ByteRange> RecordZeroedExtents(const VolumeCopies& copies, ByteRange range,
                                             Replacement& replacement) {
  const uint64_t extent_size = copies.volume.host().config.disk.extent_size;
  const uint64_t begin_offset = AlignUp(range.offset, extent_size);
  const uint64_t end_offset = AlignDown(range.end(), extent_size);
  if (begin_offset >= end_offset) return std::nullopt;
  RangeSet zeroed(replacement.zeroed_ranges);
  zeroed.Insert(MakeRange(begin_offset, end_offset));
  if (zeroed.ranges().size() > DivideRoundingUp(kMaxZeroedRangesPerVolume, copies.runs.size())) {
    return std::nullopt;
  }
  replacement.zeroed_ranges = zeroed.ranges();
  return MakeRange(begin_offset, end_offset);
}

PendingRanges ListPendingRanges(const VolumeCopies& copies, const Run& run, Home& home,
                                ByteRange window, const ValidRanges& valid, Version new_watermark) {
  PendingRanges pending;
  VisitPendingEntries(run, window, home.watermark, new_watermark, [&](const Redirect& entry) {
    const std::optional<ByteRange> zeroed =
        entry.is_zero ? RecordZeroedExtents(copies, entry.range(), *home.replacement)
                      : std::nullopt;
    AddDataRange(MakeRange(entry.offset, zeroed ? zeroed->offset : entry.end()), valid, pending);
    if (zeroed) {
      AppendMerged(pending.zero_ranges, *zeroed);
      AddDataRange(MakeRange(zeroed->end(), entry.end()), valid, pending);
    }
    return true;
  });
  return pending;
}

}  // namespace

Task<Result<>> WriteReplacementPass(const VolumeCopies& copies, const Run& run, HomeWriter& writer,
                                    Version new_watermark) {
  for (uint64_t offset = run.range().offset; offset < run.range().end();) {
    ByteRange window;
    VisitPendingEntries(run, MakeRange(offset, run.range().end()), writer.GetHome().watermark,
                        new_watermark, [&](const Redirect& entry) {
                          window = GetListWindow(run, entry.offset);
                          return false;
                        });
    if (window.length == 0) break;
    offset = window.end();
    const Result<ValidRanges> valid = co_await writer.ListValidRanges(window);
    if (!valid) co_return ForwardError(valid);
    const PendingRanges pending =
        ListPendingRanges(copies, run, writer.GetHome(), window, *valid, new_watermark);
    const Result<> sent = co_await writer.WriteRanges(pending.data_ranges, pending.zero_ranges);
    if (!sent) co_return sent;
    copies.volume.RecordProbe("manager.replacement_reclaimed");
  }
  co_return co_await writer.WriteLastBatch(HomeBatch(), new_watermark);
}

}  // namespace spindown::manager
