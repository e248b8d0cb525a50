#include "manager/repair/run_copier.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/byte_ranges.h"

namespace spindown::manager {
namespace {

constexpr uint64_t kCopyStepSize = 4 * kMiB;
constexpr Duration kMaxPassDelay = 10s;  // Of a replacement, in model time.
constexpr Duration kWriterPollInterval = 20ms;
// Longer than the retry delay of a run, so that a home that keeps failing does not prevent the
// copy.
constexpr Duration kCatchUpRetryDelay = 2min;

std::unexpected<Error> MakeChangedHomesError() {
  return MakeError(ErrorCode::kConflict, "the placement or the homes of the run have changed");
}

// True if a torn catch-up of the bypassed `home` can resume from another replacement. That one may
// lack torn units without changes, which only a scan then repairs.
bool MayChangeReplacement(const Run& run, const Home& home) {
  const auto is_source = [&](const Home& other) { return FollowsBypassedHome(other, home); };
  return run.min_watermark() <= home.bypassed_watermark ||
         std::ranges::count_if(run.homes(), is_source) > 1;
}

}  // namespace

Task<Result<>> RunCopier::FillHome(size_t run_index, HomeWriter& writer) {
  Run& run = runs_[run_index];
  const bool is_replacement = writer.GetHome().replacement.has_value();
  // A range that is written later holds only versions above that of this pass, and zeros.
  run.BeginPass(writer.GetHome(), runs_.committed_version(), volume_.model_clock().GetTime());
  writer.GetHome().copied_size = 0;
  DirectCopy direct(copies_, run, writer);
  Result<> deferred_status;
  for (uint64_t offset = run.range().offset; offset < run.range().end();) {
    ByteRange window = MakeRange(offset, GetListWindow(run, offset).end());
    Result<> status = co_await CopyWindow(run_index, writer, direct, window);
    offset = window.end();
    if (status && is_replacement &&
        (offset == run.range().end() || reclaimer_.IsPassDue(run, writer.GetHome()))) {
      status = co_await reclaimer_.RunPass(run, writer);
      writer.set_priority(IoPriority::kBackground);
      // A unit without a reachable source must not leave the other units with one copy.
      if (HasError(status, ErrorCode::kUnavailable) && !writer.has_failed_write()) {
        deferred_status = status;
        status = co_await writer.WriteLastBatch(HomeBatch(), {});
      }
    }
    if (!status) co_return status;
  }
  if (!deferred_status) co_return deferred_status;
  const Result<> completed = co_await writer.CompleteHome(writer.GetHome().pass_version);
  if (!completed) co_return completed;
  Home& home = writer.GetHome();
  home.is_readable = true;
  home.replacement.reset();
  if (!is_replacement) run.CompletePass(home);
  co_return {};
}

Task<Result<>> RunCopier::FillReplacement(size_t run_index, HomeId home_id) {
  Home* const home = co_await AwaitIdleHome(runs_[run_index], home_id);
  if (home == nullptr || !home->replacement || home->bypassed_watermark) {
    co_return MakeChangedHomesError();
  }
  HomeWriter writer(copies_, runs_[run_index], *home, IoPriority::kBackground);
  co_return co_await FillHome(run_index, writer);
}

Task<Result<>> RunCopier::CopyWindow(size_t run_index, HomeWriter& writer, DirectCopy& direct,
                                     ByteRange& window) {
  if (!runs_.IsDesired(run_index, writer.GetHome()) ||
      FindHomeToCatchUp(runs_[run_index]) != nullptr) {
    co_return MakeChangedHomesError();
  }
  std::vector<ByteRange> ranges = co_await writer.FindRangesToCopy(window);
  if (writer.GetHome().replacement && !ranges.empty()) {
    const Result<ValidRanges> valid = co_await writer.ListValidRanges(window);
    if (!valid) co_return ForwardError(valid);
    ranges = valid->FindMissingUnits(ranges);
  }
  const Result<> sent = co_await CopyInSteps(runs_[run_index], writer, direct, window, ranges);
  if (sent) writer.CountCopiedRange(window);
  co_return sent;
}

Task<Result<>> RunCopier::CopyInSteps(Run& run, HomeWriter& writer, DirectCopy& direct,
                                      ByteRange& window, std::span<const ByteRange> ranges) {
  const RangeSet all_ranges({ranges.begin(), ranges.end()});
  // `ranges` lacks the later writes to unwritten space, also in the rest of `window`.
  const ByteRange listed_range = MakeRange(run.range().offset, window.end());
  TimePoint next_advance_time;
  const TimePoint pass_time = volume_.model_clock().GetTime() + kMaxPassDelay;
  for (uint64_t offset = ranges.empty() ? 0 : ranges.front().offset; offset < all_ranges.end();) {
    Result<> status = co_await CopyStep(writer, direct, all_ranges, offset);
    if (status && writer.is_replacement()) {
      if (volume_.model_clock().GetTime() < pass_time ||
          !reclaimer_.IsPassDue(run, writer.GetHome())) {
        continue;
      }
      // The pass makes further units valid. A torn copy over those would invalidate them again.
      window = MakeRange(window.offset, offset);
      break;
    }
    if (const TimePoint start_time = volume_.clock().GetTime();
        status && start_time >= next_advance_time) {
      status = co_await reclaimer_.AdvanceNewHome(run, writer, listed_range);
      writer.set_priority(IoPriority::kBackground);
      // The copy keeps half of the time, so that a saturating writer cannot starve it.
      const TimePoint now = volume_.clock().GetTime();
      next_advance_time = now + (now - start_time);
    }
    if (!status) co_return status;
  }
  co_return {};
}

Task<Result<>> RunCopier::CopyStep(HomeWriter& writer, DirectCopy& direct, const RangeSet& ranges,
                                   uint64_t& offset) {
  const Result<uint64_t> end_offset = co_await direct.CopyPrefix(ranges, offset);
  if (!end_offset) co_return ForwardError(end_offset);
  if (std::exchange(offset, *end_offset) != *end_offset) co_return {};
  const ByteRange step = GetAlignedPrefix(MakeRange(offset, ranges.end()), kCopyStepSize);
  offset = step.end();
  const RangeSet::Ranges parts = ranges.FindPresent(step);
  co_return co_await writer.WriteRanges(
      {parts.data(), parts.size()}, {},
      writer.is_replacement() ? DamageHandling::kOmitUnits : DamageHandling::kFail);
}

const Home* RunCopier::FindHomeToCatchUp(const Run& run) const {
  const bool has_source = std::ranges::any_of(run.homes(), [](const Home& home) {
    return home.IsVerified() && home.status->IsAvailable();
  });
  for (const Home& home : run.homes()) {
    const Home* const replacement = run.FindReplacement(home);
    if (replacement != nullptr && replacement->status->IsAvailable() &&
        !replacement->IsOutdated() && home.status->IsAvailable() && !home.IsOutdated() &&
        (!has_source || volume_.clock().GetTime() >= home.retry_time) &&
        run.FindReadableHome(home.disk) == nullptr) {
      return &home;
    }
  }
  return nullptr;
}

Task<Result<>> RunCopier::CatchUpHome(Run& run, HomeId home_id) {
  const auto find_replacement = [&] {
    const Home* const home = run.FindHome(home_id);
    return home == nullptr ? nullptr : run.FindReplacement(*home);
  };
  if (find_replacement() == nullptr) co_return MakeChangedHomesError();
  Home* const replacement = co_await AwaitIdleHome(run, find_replacement()->id);
  if (replacement == nullptr || replacement != find_replacement()) {
    co_return MakeChangedHomesError();
  }
  // This writer keeps the valid ranges constant.
  HomeWriter replacement_writer(copies_, run, *replacement, IoPriority::kBackground);
  HomeWriter writer(copies_, run, *run.FindHome(home_id), IoPriority::kBackground);
  writer.AllowSource(replacement_writer);
  if (MayChangeReplacement(run, writer.GetHome())) {
    writer.GetHome().is_damaged = true;
    co_await copies_.committer.Commit();
    if (!writer.GetHome().bypassed_watermark) co_return MakeChangedHomesError();
  }
  run.BeginCatchUp(writer.GetHome(), volume_.model_clock().GetTime());
  const Result<> copied = co_await CopyChangedRanges(run, writer, replacement_writer);
  Home& home = writer.GetHome();
  if (!home.bypassed_watermark) co_return MakeChangedHomesError();
  if (copied) {
    volume_.RecordProbe("manager.home_caught_up");
    home.scanned_size = 0;
    home.bypassed_watermark.reset();
    home.unchanged_ranges.clear();
    home.is_readable = true;
  }
  home.retry_time = volume_.clock().GetTime() + (copied ? 0s : kCatchUpRetryDelay);
  co_return copied;
}

Task<Result<>> RunCopier::CopyChangedRanges(const Run& run, HomeWriter& writer,
                                            HomeWriter& replacement) {
  // If a power cut tears this copy, the next one must find all of these ranges again.
  Result<> status = co_await replacement.WriteLastBatch(HomeBatch(), {});
  for (uint64_t offset = run.range().offset; status && offset < run.range().end();) {
    const ByteRange window = GetListWindow(run, offset);
    offset = window.end();
    const Result<ValidRanges> valid = co_await replacement.ListValidRanges(window);
    if (!valid) co_return ForwardError(valid);
    std::vector<ByteRange> zero_ranges;
    for (const ByteRange range : valid->ranges.ranges()) {
      std::ranges::copy(valid->written_ranges.FindAbsent(range), std::back_inserter(zero_ranges));
    }
    status = co_await writer.WriteRanges(valid->written_ranges.ranges(), zero_ranges);
  }
  if (!status) co_return status;
  co_return co_await writer.WriteLastBatch(HomeBatch(), writer.GetHome().watermark);
}

Task<Home*> RunCopier::AwaitIdleHome(Run& run, HomeId home_id) {
  Home* home = run.FindHome(home_id);
  for (; home != nullptr && home->has_writer; home = run.FindHome(home_id)) {
    home->is_reserved = true;
    co_await volume_.clock().SleepFor(kWriterPollInterval);
  }
  if (home != nullptr) home->is_reserved = false;
  co_return home;
}

}  // namespace spindown::manager
