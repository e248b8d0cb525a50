#include "manager/recovery/home_selection.h"

#include <algorithm>
#include <tuple>

namespace spindown::manager {
namespace {

constexpr Duration kRetryDelay = 250ms;
constexpr Duration kReadTimeout = 5s;

auto RankHome(const Home& home) {
  const DiskStatus& disk = *home.status;
  return std::tuple(home.is_readable, !disk.is_removed, !home.is_damaged,
                    !disk.IsLost() || disk.view.may_return, home.watermark, !disk.IsLost(),
                    disk.IsAvailable());
}

Task<bool> ConfirmWatermark(VolumeContext& volume, RunTable& runs, Run& run, const Home& home) {
  const HomeId home_id = home.id;
  const auto response =
      co_await volume.CallNode(*home.status, home.status->boot_id,
                               ReadHomeRequest{.home = run.MakeReference(home)}, kReadTimeout);
  // The first request after a boot times out while the disk spins up.
  if (!response && !HasError(response, ErrorCode::kTimeout)) {
    runs.HandleHomeError(run, home_id, response.error());
  }
  co_return response.has_value();
}

}  // namespace

Task<> KeepNewestHome(VolumeContext& volume, RunTable& runs, Run& run) {
  const auto has_data = [](const Home& home) {
    return home.is_readable || home.replacement || home.bypassed_watermark;
  };
  ScopedCount wait;
  while (std::ranges::count_if(run.homes(), has_data) > 1) {
    Home& newest = *std::ranges::max_element(run.homes(), {}, RankHome);
    if (!newest.is_readable || newest.status->is_removed) co_return;  // So is every other home.
    const HomeId newest_id = newest.id;
    if (newest.IsOutdated()) {
      runs.InvalidateHome(run, newest);
    } else if (!newest.status->IsAvailable()) {
      wait = volume.waits().BeginWait(WaitReason::kReadSource, newest.disk);
    } else if (co_await ConfirmWatermark(volume, runs, run, newest)) {
      for (Home& home : run.homes()) {
        if (has_data(home) && home.id != newest_id) runs.InvalidateHome(run, home);
      }
      co_return;
    }
    co_await volume.clock().SleepFor(kRetryDelay);
  }
}

}  // namespace spindown::manager
