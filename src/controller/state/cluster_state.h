#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/config/config.h"
#include "controller/election/leader_store.h"
#include "controller/state/leader_environment.h"
#include "controller/state/node_lifecycle.h"
#include "controller/state/trigger.h"
#include "controller/state/volume_locks.h"
#include "controller/telemetry/event_log.h"
#include "metadata/failure_domain.h"
#include "policy/observation.h"
#include "power/bmc_client.h"

namespace spindown {

// Of a VolumeReport.
struct CumulativeCounters {
  VolumeCounters counters;
  decltype(VolumeReport::read_latency_counts) read_latency_counts{};
};

CumulativeCounters GetCounters(const VolumeReport& report);
void AddCounters(const CumulativeCounters& source, VolumeReport& target);

struct DiskOccupancy {
  uint32_t home_count = 0;    // Actual homes.
  uint64_t placed_bytes = 0;  // The reservations of desired homes.
  uint32_t stream_count = 0;
  uint64_t unreserved_bytes = 0;  // The rest of those homes.
};

// What the leader knows about a node. Times are of Runtime::clock.
struct NodeEntry {
  NodeObservation& observation;
  NodeLifecycle lifecycle;
  Revision record_revision = 0;
  PeerId peer{};
  uint32_t process_id = 0;
  MemoryReport memory;
  bool is_known_to_peers = false;  // See NodeReport. Until then the node becomes no manager.
  // The version of the node's latest directive, until a heartbeat acknowledges it.
  std::optional<ControlVersion> unacknowledged_version;

  std::optional<BmcReading> reading;  // Set only while the BMC's identity is accepted.
  TimePoint reading_time;             // When `reading` was requested.
  // ClusterState::identity_change_count when `reading` was accepted.
  uint64_t identity_change_count = 0;
  bool is_bmc_silent = false;
  // The boot after which the BMC confirmed, in any term, that the server is off.
  std::optional<BootId> confirmed_off_boot_id;
  // A recent boot, of any term, for which a standard BMC has not reported kOn yet.
  std::optional<BootId> unreported_boot_id;
  // Until then an emergency does not power the server off, because it may be booting.
  TimePoint boot_grace_deadline = TimePoint::min();
  std::string bmc_error;          // Why the last poll yielded no watts.
  double last_powered_watts = 0;  // Of the last reading in the state kOn.
  // The BMC's energy counter, or else the integral of its watts in this term.
  std::optional<double> metered_joules;

  std::vector<DiskOccupancy> occupancy;
  std::set<VolumeId> home_volumes;  // Those whose state lists a home on this node.
  uint32_t manager_count = 0;
  bool has_repair_delay_passed = false;  // False unless it has failed or is lost.
  // When a report last showed a newly failed disk.
  std::optional<TimePoint> disk_failure_time;

  NodeId id() const { return observation.record.id; }
  const NodeRecord& record() const { return observation.record; }
  NodePowerState power_state() const { return observation.power_state; }
  bool is_running() const { return lifecycle.is_running(); }
  // True while it is down without a stored power-off. Its next boot is then unplanned.
  bool HasCrashed() const { return !is_running() && record().power_state != NodePowerState::kOff; }
  // True if its record says kOff, and no leader has commanded a boot since.
  bool IsStoredAsOff() const {
    return record().power_state == NodePowerState::kOff &&
           record().commanded_boot_id <= record().boot_id;
  }
  bool WasConfirmedOff() const {
    return IsStoredAsOff() && confirmed_off_boot_id == record().boot_id;
  }
  bool IsStoppedForMaintenance() const { return record().is_in_maintenance && !is_running(); }
  // True if the controller cannot rely on booting it, so that its homes pin the logs.
  bool IsAbsent() const {
    return power_state() == NodePowerState::kFailed || record().off_state.is_lost ||
           IsStoppedForMaintenance();
  }
  bool is_metered() const { return reading && reading->has_watts && !is_bmc_silent; }
  std::optional<BmcPowerState> GetBmcPowerState() const { return lifecycle.GetBmcPowerState(); }
  bool has_standard_bmc() const { return reading && !reading->has_process_state(); }
  // The time for which the BMC can report the power state from before a command.
  Duration GetBmcStateDelay() const { return has_standard_bmc() ? kMaxBmcStateDelay : Duration(); }
  void SetReading(BmcReading new_reading, TimePoint request_time);
  void ClearReading();
  DiskOccupancy SumOccupancy() const;
  bool IsDiskRetired(uint32_t index) const;
};

// What the leader knows about a volume.
struct VolumeEntry {
  VolumeObservation& observation;
  VolumeId volume_id = 0;  // A scan then need not load the record.
  Revision record_revision = 0;
  Revision state_revision = 0;
  EpochRecord epoch;  // Epoch 0 before the first assignment.
  // At the end of the previous epoch. They are added to each report.
  BoxedOptional<CumulativeCounters> previous_counters;
  // The last report with a loaded VolumeState was built after this time.
  std::optional<TimePoint> loaded_report_time;
  uint64_t change_count = 0;  // Of each VolumeChange except kActivity.
  // `volume sleep` keeps it awake until its writes are reclaimed. That is no wake-up.
  bool is_preparing_sleep = false;

  // False until the manager of the current epoch has loaded the volume and reported it.
  bool has_loaded_report() const { return observation.report->record_revision != 0; }
  VolumeId id() const { return volume_id; }
  // The next change of the record invalidates the reference.
  const VolumeRecord& record() const { return *observation.record; }
};

using VolumeIdSet = absl::btree_set<VolumeId>;

// In ascending significance.
enum class VolumeChange : uint8_t {
  kActivity,     // See VolumeReport::has_only_activity.
  kPlan,         // Its VolumePlan.
  kObservation,  // Anything in its VolumeEntry.
  kHomes,        // Its record, its homes or its existence.
};

// The leader's cache of the metadata and of the nodes' reports. A NodeEntry is never erased. A
// VolumeEntry can be erased at any suspension.
class ClusterState {
 public:
  ClusterState(const LeaderEnvironment& environment, LeaderStore& store, EventLog& events)
      : environment_(environment), store_(store), events_(events) {}

  Task<Result<>> LoadNodes();
  Task<Result<>> LoadVolumes();  // Follows LoadNodes.

  ClusterObservation& observation() { return observation_; }
  const ClusterObservation& observation() const { return observation_; }
  std::map<NodeId, NodeEntry>& nodes() { return nodes_; }
  const std::map<NodeId, NodeEntry>& nodes() const { return nodes_; }
  const std::map<VolumeId, VolumeEntry>& volumes() const { return volumes_; }
  // The volumes whose record has a CloneOrigin.
  const VolumeIdSet& copying_clone_ids() const { return copying_clone_ids_; }
  const FailureDomainMap& domains() const { return domains_; }
  // These return null for an unknown ID.
  const NodeEntry* FindNode(NodeId id) const {
    return id < nodes_by_id_.size() ? nodes_by_id_[id] : nullptr;
  }
  const VolumeEntry* FindVolume(VolumeId id) const;
  NodeEntry* FindNode(NodeId id) { return id < nodes_by_id_.size() ? nodes_by_id_[id] : nullptr; }
  VolumeEntry* FindVolume(VolumeId id);
  const VolumeEntry* FindVolumeByName(std::string_view name) const;
  // Requires a known ID.
  const NodeEntry& GetNode(NodeId id) const {
    SPINDOWN_CHECK(FindNode(id) != nullptr);
    return *nodes_by_id_[id];
  }
  // Incremented when a node is added or removed, or gets another BMC URL or system UUID.
  uint64_t identity_change_count() const { return identity_change_count_; }
  // Rises when the replica count of an existing volume changes.
  uint64_t replica_change_count() const { return replica_change_count_; }
  // Returns kOff for an unknown disk.
  DiskState GetDiskState(DiskId disk) const;
  // False if the disk has failed or its node is not running.
  bool IsDiskReachable(DiskId disk) const;
  // True unless the server is known to be off: what a cap counts.
  bool IsPowered(const NodeEntry& node) const;
  uint32_t CountPoweredNodes() const;
  // True if the process that the volume's epoch names is running.
  bool HasRunningManager(const VolumeEntry& volume) const;
  bool IsServing(const VolumeEntry& volume) const;

  // Returns the counters of all volumes, including those deleted in this term.
  VolumeReport SumVolumeCounters() const;
  uint64_t offloaded_bytes() const { return offloaded_bytes_; }  // Of all volumes.

  // Set by every change that calls for a new plan.
  Trigger& changed() { return changed_; }
  // Returns a set that receives the ID of each volume that has at least `min_change`. The
  // subscriber removes those that it has handled. Precedes LoadVolumes.
  VolumeIdSet& SubscribeToVolumes(VolumeChange min_change = VolumeChange::kObservation);
  // Must follow every modification of a VolumeEntry outside this class.
  void MarkVolumeChanged(VolumeId id, VolumeChange change = VolumeChange::kObservation);
  // Incremented when a home is added, completed or dropped.
  uint64_t home_change_count() const { return home_change_count_; }
  // When a node last joined with an emptied or rolled-back log.
  std::optional<TimePoint> log_reset_time() const { return log_reset_time_; }
  void RecordLogReset() { log_reset_time_ = environment_.GetTime(); }
  // True if `node` has not answered the last request for reports whose wait has ended.
  bool IsReportOverdue(const NodeEntry& node) const {
    return node.is_running() && node.lifecycle.report_time() < required_report_time_;
  }
  void RequireReportsAfter(TimePoint time) {
    required_report_time_ = std::max(required_report_time_, time);
  }
  // See IsolationDetector.
  bool is_leader_isolated() const { return is_leader_isolated_; }
  void set_leader_isolated(bool is_isolated) { is_leader_isolated_ = is_isolated; }
  VolumeLocks& locks() { return locks_; }

  Task<Result<>> RefreshNode(NodeId id);
  // Replaces the cached record by compare-and-swap. Refreshes the cache after kConflict.
  Task<Result<>> SwapNodeRecord(NodeRecord record,
                                std::vector<Transaction::Comparison> comparisons = {});
  // Repeats SwapNodeRecord with an idempotent `update` until there is no conflict.
  Task<Result<>> UpdateNodeRecord(const NodeEntry& node, std::function<void(NodeRecord&)> update);

  // Commits `records` in one transaction, and applies them. Requires the locks of their volumes.
  Task<Result<Revision>> WriteVolumeRecords(std::vector<VolumeRecord> records,
                                            std::vector<Transaction::Comparison> conditions = {});
  Task<Result<Revision>> WriteVolumeRecord(VolumeRecord record);

  // Each applies a committed change to the cache.
  void ApplyVolumeRecord(Stored<VolumeRecord> stored);
  void ApplyEpoch(const EpochRecord& epoch);
  void SetReport(VolumeEntry& volume, VolumeReport report);
  void EraseVolume(VolumeId id);
  Task<Result<>> RefreshVolumeState(VolumeId id);
  // Afterwards the cache has every state that was committed before the call.
  Task<Result<>> RefreshVolumeStates();

 private:
  void AddNode(const NodeRecord& record);
  void ApplyNodeRecord(Stored<NodeRecord> stored);
  // Loads the unknown nodes that `stored` names, and then applies it.
  Task<Result<>> AdoptVolumeState(Stored<ObservedState> stored);
  // `runs` are those of `stored`.
  void ApplyVolumeState(Stored<ObservedState> stored, std::span<const RunState> runs);
  // Each adds (`sign` 1) or subtracts (-1) a part of the volume's share of the nodes' totals.
  void CountManager(const VolumeEntry& volume, int sign);
  void CountPlacement(const VolumeEntry& volume, int sign);
  void CountHomes(VolumeId id, std::span<const RunState> runs, int sign);
  void CountStreams(const VolumeEntry& volume, int sign);
  DiskOccupancy* FindOccupancy(DiskId disk);

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  EventLog& events_;
  ClusterObservation observation_;
  std::map<NodeId, NodeEntry> nodes_;
  std::vector<NodeEntry*> nodes_by_id_;  // A status looks up the node of every home.
  uint64_t identity_change_count_ = 0;
  uint64_t replica_change_count_ = 0;
  FailureDomainMap domains_;
  std::map<VolumeId, VolumeEntry> volumes_;
  absl::flat_hash_map<VolumeId, VolumeEntry*> volumes_by_id_;  // Never iterated.
  std::map<std::string, VolumeId, std::less<>> ids_by_name_;
  VolumeIdSet copying_clone_ids_;
  std::deque<std::pair<VolumeChange, VolumeIdSet>> subscriptions_;
  Revision listed_state_revision_ = 0;  // The cache has every VolumeState up to this revision.
  VolumeReport deleted_volume_counters_;
  uint64_t offloaded_bytes_ = 0;
  Trigger changed_;
  uint64_t home_change_count_ = 0;
  std::optional<TimePoint> log_reset_time_;
  TimePoint required_report_time_ = TimePoint::min();
  bool is_leader_isolated_ = false;
  VolumeLocks locks_;
};

}  // namespace spindown
