#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <array>
#include <cstdint>

#include "manager/state/cluster_view.h"
#include "metadata/metadata_store.h"
#include "metadata/schema.h"

namespace spindown::manager {

// Thresholds of a log's fill fraction and of a volume's backlog fraction. See also
// kThrottleThreshold.
inline constexpr double kLazyBacklogThreshold = 0.5;  // Lazy reclaim speeds up.
inline constexpr double kRelocationLimit = 0.7;       // Above it, a log relieves no other log.
inline constexpr double kFullThreshold = 0.98;        // Writes wait.

// A stream of the logger view. Its indexes can be ahead of the metadata store.
struct Stream : StreamRecord {
  const ClusterView* cluster = nullptr;
  std::array<DiskStatus*, 2> disks{};
  // The boot ID in which each member is known to hold every committed record.
  std::array<BootId, 2> verified_boot_ids{};
  // Holds back truncation during a recovery, for the records that are in no redirect map yet.
  uint64_t first_unapplied_index = UINT64_MAX;
  // Hold back truncation too: the durable records that wait for predecessors on other streams.
  absl::btree_set<uint64_t> early_indexes;
  // Set until the metadata store has the stream: the revisions of the members' NodeRecords.
  std::optional<std::array<Revision, 2>> opening_node_revisions;
  // A member lacks a committed record, or holds it with a wrong checksum.
  bool is_damaged = false;
  bool has_lost_records = false;  // On both members, which blocks the recovery.
  // VolumeRecord::abandoned_streams has listed it since before that was found.
  bool has_obsolete_consent = false;

  // From the last ReleaseLogRequests.
  uint64_t release_end_index = 0;
  uint64_t tail_end_index = 0;
  double release_fill_fraction = 0;  // Of the fuller member.
  TimePoint release_expiry;
  // The records below it are mostly superseded, and are released to shorten a recovery.
  uint64_t compaction_end_index = 0;

  bool IsOpen() const { return !opening_node_revisions && !end_index; }
  bool IsCompacting() const { return start_index < compaction_end_index; }
  // The stream predates a change of labels, an upgrade, or the return of a second rack.
  bool ViolatesRackConstraint() const {
    return !cluster->CanFormLogPair(members[0].disk.node, members[1].disk.node);
  }
  bool NeedsEvacuation() const {
    return is_damaged || ViolatesRackConstraint() ||
           !std::ranges::all_of(disks, &DiskStatus::AllowsLogRecords);
  }
  bool HasRestarted(size_t member) const {
    return disks[member]->boot_id > verified_boot_ids[member];
  }
};

}  // namespace spindown::manager
