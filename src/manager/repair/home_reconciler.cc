#include "manager/repair/home_reconciler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "manager/state/byte_ranges.h"
#include "metadata/copy_rule.h"

namespace spindown::manager {
namespace {

constexpr size_t kMaxCopiesPerVolume = 4;
constexpr Duration kMinRetryDelay = 2s;
constexpr Duration kMaxRetryDelay = 1min;

size_t CountReadableCopies(const Run& run) {
  return CountCopies(
      run.homes(), [](const Home& home) { return home.is_readable && !home.status->HasFailed(); });
}

// A leaving home is no copy: its drop may already be stored by a commit with an unknown outcome.
size_t CountTrustedCopies(const Run& run) {
  return CountCopies(run.homes(), [](const Home& home) {
    return home.is_readable && !home.is_leaving && !home.is_damaged && !home.status->HasFailed() &&
           (home.watermark == Version{} || home.verified_boot_id >= home.status->unplanned_boot_id);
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
    if (other.id == home.id || other.is_leaving || !is_stored) continue;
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
    if (home.is_readable && home.status->is_removed) runs_.InvalidateHome(run, home);
  }
  const std::vector<DiskId>& disks = volume_.record().runs[run_index].disks;
  // While a run lacks copies, an unreadable home keeps its new writes in two logs.
  RemoveHomes(run, [&](const Home& home) {
    return !home.is_readable && CountTrustedCopies(run) >= disks.size() &&
           !IsNeededForTwoRacks(run_index, home);
  });
  run.SortHomes(disks);
}

bool HomeReconciler::StartCopies() {
  // Runs with the fewest copies come first.
  std::vector<std::tuple<size_t, size_t, DiskId>> missing_homes;
  for (size_t index = 0; index < runs_.size(); ++index) {
    for (const DiskId disk : volume_.record().runs[index].disks) {
      if (runs_[index].FindReadableHome(disk) != nullptr) continue;
      runs_.AddDesiredDisk(disk);
      missing_homes.emplace_back(CountReadableCopies(runs_[index]), index, disk);
    }
  }
  std::ranges::sort(missing_homes);
  for (const auto& [readable_count, index, disk] : missing_homes) {
    if (active_targets_.size() == kMaxCopiesPerVolume) break;
    DiskStatus& target = volume_.host().cluster.GetDisk(disk);
    const CopyState& copy = copy_states_[index];
    if (!copy.is_active && volume_.clock().GetTime() >= copy.retry_time &&
        CanStartCopy(runs_[index], target)) {
      tasks_.Spawn(BuildHome(index, target));
    }
  }
  return !missing_homes.empty();
}

bool HomeReconciler::CanStartCopy(const Run& run, const DiskStatus& target) const {
  if (!target.IsAvailable() || active_targets_.contains(target.id)) return false;
  const bool is_forced = std::ranges::any_of(run.homes(), [&](const Home& home) {
    return (!home.is_readable || !home.status->IsAvailable()) &&
           pressure_.IsReclaimForced(run, home);
  });
  if (!target.AllowsBackgroundIo() && !is_forced) return false;
  const bool has_source = std::ranges::any_of(
      run.homes(), [](const Home& home) { return home.is_readable && home.status->IsAvailable(); });
  // A run without a readable home is rebuilt from what its logs hold.
  return has_source || std::ranges::none_of(run.homes(), &Home::is_readable) ||
         runs_.allocation().FindAllocated(run.range()).empty();
}

Task<> HomeReconciler::BuildHome(size_t run_index, DiskStatus& target) {
  CopyState& copy = copy_states_[run_index];
  copy.is_active = true;
  active_targets_.insert(target.id);
  const Semaphore::Permit permit = co_await volume_.host().copy_slots.Acquire();

  if (const Result<> copied = co_await AddAndFillHome(run_index, target)) {
    volume_.RecordProbe("manager.home_copied");
    copy_states_.erase(run_index);
  } else {
    volume_.RecordProbe("manager.home_copy_failed");
    spdlog::warn("volume {}: the copy of run {} to disk {} of {} failed: {}", volume_.id(),
                 run_index, target.id.index, FormatNodeName(target.id.node),
                 copied.error().message);
    const Duration delay = std::clamp(copy.retry_delay * 2, kMinRetryDelay, kMaxRetryDelay);
    copy = {.retry_delay = delay, .retry_time = volume_.clock().GetTime() + delay};
  }
  active_targets_.erase(target.id);
  volume_.conditions_changed().Notify();
}

Task<Result<>> HomeReconciler::AddAndFillHome(size_t run_index, DiskStatus& target) {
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
    return !home.is_readable && (adds_copy || is_on_target_node(home)) &&
           !IsNeededForTwoRacks(run_index, home);
  });
  // The target frees the space of a replaced home only once it is unlisted.
  if (committer_.stored_state().runs[run_index].homes.size() != run.homes().size()) {
    co_await committer_.Commit();
  }
  co_return co_await CopyRun(run_index, *writer);
}

Task<Result<>> HomeReconciler::CopyRun(size_t run_index, HomeWriter& writer) {
  Run& run = runs_[run_index];
  const Version new_watermark = runs_.committed_version();
  run.BeginPass(writer.GetHome(), new_watermark, volume_.model_clock().GetTime());
  const BatchLimits limits = volume_.host().GetTuning(*writer.GetHome().status).background_batch;
  HomeBatch batch(limits);
  for (ByteRange window{run.range().offset, 0}; window.end() < run.range().end();) {
    window = IntersectRanges(run.range(), {window.end(), ListHomeDataRequest::kMaxLength});
    uint64_t copied_offset = window.offset;
    // A range that is written later holds only versions above `new_watermark`, and zeros.
    for (const ByteRange needed : co_await writer.FindRangesToCopy(window)) {
      for (uint64_t offset = needed.offset; offset < needed.end(); offset = copied_offset) {
        if (std::ranges::count(volume_.record().runs[run_index].disks, writer.GetHome().disk) ==
            0) {
          co_return MakeError(ErrorCode::kConflict, "the placement has changed");
        }
        const ByteRange range = GetAlignedPrefix(MakeRange(offset, needed.end()), limits.data_size);
        batch.AddRange(range);
        writer.CountCopiedRange(MakeRange(std::exchange(copied_offset, range.end()), range.end()));
        if (!batch.IsFull()) continue;
        const Result<> sent = co_await writer.WriteBatch(std::exchange(batch, HomeBatch(limits)));
        if (!sent) co_return sent;
      }
    }
    writer.CountCopiedRange(MakeRange(copied_offset, window.end()));
  }
  const Result<> written = co_await writer.WriteLastBatch(std::move(batch), new_watermark);
  if (!written) co_return written;
  writer.GetHome().is_readable = true;
  run.CompletePass(writer.GetHome());
  co_return {};
}

}  // namespace spindown::manager
