#include "manager/recovery/home_selection.h"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

namespace spindown::manager {
namespace {

constexpr Duration kRetryDelay = 250ms;
constexpr Duration kReadTimeout = 5s;

auto RankHome(const Home& home) {
  const DiskStatus& disk = *home.status;
  return std::tuple(home.is_readable && !home.IsOutdated(), !disk.is_removed, !home.is_damaged,
                    !disk.IsLost() || disk.view.may_return, home.watermark, !disk.IsLost(),
                    disk.IsAvailable());
}

bool NeedsSelection(const Run& run) {
  return std::ranges::count_if(run.homes(), &Home::HasData) > 1;
}

// Returns null if no home of `run` needs a confirmation, or can give one.
const Home* FindNewestHome(const RunTable& runs, const Run& run) {
  if (!NeedsSelection(run) && runs.snapshot_versions().empty()) return nullptr;
  const Home& newest = *std::ranges::max_element(run.homes(), {}, RankHome);
  return newest.is_readable && !newest.IsOutdated() && !newest.status->is_removed ? &newest
                                                                                  : nullptr;
}

// The right files of an outdated home can return with writes that no other copy has.
bool AwaitsConsent(const VolumeRecord& record, const Run& run) {
  const auto has_unique_writes = [&](const Home& home) {
    RangeSet ranges = run.GetHeldRanges(home);
    for (const Home& other : run.homes()) {
      if (other.TakesReclaim() && !other.status->is_removed && other.watermark >= home.watermark) {
        ranges = ranges.Subtract(run.GetHeldRanges(other));
      }
    }
    return !ranges.empty();
  };
  return NeedsSelection(run) && std::ranges::any_of(run.homes(), [&](const Home& home) {
           return home.IsOutdated() && !home.IsAbandoned(record) && has_unique_writes(home);
         });
}

Task<> ConfirmWatermark(VolumeContext& volume, RunTable& runs, Run& run, const Home& home,
                        KeptHome& kept) {
  const ListHomeDataRequest request{.home = run.MakeReference(home),
                                    .range = {run.range().offset, kSectorSize}};
  const auto response =
      co_await volume.CallNode(*home.status, home.status->boot_id, request, kReadTimeout);
  if (response) {
    kept = {&home, response->store_version};
  } else if (HasError(response, ErrorCode::kStaleHome)) {
    runs.MarkOutdated(*run.FindHome(home.id));            // No log has what the other homes lack.
  } else if (!HasError(response, ErrorCode::kTimeout)) {  // As while the disk spins up.
    runs.HandleHomeError(run, home.id, response.error());
  }
}

// Until the recovery starts the repair, no home is added, removed or moved.
Task<bool> ConfirmNewestHomes(VolumeContext& volume, RunTable& runs,
                              std::vector<KeptHome>& kept_homes) {
  kept_homes.assign(runs.size(), {});
  TaskScope confirmations;
  for (size_t index = 0; index < kept_homes.size(); ++index) {
    if (const Home* const newest = FindNewestHome(runs, runs[index])) {
      confirmations.Spawn(ConfirmWatermark(volume, runs, runs[index], *newest, kept_homes[index]));
    }
  }
  co_await confirmations.Join();
  co_return std::ranges::equal(runs, kept_homes, [&](const Run& run, const KeptHome& kept) {
    // The confirmation can have found the only readable home outdated.
    return FindNewestHome(runs, run) == kept.home && !AwaitsConsent(volume.record(), run);
  });
}

// Two partial homes can differ in the lost records, so the newer one keeps their common ranges.
void RemoveOverlaps(Run& run) {
  for (Home& home : run.homes()) {
    for (const Home& other : run.homes()) {
      if (home.IsPartial() && other.TakesReclaim() && other.watermark > home.watermark &&
          other.HasConfirmedWatermark() && !other.status->IsLost()) {
        run.ReleaseRanges(home, run.GetHeldRanges(other));
      }
    }
  }
}

void InvalidateOtherHomes(RunTable& runs, Run& run) {
  if (!NeedsSelection(run)) return;
  const Home* const newest = FindNewestHome(runs, run);
  for (Home& home : run.homes()) {
    if (newest == nullptr ? home.is_readable && home.IsOutdated()
                          : home.HasData() && &home != newest) {
      runs.InvalidateHome(run, home);
    }
  }
  if (newest == nullptr) RemoveOverlaps(run);
}

}  // namespace

Task<bool> KeepNewestHomes(VolumeContext& volume, RunTable& runs, std::function<bool()> has_consent,
                           std::function<bool(std::span<const KeptHome>)> accepts_homes) {
  std::vector<KeptHome> kept_homes;
  for (std::vector<ScopedCount> waits; has_consent();) {
    const std::vector<ScopedCount> previous_waits = std::exchange(waits, {});
    bool is_ready = true;
    for (const Run& run : runs) {
      is_ready &= !AwaitsConsent(volume.record(), run);
      const Home* const newest = FindNewestHome(runs, run);
      if (newest == nullptr || newest->status->IsAvailable()) continue;
      waits.push_back(volume.waits().BeginWait(WaitReason::kReadSource, newest->disk));
    }
    if (is_ready && waits.empty() && co_await ConfirmNewestHomes(volume, runs, kept_homes) &&
        has_consent() && accepts_homes(kept_homes)) {
      for (Run& run : runs) InvalidateOtherHomes(runs, run);
      co_return true;
    }
    co_await volume.clock().SleepFor(kRetryDelay);
  }
  co_return false;
}

}  // namespace spindown::manager
