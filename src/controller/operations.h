#pragma once

// Parameters and results of the operations of a Leader.

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "metadata/copy_rule.h"
#include "metadata/power_order_record.h"
#include "metadata/snapshot_records.h"
#include "policy/observation.h"

namespace spindown {

// Returns true once the client of an operation no longer waits for it.
using CancellationCheck = std::function<bool()>;
inline bool IsNeverCancelled() { return false; }

// By key. An unset value removes the label.
using LabelChanges = std::map<std::string, std::optional<std::string>>;

struct VolumeSpecification {
  std::string name;
  uint64_t size = 0;
  VolumeClass volume_class = VolumeClass::kStandard;
  uint32_t replica_count = 2;
  bool is_preallocated = false;
  // Also wait for the spin-up of its homes and logs, except during a bulk creation.
  bool should_wait_until_awake = false;
  std::optional<CloneOrigin> clone_origin;
  bool is_restoring = false;
  LabelChanges labels;
  std::string idempotency_key;  // See VolumeRecord.
};

// A clone inherits the unset fields from its origin.
struct CloneOptions {
  std::optional<VolumeClass> volume_class;
  std::optional<uint32_t> replica_count;
  LabelChanges labels;
  std::string idempotency_key;
};

// Unset fields keep their values.
struct VolumeUpdate {
  std::optional<uint64_t> size;
  std::optional<VolumeClass> volume_class;
  std::optional<std::string> granted_client;
  std::optional<std::string> revoked_client;
  std::optional<uint64_t> iops_limit;
  std::optional<uint64_t> bandwidth_limit;
  std::optional<bool> is_restoring;
  LabelChanges labels;
  std::optional<uint32_t> replica_count;
};

enum class NodeAction : uint8_t {
  kDrain,     // Starts an evacuation, and does not wait for it.
  kUndrain,   // Cancels a drain, a removal and a prepared restart.
  kRemove,    // Starts a removal. Fails with kTimeout if it takes long; it continues then.
  kRestart,   // Power-cycles the node, and completes when it has rejoined.
  kPowerCut,  // Forces the node off.
  // Completes when the node is off, or can restart within promise P3.
  kPrepareRestart,
  kCancelRestart,      // Cancels kPrepareRestart.
  kRestartGracefully,  // kPrepareRestart, and then kRestart unless the node is off.
  kStartMaintenance,
  kEndMaintenance,
};

// Moves every home and log record off `unit`.
struct EvacuationRequest {
  StorageUnit unit;
  bool should_remove = false;  // Removes the node afterwards. Requires a whole node.
};

struct EvacuationProgress {
  bool is_complete = false;  // The unit may be destroyed.
  uint32_t home_count = 0;
  uint32_t stream_count = 0;
  std::string blocked_reason;
};

// A volume that loses copies. Both counts are the lowest among its affected runs and streams.
struct VolumeLoss {
  std::string volume_name;
  uint32_t remaining_copy_count = 0;  // 0: data is lost.
  uint32_t working_copy_count = 0;    // Omits the copies on failed nodes and disks.
  uint64_t single_copy_bytes = 0;     // Of the runs that keep one home, for lack of repair space.
};

// Sets either `shed_percent` or at least one limit of `cap`.
struct CapRequest {
  PowerCap cap;
  std::optional<double> shed_percent;
  std::optional<Duration> expires_after;
  bool is_dry_run = false;
  PowerOrigin origin;
};

struct RestoreRequest {
  bool should_clear_cap = true;
  bool should_end_emergency = true;
  PowerOrigin origin;
  bool is_for_all_sources = true;  // Otherwise it ends only the requests of `origin.source`.

  bool EndsSource(const std::string& source) const {
    return is_for_all_sources || source == origin.source;
  }
};

struct CapOutcome {
  PowerCap cap;
  uint32_t powered_before = 0;
  uint32_t powered_after = 0;
  double watts_before = 0;
  double watts_after = 0;  // An estimate in a dry run.
  Duration elapsed{};      // Model time.
  std::vector<NodeId> powered_off_nodes;
  std::vector<VolumeId> slept_volumes;
  std::string obstacle;  // Empty if the cap is met.
};

struct ShutdownOutcome {
  Duration elapsed{};            // Unscaled time.
  uint64_t offloaded_bytes = 0;  // Left in the logs.
  std::string obstacle;          // Names an unsealed volume or a running node. Empty on success.
};

}  // namespace spindown
