#pragma once

// Parameters and results of the operations of a Leader.

#include <optional>
#include <string>
#include <vector>

#include "policy/observation.h"

namespace spindown {

struct VolumeSpecification {
  std::string name;
  uint64_t size = 0;
  VolumeClass volume_class = VolumeClass::kStandard;
  uint32_t replica_count = 2;
  bool is_preallocated = false;
  // Also wait for the spin-up of its homes and logs, except during a bulk creation.
  bool should_wait_until_awake = false;
};

// Unset fields keep their values.
struct VolumeUpdate {
  std::optional<uint64_t> size;
  std::optional<VolumeClass> volume_class;
  std::optional<std::string> granted_client;
  std::optional<std::string> revoked_client;
};

enum class NodeAction : uint8_t {
  kDrain,     // Starts migrating the node's homes elsewhere.
  kUndrain,   // Cancels kDrain.
  kRemove,    // Declares the node destroyed. A node that has not failed is drained first.
  kRestart,   // Power-cycles the node, and completes when it has rejoined.
  kPowerCut,  // Forces the node off.
};

// Sets either `shed_percent` or at least one limit of `cap`.
struct CapRequest {
  PowerCap cap;
  std::optional<double> shed_percent;
  std::optional<Duration> expires_after;
  bool is_dry_run = false;
};

struct RestoreRequest {
  bool should_clear_cap = true;
  bool should_end_emergency = true;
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
