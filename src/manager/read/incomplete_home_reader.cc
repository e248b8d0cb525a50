#include "manager/read/incomplete_home_reader.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/payload_cursor.h"
#include "manager/state/valid_ranges.h"

namespace spindown::manager {
namespace {

constexpr Duration kBaseTimeout = 5s;
constexpr Duration kDiskPollInterval = 1s;

auto GetHomeRole(const Home& home) {
  return std::tuple(
      home.id, home.is_readable, home.bypassed_watermark,
      home.replacement ? std::optional(home.replacement->absent_ranges) : std::nullopt);
}

}  // namespace

IncompleteHomeReader::IncompleteHomeReader(const VolumeCopies& copies, ByteRange range,
                                           Version version, IoPriority priority)
    : volume_(copies.volume),
      runs_(copies.runs),
      run_(runs_.FindRun(range.offset)),
      range_(range),
      version_(version),
      priority_(priority),
      missing_ranges_({range}) {}

Task<bool> IncompleteHomeReader::ReadRange() {
  const Version start_version = std::max(runs_.committed_version(), run_.last_version());
  const RangeSet::Ranges lost_ranges = runs_.lost_ranges().FindPresent(range_);
  const std::vector<Home> homes(run_.homes().begin(), run_.homes().end());
  const auto has_version = [&](const Home& home) {
    return !home.status->is_removed && !home.IsOutdated() &&
           home.bypassed_watermark.value_or(home.watermark) >= version_;
  };
  std::vector<const Home*> sources;
  for (const Home& home : homes) {
    if (home.IsIncomplete() && has_version(home)) sources.push_back(&home);
  }
  // The later homes show where the earlier ones are current.
  std::ranges::stable_sort(sources, std::greater(), [](const Home* home) {
    return home->bypassed_watermark.value_or(kLatestVersion);
  });
  for (const Home* const home : sources) {
    RangeSet ranges = FindCurrentRanges(*home);
    if (home->replacement) ranges = co_await SelectWrittenRanges(*home, std::move(ranges));
    co_await ReadIntactSectors(*home, std::move(ranges));
  }
  // A replacement pads the lost sectors of a unit with zeros.
  co_return !run_.MayHaveChanged(range_, start_version) &&
      runs_.lost_ranges().FindPresent(range_) == lost_ranges &&
      std::ranges::equal(homes, run_.homes(), {}, GetHomeRole, GetHomeRole);
}

Payload IncompleteHomeReader::TakeData() {
  std::ranges::sort(pieces_, {}, &WritePiece::offset);
  Payload data;
  for (const WritePiece& piece : pieces_) data.Append(piece.data);
  return data;
}

RangeSet IncompleteHomeReader::FindCurrentRanges(const Home& home) const {
  RangeSet ranges = missing_ranges_;
  if (home.bypassed_watermark.value_or(kLatestVersion) >= run_.min_watermark()) return ranges;
  RangeSet unchanged_ranges(home.unchanged_ranges);
  for (const auto [range, base_watermark] : unchanged_ranges_) {
    if (base_watermark <= home.bypassed_watermark) unchanged_ranges.Insert(range);
  }
  for (const ByteRange range : unchanged_ranges.FindAbsent(range_)) ranges.Erase(range);
  return ranges;
}

Task<RangeSet> IncompleteHomeReader::SelectWrittenRanges(const Home& home, RangeSet ranges) {
  if (ranges.ranges().empty()) co_return ranges;
  const auto listed = co_await CallHome(home, ListHomeDataRequest{.range = range_});
  if (!listed) {
    // With kNoSpace, the disk has never created the home.
    if (!HasError(listed, ErrorCode::kNoSpace)) awaited_disk_ = home.status;
    co_return RangeSet();
  }
  const ValidRanges valid(*home.replacement, range_, *listed);
  for (const ByteRange invalid : valid.ranges.FindAbsent(range_)) {
    for (const ByteRange part : ranges.FindPresent(invalid)) {
      unchanged_ranges_.push_back({part, home.replacement->base_watermark});
    }
    ranges.Erase(invalid);
  }
  for (const ByteRange zeroed : valid.written_ranges.FindAbsent(range_)) {
    for (const ByteRange part : ranges.FindPresent(zeroed)) {
      AddPiece(part, Payload::FromZeros(part.length));
    }
    ranges.Erase(zeroed);
  }
  co_return ranges;
}

Task<> IncompleteHomeReader::ReadIntactSectors(const Home& home, RangeSet ranges) {
  for (bool has_located_damage = false; !ranges.ranges().empty(); has_located_damage = true) {
    const ReadHomeRequest request{.priority = priority_,
                                  .ranges = {ranges.ranges().begin(), ranges.ranges().end()}};
    const auto response = co_await CallHome(home, request);
    if (response) {
      volume_.RecordProbe("manager.incomplete_home_read");
      PayloadCursor cursor(response->data);
      for (const ByteRange range : request.ranges) AddPiece(range, cursor.Take(range.length));
      co_return;
    }
    if (has_located_damage || !HasError(response, ErrorCode::kCorrupt)) break;
    const auto damage =
        co_await CallHome(home, FindHomeDamageRequest{.priority = priority_, .range = range_});
    if (!damage) break;
    for (const ByteRange range : damage->damaged_ranges) ranges.Erase(range);
  }
  if (!ranges.ranges().empty()) awaited_disk_ = home.status;
}

void IncompleteHomeReader::AddPiece(ByteRange range, Payload data) {
  pieces_.push_back({range.offset, std::move(data)});
  missing_ranges_.Erase(range);
}

template <typename Request>
Task<Result<typename Request::Response>> IncompleteHomeReader::CallHome(const Home& home,
                                                                        Request request) {
  const DiskStatus& disk = *home.status;
  if (disk.IsAvailable()) {
    request.home = run_.MakeReference(home);
    const auto call = volume_.CallNode(
        disk, disk.boot_id, std::move(request),
        MakeSilenceTimeout(kBaseTimeout + volume_.host().ToRealDuration(kMaxSpinUpWait)));
    while (!call.is_ready() && disk.IsAvailable()) {
      co_await volume_.clock().WaitFor(call.completed(), kDiskPollInterval);
    }
    if (call.is_ready()) {
      auto response = co_await call;
      if (!response) runs_.HandleHomeError(run_, home.id, response.error());
      co_return response;
    }
  }
  co_return MakeError(ErrorCode::kUnavailable, "the disk of home {} is unavailable", home.id);
}

}  // namespace spindown::manager
