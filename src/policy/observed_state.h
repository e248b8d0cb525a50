#pragma once

// What follows from the current ClusterObservation alone. What depends on the homes of a volume is
// computed only when they or their disks change, and the rest in each plan.

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>

#include "base/device_info.h"
#include "policy/observation.h"
#include "policy/placement/volume_layout.h"

namespace spindown {

// The fill of the logs of a set of usable disks.
struct LogPressure {
  double log_count = 0;
  double total_fill = 0;  // The sum of the logs' fill fractions.
  double min_fill = 1;
  double max_fill = 0;

  void operator+=(const LogPressure& other) {
    log_count += other.log_count;
    total_fill += other.total_fill;
    min_fill = std::min(min_fill, other.min_fill);
    max_fill = std::max(max_fill, other.max_fill);
  }
  // True if the mean fill exceeds `mean_fill` once `added_fill` more logs have been filled.
  bool ExceedsMeanFill(double mean_fill, double added_fill = 0) const {
    return total_fill + added_fill > mean_fill * log_count;
  }
};

struct ObservedDisk {
  DiskId id;
  DiskReport report;
  AccessCosts access;
  PowerCosts power;
  double max_read_rate = 0;  // See GetMaxReadRate.
  bool is_usable = true;     // Neither it nor its node has failed.
  bool is_retired = false;
  bool is_avoided = false;     // It is slow, or its node is avoided.
  bool is_log_device = false;  // See DeviceInfo.
  bool is_destroyed = false;   // As declared by an operator.
  bool has_homes = false;
  std::vector<VolumeId> volumes;  // Sorted. Those with a footprint on it.

  // What its homes lack.
  uint64_t pending_bytes = 0;
  Duration pending_age{};
  bool is_backlog_urgent = false;

  bool is_spinning_or_starting() const {
    return IsSpinning(report.state) || report.state == DiskState::kSpinningUp;
  }
  bool can_catch_up() const { return is_usable && pending_bytes > 0; }
};

struct ObservedNode {
  NodeId id = 0;
  NodePowerState power_state = NodePowerState::kFailed;
  bool is_usable = false;  // It is running, or can be powered on.
  bool is_member = false;  // It is not removed, or has yet to shut down.
  bool can_power_off = false;
  bool is_shutdown_blocked = false;  // It runs; see NodeObservation.
  bool is_evacuating = false;
  bool is_in_maintenance = false;
  bool is_avoided = false;    // It stays powered, but its duties move elsewhere.
  bool is_check_due = false;  // See NodeObservation.
  bool allows_same_rack_logs = false;
  // A node of its rack has failed and none runs, so that its own boot is likely to fail.
  bool is_rack_down = false;
  BootId boot_id = 0;
  BootId unplanned_boot_id = 0;
  bool has_streams = false;
  uint32_t manager_count = 0;
  uint64_t waiting_request_count = 0;
  LogPressure log_pressure;

  bool is_running() const { return is_usable && power_state == NodePowerState::kOn; }
  bool is_starting_or_running() const {
    return is_running() || power_state == NodePowerState::kBooting;
  }
  bool is_running_or_draining() const {
    return is_running() || (is_usable && power_state == NodePowerState::kDraining);
  }
};

// The home groups of a volume that one disk serves.
struct ServingDisk {
  DiskId id;
  double share = 0;  // See HomeGroup.
  double read_share = 0;
};

// A pass reads a summary instead of the homes or the report unless the summary shows an exception.
// That keeps its cost at one or two cache lines for each volume.
struct ObservedVolume {
  VolumeId id = 0;
  const VolumeObservation* observation = nullptr;  // Valid during one call of the policy.
  std::optional<uint64_t> change_count;            // At which `layout` was built.
  uint64_t stream_change_count = 0;                // At which the streams were summarized.
  VolumeLayout layout;

  // A summary of the record and the state.
  VolumeClass stored_class = VolumeClass::kStandard;
  bool has_sealed_stream = false;
  // No home is being copied, and the first home of each group serves it.
  bool has_regular_homes = false;
  uint64_t size = 0;
  absl::InlinedVector<ServingDisk, 4> serving_disks;  // In the order of their first groups.
  absl::InlinedVector<DiskId, 4> stream_disks;        // Sorted.

  // A summary of the rest of the observation.
  NodeId manager = 0;
  TimePoint manager_hold_end;
  double backlog_fraction = 0;
  bool has_command = false;
  bool has_pending_bytes = false;
  // It serves, all its usable homes are verified, it waits for no node and no disk, and it has a
  // backlog only on disks with a footprint.
  bool has_regular_report = false;

  VolumeClass volume_class() const { return stored_class; }
  // Its class keeps one home of each run spinning.
  bool has_spinning_class() const {
    return stored_class == VolumeClass::kLatency || stored_class == VolumeClass::kSpinning;
  }
};

// What the volumes report about the homes on one disk.
struct HomeBacklog {
  uint64_t pending_bytes = 0;
  Duration pending_age{};
  uint32_t waiting_request_count = 0;
  bool is_urgent = false;

  void Merge(const HomeBacklog& other) {
    pending_bytes += other.pending_bytes;
    pending_age = std::max(pending_age, other.pending_age);
    waiting_request_count += other.waiting_request_count;
    is_urgent |= other.is_urgent;
  }
  bool operator==(const HomeBacklog&) const = default;
};

// The managers and the streams on one node.
struct NodeDuties {
  uint32_t manager_count = 0;
  bool has_streams = false;

  void Merge(const NodeDuties& other) {
    manager_count += other.manager_count;
    has_streams |= other.has_streams;
  }
  bool operator==(const NodeDuties&) const = default;
};

// The costs of the members' disks, without log devices, for decisions about no particular disk.
struct ClusterDiskCosts {
  double mean_capacity = 0;
  double mean_log_capacity = 0;
  uint64_t min_home_capacity = 0;  // All of the smallest disk except its log.
  double min_read_rate = 0;        // The lowest ObservedDisk::max_read_rate.
  // Infinite if no disk has mechanics.
  double min_transfer_bytes_per_second = 0;
  Duration max_spin_up_time{};
  Duration planned_latency{};  // Of the fastest disk; see GetPlannedLatency.
  bool has_log_devices = false;
  bool operator==(const ClusterDiskCosts&) const = default;
};

}  // namespace spindown
