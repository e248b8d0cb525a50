#include "manager/state/wait_registry.h"

#include <algorithm>
#include <string>

namespace spindown::manager {
namespace {

constexpr size_t kMaxReasonLength = 400;

std::string DescribeWait(WaitReason reason, DiskId disk) {
  const std::string node = FormatNodeName(disk.node);
  switch (reason) {
    case WaitReason::kSpinUp:
      return fmt::format("reads wait for disk {} of {} to spin up", disk.index, node);
    case WaitReason::kReadSource:
      return fmt::format("reads wait for disk {} of {}, which is off or has failed", disk.index,
                         node);
    case WaitReason::kLogIndex:
      return fmt::format("recovery waits for the log on disk {} of {}", disk.index, node);
    case WaitReason::kLogNode:
      return fmt::format("recovery waits for {0} to return, or for `node remove {0} --destroyed`",
                         node);
    case WaitReason::kLogDisk:
      return fmt::format(
          "recovery waits for failed disk {0} of {1} to return, or for `disk replace {1} {0} "
          "--destroyed`",
          disk.index, node);
    case WaitReason::kLastLog:
      return fmt::format(
          "recovery waits for {} to return with disk {}, which may hold the last copy of records "
          "that its partner has lost",
          node, disk.index);
    case WaitReason::kLostRecords:
      return fmt::format(
          "the log on disk {} of {} and its partner have both lost records; see `volume "
          "accept-loss`",
          disk.index, node);
    case WaitReason::kLogPair:
      return "no log pair is reachable in separate racks";
    case WaitReason::kLogSpace:
      return "writes wait for log space";
    case WaitReason::kReclaim:
      return "writes wait for reclaim, because the off-loaded data has reached its limit";
    case WaitReason::kQuiesce:
      return "writes are suspended for a shutdown";
    case WaitReason::kMetadata:
      return "the metadata store is unavailable";
    case WaitReason::kCut:
      return "writes wait for the cut of a snapshot";
    case WaitReason::kSnapshotSpace:
      return "writes wait for disk space or node.memory_size for snapshots; if this lasts, delete "
             "a snapshot";
    case WaitReason::kPreservation:
      return "writes wait until old data is preserved for a snapshot";
    case WaitReason::kSnapshotLogSpace:
      return "snapshot data waits for log space";
    case WaitReason::kStoreHome:
      return fmt::format("snapshot data waits for disk {} of {}, which is off", disk.index, node);
    case WaitReason::kCloneOrigin:
      return "the clone waits for its snapshot or its bitmap";
    case WaitReason::kLostRevertSnapshot:
      return "reads fail, because the snapshot of an unfinished revert is lost; delete the "
             "lost snapshots to accept the partly reverted volume";
    case WaitReason::kReservation:
      return "writes wait for the leader to reserve space";
    case WaitReason::kMemory:
      return "recovery waits for other volumes to free a part of node.memory_size";
  }
  std::unreachable();
}

}  // namespace

ScopedCount WaitRegistry::BeginWait(WaitReason reason, DiskId disk) {
  uint32_t& count = wait_counts_[{reason, disk}];
  if (count == 0) request_report_();
  return IncrementScoped(count);
}

bool WaitRegistry::HasWait(WaitReason reason) const {
  return std::ranges::any_of(wait_counts_, [&](const auto& entry) {
    return entry.first.first == reason && entry.second > 0;
  });
}

void WaitRegistry::AddToReport(VolumeReport& report) const {
  report.last_wake_reason = last_wake_reason_;
  for (const auto& [key, count] : wait_counts_) {
    if (count == 0) continue;
    const auto [reason, disk] = key;
    if (report.blocked_reason.size() < kMaxReasonLength) {
      if (!report.blocked_reason.empty()) report.blocked_reason += "; ";
      report.blocked_reason += DescribeWait(reason, disk);
    }
    if (reason == WaitReason::kReadSource || reason == WaitReason::kLogNode ||
        reason == WaitReason::kLastLog || reason == WaitReason::kStoreHome) {
      report.needed_nodes.push_back(disk.node);
    }
    if (reason == WaitReason::kReadSource || reason == WaitReason::kSpinUp) {
      const auto home_disk = std::ranges::find(report.home_disks, disk, &HomeDiskReport::disk);
      if (home_disk != report.home_disks.end()) home_disk->waiting_request_count += count;
    }
  }
}

}  // namespace spindown::manager
