#pragma once

// The result of each planning pass. A pass reads a constant ClusterModel and returns its result.

#include <limits>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "policy/power_policy.h"
#include "policy/tables.h"

namespace spindown {

// Why a node is powered, in ascending importance.
enum class NodeDemand : uint8_t {
  kNone,
  kCheck,
  kReserve,
  kScrub,
  kReclaim,
  kSecondHome,
  kLastHome,
  kRepair,
  kUrgentReclaim,
  kCore,
  kServing,
  kForcedReclaim,  // Its backlog pins a full log.
  kRequest,        // A read or a recovery waits for it.
};

// The most important demand for each node.
class NodeDemands {
 public:
  NodeDemand operator[](NodeId id) const { return demands_[id]; }
  void Raise(NodeId id, NodeDemand minimum) { demands_[id] = std::max(demands_[id], minimum); }
  void Merge(const NodeDemands& other) {
    for (NodeId id = 0; const NodeDemand demand : other.demands_) Raise(id++, demand);
  }

 private:
  NodeTable<NodeDemand> demands_;
};

// What SpendStallBudget decided for a disk or a volume.
enum class StallDecision : uint8_t {
  kNone,  // The volume is not idle, or the disk is no sleep candidate.
  kWithinBudget,
  kOverBudget,  // It keeps spinning although it is idle.
};

struct VolumeStates {
  struct Volume {
    VolumePowerState power_state = VolumePowerState::kActive;
    std::string_view reason;
    EnergyCause cause = EnergyCause::kReads;  // While it is awake.
    bool is_commanded = false;  // `volume sleep` or `volume wake` determines the power state.
    bool is_busy = false;       // It is awake whatever the stall budget.
    bool should_reclaim_eagerly = false;
    bool has_sustained_writes = false;
    StallDecision stall_decision = StallDecision::kNone;
    bool exceeds_own_allowance = false;  // While it is idle; see VolumeAllowance.
    std::optional<TimePoint> last_overload_time;

    bool is_awake() const { return power_state != VolumePowerState::kSleeping; }
  };
  struct Disk {
    bool has_busy_volume = false;  // It serves a volume that is awake whatever the stall budget.
    StallDecision stall_decision = StallDecision::kNone;
    bool has_exceeded_allowance = false;  // Of a volume, which is why it is over the budget.
    bool needs_slot_power = false;        // The stall budget allows standby, but not a power-off.
    double read_rate = 0;  // Expected client reads per second if no second home shares them.
    double queueing_pressure = 0;  // The sum over its volumes, weighted by their read shares.
  };

  VolumeTable<Volume> volumes;
  DiskTable<Disk> disks;
};

struct HomeDemands {
  struct Node {
    bool has_last_homes = false;           // It has serving homes of volumes other than archives.
    bool is_permanent = false;             // Only a cap powers it off.
    bool has_undrainable_streams = false;  // Of a volume whose recovery is blocked.
    bool has_recent_reads = false;         // Of a sleeping volume that it serves.
    bool has_lasting_volume = false;       // It serves one that is awake for more than a burst.
    double resident_size = 0;              // Of resident volumes, plus a weight for every volume.
  };

  NodeDemands demands;
  NodeTable<Node> nodes;
  std::vector<DiskId> forced_catch_ups;  // The backlog of these disks pins a full log.
};

struct MigrationBatch {
  NodeDemands demands;
  NodeTable<std::optional<TimePoint>> last_move_times;  // Set while the node is in the batch.
  DiskTable<std::optional<TimePoint>> disk_move_times;  // When the last move of each disk started.
};

// Under a cap, a swappable node may be powered off so that another can reclaim or serve a read. It
// stays free of logs, because full logs cannot be drained.
struct SwapPlan {
  NodeTable<bool> is_swappable;
  bool are_logs_filling = false;
  bool keeps_log_hosts = false;       // The logs of the serving nodes could not take all records.
  bool needs_swappable_node = false;  // Even if every node serves volumes.
};

struct CoreSelection {
  NodeDemands demands;
  // Core nodes host the managers and logs, and are never part of the shed reserve.
  NodeTable<bool> is_core;
  // A core node, or one that serves volumes while writes outgrow the quiet disks of the core.
  NodeTable<bool> is_log_host;
};

// The resources of the volumes with sustained long writes, such as imports.
struct BulkPlan {
  struct Writer {
    size_t requested_pair_count = 0;
    NodeId manager = 0;          // Set if it has pairs.
    std::vector<LogPair> pairs;  // Empty if it shares a log group with other volumes.
  };

  NodeDemands demands;
  std::map<VolumeId, Writer> writers;
  NodeTable<bool> is_host;  // It may have their logs and managers.
  std::vector<LogPair> pairs;
  DiskTable<bool> has_log;          // It is in `pairs`.
  DiskTable<bool> has_active_home;  // Reclaim writes it now or soon.
  size_t home_stripe_width =
      0;  // The consecutive runs of a writer that should use different disks.

  // Returns null unless the volume has pairs here.
  const Writer* FindLoggedWriter(VolumeId id) const {
    const auto writer = writers.find(id);
    return writer == writers.end() || writer->second.pairs.empty() ? nullptr : &writer->second;
  }
};

struct ReclaimSchedule {
  struct Disk {
    std::optional<TimePoint> catch_up_start;  // Set during a catch-up.
    std::optional<TimePoint> last_urgent_time;
    bool is_urgent = false;  // It keeps spinning between its catch-ups.
  };

  NodeDemands demands;
  DiskTable<Disk> disks;
  std::optional<TimePoint> last_log_pressure_time;
};

struct ScrubPlan {
  NodeDemands demands;
  DiskTable<bool> is_scrubbing;
};

struct ReservePlan {
  NodeDemands demands;
  std::vector<NodeId> nodes;                     // See PowerPlan::shed_reserve.
  NodeTable<std::optional<EnergyCause>> causes;  // Of the nodes that it demands.
  // Since when reads of idle volumes have kept each node out of the reserve.
  NodeTable<std::optional<TimePoint>> burst_starts;
  // The lowest recent count of the permanent nodes that the reserve relies on, and its last time.
  size_t counted_permanent_count = 0;
  std::optional<TimePoint> count_time;
};

// A node that takes the slot of a busy node under a hard cap.
struct CapExchange {
  NodeId node = 0;
  bool is_for_reclaim = false;
  double max_displaced_read_rate = std::numeric_limits<double>::infinity();
  std::optional<TimePoint> rejoin_time;
  // If it is for a repair: the source and the targets of a copy, including `node`.
  std::vector<NodeId> copy_nodes;
  // DiskReport::client_read_busy_time of each disk of `node`, as of `sample_time`.
  std::vector<Duration> read_busy_times;
  std::optional<TimePoint> sample_time;
  bool has_read_backlog = false;

  bool NeedsNode(NodeId id) const { return id == node || std::ranges::count(copy_nodes, id) > 0; }
};

struct ExchangePlan {
  // The first and the last plan in which reads or a recovery waited for a node's boot under a cap.
  struct Wait {
    std::optional<TimePoint> start_time;
    std::optional<TimePoint> last_time;
  };

  NodeDemands demands;
  NodeTable<Wait> waits;
  std::optional<CapExchange> current;
  std::optional<TimePoint> excess_start;     // Since then the powered nodes exceed a hard cap.
  bool was_read_exchange_refused = false;    // In the last plan.
  std::optional<TimePoint> copy_wait_start;  // Since then the cap blocks a repair or a drain.
  std::optional<TimePoint> credit_start;  // The start of the cap, or the end of the last exchange.
};

struct CapResult {
  NodeTable<bool> is_capped;              // It is in demand, but the cap keeps it off.
  NodeTable<bool> is_power_off_deferred;  // See NodePlan.
  VolumeTable<bool> is_volume_capped;     // The cap leaves a run of it without a powered home.
  std::optional<size_t> machine_count;    // That the cap allows. Unset until it is met.
  std::string blocked_reason;             // What prevents meeting the cap.
};

struct DiskUse {
  bool is_read_preferred = false;
  bool is_needed_for_homes = false;
  bool is_needed_for_log_reads = false;
  bool has_steady_volume = false;       // It serves a volume that is likely to stay awake.
  bool is_copying = false;              // It is the source or target of a repair or migration.
  bool takes_sustained_writes = false;  // It has pending data of such a volume.
  bool has_sleep_command = false;
  bool has_latency_home = false;
  bool should_reclaim_eagerly = false;
  bool starts_catch_up = false;      // Its homes have just been woken.
  std::optional<EnergyCause> cause;  // Of the need for its homes or its log.

  void AddCause(EnergyCause added) { cause = std::min(added, cause.value_or(added)); }
  void Merge(const DiskUse& other);
  bool operator==(const DiskUse&) const = default;
};

struct LogAssignment {
  struct Disk {
    bool is_member = false;  // Of a log group.
    bool is_in_use = false;  // Its group takes appends, or is about to.
    std::optional<TimePoint> last_member_time;
  };

  DiskTable<Disk> disks;
  std::vector<std::vector<LogPair>> pair_lists;  // The first ones are those of the groups.
  VolumeTable<size_t> pair_list_indexes;

  const std::vector<LogPair>& GetPairs(VolumeId id) const {
    return pair_lists[pair_list_indexes[id]];
  }
};

// In the order of the passes. A pass sees the results of earlier passes from the current plan, and
// its own and those of later passes from the previous plan.
struct Decisions {
  VolumeStates sleep;
  HomeDemands homes;
  MigrationBatch migration;
  SwapPlan swaps;
  CoreSelection core;
  BulkPlan bulk;
  ReclaimSchedule reclaim;
  ScrubPlan scrub;
  ReservePlan reserve;
  ExchangePlan exchange;
  CapResult cap;  // Each plan starts without capped nodes.
  DiskTable<DiskUse> disks;
  LogAssignment logs;

  NodeDemands demands;  // Of the passes of the current plan so far.
};

}  // namespace spindown
