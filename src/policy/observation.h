#pragma once

// The input of placement and power policies. The controller maintains it incrementally.

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "base/copy_on_write.h"
#include "base/packed_vector.h"
#include "metadata/power_records.h"
#include "metadata/schema.h"
#include "rpc/control_messages.h"

namespace spindown {

struct NodeObservation {
  NodeRecord record;
  NodePowerState power_state = NodePowerState::kOn;
  // One for each disk. While the node is not running, the last report with the state kOff.
  std::vector<DiskReport> disks;
  bool is_bmc_rejected = false;  // Its BMC URL may lead to another server.
  bool is_check_due = false;     // It has been off for so long that it must boot and report once.
  bool is_partitioned = false;   // It runs, but is the suspected end of a broken link.
  // Its host stays powered after its node has exited, because the BMC does not accept requests.
  bool is_shutdown_blocked = false;
  bool is_missing_witness = false;  // No manager starts until enough such nodes have booted once.
  bool is_slow = false;             // See OutlierDetector.
  std::vector<uint32_t> slow_disk_indexes;

  bool IsDiskSlow(uint32_t index) const { return std::ranges::count(slow_disk_indexes, index) > 0; }
  bool has_power_control() const { return !record.bmc_url.empty() && !is_bmc_rejected; }
  std::map<uint32_t, uint64_t> unlisted_bytes;  // By disk index: homes that no volume lists.

  uint64_t GetUnlistedBytes(uint32_t disk_index) const {
    const auto found = unlisted_bytes.find(disk_index);
    return found == unlisted_bytes.end() ? 0 : found->second;
  }
};

// The last `volume sleep` or `volume wake` command.
struct VolumeCommand {
  bool should_sleep = false;
  TimePoint time;
};

// The members of a VolumeState that the leader reads. Unpacked, the homes of 30,000 volumes would
// take 135 MiB.
struct ObservedState {
  static ObservedState FromStored(VolumeState state) {
    return {.id = state.id,
            .streams = std::move(state.streams),
            .runs = state.runs,
            .allocated = std::move(state.allocated),
            .lost_ranges = std::move(state.lost_ranges),
            .lost_snapshots = std::move(state.lost_snapshots),
            .snapshot_loss_version = state.snapshot_loss_version,
            .is_loss_provisional = state.is_loss_provisional};
  }
  // Returns a VolumeState with only the ID, the streams and the runs.
  VolumeState UnpackCopies() const { return {.id = id, .streams = streams, .runs = runs.Unpack()}; }

  VolumeId id = 0;
  std::vector<StreamRecord> streams;
  PackedVector<RunState> runs;
  std::vector<ByteRange> allocated;  // The controller extends it to whole runs.
  std::vector<ByteRange> lost_ranges;
  std::vector<Version> lost_snapshots;
  Version snapshot_loss_version;
  bool is_loss_provisional = false;
};

// The event loop and the policy's thread share the record and the report.
struct VolumeObservation {
  CopyOnWrite<VolumeRecord> record;  // A policy must not depend on its name.
  // Its streams and homes are current; its watermarks and indexes are not. A policy's copy has no
  // runs if all their homes are placed, complete and verified.
  ObservedState state;
  uint64_t change_count = 0;  // Incremented when `record` or `state` changes.
  NodeId manager = 0;
  // The latest report. The controller keeps its counters cumulative across epochs.
  CopyOnWrite<VolumeReport> report;
  std::optional<VolumeCommand> command;
  // Model time. This policy has not chosen `manager`, but keeps it until then if its node stays on.
  TimePoint manager_hold_end = TimePoint::min();
  // Can be incremented instead of `change_count` if neither `record` nor a home changes.
  uint64_t stream_change_count = 0;
};

struct ClusterObservation {
  TimePoint time;  // Model time.
  WallTime wall_time;
  std::map<NodeId, NodeObservation> nodes;  // Includes removed nodes.
  std::map<VolumeId, VolumeObservation> volumes;
  std::optional<PowerCap> cap;
  // Reclaim every logged record to every home, as at the end of a measurement.
  bool should_reclaim_all = false;
  bool has_broken_links = false;  // Managers may then run on other nodes than the planned ones.
  // A missing witness needs the slot of a running node in a hard cap. No volume serves until it
  // gets one, and no log can be drained.
  bool needs_witness_slot = false;
};

}  // namespace spindown
