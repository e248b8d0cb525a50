#pragma once

// The rules of a SnapshotSchedule, without I/O.

#include <optional>
#include <vector>

#include "base/result.h"
#include "controller/state/cluster_state.h"
#include "metadata/snapshot_schedule_record.h"

namespace spindown {

Result<> ValidateSchedule(const SnapshotSchedule& schedule);
bool IsVolumeSelected(const SnapshotSchedule& schedule, const VolumeRecord& volume);
// Returns the last slot of `volume` at or before `time`.
WallTime GetLastSlot(const SnapshotSchedule& schedule, VolumeId volume, WallTime time);
// Returns the first slot after that of the volume's last scheduled snapshot. Once it has passed,
// one snapshot for the last slot is due, however many slots have passed. After the clock was set
// back by more than an interval, the result is `now`. Unset if the schedule takes no snapshot.
std::optional<WallTime> GetDueTime(const SnapshotSchedule& schedule, const VolumeRecord& volume,
                                   WallTime now);
// Returns, for example, "daily-20270110T021500Z".
std::string MakeScheduledName(const SnapshotSchedule& schedule, WallTime slot_time);
// Returns the snapshots of `schedule` that precede its `keep_count` newest intact ones. Their order
// is that of their commits, so no clock can make a snapshot expire.
std::vector<Snapshot> ListExpiredSnapshots(const SnapshotSchedule& schedule,
                                           const VolumeEntry& volume);

}  // namespace spindown
