#pragma once

// The rule for every step that reduces the copies of some data; see "Giving up a copy" in
// docs/design/protocol.md. These are pure functions of stored records. The caller commits the
// leaving mark first, reads the records afterwards, and compares their revisions when it commits
// the step.

#include <compare>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "base/result.h"
#include "metadata/records.h"
#include "metadata/retention_records.h"
#include "metadata/schema.h"

namespace spindown {

// A node, or one disk of it.
struct StorageUnit {
  NodeId node = 0;
  std::optional<uint32_t> disk_index;

  bool Contains(DiskId disk) const {
    return disk.node == node && disk_index.value_or(disk.index) == disk.index;
  }
  auto operator<=>(const StorageUnit&) const = default;
};

// Returns "node n01" or "disk 3 of n01".
std::string FormatStorageUnit(StorageUnit unit);

// True if the disk or its node has a leaving mark. It then gains no home and counts as no copy.
bool IsLeaving(const NodeRecord& node, uint32_t disk_index);
// True if an operator has declared the disk destroyed, or its node is removed.
bool IsDestroyed(const NodeRecord& node, uint32_t disk_index);
// True if the disk takes no homes; see DeviceInfo::dedicated_log_size.
bool IsLogDevice(const NodeRecord& node, uint32_t disk_index);
// True from the preparation of a graceful restart until the next boot or power-off.
bool IsRestartPending(const NodeRecord& node);
// True if an operator may stop the node at any time, so that it permits no other node's stop.
bool IsStopExpected(const NodeRecord& node);
// True if a stream may open on the disk.
bool AcceptsStreams(const NodeRecord& node, uint32_t disk_index);

// A home that stays in its run.
struct RemainingHome {
  HomeRecord home;
  NodeRecord node;
  // The boot in which the home confirmed its watermark after the mark was stored. 0: none.
  BootId confirmed_boot_id = 0;
};

struct HomeDrop {
  uint32_t replica_count = 0;
  std::span<const RemainingHome> remaining_homes;
  const NodeRecord& source_node;  // Of the dropped home.
  // Only a repair may end in one rack, if the leader has placed it so.
  bool is_source_lost = false;
};

// Fails with kConflict and the cause unless the run keeps `replica_count` confirmed, intact and
// unmarked copies, in two failure domains if it has them now.
Result<> CheckHomeDrop(const HomeDrop& drop);

// What the volumes still expect of a StorageUnit. A marked unit without any may be destroyed.
struct UnitReferences {
  uint32_t home_count = 0;
  uint32_t placement_count = 0;  // Desired homes.
  uint32_t stream_count = 0;
  // A volume with a run that no VolumeState lists yet. Its manager can still create the homes of
  // that run from a placement that predates the mark.
  std::string unknown_volume_name;

  void AddVolume(const VolumeRecord& record, const VolumeState& state, StorageUnit unit);
  bool IsEmpty() const { return *this == UnitReferences(); }
  bool operator==(const UnitReferences&) const = default;
};

// Fails with kConflict if `unit` has one of the `unsearched_disks` of `node` that is not destroyed.
Result<> CheckDisksSearched(const UnlistedDataRecord& record, const NodeRecord& node,
                            StorageUnit unit);

// Fails with kConflict if `unit` holds unlisted data, which no drain moves, or if its node has not
// searched for such data since the restore of the metadata with `restore_generation`.
Result<> CheckNoUnlistedData(const UnlistedDataRecord& record, uint64_t restore_generation,
                             StorageUnit unit);

// Exclude individual copies on a disk that is counted. An empty function excludes none.
struct CopyFilter {
  std::function<bool(const HomeRecord&)> accepts_readable_home;
  std::function<bool(const StreamRecord&, const StreamMember&)> accepts_member;
  // For a partial home.
  std::function<bool(const HomeRecord&)> accepts_incomplete_home;
};

// Returns the fewest copies that any run or stream with a copy on `unit` has elsewhere, on disks
// that satisfy `is_counted`. Unset if `unit` holds no copy of the volume. A partial home is a copy
// of the ranges that it holds.
std::optional<uint32_t> CountOtherCopies(const VolumeState& state, StorageUnit unit,
                                         const std::function<bool(DiskId)>& is_counted,
                                         const CopyFilter& filter = {});
// Likewise for the unlisted homes on `unit`, by a key whose home ID is 0. They may differ in age.
std::map<HomeKey, uint32_t> CountOtherUnlistedCopies(
    std::span<const Stored<UnlistedDataRecord>> records, StorageUnit unit,
    const std::function<bool(DiskId)>& is_counted);

}  // namespace spindown
