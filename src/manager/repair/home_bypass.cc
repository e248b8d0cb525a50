#include "manager/repair/home_bypass.h"

#include <algorithm>
#include <utility>

namespace spindown::manager {
namespace {

// These leave time for a long reclaim before the backlog delays writes or boots servers.
constexpr double kMaxBacklogFraction = 0.25;
constexpr uint64_t kMaxPinnedLogDivisor = 8;
constexpr Duration kMaxPendingAge = 1h;  // Model time.
constexpr Duration kConfirmTimeout = 5s;

}  // namespace

void HomeBypass::StartDueBypasses() {
  for (size_t index = 0; index < runs_.size(); ++index) {
    for (const Home& home : runs_[index].homes()) {
      if (home.status->IsLost() && !active_runs_.contains(index) && IsDue(runs_[index], home) &&
          FindRemainingHome(index, home.id) != nullptr) {
        tasks_.Spawn(BypassHome(index, home.id));
      }
    }
  }
}

bool HomeBypass::IsDue(const Run& run, const Home& home) const {
  const uint64_t max_size = volume_.host().cluster.min_log_capacity() / kMaxPinnedLogDivisor;
  // Age alone is no reason to make the last intact home of a sector depend on a replacement.
  const bool is_old = volume_.model_clock().GetTime() - home.pending_since >= kMaxPendingAge &&
                      run.HasVerifiedHome();
  return run.HasPendingData(home) &&
         (pressure_.IsReclaimForced(run, home) || runs_.backlog().data_size >= max_size ||
          pressure_.GetBacklogFraction() >= kMaxBacklogFraction || is_old);
}

const Home* HomeBypass::FindRemainingHome(size_t run_index, HomeId home_id) const {
  Run& run = runs_[run_index];
  // A catch-up can overwrite units while no home is readable to preserve them from.
  if (!run.is_internal() && !runs_.snapshot_versions().empty()) return nullptr;
  const Home* const home = run.FindHome(home_id);
  if (home == nullptr || home->bypassed_watermark) return nullptr;
  const bool is_eligible = home->is_readable || run.HoldsTruncatedWrites(*home);
  if (!is_eligible || home->is_leaving || !home->status->IsLost() ||
      runs_.IsDesired(run_index, *home)) {
    return nullptr;
  }
  const auto takes_reclaim = [&](DiskId disk) {
    return std::ranges::any_of(
        run.homes(), [&](const Home& other) { return other.disk == disk && other.TakesReclaim(); });
  };
  const auto has_later_writes = [&](const Home& other) {
    return other.replacement && other.replacement->base_watermark <= home->watermark &&
           other.watermark > home->watermark && other.status->IsAvailable() && other.TakesReclaim();
  };
  if (!std::ranges::all_of(volume_.record().runs[run_index].disks, takes_reclaim) ||
      std::ranges::none_of(run.homes(), has_later_writes)) {
    return nullptr;
  }
  // Its damage cannot be repaired without `home`, which stays listed as the source of those
  // sectors.
  const auto remaining = std::ranges::find_if(run.homes(), [](const Home& other) {
    return other.HasConfirmedWatermark() && !other.is_leaving && other.status->IsAvailable();
  });
  return remaining == run.homes().end() ? nullptr : &*remaining;
}

Task<> HomeBypass::BypassHome(size_t run_index, HomeId home_id) {
  active_runs_.insert(run_index);
  const Semaphore::Permit permit = co_await commit_slots_.Acquire();
  co_await CommitBypass(run_index, home_id);
  active_runs_.erase(run_index);
}

Task<> HomeBypass::CommitBypass(size_t run_index, HomeId home_id) {
  const auto find_node = [&] {
    const Home* const remaining = FindRemainingHome(run_index, home_id);
    return remaining == nullptr ? 0 : remaining->disk.node;
  };
  const NodeId node_id = find_node();
  if (node_id == 0) co_return;
  const auto is_permitted = [&] { return find_node() == node_id; };
  const auto node = co_await GetRecord<NodeRecord>(volume_.host().metadata, node_id);
  Run& run = runs_[run_index];
  if (!node || node->record.power_state != NodePowerState::kOn || !is_permitted()) co_return;
  // The view can predate a crash of the remaining home's node.
  const Home& remaining = *FindRemainingHome(run_index, home_id);
  const ReadHomeRequest request{.home = run.MakeReference(remaining)};
  if (!co_await volume_.CallNode(*remaining.status, node->record.boot_id, request,
                                 kConfirmTimeout) ||
      !is_permitted() || std::exchange(run.FindHome(home_id)->has_writer, true)) {
    co_return;
  }
  HomeChange change{.run_index = run_index,
                    .home = home_id,
                    .is_bypass = true,
                    .comparisons = {{MakeKey<NodeRecord>(node_id), node->revision}},
                    .is_permitted = is_permitted};
  const bool is_readable = co_await committer_.CommitHomeChange(std::move(change));
  run.FindHome(home_id)->has_writer = false;
  if (!is_readable && is_permitted()) {
    volume_.RecordProbe("manager.home_bypassed");
    run.BypassHome(*run.FindHome(home_id));
  }
  committer_.RequestCommit();
}

}  // namespace spindown::manager
