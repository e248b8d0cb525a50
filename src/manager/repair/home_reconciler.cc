#include "manager/repair/home_reconciler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "manager/state/byte_ranges.h"

namespace spindown::manager {
namespace {

constexpr size_t kMaxCopiesPerVolume = 4;
constexpr Duration kMinRetryDelay = 2s;
constexpr Duration kMaxRetryDelay = 1min;

size_t CountReadableCopies(const Run& run) {
  return CountCopies(
      run.homes(), [](const Home& home) { return home.is_readable && !home.status->HasFailed(); });
}

// Removes the homes of `run` that have no writer and satisfy `is_obsolete`.
template <typename Predicate>
void RemoveHomes(Run& run, Predicate is_obsolete) {
  for (size_t index = run.homes().size(); index-- > 0;) {
    const Home& home = run.homes()[index];
    if (!home.has_writer && is_obsolete(home)) run.RemoveHome(home.id);
  }
}

}  // namespace

Task<> HomeReconciler::RunLoop() {
  ChangeSignal::Subscription changes(volume_.conditions_changed, volume_.clock);
  while (true) {
    bool is_converged = true;
    for (size_t index = 0; index < volume_.runs.size(); ++index) {
      if (HasReplacedHome(index)) {
        co_await DropReplacedHomes(index);
      } else {
        for (Home& home : volume_.runs[index].homes()) SetDropPending(home, false);
      }
      NormalizeHomes(index);
      is_converged &= volume_.runs[index].homes().size() == volume_.record.runs[index].disks.size();
    }
    is_converged &= !StartCopies();
    committer_.CommitChangedHomes();
    co_await (is_converged ? changes.Wait() : changes.WaitFor(kMinRetryDelay));
  }
}

bool HomeReconciler::HasReplacedHome(size_t run_index) const {
  const Run& run = volume_.runs[run_index];
  const std::vector<DiskId>& disks = volume_.record.runs[run_index].disks;
  const size_t readable_count = std::ranges::count_if(run.homes(), &Home::is_readable);
  return readable_count > disks.size() && std::ranges::all_of(disks, [&](DiskId disk) {
           const Home* const home = run.FindReadableHome(disk);
           return home != nullptr && !home->status->HasFailed();
         });
}

// The views can be too old to show a drain, so this reads the metadata store.
Task<HomeReconciler::PowerSummary> HomeReconciler::ReadPowerStates(std::vector<DiskId> disks) {
  PowerSummary summary;
  for (const DiskId disk : disks) {
    const auto node = co_await GetRecord<NodeRecord>(volume_.host.metadata, disk.node);
    const NodePowerState state = node ? node->record.power_state : NodePowerState::kDraining;
    summary.may_any_be_draining |= state == NodePowerState::kDraining;
    summary.is_any_on |=
        state == NodePowerState::kOn && volume_.host.cluster.GetDisk(disk).IsNodeRunning();
  }
  co_return summary;
}

// The controller stores a drain and then reads the homes. This stores `is_leaving` and then reads
// the drains. One of the two therefore sees the other, and the run keeps a powered home.
Task<> HomeReconciler::DropReplacedHomes(size_t run_index) {
  Run& run = volume_.runs[run_index];
  const std::vector<DiskId> disks = volume_.record.runs[run_index].disks;
  PowerSummary desired_nodes = co_await ReadPowerStates(disks);
  const auto is_unneeded = [&](const Home& home) {
    return std::ranges::count(disks, home.disk) == 0 &&
           (desired_nodes.is_any_on ||
            (!desired_nodes.may_any_be_draining && !home.status->IsAvailable()));
  };
  const auto can_drop = [&](const Home& home) { return is_unneeded(home) && !home.has_writer; };
  for (Home& home : run.homes()) SetDropPending(home, is_unneeded(home));
  if (std::ranges::none_of(run.homes(), can_drop)) co_return;
  for (Home& home : run.homes()) home.is_leaving = can_drop(home);
  co_await committer_.Commit();

  desired_nodes = co_await ReadPowerStates(disks);
  if (disks == volume_.record.runs[run_index].disks && HasReplacedHome(run_index)) {
    RemoveHomes(run, [&](const Home& home) { return home.is_leaving && can_drop(home); });
  }
}

void HomeReconciler::SetDropPending(Home& home, bool is_pending) {
  if (std::exchange(home.is_drop_pending, is_pending) && !is_pending) {
    volume_.reclaim_requested.Notify();
  }
}

void HomeReconciler::NormalizeHomes(size_t run_index) {
  Run& run = volume_.runs[run_index];
  for (Home& home : run.homes()) {
    if (std::exchange(home.is_leaving, false)) volume_.RecordProbe("manager.home_drop_cancelled");
    if (home.is_readable && home.status->is_removed) volume_.InvalidateHome(run, home);
  }
  const std::vector<DiskId>& disks = volume_.record.runs[run_index].disks;
  // While a run lacks copies, an unreadable home keeps its new writes in two logs.
  RemoveHomes(run, [&](const Home& home) {
    return !home.is_readable && CountReadableCopies(run) >= disks.size();
  });
  run.SortHomes(disks);
}

bool HomeReconciler::StartCopies() {
  // Runs with the fewest copies come first.
  std::vector<std::tuple<size_t, size_t, DiskId>> missing_homes;
  for (size_t index = 0; index < volume_.runs.size(); ++index) {
    for (const DiskId disk : volume_.record.runs[index].disks) {
      if (volume_.runs[index].FindReadableHome(disk) != nullptr) continue;
      volume_.home_disks.insert(disk);
      missing_homes.emplace_back(CountReadableCopies(volume_.runs[index]), index, disk);
    }
  }
  std::ranges::sort(missing_homes);
  for (const auto& [readable_count, index, disk] : missing_homes) {
    if (active_targets_.size() == kMaxCopiesPerVolume) break;
    DiskStatus& target = volume_.host.cluster.GetDisk(disk);
    const CopyState& copy = copies_[index];
    if (!copy.is_active && volume_.clock.GetTime() >= copy.retry_time &&
        CanStartCopy(volume_.runs[index], target)) {
      tasks_.Spawn(BuildHome(index, target));
    }
  }
  return !missing_homes.empty();
}

bool HomeReconciler::CanStartCopy(const Run& run, const DiskStatus& target) const {
  if (!target.IsAvailable() || active_targets_.contains(target.id)) return false;
  const bool is_forced = std::ranges::any_of(run.homes(), [&](const Home& home) {
    return (!home.is_readable || !home.status->IsAvailable()) && volume_.IsReclaimForced(run, home);
  });
  if (!target.AllowsBackgroundIo() && !is_forced) return false;
  const bool has_source = std::ranges::any_of(
      run.homes(), [](const Home& home) { return home.is_readable && home.status->IsAvailable(); });
  // A run without a readable home is rebuilt from what its logs hold.
  return has_source || std::ranges::none_of(run.homes(), &Home::is_readable) ||
         volume_.allocation.FindAllocated(run.range()).empty();
}

Task<> HomeReconciler::BuildHome(size_t run_index, DiskStatus& target) {
  Run& run = volume_.runs[run_index];
  CopyState& copy = copies_[run_index];
  copy.is_active = true;
  active_targets_.insert(target.id);
  const Semaphore::Permit permit = co_await volume_.host.copy_slots.Acquire();

  HomeWriter writer(
      volume_, run,
      run.AddUnreadableHome(volume_.next_home_id++, target, volume_.model_clock.GetTime()),
      IoPriority::kBackground);
  // A move within a node adds no copy, so a lost home elsewhere must still hold back truncation.
  const auto is_on_target_node = [&](const Home& home) { return home.disk.node == target.id.node; };
  const bool adds_copy = std::ranges::none_of(
      run.homes(), [&](const Home& home) { return home.is_readable && is_on_target_node(home); });
  RemoveHomes(run, [&](const Home& home) {
    return !home.is_readable && (adds_copy || is_on_target_node(home));
  });
  // A home ID must be stored before its first use, or a later manager could reuse it.
  co_await committer_.Commit();

  if (const Result<> copied = co_await CopyRun(run_index, writer)) {
    volume_.RecordProbe("manager.home_copied");
    copies_.erase(run_index);
  } else {
    volume_.RecordProbe("manager.home_copy_failed");
    spdlog::warn("volume {}: the copy of run {} to disk {} of {} failed: {}", volume_.id(),
                 run_index, target.id.index, FormatNodeName(target.id.node),
                 copied.error().message);
    const Duration delay = std::clamp(copy.retry_delay * 2, kMinRetryDelay, kMaxRetryDelay);
    copy = {.retry_delay = delay, .retry_time = volume_.clock.GetTime() + delay};
  }
  active_targets_.erase(target.id);
  volume_.conditions_changed.Notify();
}

Task<Result<>> HomeReconciler::CopyRun(size_t run_index, HomeWriter& writer) {
  Run& run = volume_.runs[run_index];
  const Version new_watermark = volume_.committed_version;
  run.BeginPass(writer.GetHome(), new_watermark, volume_.model_clock.GetTime());
  // A range that is allocated later holds only versions above `new_watermark`, and zeros.
  for (const ByteRange allocated : volume_.allocation.FindAllocated(run.range())) {
    const uint64_t batch_size = volume_.host.tuning.background_batch.data_size;
    for (uint64_t offset = allocated.offset; offset < allocated.end(); offset += batch_size) {
      if (std::ranges::count(volume_.record.runs[run_index].disks, writer.GetHome().disk) == 0) {
        co_return MakeError(ErrorCode::kConflict, "the placement has changed");
      }
      HomeBatch batch(volume_.host.tuning.background_batch);
      const ByteRange range = IntersectRanges(allocated, {offset, batch_size});
      batch.AddRange(range);
      writer.GetHome().copied_size += range.length;
      if (const Result<> sent = co_await writer.WriteBatch(std::move(batch)); !sent) co_return sent;
    }
  }
  const Result<> written = co_await writer.WriteLastBatch(HomeBatch(), new_watermark);
  if (!written) co_return written;
  writer.GetHome().is_readable = true;
  run.CompletePass(writer.GetHome());
  co_return {};
}

}  // namespace spindown::manager
