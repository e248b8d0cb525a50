#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string_view>
#include <vector>

#include "metadata/failure_domain.h"
#include "rpc/control_messages.h"
#include "runtime/runtime.h"
#include "runtime/semaphore.h"

namespace spindown::manager {

// In model time: a spin-down, the spin-ups of other disks of the server, and the disk's own.
inline constexpr Duration kMaxSpinUpWait = 45s;

// What a node knows about one disk of the cluster: the controller's view and its own observations.
// Both can be out of date, so they guide choices and never decide safety, except for `is_removed`.
struct DiskStatus {
  // How long other disks are preferred after a slow or failed request.
  static constexpr Duration kPenaltyDuration = 5s;

  DiskId id;
  DiskView view;
  NodePowerState power_state = NodePowerState::kOff;
  bool is_removed = false;
  BootId boot_id = 0;
  BootId unplanned_boot_id = 0;
  PeerId peer{};  // Valid if IsNodeRunning() has ever been true.
  TimePoint spinning_since;
  TimePoint reclaim_mode_since;  // Model time.

  double log_fill_fraction = 0;  // From the last append response.
  // Cache misses of the runs whose first home is here. A longer disk queue would exceed the request
  // timeouts, and the retries would lengthen it further.
  Semaphore miss_slots{256};
  uint32_t copy_count = 0;  // Of this node's managers, that have no other source.
  uint32_t outstanding_read_count = 0;
  TimePoint last_client_read_time;
  TimePoint reloaded_until;     // Appends avoid its log, which a RecordReloader is reading.
  TimePoint slow_until;         // A read was overdue.
  TimePoint unreachable_until;  // A request failed.

  bool IsNodeRunning() const {
    return !is_removed &&
           (power_state == NodePowerState::kOn || power_state == NodePowerState::kDraining);
  }
  bool IsAvailable() const { return IsNodeRunning() && view.state != DiskState::kFailed; }
  bool HasFailed() const { return IsNodeRunning() && view.state == DiskState::kFailed; }
  // True if the disk or its node has failed or was removed.
  bool IsLost() const {
    return is_removed || view.is_lost || power_state == NodePowerState::kFailed || HasFailed();
  }
  bool IsSpinning() const { return IsNodeRunning() && spindown::IsSpinning(view.state); }
  bool AllowsBackgroundIo() const {
    return IsAvailable() && view.reclaim_mode != ReclaimMode::kNone;
  }
  bool AllowsLogRecords() const {
    return IsAvailable() && power_state == NodePowerState::kOn && !view.should_drain_log;
  }
};

// Keeps a DiskStatus only for the disks that were looked up, so that an update of any other disk
// costs little time and memory.
class ClusterView {
 public:
  explicit ClusterView(Runtime& runtime) : runtime_(runtime) {}

  // Returns the disks whose DiskStatus has changed, or all of them if CanFormLogPair may have.
  std::vector<DiskId> UpdateNodes(std::span<const NodeView> nodes);
  // These nodes count as failed while they run. Returns the disks whose DiskStatus has changed.
  std::vector<DiskId> SetUnreachableNodes(std::span<const NodeId> nodes);

  // The reference stays valid and current. An unknown disk is reported as off.
  DiskStatus& GetDisk(DiskId id);
  std::vector<DiskId> ListDisks() const;
  const FailureDomainMap& domains() const { return domains_; }
  // Includes the removed nodes.
  uint64_t node_count() const { return node_count_; }
  // Empty for an unknown node.
  std::string_view GetRack(NodeId node) const;
  // Requires a node that has run.
  std::string_view GetAddress(NodeId node) const { return nodes_[node].address; }
  // False if the nodes share a rack, unless the controller has permitted that.
  bool CanFormLogPair(NodeId first, NodeId second) const;
  // The capacity of the smallest log. Records are sized for it, so that they fit in every log.
  uint64_t min_log_capacity() const { return min_log_capacity_; }
  // Of all nodes that are not removed.
  uint64_t total_log_capacity() const { return total_log_capacity_; }

 private:
  // Returns true if `disk` has changed.
  bool ApplyView(const NodeView& node, DiskStatus& disk);

  Runtime& runtime_;
  std::vector<NodeView> nodes_;  // Indexed by NodeId.
  std::set<NodeId> unreachable_nodes_;
  FailureDomainMap domains_;
  std::map<DiskId, DiskStatus> disks_;
  uint64_t min_log_capacity_ = UINT64_MAX;
  uint64_t total_log_capacity_ = 0;
  uint64_t node_count_ = 0;
};

}  // namespace spindown::manager
