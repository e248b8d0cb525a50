#include "manager/repair/home_dropper.h"

#include <algorithm>
#include <utility>

#include "metadata/copy_rule.h"

namespace spindown::manager {
namespace {

constexpr Duration kRetryDelay = 2s;
constexpr Duration kMaxBackoff = 1min;
constexpr Duration kWriterPollInterval = 100ms;
constexpr Duration kReadTimeout = 5s;

bool IsAnyDraining(std::span<const Stored<NodeRecord>> nodes) {
  return std::ranges::any_of(nodes, [](const Stored<NodeRecord>& node) {
    return node.record.power_state == NodePowerState::kDraining;
  });
}

}  // namespace

void HomeDropper::StartDrops(bool is_copying) {
  for (size_t index = 0; index < runs_.size(); ++index) {
    if (active_runs_.contains(index)) continue;
    Run& run = runs_[index];
    // Only an earlier manager can have left a mark.
    for (Home& home : run.homes()) home.is_leaving = false;
    if (!HasReplacedHome(index)) continue;
    const std::vector<DiskId>& disks = volume_.record().runs[index].disks;
    // A lost home pins the logs, so it goes first and is never deferred.
    const Home& home = *std::ranges::max_element(run.homes(), {}, [&](const Home& candidate) {
      return std::pair(candidate.is_readable && std::ranges::count(disks, candidate.disk) == 0,
                       candidate.status->IsLost());
    });
    const bool needs_boot = std::ranges::any_of(
        disks, [&](DiskId disk) { return !volume_.host().cluster.GetDisk(disk).IsNodeRunning(); });
    if (is_copying && needs_boot && !home.status->IsLost()) continue;
    tasks_.Spawn(DropHome({.run_index = index,
                           .home = home.id,
                           .source_node = {home.disk.node},
                           .desired_disks = disks}));
  }
}

bool HomeDropper::HasReplacedHome(size_t run_index) const {
  const Run& run = runs_[run_index];
  const std::vector<DiskId>& disks = volume_.record().runs[run_index].disks;
  const size_t readable_count = std::ranges::count_if(run.homes(), &Home::is_readable);
  return readable_count > disks.size() && std::ranges::all_of(disks, [&](DiskId disk) {
           const Home* const home = run.FindReadableHome(disk);
           return home != nullptr && !home->status->HasFailed();
         });
}

bool HomeDropper::IsCurrent(const Drop& drop) const {
  const Home* const home = runs_[drop.run_index].FindHome(drop.home);
  return home != nullptr && home->is_readable &&
         drop.desired_disks == volume_.record().runs[drop.run_index].disks &&
         HasReplacedHome(drop.run_index);
}

bool HomeDropper::KeepsPoweredHome(const Drop& drop) const {
  for (size_t index = 0; index < drop.nodes.size(); ++index) {
    if (drop.nodes[index].record.power_state == NodePowerState::kOn &&
        volume_.host().cluster.GetDisk(drop.desired_disks[index]).IsNodeRunning()) {
      return true;
    }
  }
  return !IsAnyDraining(drop.nodes) && !GetHome(drop).status->IsAvailable();
}

Result<> HomeDropper::CheckRule(const Drop& drop, bool is_confirmation_assumed) const {
  std::vector<RemainingHome> remaining_homes;
  for (size_t index = 0; index < drop.nodes.size(); ++index) {
    const Home& home = *runs_[drop.run_index].FindReadableHome(drop.desired_disks[index]);
    RemainingHome& remaining = remaining_homes.emplace_back(home, drop.nodes[index].record);
    remaining.home.is_damaged |= !home.damaged_ranges.empty();
    if (is_confirmation_assumed) {
      remaining.confirmed_boot_id = remaining.node.boot_id;
    } else if (drop.confirmed_boot_ids.contains(home.id) && !home.status->IsLost()) {
      remaining.confirmed_boot_id = drop.confirmed_boot_ids.at(home.id);
    }
  }
  const DiskStatus& source = *GetHome(drop).status;
  const OffState& off_state = drop.source_node.off_state;
  const bool is_source_lost = source.IsLost() || off_state.is_lost ||
                              std::ranges::count(off_state.failed_disks, source.id.index) > 0;
  return CheckHomeDrop({.replica_count = static_cast<uint32_t>(drop.desired_disks.size()),
                        .remaining_homes = remaining_homes,
                        .source_node = drop.source_node,
                        .is_source_lost = is_source_lost});
}

Task<> HomeDropper::DropHome(Drop drop) {
  active_runs_.insert(drop.run_index);
  bool is_dropped = false;
  if (co_await RefreshNodes(drop)) {
    // The HomeReconciler removes no home that is leaving.
    GetHome(drop).is_leaving = true;
    co_await committer_.Commit();
    ChangeSignal::Subscription changes(volume_.conditions_changed(), volume_.clock());
    for (Duration backoff{};; backoff = std::min(backoff + kRetryDelay, kMaxBackoff)) {
      co_await ConfirmRemainingHomes(drop);
      if (!co_await RefreshNodes(drop)) {
        volume_.RecordProbe("manager.home_drop_cancelled");
        GetHome(drop).is_leaving = false;
        SetDropPending(GetHome(drop), false);
        committer_.RequestCommit();
        break;
      }
      is_dropped = co_await CommitDrop(drop);
      if (is_dropped) break;
      co_await volume_.clock().SleepFor(kRetryDelay);
      co_await changes.WaitFor(backoff);
    }
  }
  if (!is_dropped) co_await volume_.clock().SleepFor(kRetryDelay);
  active_runs_.erase(drop.run_index);
  if (is_dropped) volume_.conditions_changed().Notify();
}

// The views can be too old to show a mark, a boot or a drain, so this reads the metadata store.
Task<bool> HomeDropper::RefreshNodes(Drop& drop) {
  auto source = co_await GetRecord<NodeRecord>(volume_.host().metadata, drop.source_node.id);
  if (!source) co_return false;
  drop.source_node = std::move(source->record);
  drop.nodes.clear();
  for (const DiskId disk : drop.desired_disks) {
    auto node = co_await GetRecord<NodeRecord>(volume_.host().metadata, disk.node);
    if (!node) co_return false;
    drop.nodes.push_back(*std::move(node));
  }
  // A mark must not block a power-off that the home itself could permit.
  co_return IsCurrent(drop) && (KeepsPoweredHome(drop) || !IsAnyDraining(drop.nodes)) &&
      CheckRule(drop, /*is_confirmation_assumed=*/true);
}

Task<> HomeDropper::ConfirmRemainingHomes(Drop& drop) {
  Run& run = runs_[drop.run_index];
  for (const DiskId disk : drop.desired_disks) {
    const Home* const home = run.FindReadableHome(disk);
    if (home == nullptr || !home->status->IsAvailable()) continue;
    const HomeId home_id = home->id;
    const BootId boot_id = home->status->boot_id;
    const auto response = co_await volume_.CallNode(
        *home->status, boot_id,
        ReadHomeRequest{.home = run.MakeReference(*home), .priority = IoPriority::kBackground},
        kReadTimeout);
    drop.confirmed_boot_ids[home_id] = response ? boot_id : 0;
    // The first request after a boot times out while the disk spins up.
    if (!response && !HasError(response, ErrorCode::kTimeout)) {
      runs_.HandleHomeError(run, home_id, response.error());
    }
  }
}

Task<bool> HomeDropper::CommitDrop(const Drop& drop) {
  const auto is_permitted = [&] {
    return IsCurrent(drop) && KeepsPoweredHome(drop) &&
           CheckRule(drop, /*is_confirmation_assumed=*/false);
  };
  const Semaphore::Permit permit = co_await commit_slots_.Acquire();
  SetDropPending(GetHome(drop), is_permitted());
  while (is_permitted() && GetHome(drop).has_writer) {
    co_await volume_.clock().SleepFor(kWriterPollInterval);
  }
  if (!is_permitted()) {
    volume_.RecordProbe("manager.home_drop_awaits_verification");
    co_return false;
  }
  HomeChange change{.run_index = drop.run_index, .home = drop.home, .is_permitted = is_permitted};
  for (const Stored<NodeRecord>& node : drop.nodes) {
    change.comparisons.push_back({MakeKey<NodeRecord>(node.record.id), node.revision});
  }
  GetHome(drop).has_writer = true;  // Excludes reclaim and repair.
  const bool is_listed = co_await committer_.CommitHomeChange(std::move(change));
  GetHome(drop).has_writer = false;
  if (is_listed) co_return false;
  runs_[drop.run_index].RemoveHome(drop.home);
  committer_.RequestCommit();  // Truncates the records that only this home lacked.
  co_return true;
}

void HomeDropper::SetDropPending(Home& home, bool is_pending) {
  if (std::exchange(home.is_reserved, is_pending) && !is_pending) {
    volume_.reclaim_requested().Notify();
  }
}

}  // namespace spindown::manager
