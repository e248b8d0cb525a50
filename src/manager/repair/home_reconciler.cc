#include "manager/repair/home_reconciler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>
#include <vector>

#include "metadata/copy_rule.h"

namespace spindown::manager {
namespace {

constexpr size_t kMaxCopiesPerVolume = 8;
constexpr Duration kMinRetryDelay = 2s;
constexpr Duration kMaxRetryDelay = 1min;

size_t CountReadableCopies(const Run& run) {
  return CountCopies(
      run.homes(), [](const Home& home) { return home.is_readable && !home.status->HasFailed(); });
}

// A leaving home is no copy: its drop may already be stored by a commit with an unknown outcome.
bool IsTrusted(const Home& home) {
  return home.is_readable && !home.is_leaving && !home.is_damaged && !home.status->HasFailed() &&
         (home.watermark == Version{} || home.verified_boot_id >= home.status->unplanned_boot_id);
}

bool HasTrustedHomes(const Run& run, std::span<const DiskId> disks) {
  return std::ranges::all_of(disks, [&](DiskId disk) {
    const Home* const home = run.FindReadableHome(disk);
    return home != nullptr && IsTrusted(*home);
  });
}

// Removes the homes of `run` that are not being written or dropped, and satisfy `is_obsolete`.
template <typename Predicate>
void RemoveHomes(Run& run, Predicate is_obsolete) {
  for (size_t index = run.homes().size(); index-- > 0;) {
    const Home& home = run.homes()[index];
    if (!home.has_writer && !home.is_leaving && is_obsolete(home)) run.RemoveHome(home.id);
  }
}

bool HasReplacementOn(const Run& run, DiskId disk) {
  return std::ranges::any_of(run.homes(), [&](const Home& home) {
    return home.disk == disk && home.replacement && !home.bypassed_watermark;
  });
}

// Returns null unless exactly one home of `run` can be read now.
DiskStatus* FindOnlySource(const Run& run) {
  const auto is_source = [](const Home& home) {
    return home.is_readable && home.status->IsAvailable();
  };
  if (std::ranges::count_if(run.homes(), is_source) != 1) return nullptr;
  return std::ranges::find_if(run.homes(), is_source)->status;
}

}  // namespace

Task<> HomeReconciler::RunLoop() {
  ChangeSignal::Subscription changes(volume_.conditions_changed(), volume_.clock());
  while (true) {
    bool is_converged = true;
    for (size_t index = 0; index < runs_.size(); ++index) {
      NormalizeHomes(index);
      is_converged &= runs_[index].homes().size() == volume_.record().runs[index].disks.size();
    }
    is_converged &= !StartCopies();
    bypass_.StartDueBypasses();
    dropper_.StartDrops(/*is_copying=*/!active_targets_.empty());
    committer_.CommitChangedHomes();
    co_await (is_converged ? changes.Wait() : changes.WaitFor(kMinRetryDelay));
  }
}

// Until a home in a second rack replaces it, an unreadable home keeps new writes in a log pair.
// Only a placement within the rack of the other homes permits a run in that rack alone.
bool HomeReconciler::IsNeededForTwoRacks(size_t run_index, const Home& home) const {
  const FailureDomainMap& domains = volume_.host().cluster.domains();
  const std::vector<RunState>& stored_runs = committer_.stored_state().runs;
  std::vector<NodeId> other_nodes;
  for (const Home& other : runs_[run_index].homes()) {
    // A new home is removed again if the commit that lists it fails.
    const bool is_stored =
        run_index < stored_runs.size() &&
        std::ranges::count(stored_runs[run_index].homes, other.id, &HomeRecord::id) > 0;
    if (other.id == home.id || other.is_leaving || other.bypassed_watermark || !is_stored) continue;
    other_nodes.push_back(other.disk.node);
  }
  if (domains.SpansTwoDomains(other_nodes)) return false;
  const auto is_in_second_rack = [&](DiskId disk) {
    return !other_nodes.empty() && domains.AreSeparate(other_nodes.front(), disk.node);
  };
  return is_in_second_rack(home.disk) &&
         std::ranges::any_of(volume_.record().runs[run_index].disks, is_in_second_rack);
}

void HomeReconciler::NormalizeHomes(size_t run_index) {
  Run& run = runs_[run_index];
  for (Home& home : run.homes()) {
    if (home.HasData() && home.status->is_removed) runs_.InvalidateHome(run, home);
    // This follows an interrupted catch-up.
    if (home.bypassed_watermark && !home.has_writer) run.BypassHome(home);
  }
  const std::vector<DiskId>& disks = volume_.record().runs[run_index].disks;
  // While a run lacks copies, an unreadable home keeps its new writes in two logs.
  RemoveHomes(run, [&](const Home& home) {
    if (home.bypassed_watermark &&
        !HasLaterWrites(run.homes(), home, std::mem_fn(&Home::HasData))) {
      return home.unchanged_ranges.empty() || run.HasVerifiedHome();
    }
    if (home.replacement && runs_.IsDesired(run_index, home)) return false;
    // Together these are a copy, and possibly the only one in a second rack.
    if (home.bypassed_watermark || run.HoldsTruncatedWrites(home)) {
      return HasTrustedHomes(run, disks);
    }
    return !home.is_readable && CountCopies(run.homes(), IsTrusted) >= disks.size() &&
           !IsNeededForTwoRacks(run_index, home);
  });
  run.SortHomes(disks);
}

bool HomeReconciler::HasLostHome(size_t run_index) const {
  const size_t copy_count = CountCopies(runs_[run_index].homes(), [](const Home& home) {
    return home.is_readable && !home.status->IsLost();
  });
  return copy_count < volume_.record().runs[run_index].disks.size();
}

bool HomeReconciler::AwaitsReturn(size_t run_index) const {
  // With a snapshot no home is bypassed, so only the copy can unpin the logs.
  if (!runs_.snapshot_versions().empty()) return false;
  // Nor is a replacement.
  const auto is_lost_replacement = [&](const Home& home) {
    return runs_[run_index].HoldsTruncatedWrites(home) && home.status->IsLost();
  };
  if (std::ranges::any_of(runs_[run_index].homes(), is_lost_replacement) &&
      pressure_.AreWritesDelayed()) {
    return false;
  }
  const auto may_return = [&](const Home& home) {
    return (home.is_readable || home.bypassed_watermark) && !home.replacement &&
           home.status->view.may_return && !runs_.IsDesired(run_index, home);
  };
  const auto is_copy = [&](const Home& home) {
    return may_return(home) ||
           (home.IsVerified() && !home.status->IsLost() && runs_.IsDesired(run_index, home));
  };
  return CountCopies(runs_[run_index].homes(), is_copy) >=
         volume_.record().runs[run_index].disks.size();
}

bool HomeReconciler::StartCopies() {
  // Runs with the fewest copies come first. The targets of a run rotate after a failure, and one
  // that needs a replacement precedes a copy.
  std::vector<std::tuple<size_t, size_t, std::pair<bool, bool>, DiskId>> missing_homes;
  for (size_t index = 0; index < runs_.size(); ++index) {
    Run& run = runs_[index];
    const Home* const bypassed = copier_.FindHomeToCatchUp(run);
    if (bypassed != nullptr && IsRunIdle(index) && HasCopySlot(*bypassed->status)) {
      tasks_.Spawn(
          RunStep(index, bypassed->disk,
                  CopyInSlot(bypassed->disk, nullptr, copier_.CatchUpHome(run, bypassed->id))));
    }
    for (const DiskId disk : volume_.record().runs[index].disks) {
      if (run.FindReadableHome(disk) != nullptr) continue;
      runs_.AddDesiredDisk(disk);
      const auto copy = copy_states_.find(index);
      const std::pair rank(copy != copy_states_.end() && disk <= copy->second.failed_target,
                           HasReplacementOn(run, disk));
      missing_homes.emplace_back(CountReadableCopies(run), index, rank, disk);
    }
  }
  std::ranges::sort(missing_homes);
  for (const auto& [readable_count, index, rank, disk] : missing_homes) {
    if (IsRunIdle(index)) StartCopy(index, volume_.host().cluster.GetDisk(disk));
  }
  return !missing_homes.empty();
}

bool HomeReconciler::IsRunIdle(size_t run_index) const {
  const auto copy = copy_states_.find(run_index);
  return copy == copy_states_.end() ||
         (!copy->second.is_active && volume_.clock().GetTime() >= copy->second.retry_time);
}

void HomeReconciler::StartCopy(size_t run_index, DiskStatus& target) {
  const Run& run = runs_[run_index];
  HomeId replacement_id = 0;
  for (const Home& home : run.homes()) {
    if (home.disk != target.id || home.IsBypassedReplacement()) continue;
    const Home* const source = run.FindReplacement(home);
    const bool can_catch_up = source != nullptr && !source->status->IsLost() &&
                              !source->IsOutdated() && !home.IsOutdated();
    if (can_catch_up || (home.replacement && home.IsOutdated())) return;
    if (home.replacement) replacement_id = home.id;
  }
  if (replacement_id == 0 && can_use_replacements_ && HasLostHome(run_index)) {
    if (target.IsLost()) return;
    tasks_.Spawn(RunStep(run_index, target.id, AddReplacement(run_index, target)));
  } else if (CanStartCopy(run, target) && (replacement_id == 0 || !AwaitsReturn(run_index))) {
    Task<Result<>> copy = replacement_id != 0 ? FillReplacement(run_index, replacement_id)
                                              : AddAndFillHome(run_index, target);
    tasks_.Spawn(
        RunStep(run_index, target.id, CopyInSlot(target.id, FindOnlySource(run), std::move(copy))));
  }
}

bool HomeReconciler::HasCopySlot(const DiskStatus& target) const {
  return active_targets_.size() < kMaxCopiesPerVolume && !active_targets_.contains(target.id);
}

bool HomeReconciler::CanStartCopy(const Run& run, const DiskStatus& target) const {
  if (!target.IsAvailable() || !HasCopySlot(target) || copier_.FindHomeToCatchUp(run) != nullptr) {
    return false;
  }
  // Consecutive runs share their source, so copies in that order would read one disk at a time.
  // Two copies from one disk would also seek between their commands.
  const DiskStatus* const source = FindOnlySource(run);
  if (source != nullptr && source->copy_count > 0) return false;
  const bool is_forced = std::ranges::any_of(run.homes(), [&](const Home& home) {
    return (!home.is_readable || !home.status->IsAvailable()) &&
           pressure_.IsReclaimForced(run, home);
  });
  if (!target.AllowsBackgroundIo() && !is_forced) return false;
  const auto is_available = [](const Home& home) { return home.status->IsAvailable(); };
  const bool has_source = std::ranges::any_of(run.homes(), [&](const Home& home) {
    return is_available(home) &&
           (home.is_readable ||
            (!home.replacement && HasLaterWrites(run.homes(), home, is_available)));
  });
  // A run without a readable home is rebuilt from what its logs hold.
  return has_source || std::ranges::none_of(run.homes(), &Home::is_readable) ||
         runs_.allocation().FindAllocated(run.range()).empty();
}

Task<> HomeReconciler::RunStep(size_t run_index, DiskId target, Task<Result<>> step) {
  CopyState& copy = copy_states_[run_index];
  copy.is_active = true;
  if (const Result<> result = co_await step) {
    copy_states_.erase(run_index);
  } else {
    volume_.RecordProbe("manager.home_copy_failed");
    spdlog::warn("volume {}: the copy of run {} to disk {} of {} failed: {}", volume_.id(),
                 run_index, target.index, FormatNodeName(target.node), result.error().message);
    const Duration delay = std::clamp(copy.retry_delay * 2, kMinRetryDelay, kMaxRetryDelay);
    copy = {.retry_delay = delay,
            .retry_time = volume_.clock().GetTime() + delay,
            .failed_target = target};
  }
  volume_.conditions_changed().Notify();
}

Task<Result<>> HomeReconciler::CopyInSlot(DiskId target, DiskStatus* source, Task<Result<>> copy) {
  active_targets_.insert(target);
  const ScopedCount count = source != nullptr ? IncrementScoped(source->copy_count) : ScopedCount();
  const Semaphore::Permit permit = co_await volume_.host().copy_slots.Acquire();
  const Result<> copied = co_await copy;
  if (copied) volume_.RecordProbe("manager.home_copied");
  active_targets_.erase(target);
  co_return copied;
}

Task<Result<HomeId>> HomeReconciler::AddHome(size_t run_index, DiskStatus& target,
                                             bool is_replacement) {
  const auto node = co_await GetRecord<NodeRecord>(volume_.host().metadata, target.id.node);
  if (!node) co_return ForwardError(node);
  if (IsLeaving(node->record, target.id.index)) {
    co_return MakeError(ErrorCode::kConflict, "the disk is being drained");
  }
  Run& run = runs_[run_index];
  const HomeId home_id = runs_.AllocateHomeId();
  std::optional<HomeWriter> writer(
      std::in_place, copies_, run,
      run.AddUnreadableHome(home_id, target, volume_.model_clock().GetTime()),
      IoPriority::kBackground);
  if (is_replacement) writer->GetHome().replacement = {.base_watermark = run.min_watermark()};
  // A home ID must be stored before its first use, or a later manager could reuse it.
  HomeChange addition{.run_index = run_index,
                      .home = home_id,
                      .is_listed = true,
                      .comparisons = {{MakeKey<NodeRecord>(target.id.node), node->revision}}};
  if (!co_await committer_.CommitHomeChange(std::move(addition))) {
    writer.reset();
    run.RemoveHome(home_id);
    co_return MakeError(ErrorCode::kConflict, "the record of its node has changed");
  }
  // A move within a node adds no copy, so a lost home elsewhere must still hold back truncation.
  const auto is_on_target_node = [&](const Home& home) { return home.disk.node == target.id.node; };
  const bool adds_copy = std::ranges::none_of(
      run.homes(), [&](const Home& home) { return home.is_readable && is_on_target_node(home); });
  RemoveHomes(run, [&](const Home& home) {
    if (home.bypassed_watermark || run.HoldsTruncatedWrites(home) ||
        (home.replacement && runs_.IsDesired(run_index, home))) {
      return false;
    }
    return !home.is_readable && (adds_copy || is_on_target_node(home)) &&
           !IsNeededForTwoRacks(run_index, home);
  });
  // The target frees the space of a replaced home only once it is unlisted.
  if (committer_.stored_state().runs[run_index].homes.size() != run.homes().size()) {
    co_await committer_.Commit();
  }
  co_return home_id;
}

Task<Result<>> HomeReconciler::AddAndFillHome(size_t run_index, DiskStatus& target) {
  const Result<HomeId> home_id = co_await AddHome(run_index, target, /*is_replacement=*/false);
  if (!home_id) co_return ForwardError(home_id);
  Run& run = runs_[run_index];
  HomeWriter writer(copies_, run, *run.FindHome(*home_id), IoPriority::kBackground);
  co_return co_await copier_.FillHome(run_index, writer);
}

Task<Result<>> HomeReconciler::AddReplacement(size_t run_index, DiskStatus& target) {
  const Semaphore::Permit permit = co_await addition_slots_.Acquire();
  const Result<HomeId> home_id = co_await AddHome(run_index, target, /*is_replacement=*/true);
  if (!home_id) co_return ForwardError(home_id);
  co_return {};
}

Task<Result<>> HomeReconciler::FillReplacement(size_t run_index, HomeId home_id) {
  const Result<> filled = co_await copier_.FillReplacement(run_index, home_id);
  // The units of an upgraded disk can be larger than a very small disk.extent_size.
  if (HasError(filled, ErrorCode::kUnsupportedVersion)) {
    can_use_replacements_ = false;
    runs_.InvalidateHome(runs_[run_index], *runs_[run_index].FindHome(home_id));
  }
  co_return filled;
}

}  // namespace spindown::manager
