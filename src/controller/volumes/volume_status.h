#pragma once

#include <array>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "controller/state/leader_view.h"

namespace spindown {

enum class VolumeCondition : uint8_t { kActive, kReduced, kSleeping, kWaking, kRecovering };

constexpr auto GetEnumNames(VolumeCondition /*tag*/) {
  return std::to_array<std::string_view>({"active", "reduced", "sleeping", "waking", "recovering"});
}

struct VolumeStatus {
  VolumeCondition condition = VolumeCondition::kRecovering;
  std::set<DiskId> home_disks;    // Actual and desired.
  std::set<NodeId> logger_nodes;  // Omits empty logs once a pair holds records.
  // The fewest readable homes of any run, not counting those on failed disks or nodes.
  uint32_t redundancy = 0;
  bool is_migrating = false;      // The actual homes differ from the desired ones.
  bool has_lost_records = false;  // The recovery waits for `volume accept-loss`.
  uint64_t repair_bytes = 0;
  // What the loss of one rack would destroy: the runs whose intact homes, and the untruncated
  // records whose intact logs, are all in one failure domain.
  uint64_t single_rack_home_bytes = 0;
  uint64_t single_rack_record_count = 0;
  uint64_t unplaced_bytes = 0;  // Of the destroyed homes for which no disk has space.
  std::string blocked_reason;
};

// The nodes on which a log may have failed, each after the latest time of that. The latest is
// first.
using LogFailures = std::vector<std::pair<TimePoint, const NodeEntry*>>;
LogFailures ListLogFailures(const ClusterState& cluster);

// VolumeSummarizer must know what the status of a healthy volume depends on.
VolumeStatus GetVolumeStatus(const LeaderView& view, const VolumeEntry& volume);
// For many volumes. `failures` must have been listed since the last suspension.
VolumeStatus GetVolumeStatus(const LeaderView& view, const VolumeEntry& volume,
                             const LogFailures& failures);
// False if a manager on `node` may have opened a stream that the leader does not know.
bool HasTimelyReports(const LeaderView& view, const NodeEntry& node);

// True if `home` is readable and neither its disk nor its node has failed or been removed.
bool IsIntact(const ClusterState& cluster, const HomeRecord& home);
// The definition of a copy for `status`, `--destroyed`, restarts and maintenance: it is intact,
// undamaged, and verified since the last possible crash of its node.
bool IsVerifiedCopy(const ClusterState& cluster, const VolumeEntry& volume, const HomeRecord& home);
bool IsVerifiedCopy(const ClusterState& cluster, const VolumeEntry& volume,
                    const StreamRecord& stream, const StreamMember& member);
// True if `node` has a home of a run that has no intact home elsewhere.
bool HoldsOnlyCopy(const ClusterState& cluster, NodeId node);

// Returns the attributes that an operator sets, for the reason of an event.
std::string FormatVolumeAttributes(const VolumeRecord& record);

}  // namespace spindown
