#include "manager/state/legacy_homes.h"

#include <algorithm>

#include "base/byte_ranges.h"
#include "metadata/held_ranges.h"

namespace spindown::manager {
namespace {

constexpr Duration kBaseTimeout = 5s;

// Returns ranges without a write between the watermark on the disk of `home` and its stored one.
RangeSet FindCurrentRanges(const Run& run, const Home& home) {
  if (home.bypassed_watermark.value_or(kLatestVersion) >= home.watermark) {
    return RangeSet({run.range()});
  }
  RangeSet ranges(home.unchanged_ranges);
  for (const Home& next : run.homes()) {
    if (!FollowsBypassedHome(next, home) || next.legacy->listed_boot_id == 0) continue;
    ranges = ranges.Unite(FindCurrentRanges(run, next).Subtract(next.legacy->listed_ranges));
  }
  return ranges;
}

}  // namespace

std::vector<HomeRecord> ConvertLegacyHomes(std::vector<HomeRecord> homes, ByteRange run_range) {
  const auto is_unconverted = [](const HomeRecord& home) {
    return home.IsLegacy() && !home.held_ranges;
  };
  if (std::ranges::none_of(homes, is_unconverted)) return homes;
  const Version floor = std::ranges::min(homes, {}, &HomeRecord::watermark).watermark;
  const bool is_run_logged = std::ranges::any_of(homes, &HomeRecord::is_readable) &&
                             std::ranges::none_of(homes, [](const HomeRecord& home) {
                               return home.bypassed_watermark.has_value();
                             });
  for (HomeRecord& home : homes) {
    if (!is_unconverted(home)) continue;
    if (is_run_logged && home.replacement && home.replacement->base_watermark >= floor) {
      home = {.id = home.id, .disk = home.disk, .watermark = floor, .is_readable = false};
      continue;
    }
    if (home.bypassed_watermark) home.watermark = std::max(floor, *home.bypassed_watermark);
    home.held_ranges = PackRanges({&run_range, 1}, run_range, kSectorSize);
  }
  return homes;
}

void UpdateLegacyContents(Run& run) {
  for (const Home& home : run.homes()) {
    if (!home.legacy) continue;
    const RangeSet ranges = FindCurrentRanges(run, home);
    home.legacy->valid_ranges =
        home.replacement ? ranges.Intersect(home.legacy->listed_ranges) : ranges;
  }
}

Task<Result<>> ListLegacyHome(VolumeContext& volume, RunTable& runs, Run& run, HomeId home_id) {
  const Home home = *run.FindHome(home_id);
  const BootId boot_id = home.status->boot_id;
  RangeSet ranges;
  for (uint64_t offset = run.range().offset; offset < run.range().end();) {
    const ListHomeDataRequest request{
        .home = run.MakeReference(home),
        .range = IntersectRanges(run.range(), {offset, ListHomeDataRequest::kMaxLength})};
    const auto response = co_await volume.CallNode(
        *home.status, boot_id, request,
        MakeSilenceTimeout(kBaseTimeout + volume.host().ToRealDuration(kMaxSpinUpWait)));
    if (!response) {
      runs.HandleHomeError(run, home_id, response.error());
      co_return ForwardError(response);
    }
    for (const ByteRange range : response->written_ranges) ranges.Insert(range);
    offset = request.range.end();
  }
  const Replacement replacement = home.replacement.value_or(Replacement());
  home.legacy->listed_ranges = ranges.Subtract(RangeSet(replacement.absent_ranges))
                                   .Unite(RangeSet(replacement.zeroed_ranges));
  home.legacy->listed_boot_id = boot_id;
  UpdateLegacyContents(run);
  co_return {};
}

const Home* FindAdoptableHome(const RunTable& runs, const Run& run, DiskId disk) {
  // The home, the placeholder and the bypassed home each list the ranges.
  constexpr size_t kCostPerRange = 4;
  const auto home = std::ranges::find_if(run.homes(), [&](const Home& candidate) {
    return candidate.disk == disk && candidate.replacement && !candidate.bypassed_watermark &&
           !candidate.IsOutdated() &&
           runs.CountHeldRanges() +
                   (kCostPerRange * candidate.legacy->valid_ranges.ranges().size()) <
               kMaxHeldRangeCount;
  });
  return home == run.homes().end() ? nullptr : &*home;
}

void AdoptReplacement(RunTable& runs, Run& run, HomeId home_id, Version write_stamp,
                      TimePoint model_time) {
  const Home replacement = *run.FindHome(home_id);
  for (Home& other : run.homes()) {
    if (FollowsBypassedHome(replacement, other)) {
      other.unchanged_ranges = FindCurrentRanges(run, other).ranges();
    }
  }
  const RangeSet invalid_ranges = replacement.held_set.Subtract(replacement.legacy->valid_ranges);
  Home& placeholder = run.AddEmptyHome(runs.AllocateHomeId(), *replacement.status);
  run.BeginPass(placeholder, replacement.watermark, model_time);
  run.CompletePass(placeholder, invalid_ranges);
  run.MakePlaceholder(placeholder, model_time);

  Home& home = *run.FindHome(home_id);
  home.replacement.reset();
  home.legacy.reset();
  home.write_stamp = write_stamp;
  home.is_repair_target = true;
  run.ReleaseRanges(home, invalid_ranges);
}

}  // namespace spindown::manager
