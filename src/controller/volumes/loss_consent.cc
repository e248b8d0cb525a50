#include "controller/volumes/loss_consent.h"

#include <algorithm>
#include <utility>

#include "base/result_macros.h"
#include "metadata/copy_rule.h"

namespace spindown {
namespace {

std::vector<DiskId> ListDisksOfLostCopies(const VolumeObservation& volume) {
  std::vector<DiskId> disks;
  for (const StreamRecord& stream : volume.state.streams) {
    if (!std::ranges::binary_search(volume.report.lost_streams, stream.id)) continue;
    for (const StreamMember& member : stream.members) disks.push_back(member.disk);
  }
  for (const RunState& run : volume.state.runs) {
    for (const HomeRecord& home : run.homes) {
      if (std::ranges::binary_search(volume.report.outdated_homes, home.id)) {
        disks.push_back(home.disk);
      }
    }
  }
  return disks;
}

}  // namespace

LossConsent::LossConsent(const ClusterState& cluster) : cluster_(cluster) {
  for (const auto& [id, node] : cluster.nodes()) nodes_at_request_.emplace(id, node.record());
}

bool LossConsent::IsUpdateDue(const VolumeEntry& volume) const {
  const VolumeReport& report = volume.observation.report;
  if (report.record_revision < volume.record_revision ||
      report.layout_revision > volume.state_revision ||
      (report.lost_streams.empty() && report.outdated_homes.empty())) {
    return false;
  }
  return updated_epoch_ != volume.epoch.epoch ||
         !std::ranges::includes(volume.record().abandoned_streams, report.lost_streams) ||
         !std::ranges::includes(volume.record().abandoned_homes, report.outdated_homes);
}

Result<bool> LossConsent::UpdateRecord(const VolumeEntry& volume, VolumeRecord& record) {
  SPINDOWN_RETURN_IF_ERROR(CheckCoversLosses(volume));
  const VolumeReport& report = volume.observation.report;
  if (std::exchange(updated_epoch_, volume.epoch.epoch) != volume.epoch.epoch) {
    const bool has_obsolete_streams = !std::exchange(record.abandoned_streams, {}).empty();
    if (!std::exchange(record.abandoned_homes, {}).empty() || has_obsolete_streams) return false;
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
