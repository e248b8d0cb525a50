#pragma once

// The control loop. Each node reports to the leading controller, and the response carries the
// desired state. Directives are level-triggered and affect energy and speed, never safety. Without
// a controller a node keeps its last directives. Durations are in model time.

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/lateness_history.h"
#include "base/request_profile.h"
#include "base/units.h"
#include "rpc/method.h"
#include "rpc/term_position.h"

namespace spindown {

// Counters are cumulative since the node's boot.
struct DiskReport {
  DiskState state = DiskState::kStandby;
  uint64_t spin_up_count = 0;
  uint64_t client_read_count = 0;
  // Client reads that found the disk spinning and still exceeded policy.target_latency_ms.
  uint64_t slow_client_read_count = 0;
  Duration client_read_busy_time{};
  Duration busy_time{};
  uint64_t live_log_bytes = 0;   // Of the records at or above their stream's start index.
  double log_fill_fraction = 0;  // Of the space that client writes may use.
  // All data of its homes was verified or written after this time, if that is known.
  std::optional<WallTime> verified_time;
  // Its enclosure has powered it off. The state is kStandby, because any I/O still wakes it.
  bool is_slot_off = false;
  LatenessHistory access_lateness;  // Of service times, which exclude queueing.
};

// At this log_fill_fraction or backlog_fraction, managers slow writes down and force reclaim.
inline constexpr double kThrottleThreshold = 0.9;

// Cumulative since the start of the manager's epoch.
struct VolumeCounters {
  uint64_t read_count = 0;
  uint64_t home_read_count = 0;     // Reads that needed a home.
  uint64_t slow_read_count = 0;     // Reads over policy.target_latency_ms, including stalled ones.
  uint64_t stalled_read_count = 0;  // Reads that waited for a spin-up or a boot.
  uint64_t write_count = 0;
  uint64_t written_bytes = 0;
  // Slow reads that were not stalled, while the volume had kept a queue of its own for seconds.
  uint64_t self_queued_read_count = 0;
  uint64_t limited_request_count = 0;  // Delayed by the VolumeLimits.
};

// A volume's use of one disk that holds some of its homes.
struct HomeDiskReport {
  DiskId disk;
  uint64_t pending_bytes = 0;  // Logged data that these homes lack.
  Duration pending_age{};      // Of the oldest such data.
  uint64_t copy_bytes = 0;     // Remaining repair or migration to this disk.
  // Requests that wait for this disk to spin up, or for its node to boot.
  uint32_t waiting_request_count = 0;
  // The lowest of these homes; see NodeRecord::unplanned_boot_id.
  BootId verified_boot_id = UINT64_MAX;
};

// The controller compares the boot IDs with its own, so an outdated report overstates nothing.
struct StreamCopies {
  std::array<DiskId, 2> disks;
  std::array<BootId, 2> verified_boot_ids{};  // In which each member held every committed record.
  bool is_damaged = false;                    // A member has lost a record.
  uint64_t record_count = 0;                  // Committed and not truncated.
};

// One home of a stored run, as its manager knows it.
struct HomeReport {
  HomeId id = 0;
  uint32_t run_index = 0;
  DiskId disk;
  BootId verified_boot_id = 0;  // 0 if it is damaged or given up, and that is not stored yet.
  bool is_intact = false;       // Readable and undamaged, both in memory and as stored.
  bool is_leaving = false;
};

enum class ManagerPhase : uint8_t {
  kRecovering,
  kServing,
  kStopped,  // The manager cannot continue in this epoch and needs a new one.
};

struct SnapshotReport {
  uint64_t used_size = 0;             // Of the preserved units and the reserved ones.
  uint64_t requested_store_size = 0;  // 0 while the store has enough free slots.
  int64_t cut_revision = 0;  // Nonzero: a cut waits for the successor of this VolumeRecord.
  Version loss_version;      // See VolumeState::snapshot_loss_version.
  uint64_t completed_revert_id = 0;
  std::optional<uint64_t> uncopied_size;  // Of a clone.
  std::vector<Version> lost_snapshots;    // See VolumeState.
  // Sorted. The recovery waits until VolumeRecord::abandoned_snapshots has these versions.
  std::vector<Version> unproven_snapshots;
};

// The manager of a thin volume asks for another RunPlacement::GetReservedSize().
struct SpaceRequest {
  uint32_t run_index = 0;
  uint64_t min_size = 0;  // Waiting writes need this much.
  uint64_t size = 0;      // At least `min_size`.
  bool operator==(const SpaceRequest&) const = default;
};

struct VolumeReport {
  VolumeId volume = 0;
  Epoch epoch = 0;
  ManagerPhase phase = ManagerPhase::kRecovering;
  int64_t record_revision = 0;  // Of the VolumeRecord that the manager has applied.
  // Of the last VolumeState that added, sealed or removed a stream, or added, completed or dropped
  // a home. The controller reads the VolumeState again when this increases.
  int64_t layout_revision = 0;
  VolumeCounters counters;
  uint64_t offloaded_bytes = 0;  // Logged data that at least one home lacks.
  // The highest ratio of a bounded quantity (map entries, off-loaded bytes) to its bound. Writes
  // are delayed near 1, so the lagging homes must be made available before that.
  double backlog_fraction = 0;
  bool are_writes_delayed = false;         // By full logs or by `backlog_fraction`.
  std::vector<HomeDiskReport> home_disks;  // Sorted by disk.
  // Nodes that are not running and that a request or the recovery waits for.
  std::vector<NodeId> needed_nodes;
  std::string blocked_reason;  // Empty unless requests or the recovery are waiting.
  std::string last_wake_reason;
  // Cumulative. Bucket i counts reads of at most kReadLatencyBounds[i]; the last one, all others.
  std::array<uint64_t, 12> read_latency_counts{};
  // The next manager gets these in its EpochRecord, and so detects a rollback of both members.
  std::vector<StreamProgress> open_streams;
  // Both members lack records, so the recovery waits for `volume accept-loss`.
  std::vector<StreamId> lost_streams;
  std::vector<StreamCopies> stream_copies;  // Of each stream that a recovery would need.
  // The fewest verified homes of any run, or 0 if a range is lost. It shows a loss before that is
  // stored, and a new home only afterwards.
  uint32_t intact_home_count = UINT32_MAX;
  // Sorted. Their files are empty or old, and their runs have no verified home to copy.
  std::vector<HomeId> outdated_homes;
  // By run index: the client reads that needed a home or stalled, cumulative within the epoch.
  // Trailing zeros are omitted.
  std::vector<uint32_t> run_read_counts;
  uint64_t allocated_size = 0;  // Without snapshots.
  SnapshotReport snapshots;
  std::vector<HomeReport> homes;  // Sorted by ID. Empty until the manager has stored runs.
  // Since NodeReport::base_sequence only the counters, the backlog and the progress of the streams
  // have changed. `homes` is then omitted.
  bool has_only_activity = false;
  // Sorted by run. Each is valid only for `epoch` and `record_revision`.
  std::vector<SpaceRequest> space_requests;
  // By run index: the entries of the redirect map. Empty without sustained writes.
  std::vector<uint32_t> run_entry_counts;
};

inline constexpr std::array<Duration, 11> kReadLatencyBounds = {1ms,  5ms,   10ms, 15ms, 20ms, 30ms,
                                                                50ms, 100ms, 1s,   15s,  90s};

// What managers may do with the homes on a disk, apart from client reads.
enum class ReclaimMode : uint8_t {
  kNone,   // No background I/O, unless writes would otherwise be refused.
  kLazy,   // Batch reclaim until memory, age or log pressure requires it. Repair and scrub run.
  kEager,  // Reclaim everything now, and spin up the disk and the source logs if necessary.
};

struct DiskView {
  DiskState state = DiskState::kOff;  // Never kActive, which is published as kIdle.
  ReclaimMode reclaim_mode = ReclaimMode::kNone;
  // Client reads are balanced over the spinning homes that have this flag. Another spinning home
  // serves them if there is none, or if it is kept spinning and has fewer outstanding reads.
  bool is_read_preferred = false;
  bool should_drain_log = false;  // Re-log or reclaim its live records and remove its streams.
  bool is_drain_urgent = false;   // A cap waits for it, although its node stays powered for now.
  bool is_kept_spinning = false;  // Its DiskDirective has no idle timeout.
  bool is_destroyed = false;      // An operator has given up its copies.
  // The bit width of AccessCosts::GetBreakEvenSize. Unset if the device is unknown.
  std::optional<uint8_t> break_even_bit_width;
  bool is_lost = false;            // Its node is off, and has OffState::is_lost.
  bool may_return = false;         // Its node is absent, but within its repair delay.
  bool is_slow = false;            // It or its node is an outlier; see OutlierDetector.
  bool takes_bulk_writes = false;  // Client reads prefer another spinning home.
  bool operator==(const DiskView&) const = default;
};

struct NodeView {
  NodeId id = 0;
  std::string address;
  BootId boot_id = 0;
  NodePowerState power_state = NodePowerState::kOff;
  bool is_removed = false;
  uint64_t log_capacity = 0;
  std::vector<DiskView> disks;
  BootId unplanned_boot_id = 0;
  std::string rack;
  bool allows_same_rack_logs = false;
  bool operator==(const NodeView&) const = default;
};

struct DiskDirective {
  // Unset: spin the disk up and keep it spinning. Set: spin it down after this time without I/O or
  // a WakeDisksRequest. I/O always spins a disk up.
  std::optional<Duration> idle_timeout;
  bool should_power_off_slot = false;  // After the spin-down, if its enclosure can.
  bool operator==(const DiskDirective&) const = default;
};

using LogPair = std::array<DiskId, 2>;

// A bulk writer with fewer log pairs keeps its backlog in memory, which spares them all reads.
inline constexpr size_t kMinWidePairCount = 6;

struct VolumeDirective {
  VolumeId volume = 0;
  Epoch epoch = 0;
  int64_t record_revision = 0;  // The manager reads the VolumeRecord again when this increases.
  // In order of preference. The manager keeps a stream open on each pair, appends to the first one
  // that is healthy and has space, and seals its streams on other pairs. If none is usable, it
  // chooses a pair itself.
  std::vector<LogPair> log_pairs;
  // `power emergency` and `cluster down`: admit no write, and seal every stream.
  bool should_quiesce = false;
  // Only bulk writers use `log_pairs`. The manager keeps its backlog within them, reclaims
  // continuously, and uses little of the node's cache.
  bool is_bulk_writer = false;
  bool has_sustained_writes = false;  // Its backlog would soon reach its bound without reclaim.
  bool operator==(const VolumeDirective&) const = default;
};

struct NodeDirective {
  std::vector<DiskDirective> disks;
  // Sorted. Every volume that this node manages. The node stops all other managers.
  std::vector<VolumeDirective> volumes;
  uint32_t max_concurrent_spin_ups = 0;  // 0: the node's own limit. A watt cap lowers it.
  // Nonzero: the node holds no needed copy. It swaps kDraining to kOff if its NodeRecord still has
  // this revision, and then shuts down.
  int64_t power_off_revision = 0;
  bool operator==(const NodeDirective&) const = default;
};

// Identifies a state of the controller's views and directives. A node ignores a lower one.
struct ControlVersion {
  uint64_t term = 0;
  uint64_t sequence = 0;
  auto operator<=>(const ControlVersion&) const = default;
};

// A reading of the leader's clock, which numbers its messages. A node returns the highest that it
// has received with each report, and so proves that the report is newer. No other clock is
// compared.
struct LeaderTime {
  uint64_t term = 0;
  Duration time{};
  auto operator<=>(const LeaderTime&) const = default;
};

struct DiskViewChange {
  DiskId id;
  DiskView view;
};

// ControlDeltaDecoder completes its deltas.
struct HeartbeatResponse {
  ControlVersion version;
  std::vector<NodeView> changed_nodes;     // Since `known_version`; all of them in a new term.
  std::optional<NodeDirective> directive;  // Unset if unchanged since `known_version`.
  // The sender cannot reach the metadata store, so the node also looks for a newer leader.
  bool is_term_unconfirmed = false;
  // Set if more views have changed than fit in one response. `version` then does not advance, there
  // is no directive, and the node requests the rest at once.
  std::optional<ControlVersion> view_cursor;
  // Unset until the nodes have confirmed the history of the metadata store.
  std::optional<TermPosition> position;
  std::string refusal;  // If not empty, the node must exit: the store was rolled back or restored.
  LeaderTime send_time;
  uint64_t report_sequence = 0;  // Of the last NodeReport that this leader has applied.
  // Since `known_version`, of the nodes whose views have no other change.
  std::vector<DiskViewChange> changed_disks;
  // No volume has left `directive` since `known_version`, and it lists only the changed ones.
  bool omits_unchanged_volumes = false;
};

struct MemoryReport {
  uint64_t limit_bytes = 0;
  std::vector<uint64_t> used_bytes;  // Indexed by MemoryUse.
};

struct NodeReport {
  std::vector<DiskReport> disks;
  std::vector<VolumeReport> volumes;
  // No other journal is known to mention the node, so a restore would not require its journal.
  bool is_unknown_to_peers = false;
  MemoryReport memory;
  RequestProfile new_samples;  // Since the previous report, which may have been lost.
  uint64_t sequence = 0;       // Increases within a boot.
  // The leader ignores the report unless it has applied this one or a later one. 0 requires none.
  uint64_t base_sequence = 0;
  // Omitted from `volumes`, because their reports have been the same since `base_sequence`. In a
  // report that is not periodic, their activity can have changed; see `has_only_activity`.
  std::vector<VolumeId> unchanged_volumes;
};

// Fails with kNotLeader on a standby controller.
struct HeartbeatRequest {
  static constexpr Method kMethod = Method::kHeartbeat;
  using Response = HeartbeatResponse;

  NodeId node = 0;
  BootId boot_id = 0;
  uint32_t process_id = 0;
  ControlVersion known_version;
  // Present every 5 s of model time, after a RequestHeartbeatRequest, in a new term, and promptly
  // after a change of a disk's power state or of a manager's phase, revisions or waits.
  std::optional<NodeReport> report;
  std::optional<ControlVersion> view_cursor;  // Of the previous response.
  std::optional<TermPosition> position;       // The last one that the node received in this boot.
  int64_t unlisted_revision = 0;              // Of the node's UnlistedDataRecord.
  uint64_t restore_generation = 0;            // Of the store in which this boot registered.
  LeaderTime report_time;  // `report` describes all volumes of the node after this time.
  // The lateness of a timer plus the round trip of an earlier heartbeat, on the unscaled clock. Set
  // at most once in a heartbeat interval, and not if the node's own load can explain it.
  std::optional<Duration> previous_delay;
};

// From the controller: send a heartbeat with a report now. It shortens the delivery of an urgent
// directive, refreshes `status`, and announces a new leader.
struct RequestHeartbeatRequest {
  static constexpr Method kMethod = Method::kRequestHeartbeat;
  using Response = EmptyResponse;

  uint64_t term = 0;
  std::string leader_address;
  LeaderTime send_time;
  bool needs_activity = false;  // The report must have the current counters of every volume.
};

struct ProbeLeaderResponse {
  // An encoded EmergencyRecord that the store has not accepted yet. A successor continues it.
  std::string unsaved_emergency;
  // The PowerOrderRecord::version with which it would be stored. 0 without a copy.
  uint64_t emergency_version = 0;
  // The encoded PowerOrderRecord of that version.
  std::string emergency_order;
};

// From a standby controller. Fails with kNotLeader on another standby.
struct ProbeLeaderRequest {
  static constexpr Method kMethod = Method::kProbeLeader;
  using Response = ProbeLeaderResponse;

  uint32_t feature_level = 1;
  std::string api_url;
  // The standby's copy, possibly from an earlier term.
  ProbeLeaderResponse inherited_emergency;
};

// From a gateway, for `status`, metrics and NBD URIs. Fails with kNotLeader on a standby
// controller.
struct GatewayHeartbeatRequest {
  static constexpr Method kMethod = Method::kGatewayHeartbeat;
  using Response = EmptyResponse;

  std::string nbd_address;  // "host:port"
  uint32_t process_id = 0;
  bool requires_tls = false;
  std::string name;  // Unique in the cluster, unlike `nbd_address`.
  uint32_t feature_level = 1;
  RequestProfile new_samples;  // Since the previous heartbeat, which may have been lost.
};

}  // namespace spindown
