#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/config/config.h"
#include "base/result.h"
#include "metadata/cycle_budget_record.h"
#include "metadata/roles_record.h"
#include "policy/energy_cause.h"
#include "policy/observation.h"
#include "policy/volume_map.h"

namespace spindown {

struct DiskPlan {
  DiskDirective directive;
  // See DiskView.
  ReclaimMode reclaim_mode = ReclaimMode::kNone;
  bool is_read_preferred = false;
  bool should_drain_log = false;
  bool is_drain_urgent = false;
  bool takes_bulk_writes = false;
  std::optional<EnergyCause> cause;  // Set if `directive` keeps the disk spinning.
  bool operator==(const DiskPlan&) const = default;
};

struct NodePlan {
  bool should_be_powered = true;
  std::string reason;  // For the event log.
  std::vector<DiskPlan> disks;
  // The node drains, but stays powered for the reclaim that the drain of another node needs.
  bool is_power_off_deferred = false;
  // Of the energy of its disks that do not spin. Not kStandby if it is powered only for this cause.
  EnergyCause cause = EnergyCause::kStandby;
  bool operator==(const NodePlan&) const = default;
};

enum class VolumePowerState : uint8_t { kActive, kReduced, kSleeping };

struct VolumePlan {
  VolumePowerState power_state = VolumePowerState::kActive;
  std::string_view reason;  // A literal, for the event log and `volume explain`.
  NodeId manager = 0;       // A running node, or 0 if there is none.
  std::vector<LogPair> log_pairs;
  // See VolumeDirective.
  bool is_bulk_writer = false;
  bool has_sustained_writes = false;
  bool operator==(const VolumePlan&) const = default;
};

// The desired state of the cluster. The controller converges to it safely: it drains a node before
// the node powers off, and delays a boot that would exceed a hard cap.
struct PowerPlan {
  std::map<NodeId, NodePlan> nodes;
  VolumeMap<VolumePlan> volumes;
  // Powered nodes that can go off together now and leave every awake volume a powered home.
  std::vector<NodeId> shed_reserve;
  std::string cap_obstacle;  // What prevents meeting the cap. Empty if nothing does.
  // A node that is off then boots only in an exchange, which some caps never allow.
  bool is_hard_cap_reached = false;
  RolesRecord roles;
  // If set, the other entries of `volumes` equal those of the previous plan, and none was erased.
  std::optional<std::vector<VolumeId>> updated_volumes;
};

// Replaces one disk of RunPlacement::disks. Without a source it adds a disk, and without a target
// it removes a destroyed one.
struct HomeMove {
  VolumeId volume = 0;
  uint32_t run_index = 0;
  std::optional<DiskId> source;
  std::optional<DiskId> target;
  std::string reason;
};

// Returns false if `move` does not match `record`, or would leave a run with two disks on one node
// or with none.
bool ApplyMove(VolumeRecord& record, const HomeMove& move);

// Decides from observations alone: it performs no I/O and is deterministic.
class PowerPolicy {
 public:
  virtual ~PowerPolicy() = default;

  // Called every 5 s of model time, and promptly after an event such as a failure, a stalled read,
  // a command or a new cap. The plan covers every node and volume, and is valid until the next
  // call.
  virtual const PowerPlan& UpdatePlan(const ClusterObservation& cluster) = 0;
  // Like UpdatePlan, but its cost can follow the changes. `cluster` must be the object of the
  // previous plan, and `changed_ids` must have each volume that was added, modified or erased since
  // then.
  virtual const PowerPlan& UpdatePlanIncrementally(const ClusterObservation& cluster,
                                                   std::span<const VolumeId> /*changed_ids*/) {
    return UpdatePlan(cluster);
  }
  // Returns the plan that `cap` would cause, without changing the policy's state.
  virtual PowerPlan PreviewCap(const ClusterObservation& cluster, const PowerCap& cap) const = 0;

  // Returns a bounded batch of moves to start now. They replace the homes on `lost_disks` and on
  // evacuating nodes first, then separate homes that share a rack, and then balance load and
  // activity. Called every minute of model time, and promptly when `lost_disks` changes or a move
  // completes.
  virtual std::vector<HomeMove> PlanMoves(const ClusterObservation& cluster,
                                          const std::vector<DiskId>& lost_disks) = 0;

  // What the policy has learned about a volume. The controller stores it about once an hour and
  // restores it after a failover, before the first UpdatePlan.
  virtual std::string SaveHistory(VolumeId volume) const = 0;
  virtual void RestoreHistory(VolumeId volume, const std::string& history) = 0;

  // The start/stop budgets that have been charged since the previous call. The controller stores
  // them every few minutes, and restores them like the histories.
  virtual std::vector<CycleBudgetRecord> TakeChangedCycleBudgets() { return {}; }
  virtual void RestoreCycleBudget(const CycleBudgetRecord& /*record*/) {}
  // Takes PowerPlan::roles of the previous policy, before the first UpdatePlan.
  virtual void RestoreRoles(const RolesRecord& /*roles*/) {}
};

struct PlanningOptions {
  // Up to this number of volumes every plan is a full one, which takes about 2 ms.
  size_t max_full_plan_volume_count = 1024;
  // If false, the policy must make the same plans. It then rebuilds all summaries and totals of the
  // volumes in each plan, and no pass skips a volume's homes.
  bool uses_summaries = true;
};

// Both return the policy named by config.policy.name.
std::unique_ptr<PowerPolicy> MakePowerPolicy(const Config& config);
std::unique_ptr<PowerPolicy> MakePolicyWithOptions(const Config& config, PlanningOptions options);

}  // namespace spindown
