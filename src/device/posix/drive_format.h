#pragma once

// Blocking access to the label of a drive.

#include <optional>

#include "device/disk_layout.h"
#include "device/drive_label.h"
#include "device/posix/scsi_drive.h"
#include "device/superblock.h"

namespace spindown {

// Spins the drive up and returns its label. Fails if it has none, or another program's signature.
Result<DriveLabel> LoadDriveLabel(const ScsiDrive& drive, Duration spin_up_timeout);

Result<> StoreDriveLabel(const ScsiDrive& drive, const DriveLabel& label);

// Returns the identity in a superblock of the drive, or nothing if none is intact.
Result<std::optional<RegionIdentity>> ReadDriveOwner(const ScsiDrive& drive);

// Makes both regions of `layout` empty at their next mount.
Result<> EraseSuperblocks(const ScsiDrive& drive, const DiskLayout& layout);

// Makes both regions of `layout` count as rolled back at the next boot, and keeps their contents.
Result<> ResetGenerations(const ScsiDrive& drive, const DiskLayout& layout);

// Labels the drive as unused. Refuses one that has a signature or, unless
// `should_erase_cluster_data`, that a node has used.
Result<> FormatDrive(const ScsiDrive& drive, bool should_erase_cluster_data);

}  // namespace spindown
