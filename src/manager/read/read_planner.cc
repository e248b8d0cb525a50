#include "manager/read/read_planner.h"

#include <algorithm>
#include <utility>

#include "manager/state/byte_ranges.h"

namespace spindown::manager {
namespace {

void AppendDiskPiece(ReadPlan& plan, ByteRange range, const Source& source, const Redirect& entry) {
  if (source.home != 0 && !plan.empty() && plan.back().source == source &&
      plan.back().data.empty() && plan.back().max_version == kLatestVersion &&
      plan.back().range.end() == range.offset) {
    plan.back().range.length += range.length;
  } else {
    plan.push_back(
        {.range = range, .source = source, .log_index = entry.index, .version = entry.version});
  }
}

SourceRank RankUnavailableDisk(NodePowerState power_state) {
  if (power_state == NodePowerState::kBooting) return SourceRank::kNodeBooting;
  return power_state == NodePowerState::kOff ? SourceRank::kNodeOff : SourceRank::kFailed;
}

bool IsBusyWithReclaim(const RunTable& runs, const DiskStatus& disk, bool is_client_read) {
  return runs.bottleneck_disk() == disk.id || (is_client_read && disk.view.takes_bulk_writes);
}

struct SourceCost {
  SourceRank balancing_rank = SourceRank::kDestroyed;
  uint32_t outstanding_read_count = 0;
  SourceRank rank = SourceRank::kDestroyed;
  TimePoint last_read_time;  // Relieves a narrow home, which competes with each disk of a stripe.
  auto operator<=>(const SourceCost&) const = default;
};

// A home that the policy keeps spinning takes the reads that would queue on a preferred one.
SourceCost GetSourceCost(SourceRank rank, const DiskStatus& disk, uint32_t balancing_step) {
  const bool takes_overflow = rank == SourceRank::kSpinningHome && disk.view.is_kept_spinning;
  // Waking a second home would cost a spin-up, and a boot to replace its server in the shed
  // reserve.
  const bool should_alternate = balancing_step == 1 && rank != SourceRank::kStandbyHome;
  return {takes_overflow ? SourceRank::kPreferredHome : rank,
          disk.outstanding_read_count / balancing_step, rank,
          should_alternate ? disk.last_client_read_time : TimePoint()};
}

}  // namespace

void ReadPlanner::PlanRange(ByteRange range, ReadPlan& plan, Version max_version) const {
  if (max_version == kLatestVersion) return PlanPieces(range, plan, max_version);
  ReadPlan pieces;
  PlanPieces(range, pieces, max_version);
  for (ReadPiece& piece : pieces) plan.emplace_back(std::move(piece)).max_version = max_version;
}

void ReadPlanner::PlanPieces(ByteRange range, ReadPlan& plan, Version max_version) const {
  if (!copies_.runs.lost_ranges().FindPresent(range).empty()) {
    plan.push_back({.range = range});
    return;
  }
  for (uint64_t offset = range.offset; offset < range.end();) {
    Run& run = copies_.runs.FindRun(offset);
    const ByteRange part = IntersectRanges(range, run.range());
    const auto plan_entry = [&](const Redirect& entry) {
      PlanUnloggedRange(run, MakeRange(offset, entry.offset), plan);
      PlanLoggedRange(run, entry, plan);
      offset = entry.end();
      return true;
    };
    if (max_version >= run.last_version()) {
      run.redirects().VisitRange(part, plan_entry);
    } else {
      run.retained().BuildView(run.redirects(), part, max_version).VisitRange(part, plan_entry);
    }
    PlanUnloggedRange(run, MakeRange(offset, part.end()), plan);
    offset = part.end();
  }
}

void ReadPlanner::PlanUnloggedRange(Run& run, ByteRange range, ReadPlan& plan) const {
  if (range.length == 0) return;
  uint64_t offset = range.offset;
  const auto append_zeros_until = [&](uint64_t end_offset) {
    if (offset == end_offset) return;
    const ByteRange zeros = MakeRange(offset, end_offset);
    plan.push_back({.range = zeros, .data = Payload::FromZeros(zeros.length)});
  };
  // The last extent and the last run can extend beyond the volume's end.
  const ByteRange clipped = copies_.runs.ClipToVolumeSize(range);
  if (clipped.length == 0) return append_zeros_until(range.end());
  for (const ByteRange allocated : copies_.runs.allocation().FindAllocated(clipped)) {
    append_zeros_until(allocated.offset);
    PlanDiskPieces(run, allocated, {}, plan);
    offset = allocated.end();
  }
  append_zeros_until(range.end());
}

void ReadPlanner::PlanLoggedRange(Run& run, const Redirect& entry, ReadPlan& plan) const {
  if (entry.is_zero) {
    plan.push_back({.range = entry.range(), .data = Payload::FromZeros(entry.length)});
  } else if (auto data = copies_.write_buffer.Read(entry.version, entry.range())) {
    plan.push_back({.range = entry.range(), .data = *std::move(data)});
  } else {
    PlanDiskPieces(run, entry.range(), entry, plan);
  }
}

void ReadPlanner::PlanDiskPieces(Run& run, ByteRange range, const Redirect& entry,
                                 ReadPlan& plan) const {
  run.VisitUniformParts(range, [&](ByteRange part) {
    AppendDiskPiece(plan, part, SelectSource(run, part, entry.version, entry.stream), entry);
  });
}

Source ReadPlanner::SelectSource(Run& run, ByteRange range, Version version,
                                 StreamId stream) const {
  Source best;
  SourceCost best_cost;
  const auto consider_source = [&](const Source& source) {
    const IoTuning& tuning = copies_.volume.host().GetTuning(*source.disk);
    const uint32_t step =
        range.length > tuning.max_cached_request_size ? 1 : tuning.read_balancing_step;
    // A logger reads and verifies whole blocks, which makes even short reads worth spreading.
    const SourceCost cost =
        GetSourceCost(RankSource(source), *source.disk, source.home != 0 ? step : 1);
    if (cost < best_cost && std::ranges::count(excluded_sources_, source) == 0) {
      best = source;
      best_cost = cost;
    }
  };
  for (const Home& home : run.homes()) {
    if (home.watermark >= version && home.CanSupply(range)) {
      consider_source({.disk = home.status, .run = &run, .home = home.id});
    }
  }
  if (stream != 0 && best_cost.rank > SourceRank::kSpinningLog) {
    for (DiskStatus* const disk : copies_.streams.GetStream(stream).disks) {
      consider_source({.disk = disk, .stream = stream});
    }
  }
  return best;
}

SourceRank ReadPlanner::RankSource(const Source& source) const {
  if (source.disk == nullptr || source.disk->is_removed) return SourceRank::kDestroyed;
  const DiskStatus& disk = *source.disk;
  if (!disk.IsAvailable()) return RankUnavailableDisk(disk.power_state);
  const Home* const home = source.home == 0 ? nullptr : source.run->FindHome(source.home);
  if (home != nullptr && home->AwaitsListing()) return SourceRank::kFailed;
  const TimePoint now = copies_.volume.clock().GetTime();
  const bool is_log = source.home == 0;
  if (now < disk.unreachable_until) return SourceRank::kUnreachable;
  if (disk.view.state == DiskState::kSpinningUp) return SourceRank::kSpinningUp;
  if (!disk.IsSpinning()) {
    // An outstanding read has started a spin-up that the view does not show yet.
    if (disk.outstanding_read_count > 0) return SourceRank::kSpinningUp;
    return is_log ? SourceRank::kStandbyLog : SourceRank::kStandbyHome;
  }
  if (now < disk.slow_until || disk.view.is_slow) return SourceRank::kSlow;
  if (is_log) return SourceRank::kSpinningLog;
  const bool is_client_read = priority_ == IoPriority::kClientRead;
  if (!is_client_read && !disk.AllowsBackgroundIo()) return SourceRank::kIdleHome;
  if (home != nullptr && home->is_damaged) return SourceRank::kDamagedHome;
  if (IsBusyWithReclaim(copies_.runs, disk, is_client_read) ||
      (home != nullptr && !home->is_readable)) {
    return SourceRank::kBottleneckHome;
  }
  return is_client_read && disk.view.is_read_preferred ? SourceRank::kPreferredHome
                                                       : SourceRank::kSpinningHome;
}

}  // namespace spindown::manager
