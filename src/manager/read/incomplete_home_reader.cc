#include "manager/read/incomplete_home_reader.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/payload_cursor.h"

namespace spindown::manager {
namespace {

constexpr Duration kBaseTimeout = 5s;
constexpr Duration kDiskPollInterval = 1s;

auto GetHomeRole(const Home& home) {
  return std::tuple(home.id, home.is_readable, home.replacement.has_value(),
                    home.bypassed_watermark);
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
  for (const Home& home : homes) {
    if (home.replacement && has_version(home)) co_await ReadReplacement(home);
  }
  for (const Home& home : homes) {
    if (home.bypassed_watermark && has_version(home)) co_await ReadBypassedHome(home);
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

Task<> IncompleteHomeReader::ReadReplacement(const Home& home) {
  if (missing_ranges_.ranges().empty()) co_return;
  const auto listed = co_await CallHome(home, ListHomeDataRequest{.range = range_});
  if (HasError(listed, ErrorCode::kNoSpace)) co_return;  // The disk has never created the home.
  if (!listed || !listed->rejects_unwritten_reads) {
    awaited_disk_ = home.status;
    co_return;
  }
  const RangeSet written_ranges(listed->written_ranges);
  const RangeSet zeroed_ranges(home.replacement->zeroed_ranges);
  for (const ByteRange unwritten : written_ranges.FindAbsent(range_)) {
    for (const ByteRange zeroed : zeroed_ranges.FindPresent(unwritten)) {
      for (const ByteRange part : missing_ranges_.FindPresent(zeroed)) {
        AddPiece(part, Payload::FromZeros(part.length));
      }
    }
    for (const ByteRange part : zeroed_ranges.FindAbsent(unwritten)) {
      unchanged_ranges_.push_back({part, home.replacement->base_watermark});
    }
  }
  co_await ReadIntactSectors(home, written_ranges);
}

Task<> IncompleteHomeReader::ReadBypassedHome(const Home& home) {
  RangeSet current_ranges(home.unchanged_ranges);
  if (version_ > Version{} || home.bypassed_watermark >= run_.min_watermark()) {
    current_ranges.Insert(range_);
  }
  for (const auto [range, base_watermark] : unchanged_ranges_) {
    if (base_watermark <= home.bypassed_watermark) current_ranges.Insert(range);
  }
  co_await ReadIntactSectors(home, current_ranges);
}

Task<> IncompleteHomeReader::ReadIntactSectors(const Home& home, const RangeSet& current_ranges) {
  RangeSet ranges = missing_ranges_;
  for (const ByteRange range : current_ranges.FindAbsent(range_)) ranges.Erase(range);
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
