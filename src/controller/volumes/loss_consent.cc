#include "controller/volumes/loss_consent.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/result_macros.h"
#include "metadata/copy_rule.h"
#include "metadata/export_name.h"

namespace spindown {
namespace {

std::vector<DiskId> ListDisksOfLostCopies(const VolumeObservation& volume) {
  std::vector<DiskId> disks;
  for (const StreamRecord& stream : volume.state.streams) {
    if (!std::ranges::binary_search(volume.report->lost_streams, stream.id)) continue;
    for (const StreamMember& member : stream.members) disks.push_back(member.disk);
  }
  for (const RunState& run : volume.state.runs) {
    for (const HomeRecord& home : run.homes) {
      if (std::ranges::binary_search(volume.report->outdated_homes, home.id)) {
        disks.push_back(home.disk);
      }
    }
  }
  return disks;
}

// The manager reports such snapshots only while it has the consent for the streams.
bool AwaitsSnapshotConsent(const VolumeEntry& volume) {
  return !volume.record().abandoned_streams.empty() &&
         !std::ranges::includes(volume.record().abandoned_snapshots,
                                volume.observation.report->snapshots.unproven_snapshots);
}

std::unexpected<Error> MakeSnapshotError(const VolumeEntry& volume) {
  const std::vector<Version>& versions = volume.observation.report->snapshots.unproven_snapshots;
  std::vector<std::string> names;
  for (const Snapshot& snapshot : volume.record().snapshots) {
    if (std::ranges::binary_search(versions, snapshot.version)) {
      names.push_back(SnapshotName{volume.record().name, snapshot.name}.Format());
    }
  }
  return MakeError(ErrorCode::kConflict,
                   "nothing was given up, because the missing records may have changed these "
                   "snapshots: {}; restore the files of a logger, or repeat the command with "
                   "--discard-snapshots to lose them and keep any others",
                   fmt::join(names, ", "));
}

}  // namespace

LossConsent::LossConsent(const ClusterState& cluster, bool discards_snapshots)
    : cluster_(cluster), discards_snapshots_(discards_snapshots) {
  for (const auto& [id, node] : cluster.nodes()) nodes_at_request_.emplace(id, node.record());
}

bool LossConsent::IsUpdateDue(const VolumeEntry& volume) const {
  const VolumeReport& report = volume.observation.report;
  if (report.record_revision < volume.record_revision ||
      report.layout_revision > volume.state_revision) {
    return false;
  }
  if (AwaitsSnapshotConsent(volume)) return true;
  if (report.lost_streams.empty() && report.outdated_homes.empty()) return false;
  return updated_epoch_ != volume.epoch.epoch ||
         !std::ranges::includes(volume.record().abandoned_streams, report.lost_streams) ||
         !std::ranges::includes(volume.record().abandoned_homes, report.outdated_homes);
}

Result<bool> LossConsent::UpdateRecord(const VolumeEntry& volume, VolumeRecord& record) {
  SPINDOWN_RETURN_IF_ERROR(CheckCoversLosses(volume));
  const VolumeReport& report = volume.observation.report;
  if (std::exchange(updated_epoch_, volume.epoch.epoch) != volume.epoch.epoch) {
    record.abandoned_snapshots.clear();
    const bool has_obsolete_streams = !std::exchange(record.abandoned_streams, {}).empty();
    if (!std::exchange(record.abandoned_homes, {}).empty() || has_obsolete_streams) return false;
  }
  if (AwaitsSnapshotConsent(volume)) {
    if (!discards_snapshots_) return MakeSnapshotError(volume);
    record.abandoned_snapshots = report.snapshots.unproven_snapshots;
  }
  std::ranges::set_union(std::exchange(record.abandoned_streams, {}), report.lost_streams,
                         std::back_inserter(record.abandoned_streams));
  record.abandoned_homes = report.outdated_homes;
  return true;
}

Result<> LossConsent::CheckCoversLosses(const VolumeEntry& volume) const {
  for (const DiskId disk : ListDisksOfLostCopies(volume.observation)) {
    const NodeRecord& current = cluster_.nodes().at(disk.node).record();
    const auto previous = nodes_at_request_.find(disk.node);
    if (previous == nodes_at_request_.end() || previous->second.boot_id != current.boot_id ||
        IsDestroyed(previous->second, disk.index) != IsDestroyed(current, disk.index)) {
      return MakeError(
          ErrorCode::kConflict,
          "{} has restarted or was declared destroyed since the request, and lacks "
          "data of volume {}; check its files, and repeat the command to accept that loss",
          FormatNodeName(disk.node), volume.record().name);
    }
  }
  return {};
}

}  // namespace spindown
