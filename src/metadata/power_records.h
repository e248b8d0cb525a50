#pragma once

// The records of caps, emergencies and the power policy. Only the leader writes them.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/identifiers.h"
#include "base/units.h"

namespace spindown {

struct PowerCap {
  std::optional<uint32_t> max_machine_count;
  std::optional<double> max_watts;
  bool is_soft = false;

  bool Allows(size_t machine_count, double watts) const {
    return machine_count <= max_machine_count.value_or(machine_count) &&
           watts <= max_watts.value_or(watts);
  }
  bool operator==(const PowerCap&) const = default;
};

struct SourceCap {
  std::string source;
  PowerCap cap;
  std::optional<double> shed_percent;
  std::optional<WallTime> expiry_time;
  bool operator==(const SourceCap&) const = default;
};

// Exists while a cap is set. The other fields describe the combination of `sources`.
struct CapRecord {
  static constexpr std::string_view kKeyPrefix = "cap";

  PowerCap cap;
  std::optional<double> shed_percent;
  uint32_t shed_base_count = 0;  // Powered servers before the first shed under this cap.
  std::optional<WallTime> expiry_time;
  std::vector<SourceCap> sources;  // Empty in a record of release 0.1.0.
  uint32_t shed_failed_count = 0;  // The servers of `shed_base_count` that had lost power.
  // Includes those servers. A leader of an earlier release drops this field.
  std::vector<NodeId> shed_failed_nodes;
  bool operator==(const CapRecord&) const = default;
};

struct NodeBoot {
  NodeId node = 0;
  BootId boot_id = 0;
};

// The servers that their BMCs have confirmed as off, each with its last boot.
struct ConfirmedOffRecord {
  static constexpr std::string_view kKeyPrefix = "confirmed-off";

  std::vector<NodeBoot> boots;
  // The boots during which a lagging BMC may still report that the server is off.
  std::vector<NodeBoot> unreported_boots;
};

struct SourceDeadline {
  std::string source;
  WallTime deadline;
};

// Exists during an emergency.
struct EmergencyRecord {
  static constexpr std::string_view kKeyPrefix = "emergency";

  WallTime start_time;
  WallTime deadline;            // The earliest of all requests.
  std::vector<NodeBoot> boots;  // At `start_time`.
  std::vector<std::string> sources;
  // The latest deadline of each source. A source without an entry has `deadline`.
  std::vector<SourceDeadline> source_deadlines;
  // The boots that had sent a heartbeat before the emergency, and that no reset had followed.
  std::vector<NodeBoot> completed_boots;
};

// The policy that was set online. It lapses when the configured policy changes.
struct PolicyRecord {
  static constexpr std::string_view kKeyPrefix = "policy";

  std::string name;
  std::string configured_name;
};

// Keyed by volume ID, and deleted with the volume.
struct HistoryRecord {
  static constexpr std::string_view kKeyPrefix = "histories/";

  VolumeId id = 0;
  std::string history;
};

// Keyed by volume ID, and deleted with the volume: the last `volume sleep` or `volume wake`.
struct CommandRecord {
  static constexpr std::string_view kKeyPrefix = "commands/";

  VolumeId id = 0;
  bool should_sleep = false;
  WallTime time;
};

}  // namespace spindown
