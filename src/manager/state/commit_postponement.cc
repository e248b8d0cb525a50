#include "manager/state/commit_postponement.h"

#include <algorithm>

namespace spindown::manager {
namespace {

constexpr Duration kMaxPostponement = 10min;
// A node commits at about four shared times in each period. Each of those requests costs etcd as
// much as 16 states do; see journal/etcd-in-the-steady-state.md.
constexpr uint64_t kRequestCostInStates = uint64_t{4} * 16;
// Of a log, and of the volume's bound on untruncated records.
constexpr double kMaxFillFraction = 0.5;

bool IsHomeSettled(const HomeRecord& home, const HomeRecord& stored) {
  const auto is_intact = [](const HomeRecord& record) {
    return record.is_readable && !record.is_damaged && !record.is_leaving;
  };
  return home.id == stored.id && is_intact(home) && is_intact(stored);
}

bool IsTruncationNeeded(const Stream& stream, TimePoint now) {
  const auto is_filling = [](const DiskStatus* disk) {
    return disk->log_fill_fraction >= kMaxFillFraction;
  };
  return stream.NeedsEvacuation() || stream.IsCompacting() || now < stream.release_expiry ||
         std::ranges::any_of(stream.disks, is_filling);
}

}  // namespace

Duration GetMaxPostponement(const HostContext& host) {
  const uint64_t state_count = host.manager_count + kRequestCostInStates;
  const Duration period = host.config.manager.commit_spacing *
                          static_cast<int64_t>(state_count * host.cluster.node_count());
  return std::chrono::floor<std::chrono::minutes>(std::min(period, kMaxPostponement));
}

Duration GetStreamChangeDelay(const HostContext& host) {
  constexpr Duration kMaxDelay = 6s;
  if (!IsClusterLarge(host)) return 0s;
  const double fraction = (1 + (2 * Random(host.node).DrawFraction())) / 3;
  return host.ToRealDuration(FromSeconds(ToSeconds(kMaxDelay) * fraction));
}

bool HasLostMember(const Stream& stream) {
  return std::ranges::any_of(stream.disks, &DiskStatus::IsLost);
}

bool HasNewVerifiedBoot(const RunTable& runs, const VolumeState& stored) {
  return !std::ranges::equal(runs, stored.runs, [](const Run& run, const RunState& stored_run) {
    return std::ranges::equal(run.homes(), stored_run.homes, {}, &HomeRecord::verified_boot_id,
                              &HomeRecord::verified_boot_id);
  });
}

bool HasOnlyProgress(const VolumeContext& volume, const RunTable& runs, const StreamTable& streams,
                     const VolumeState& stored) {
  const auto is_run_settled = [](const Run& run, const RunState& stored_run) {
    return std::ranges::equal(run.homes(), stored_run.homes, IsHomeSettled);
  };
  if (volume.phase() != ManagerPhase::kServing || streams.size() != stored.streams.size() ||
      streams.record_count() >= kMaxFillFraction * volume.config().max_map_entry_count ||
      runs.lost_ranges().ranges() != stored.lost_ranges ||
      !std::ranges::equal(runs, stored.runs, is_run_settled)) {
    return false;
  }
  const std::map<StreamId, uint64_t> start_indexes = streams.ComputeStartIndexes(runs);
  return std::ranges::all_of(stored.streams, [&](const StreamRecord& record) {
    if (!streams.Contains(record.id)) return false;
    const Stream& stream = streams.GetStream(record.id);
    return stream.end_index == record.end_index &&
           stream.end_index != start_indexes.at(record.id) &&
           !IsTruncationNeeded(stream, volume.clock().GetTime());
  });
}

}  // namespace spindown::manager
