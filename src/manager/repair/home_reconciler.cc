#include "manager/repair/home_reconciler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "manager/repair/range_copier.h"
#include "manager/state/legacy_homes.h"
#include "metadata/copy_rule.h"

namespace spindown::manager {
namespace {

// A large volume can be most of a lost server, whose repair needs eight disks on each of four
// links.
constexpr size_t kMaxCopiesPerVolume = 32;
constexpr Duration kMinRetryDelay = 2s;
constexpr Duration kMaxRetryDelay = 1min;
constexpr Duration kWriterPollInterval = 20ms;
// Longer than the retry delay of a run, so that a returned home that keeps failing does not prevent
// the copy to the desired one.
constexpr Duration kReturnRetryDelay = 2min;

size_t CountReadableCopies(const Run& run) {
  return CountCopies(
      run.homes(), [](const Home& home) { return home.is_readable && !home.status->HasFailed(); });
}

// A leaving home is no copy: its drop may already be stored by a commit with an unknown outcome.
bool IsTrusted(const Home& home) {
  return home.is_readable && !home.is_leaving && !home.is_damaged && !home.status->HasFailed() &&
         (home.watermark == Version{} || home.verified_boot_id >= home.status->unplanned_boot_id);
}

// Removes the homes of `run` that are not being written or dropped, and satisfy `is_obsolete`.
template <typename Predicate>
void RemoveHomes(Run& run, Predicate is_obsolete) {
  for (size_t index = run.homes().size(); index-- > 0;) {
    const Home& home = run.homes()[index];
    if (!home.has_writer && !home.is_leaving && is_obsolete(home)) run.RemoveHome(home.id);
  }
}

// Returns the partial home on `disk` that can gain ranges, or null.
auto* FindTarget(auto& run, DiskId disk) {
  const auto home = std::ranges::find_if(run.homes(), [&](const Home& candidate) {
    return candidate.disk == disk && candidate.IsPartial() && !candidate.IsLegacy();
  });
  return home == run.homes().end() ? nullptr : &*home;
}

// True if a placeholder on the disk of `target` has not been moved, and so can occupy its space.
bool HasOlderPlaceholder(const Run& run, const Home& target) {
  return std::ranges::any_of(run.homes(), [&](const Home& home) {
    return !home.HasData() && home.disk == target.disk && home.id < target.id;
  });
}

// Afterwards the home is removed, or has no writer until the caller suspends.
Task<> AwaitIdleHome(Clock& clock, Run& run, HomeId home_id) {
  Home* home = run.FindHome(home_id);
  for (; home != nullptr && home->has_writer; home = run.FindHome(home_id)) {
    home->is_reserved = true;
    co_await clock.SleepFor(kWriterPollInterval);
  }
  if (home != nullptr) home->is_reserved = false;
}

std::unexpected<Error> MakeChangedHomesError() {
  return MakeError(ErrorCode::kConflict, "the placement or the homes of the run have changed");
}

Task<Result<>> AdoptHome(const VolumeCopies& copies, Run& run, HomeId home_id) {
  HomeWriter writer(copies, run, *run.FindHome(home_id), IoPriority::kUrgentReclaim);
  // The watermark does not reveal a rollback of the units that the replacement's copy has written.
  const Result<> written = co_await writer.WriteLastBatch(HomeBatch(), writer.GetHome().watermark);
  if (!written) co_return written;
  const Home& home = writer.GetHome();
  if (!home.replacement || home.legacy->listed_boot_id != writer.boot_id() ||
      FindAdoptableHome(copies.runs, run, home.disk) != &home) {
    co_return MakeChangedHomesError();
  }
  AdoptReplacement(copies.runs, run, home_id,
                   Version::Make(copies.volume.epoch(), home.write_sequence),
                   copies.volume.model_clock().GetTime());
  co_await copies.committer.CommitAndReplicate();
  co_return {};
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
    reclaimer_.releaser().ReleaseDueRanges();
    dropper_.StartDrops(/*is_copying=*/!active_targets_.empty());
    committer_.CommitChangedHomes();
    co_await (is_converged ? changes.Wait() : changes.WaitFor(kMinRetryDelay));
  }
}

// Until a home in a second rack replaces it, a placeholder keeps new writes in a log pair. Only a
// placement within the rack of the other homes permits a run in that rack alone.
bool HomeReconciler::IsNeededForTwoRacks(size_t run_index, const Home& home,
                                         std::optional<NodeId> target) const {
  const FailureDomainMap& domains = volume_.host().cluster.domains();
  std::vector<NodeId> other_nodes;
  for (const Home& other : runs_[run_index].homes()) {
    if (other.id == home.id || other.is_leaving || other.held_ranges) continue;
    other_nodes.push_back(other.disk.node);
  }
  if (target) other_nodes.push_back(*target);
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
    if (home.AwaitsListing() && home.status->IsAvailable() && !home.IsOutdated() &&
        listed_homes_.insert(home.id).second) {
      tasks_.Spawn(ListHome(run, home.id));
    }
  }
  const std::vector<DiskId>& disks = volume_.record().runs[run_index].disks;
  RemoveHomes(run, [&](const Home& home) {
    const bool is_usable = runs_.IsDesired(run_index, home);
    if (home.is_readable || (is_usable && !home.status->IsLost())) return false;
    if (home.held_ranges && home.held_set.empty()) return !is_usable;
    // While a run lacks copies, a placeholder keeps its new writes in two logs.
    return CountCopies(run.homes(), IsTrusted) >= disks.size() &&
           !IsNeededForTwoRacks(run_index, home);
  });
  run.SortHomes(disks);
}

Task<> HomeReconciler::ListHome(Run& run, HomeId home_id) {
  if (!co_await ListLegacyHome(volume_, runs_, run, home_id)) {
    co_await volume_.clock().SleepFor(kMinRetryDelay);
  }
  listed_homes_.erase(home_id);
  volume_.conditions_changed().Notify();
}

const Home* HomeReconciler::FindReturnedHome(size_t run_index) const {
  const Run& run = runs_[run_index];
  if (std::ranges::none_of(run.homes(), &Home::IsPartial)) return nullptr;
  const std::vector<DiskId>& disks = volume_.record().runs[run_index].disks;
  uint64_t held_size = run.range().length;
  for (const DiskId disk : disks) {
    const Home* const readable = run.FindReadableHome(disk);
    const Home* const target = readable != nullptr ? readable : FindTarget(run, disk);
    const bool is_usable = target != nullptr && !target->status->IsLost();
    held_size = std::min(held_size, is_usable ? run.GetHeldRanges(*target).SumLengths() : 0);
  }
  const Home* best = nullptr;
  for (const Home& home : run.homes()) {
    if (home.is_readable || !home.TakesReclaim() || !home.status->IsAvailable() ||
        std::ranges::count(disks, home.disk.node, &DiskId::node) > 0 ||
        volume_.clock().GetTime() < home.fill_retry_time ||
        home.held_set.SumLengths() <= held_size) {
      continue;
    }
    best = &home;
    held_size = home.held_set.SumLengths();
  }
  return best;
}

bool HomeReconciler::HasLostHome(size_t run_index) const {
  const size_t copy_count = CountCopies(runs_[run_index].homes(), [](const Home& home) {
    return home.is_readable && !home.status->IsLost();
  });
  return copy_count < volume_.record().runs[run_index].disks.size();
}

bool HomeReconciler::AwaitsReturn(size_t run_index) const {
  const Run& run = runs_[run_index];
  // A direct write needs every home of the snapshot store.
  if (run.is_internal() && !runs_.snapshot_versions().empty()) return false;
  if (runs_.CountHeldRanges() >= kMaxHeldRangeCount) return false;
  const auto may_return = [&](const Home& home) {
    return home.HasData() && !home.is_repair_target && !home.replacement &&
           home.status->view.may_return && !runs_.IsDesired(run_index, home);
  };
  const auto is_copy = [&](const Home& home) {
    return may_return(home) ||
           (home.IsVerified() && !home.status->IsLost() && runs_.IsDesired(run_index, home));
  };
  return CountCopies(run.homes(), is_copy) >= volume_.record().runs[run_index].disks.size();
}

bool HomeReconciler::StartCopies() {
  // Runs with the fewest copies come first. The targets of a run rotate after a failure, and one
  // that needs a new home precedes a copy.
  std::vector<std::tuple<size_t, size_t, std::pair<bool, bool>, DiskId>> missing_homes;
  for (size_t index = 0; index < runs_.size(); ++index) {
    Run& run = runs_[index];
    const Home* const returned = FindReturnedHome(index);
    if (returned != nullptr && IsRunIdle(index) && HasCopySlot(*returned->status)) {
      tasks_.Spawn(RunStep(index, returned->disk,
                           CopyInSlot(returned->disk, nullptr, FillHome(index, returned->disk))));
    }
    for (const DiskId disk : volume_.record().runs[index].disks) {
      if (run.FindReadableHome(disk) != nullptr) continue;
      runs_.AddDesiredDisk(disk);
      const auto copy = copy_states_.find(index);
      const std::pair rank(copy != copy_states_.end() && disk <= copy->second.failed_target,
                           FindTarget(run, disk) != nullptr);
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
  const Home* const home = FindTarget(run, target.id);
  if (home != nullptr && home->IsOutdated()) return;
  if (const Home* const legacy = FindAdoptableHome(runs_, run, target.id);
      legacy != nullptr && home == nullptr) {
    if (legacy->AwaitsListing() || !target.IsAvailable()) return;
    tasks_.Spawn(RunStep(run_index, target.id, AdoptHome(copies_, runs_[run_index], legacy->id)));
  } else if (home == nullptr && HasLostHome(run_index)) {
    if (!target.IsLost()) tasks_.Spawn(RunStep(run_index, target.id, AddHome(run_index, target)));
  } else if (CanStartCopy(run_index, target) &&
             !(HasLostHome(run_index) && AwaitsReturn(run_index))) {
    Task<Result<>> copy =
        home != nullptr ? FillHome(run_index, target.id) : AddAndFillHome(run_index, target);
    tasks_.Spawn(
        RunStep(run_index, target.id, CopyInSlot(target.id, FindOnlySource(run), std::move(copy))));
  }
}

bool HomeReconciler::HasCopySlot(const DiskStatus& target) const {
  return active_targets_.size() < kMaxCopiesPerVolume && !active_targets_.contains(target.id);
}

bool HomeReconciler::CanStartCopy(size_t run_index, const DiskStatus& target) const {
  const Run& run = runs_[run_index];
  if (!target.IsAvailable() || !HasCopySlot(target) || FindReturnedHome(run_index) != nullptr) {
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
  const Home* const home = FindTarget(run, target.id);
  const RangeSet missing =
      RangeSet({run.range()}).Subtract(home != nullptr ? home->held_set : RangeSet());
  const RangeSet allocated = missing.Intersect(RangeSet(runs_.allocation().ranges()));
  return allocated.empty() || !FindCopyableRanges(volume_, runs_, run, allocated).empty();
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
  active_targets_.erase(target);
  co_return copied;
}

Task<Result<>> HomeReconciler::AddHome(size_t run_index, DiskStatus& target) {
  const Semaphore::Permit permit = co_await addition_slots_.Acquire();
  const auto node = co_await GetRecord<NodeRecord>(volume_.host().metadata, target.id.node);
  if (!node) co_return ForwardError(node);
  if (IsLeaving(node->record, target.id.index)) {
    co_return MakeError(ErrorCode::kConflict, "the disk is being drained");
  }
  Run& run = runs_[run_index];
  const HomeId home_id = runs_.AllocateHomeId();
  const bool is_repair = HasLostHome(run_index);
  std::optional<HomeWriter> writer(std::in_place, copies_, run, run.AddEmptyHome(home_id, target),
                                   IoPriority::kBackground);
  writer->GetHome().is_repair_target = is_repair;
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
  if (MovePlaceholders(run_index, target)) co_await committer_.Commit();
  co_return {};
}

// The old disk then frees the space of the home, and can be replaced.
bool HomeReconciler::MovePlaceholders(size_t run_index, DiskStatus& target) {
  Run& run = runs_[run_index];
  // A move within a node adds no copy.
  const auto is_on_target_node = [&](const Home& home) { return home.disk.node == target.id.node; };
  const bool adds_copy = std::ranges::none_of(
      run.homes(), [&](const Home& home) { return home.is_readable && is_on_target_node(home); });
  bool has_moved = false;
  for (Home& home : run.homes()) {
    if (home.HasData() || home.has_writer || home.is_leaving ||
        !(adds_copy || is_on_target_node(home)) ||
        IsNeededForTwoRacks(run_index, home, target.id.node)) {
      continue;
    }
    home.id = runs_.AllocateHomeId();
    home.disk = target.id;
    home.status = &target;
    home.verified_boot_id = 0;  // A restore takes it as a boot of the home's node.
    home.outdated_boot_id.reset();
    home.is_reserved = false;
    has_moved = true;
  }
  return has_moved;
}

Task<Result<>> HomeReconciler::AddAndFillHome(size_t run_index, DiskStatus& target) {
  if (const Result<> added = co_await AddHome(run_index, target); !added) co_return added;
  co_return co_await FillHome(run_index, target.id);
}

Task<Result<>> HomeReconciler::FillHome(size_t run_index, DiskId disk) {
  Run& run = runs_[run_index];
  // An earlier manager can have stopped between the two commits of AddHome.
  if (const Home* const target = FindTarget(run, disk);
      target != nullptr && HasOlderPlaceholder(run, *target) &&
      MovePlaceholders(run_index, *target->status)) {
    co_await committer_.Commit();
  }
  Result<> status;
  for (uint64_t offset = run.range().offset; status && run.FindReadableHome(disk) == nullptr;) {
    Home* const home = FindTarget(run, disk);
    if (home == nullptr) co_return MakeChangedHomesError();
    if (home->has_writer) {
      co_await AwaitIdleHome(volume_.clock(), run, home->id);
      continue;
    }
    const Home* const returned = FindReturnedHome(run_index);
    if (returned != nullptr ? returned != home : !runs_.IsDesired(run_index, *home)) {
      co_return MakeChangedHomesError();
    }
    HomeWriter writer(copies_, run, *home, IoPriority::kBackground);
    if (offset < run.range().end()) {
      status = co_await reclaimer_.RunPass(run, writer, &offset);
    } else {
      const ByteRange missing = home->held_set.FindAbsent(run.range()).front();
      status =
          MakeError(ErrorCode::kUnavailable,
                    "the intact copies of offset={} length={} are unreachable until their node "
                    "or disk returns or is removed with --destroyed",
                    missing.offset, missing.length);
    }
    if (!status) writer.GetHome().fill_retry_time = volume_.clock().GetTime() + kReturnRetryDelay;
  }
  co_return status;
}

}  // namespace spindown::manager
