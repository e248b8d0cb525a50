#include "manager/repair/range_releaser.h"

#include <algorithm>
#include <utility>

#include "base/byte_ranges.h"
#include "manager/repair/range_copier.h"

namespace spindown::manager {
namespace {

// These leave time for a long reclaim before the backlog delays writes or boots servers.
constexpr double kMaxBacklogFraction = 0.25;
constexpr uint64_t kMaxPinnedLogDivisor = 8;
constexpr Duration kMaxPendingAge = 1h;  // Model time.
constexpr Duration kConfirmTimeout = 5s;
constexpr Duration kGainRetryDelay = 1s;
// Of one pass: about what a disk copies within its time.
constexpr uint64_t kMaxGainSize = 64 * kMiB;
constexpr size_t kMaxGainCount = 64;

struct PinnedExtents {
  Version oldest_version;
  ByteRange range;
  auto operator<=>(const PinnedExtents&) const = default;
};

// Appends the aligned ranges around the entries within `ranges` that `home` pins, in offset order.
void ListPinnedExtents(const Run& run, const Home& home, const RangeSet& ranges,
                       uint64_t extent_size, std::vector<PinnedExtents>& extents) {
  const RangeSet held_ranges = run.GetHeldRanges(home).Intersect(ranges);
  for (const ByteRange range : held_ranges.ranges()) {
    run.redirects().VisitRange(range, [&](const Redirect& entry) {
      if (entry.version <= home.watermark) return true;
      const ByteRange aligned = IntersectRanges(range, AlignOutward(entry.range(), extent_size));
      if (extents.empty() || extents.back().range != aligned) {
        extents.push_back({entry.version, aligned});
      }
      extents.back().oldest_version = std::min(extents.back().oldest_version, entry.version);
      return true;
    });
  }
}

}  // namespace

void RangeReleaser::ReleaseDueRanges() {
  for (Run& run : runs_) {
    ReleaseRanges(run);
    if (std::ranges::any_of(run.homes(), [&](const Home& home) { return NeedsGain(run, home); })) {
      volume_.reclaim_requested().Notify();
    }
  }
}

void RangeReleaser::ReleaseRanges(Run& run) {
  if (std::ranges::all_of(run.homes(), &Home::is_readable)) return;
  for (Home& home : run.homes()) {
    if (home.has_writer || !IsReleasable(run, home)) continue;
    const bool may_return = home.HasData() && !home.IsLegacy();
    if (may_return && !IsDue(run, home)) continue;
    RangeSet ranges = FindCoveredRanges(run).Intersect(run.GetHeldRanges(home));
    if (may_return && runs_.CountHeldRanges() < kMaxHeldRangeCount) {
      std::vector<PinnedExtents> extents;
      ListPinnedExtents(run, home, ranges, runs_.GetExtentSize(), extents);
      ranges = {};
      for (const PinnedExtents& pinned : extents) ranges.Insert(pinned.range);
    }
    if (ranges.empty()) continue;
    if (!home.is_readable) {
      volume_.RecordProbe("manager.ranges_released");
      run.ReleaseRanges(home, ranges);
      volume_.relog_requested().Notify();
      committer_.ScheduleCommit();
    } else if (FindRemainingHome(run, home.id) != nullptr &&
               demoting_runs_.insert(GetRunIndex(run)).second) {
      tasks_.Spawn(DemoteHome(run, home.id));
    }
  }
}

bool RangeReleaser::IsReleasable(const Run& run, const Home& home) const {
  if (!home.HasData() || home.IsLegacy()) return true;
  return (home.status->IsLost() || home.IsOutdated() ||
          (home.IsPartial() && !home.status->IsAvailable())) &&
         !home.is_leaving && !runs_.IsDesired(GetRunIndex(run), home);
}

bool RangeReleaser::IsDue(const Run& run, const Home& home) const {
  const uint64_t max_size = volume_.host().cluster.min_log_capacity() / kMaxPinnedLogDivisor;
  return run.HasPendingData(home) && IsReleasable(run, home) &&
         (home.IsPartial() || pressure_.IsReclaimForced(run, home) ||
          runs_.backlog().data_size >= max_size ||
          pressure_.GetBacklogFraction() >= kMaxBacklogFraction ||
          volume_.model_clock().GetTime() - home.pending_since >= kMaxPendingAge);
}

bool RangeReleaser::IsForced(const Run& run) const {
  return std::ranges::any_of(run.homes(), [&](const Home& home) {
    return pressure_.IsReclaimForced(run, home) && IsReleasable(run, home);
  });
}

bool RangeReleaser::NeedsGain(const Run& run, const Home& target) const {
  return !target.is_readable && volume_.clock().GetTime() >= target.gain_retry_time &&
         runs_.IsDesired(GetRunIndex(run), target) &&
         std::ranges::any_of(run.homes(), [&](const Home& home) { return IsDue(run, home); }) &&
         (target.status->AllowsBackgroundIo() || IsForced(run));
}

RangeSet RangeReleaser::SelectGain(const Run& run, Home& target) const {
  RangeSet ranges;
  if (!NeedsGain(run, target)) return ranges;
  std::vector<PinnedExtents> extents;
  if (runs_.CountHeldRanges() < kMaxHeldRangeCount) {
    const RangeSet missing =
        FindCopyableRanges(volume_, runs_, run, RangeSet({run.range()}).Subtract(target.held_set));
    for (const Home& home : run.homes()) {
      if (IsDue(run, home)) ListPinnedExtents(run, home, missing, runs_.GetExtentSize(), extents);
    }
  }
  std::ranges::sort(extents);
  uint64_t size = 0;
  for (const PinnedExtents& pinned : extents) {
    if (size >= kMaxGainSize || ranges.ranges().size() >= kMaxGainCount) break;
    ranges.Insert(pinned.range);
    size += pinned.range.length;
  }
  if (ranges.empty()) target.gain_retry_time = volume_.clock().GetTime() + kGainRetryDelay;
  return ranges;
}

RangeSet RangeReleaser::FindCoveredRanges(const Run& run) const {
  const size_t run_index = GetRunIndex(run);
  RangeSet ranges({run.range()});
  for (const DiskId disk : volume_.record().runs[run_index].disks) {
    const auto home = std::ranges::find_if(run.homes(), [&](const Home& candidate) {
      return candidate.disk == disk && runs_.IsDesired(run_index, candidate) &&
             candidate.HasConfirmedWatermark() && !candidate.is_leaving &&
             !candidate.status->IsLost();
    });
    if (home == run.homes().end()) return {};
    if (home->held_ranges) ranges = ranges.Intersect(home->held_set);
  }
  return ranges;
}

const Home* RangeReleaser::FindRemainingHome(Run& run, HomeId home_id) const {
  const Home* const home = run.FindHome(home_id);
  if (home == nullptr || !home->is_readable || !IsReleasable(run, *home)) return nullptr;
  const auto remaining = std::ranges::find_if(run.homes(), [](const Home& other) {
    return other.is_readable && other.HasConfirmedWatermark() && !other.is_leaving &&
           other.status->IsAvailable();
  });
  return remaining == run.homes().end() ? nullptr : &*remaining;
}

Task<> RangeReleaser::DemoteHome(Run& run, HomeId home_id) {
  const Semaphore::Permit permit = co_await commit_slots_.Acquire();
  co_await CommitDemotion(run, home_id);
  demoting_runs_.erase(GetRunIndex(run));
}

Task<> RangeReleaser::CommitDemotion(Run& run, HomeId home_id) {
  const auto find_node = [&] {
    const Home* const remaining = FindRemainingHome(run, home_id);
    return remaining == nullptr ? 0 : remaining->disk.node;
  };
  const NodeId node_id = find_node();
  if (node_id == 0) co_return;
  const auto is_permitted = [&] { return find_node() == node_id; };
  const auto node = co_await GetRecord<NodeRecord>(volume_.host().metadata, node_id);
  if (!node || node->record.power_state != NodePowerState::kOn || !is_permitted()) co_return;
  // The view can predate a crash of the remaining home's node.
  const Home& remaining = *FindRemainingHome(run, home_id);
  const ReadHomeRequest request{.home = run.MakeReference(remaining)};
  if (!co_await volume_.CallNode(*remaining.status, node->record.boot_id, request,
                                 kConfirmTimeout) ||
      !is_permitted() || std::exchange(run.FindHome(home_id)->has_writer, true)) {
    co_return;
  }
  HomeChange change{.run_index = GetRunIndex(run),
                    .home = home_id,
                    .is_demotion = true,
                    .comparisons = {{MakeKey<NodeRecord>(node_id), node->revision}},
                    .is_permitted = is_permitted};
  const bool is_readable = co_await committer_.CommitHomeChange(std::move(change));
  run.FindHome(home_id)->has_writer = false;
  if (!is_readable && is_permitted()) {
    volume_.RecordProbe("manager.home_demoted");
    run.ReleaseRanges(*run.FindHome(home_id), {});
    ReleaseRanges(run);
  }
  committer_.RequestCommit();
}

}  // namespace spindown::manager
