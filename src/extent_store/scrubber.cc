#include "extent_store/scrubber.h"

#include <algorithm>

#include "base/byte_ranges.h"

namespace spindown {
namespace {

constexpr IoContext kContext{.extends_idle_timeout = false, .is_verification = true};
// In model time.
constexpr Duration kProgressInterval = 3s;
constexpr uint64_t kSearchSize = 32 * kMiB;

bool IsStored(const LocalHome& home) { return home.stage == LocalHome::Stage::kStored; }

}  // namespace

Scrubber::Scrubber(ScrubberOptions options) : options_(std::move(options)) {
  if (options_.schedule.is_enabled()) tasks_.Spawn(RunLoop());
  tasks_.Spawn(ReportDamage());
}

std::optional<WallTime> Scrubber::GetOldestVerificationTime() const {
  if (!options_.disk.is_mounted()) return std::nullopt;
  const auto [oldest_time, newest_time] = options_.disk.table().GetVerificationTimes();
  const WallTime now = GetWallTime();
  return newest_time > now ? ScrubSchedule::kInvalidTime : std::min(now, oldest_time);
}

void Scrubber::InvalidateFutureTimes() {
  HomeDisk& disk = options_.disk;
  const WallTime now = GetWallTime();
  if (!disk.is_mounted() || disk.table().GetVerificationTimes().newest <= now) return;
  for (const auto& [key, home] : disk.homes()) {
    if (home->entry.scrub.verified_time <= now) continue;
    home->entry.scrub.verified_time = ScrubSchedule::kInvalidTime;
    disk.UpdateEntry(*home);
  }
}

bool Scrubber::IsUrgent(const LocalHome& home) const {
  return options_.schedule.IsUrgent(home.entry.scrub.verified_time, GetWallTime());
}

bool Scrubber::CanScrub(const LocalHome& home) const {
  const VersionedDevice& device = options_.disk.device();
  return !home.is_dropped && IsSpinning(device.GetState()) &&
         (!device.TakesAppends() || IsUrgent(home));
}

LocalHomePtr Scrubber::SelectHome() const {
  LocalHomePtr oldest;
  WallTime newest_time;
  double total_size = 0;
  const WallTime now = GetWallTime();
  const auto get_rank = [&](const LocalHome& home) {
    const WallTime time = home.entry.scrub.verified_time;
    return std::pair(!options_.schedule.IsDue(time, now), time);
  };
  for (const auto& [key, home] : options_.disk.homes()) {
    if (!IsStored(*home)) continue;
    if (!oldest || get_rank(*home) < get_rank(*oldest)) oldest = home;
    newest_time = std::max(newest_time, home->entry.scrub.verified_time);
    total_size += static_cast<double>(home->entry.run.length);
  }
  if (!oldest) return nullptr;
  // Homes of equal age are spread over the target age, instead of all becoming due at once.
  const HomeEntry& entry = oldest->entry;
  const bool is_due = entry.scrub.scrubbed_size > 0 ||
                      options_.schedule.IsDue(entry.scrub.verified_time, now) ||
                      now - newest_time >= options_.schedule.GetTargetAge() *
                                               (static_cast<double>(entry.run.length) / total_size);
  return is_due ? oldest : nullptr;
}

Task<> Scrubber::RunLoop() {
  while (true) {
    co_await options_.runtime.model_clock.SleepFor(ScrubSchedule::kPollInterval);
    InvalidateFutureTimes();
    if (!IsSpinning(options_.disk.device().GetState()) || !co_await options_.disk.Mount()) continue;
    for (size_t count = options_.disk.homes().size(); count > 0; --count) {
      const LocalHomePtr home = SelectHome();
      if (!home || !co_await ScrubHome(*home)) break;
    }
  }
}

Task<bool> Scrubber::ScrubHome(LocalHome& home) {
  Clock& clock = options_.runtime.model_clock;
  ScrubProgress& progress = home.entry.scrub;
  for (TimePoint store_time = clock.GetTime(); CanScrub(home);) {
    const TimePoint start_time = clock.GetTime();
    if (progress.scrubbed_size == 0) progress.start_time = GetWallTime();
    if (!co_await ScrubNextRange(home)) break;
    const Duration read_time = clock.GetTime() - start_time;

    const bool is_complete = progress.scrubbed_size == home.entry.run.length;
    if (is_complete) {
      options_.runtime.probes.RecordHit("extent_store.home_scrubbed");
      progress = {.verified_time = progress.start_time, .damaged_range = progress.damaged_range};
    }
    options_.disk.UpdateEntry(home);
    if (is_complete || clock.GetTime() >= store_time + kProgressInterval) {
      if (!co_await StoreProgress()) break;
      store_time = clock.GetTime();
    }
    if (is_complete) co_return true;
    if (!options_.disk.device().IsIdle() && !IsUrgent(home)) {
      co_await clock.SleepFor(ScrubSchedule::GetBusyPause(read_time));
    }
  }
  co_return false;
}

Task<Result<>> Scrubber::ScrubNextRange(LocalHome& home) {
  HomeDisk& disk = options_.disk;
  const ByteRange run = home.entry.run;
  ByteRange range =
      IntersectRanges(run, {run.offset + home.entry.scrub.scrubbed_size, kSearchSize});
  const auto written_ranges = co_await disk.FindWrittenRanges(home, range, kContext);
  if (!written_ranges) co_return ForwardError(written_ranges);

  const uint64_t max_size = disk.device().IsIdle() ? kMaxReadSize : ScrubSchedule::kBusyReadSize;
  uint64_t size = 0;
  for (const ByteRange written : *written_ranges) {
    const uint64_t length = std::min(written.length, max_size - size);
    size += length;
    if (size < max_size) continue;
    range = MakeRange(range.offset, written.offset + length);
    break;
  }
  if (const Result<> verified = co_await disk.VerifyPages(home, range, kContext); !verified) {
    co_return verified;
  }
  if (!CanScrub(home)) co_return {};
  if (size > 0) {
    const auto damaged_ranges = co_await disk.FindDamage(home, range, kContext);
    if (!damaged_ranges) co_return ForwardError(damaged_ranges);
    for (const ByteRange damaged : *damaged_ranges) disk.RecordDamage(home, damaged);
  }
  if (range.end() == run.end()) {
    if (const Result<> repaired = co_await disk.RepairMetadata(kContext); !repaired) {
      co_return repaired;
    }
  }
  home.entry.scrub.scrubbed_size += range.length;
  for (uncounted_size_ += size; uncounted_size_ >= kMiB; uncounted_size_ -= kMiB) {
    options_.runtime.probes.RecordHit("extent_store.mebibyte_scrubbed");
  }
  co_return {};
}

Task<Result<>> Scrubber::StoreProgress() {
  if (!IsSpinning(options_.disk.device().GetState())) co_return {};
  HomeTable& table = options_.disk.table();
  co_return co_await (table.units().CountUnsavedPages() > 0 ? table.Checkpoint(kContext)
                                                            : table.Commit(kContext));
}

Task<> Scrubber::ReportDamage() {
  HomeDisk& disk = options_.disk;
  while (true) {
    std::vector<std::pair<HomeKey, ByteRange>> reports;
    for (const auto& [key, home] : disk.homes()) {
      const ByteRange range = home->entry.scrub.damaged_range;
      if (range.length > 0) reports.emplace_back(key, range);
    }
    if (reports.empty()) {
      co_await disk.damage_recorded().Wait();
      continue;
    }
    bool has_failed = false;
    for (const auto& [key, range] : reports) {
      const Result<> reported = co_await options_.report_damage(key, range);
      has_failed |= !reported;
      if (!reported || !disk.homes().contains(key)) continue;
      options_.runtime.probes.RecordHit("extent_store.damage_reported");
      LocalHome& home = *disk.homes().at(key);
      if (home.entry.scrub.damaged_range == range) home.entry.scrub.damaged_range = {};
      disk.UpdateEntry(home);
    }
    // `status` counts a damaged home until its report arrives, so only a retry is delayed.
    if (!has_failed) continue;
    co_await options_.runtime.model_clock.WaitFor(disk.damage_recorded(),
                                                  ScrubSchedule::kPollInterval);
  }
}

}  // namespace spindown
